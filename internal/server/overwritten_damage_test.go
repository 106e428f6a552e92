package server_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestOverwriteEndsDiskDamageOfEveryVoter(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount int
		isUnreadable bool
	}{
		"failed checksum on a sole voter": {1, false},
		"bad sector on a sole voter":      {1, true},
		"failed checksum on three voters": {3, false},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				cell := servertest.Start(t, servertest.Options{ReplicaCount: test.replicaCount, OnVirtualTime: true, Configure: func(config *server.Config) {
					config.ScrubDelay, config.Storage.FlushInterval = time.Second, time.Hour
				}})
				primary, _ := cell.WaitUntilHealthy()
				user, content := cell.NewClient(primary.ClientAddress), strings.Repeat("damaged ", 1000)
				celltest.PutFile(t, user, "/damaged", content)
				celltest.PutFile(t, user, "/intact", "intact")
				time.Sleep(time.Second)
				for _, replica := range cell.Replicas {
					replica.Stop()
				}
				for _, replica := range cell.Replicas {
					if test.isUnreadable {
						replica.Storage.FS = &badSectorFS{replica.Storage.FS, []byte(content)}
					} else {
						damageContent(t, replica, content)
					}
					replica.Start()
				}
				waitForLog(t, primary, `file \"/damaged\"`)

				celltest.PutFile(t, user, "/damaged", "repaired")
				celltest.WaitUntil(t, func() error { return user.SaveBackup(celltest.NewContext(t), io.Discard, nil) })
				cell.WaitUntilHealthy()
				celltest.RequireContent(t, user, "/damaged", "repaired")
				celltest.RequireContent(t, user, "/intact", "intact")
			})
		})
	}
}
