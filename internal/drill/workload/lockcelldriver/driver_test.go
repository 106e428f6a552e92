package lockcelldriver

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/drill/workload/drivertest"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

var protocols = []string{workload.ProtocolNative, workload.ProtocolHTTP}

func TestDriverRecordsEveryCall(t *testing.T) {
	for _, protocol := range protocols {
		t.Run(protocol, func(t *testing.T) {
			cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
			subject := drivertest.Subject{Driver: &Driver{}, Protocol: protocol, KillPrimary: cell.RestartPrimary}
			for _, replica := range cell.Replicas {
				subject.Replicas = append(subject.Replicas,
					workload.Replica{Name: replica.Name, ClientAddress: replica.ClientAddress, HTTPAddress: replica.HTTPAddress})
			}
			counts := map[history.Kind]int{}
			var putCodes []wire.Code
			for _, record := range drivertest.Run(t, subject) {
				if record.Flags.Has(history.FlagDiscarded) {
					continue
				}
				counts[record.Kind]++
				if record.Kind == history.KindPut {
					require.NotZero(t, record.RequestID)
					require.NotZero(t, record.Revision)
					require.NotEmpty(t, record.Replica)
					putCodes = append(putCodes, record.Code)
				}
			}
			require.Equal(t, []wire.Code{0, wire.Code_REVISION_MISMATCH, 0, 0, 0, wire.Code_STALE_SEQUENCER}, putCodes)
			for kind, expected := range map[history.Kind]int{
				history.KindGet: 5, history.KindDelete: 1, history.KindRelease: 1, history.KindCheckSequencer: 3,
				history.KindCreateSession: 6, history.KindCloseSession: 2,
				history.KindWatchStart: 1, history.KindWatchEvent: 3, history.KindWatchEnd: 1,
			} {
				require.Equal(t, expected, counts[kind], kind)
			}
			require.GreaterOrEqual(t, counts[history.KindLockValid], 5)
		})
	}
}

func TestTasksPassTheChecker(t *testing.T) {
	for _, protocol := range protocols {
		t.Run(protocol, func(t *testing.T) {
			output, err := exec.CommandContext(t.Context(), celltest.GetBinary(t),
				"drill", "run", "testdata/tasks.drill", "--set", "protocol="+protocol, "--set", "tls=true", "--output-dir", t.TempDir()).CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}
