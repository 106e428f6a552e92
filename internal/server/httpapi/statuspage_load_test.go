package httpapi

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/browsertest"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestStatusPageShowsWhoUsesTheCell(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	const busyPath = `/team/<img src=x onerror="injected=1">`
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true})
	credentials, err := client.LoadCredentials(cell.OperatorFiles.CA, cell.OperatorFiles.Certificate, cell.OperatorFiles.Key)
	require.NoError(t, err)
	ctx, operator := t.Context(), celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints(), Credentials: credentials})
	require.NoError(t, operator.SetACL(ctx, client.ACLRule{Path: "/team", Principal: "viewer", Permissions: client.PermissionRead}))
	for _, path := range []string{"/team", "/private", "/removed"} {
		require.NoError(t, operator.SetQuota(ctx, client.Quota{QuotaScope: client.QuotaScope{Path: path}, MaxStoredBytes: 1024}))
	}
	require.NoError(t, operator.RemoveQuota(ctx, client.QuotaScope{Path: "/removed"}))
	require.NoError(t, operator.SetQuota(ctx, client.Quota{QuotaScope: client.QuotaScope{Principal: "operator"}, MaxLockClaims: 2400}))
	celltest.PutFile(t, operator, busyPath, "content")
	session, err := operator.NewSession(ctx, client.WithLease(time.Minute))
	require.NoError(t, err)
	var acquires errgroup.Group
	for index := range 1200 {
		acquires.Go(func() error {
			_, err := session.Acquire(ctx, fmt.Sprint("/locks/", index))
			return err
		})
	}
	require.NoError(t, acquires.Wait())
	quotas, err := operator.ListQuotas(ctx)
	require.NoError(t, err)
	require.Len(t, quotas, 3)
	require.EqualValues(t, 1200, quotas[2].LockClaimCount)
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		for clock.Sleep(ctx, 20*time.Millisecond) == nil {
			_, _ = operator.Get(ctx, busyPath) // A failed request counts too.
		}
	})

	page := &browser{Browser: browsertest.StartWithCertificate(t, cell.Authority.Issue("viewer", pki.RoleClient)), t: t}
	page.Navigate(cell.URL(cell.Replicas[0]))
	page.waitForText("/team\tStored\t109 B (10%)\t1 KiB")
	require.NotRegexp(t, "/private|operator", page.Evaluate("document.body.innerText"))
	page.clickLink("Top")
	page.waitForText(`principal "viewer" has no admin permission`)

	require.NoError(t, operator.SetACL(ctx, client.ACLRule{Path: "/", Principal: "viewer", Permissions: client.PermissionAdmin}))
	page.waitForText("Top by requests", "operator\t127.0.0.1", busyPath)
	page.SaveScreenshot("top")
	page.clickLink("Sort by bytes")
	page.waitForText("Top by bytes", busyPath)
	page.clickLink("Members")
	page.waitForText("/private", "operator\tLock holders and waiters\t1,200 (50%)\t2,400")
	page.SaveScreenshot("quotas")
	page.clickLink("Sessions")
	page.clickLink(fmt.Sprint(session.ID()))
	page.waitForText("Held locks (1,200)", "Only the first 1,000 of 1,200 are listed.")
	page.SetViewport(390, 700)
	page.SaveScreenshot("session")
}
