package cli

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// connectWithCertificate returns a client that uses only endpoint.
func connectWithCertificate(t *testing.T, files pki.Files, endpoint string) *client.Client {
	t.Helper()
	credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
	require.NoError(t, err)
	return celltest.NewClient(t, client.Config{Endpoints: []string{endpoint}, PinnedEndpoint: endpoint, Credentials: credentials})
}

// repeatUntilCleanup calls send again and again, until the test ends.
func repeatUntilCleanup(t *testing.T, send func(context.Context)) {
	t.Helper()
	var group sync.WaitGroup
	group.Go(func() {
		for t.Context().Err() == nil {
			send(t.Context())
		}
	})
	t.Cleanup(group.Wait)
}

func TestTopNamesTheClientsOfEveryMember(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{TLS: true, InjectsFaults: true})
	endpoints := cell.Endpoints()
	runner := commandRunner{t: t, flags: []string{"--endpoints=" + endpoints[0]}}
	operator := runner.withFlags(celltest.BuildTLSArguments(cell.OperatorFiles)...)
	billingFiles := cell.Authority.Issue("billing", pki.RoleClient)
	operator.getOutput("acl", "set", "/", "*", "read,write")
	operator.putFile("/config/rate", "1")

	billing := connectWithCertificate(t, billingFiles, endpoints[1])
	repeatUntilCleanup(t, func(ctx context.Context) {
		_, _ = billing.Get(ctx, "/config/rate") // A failed request counts too.
		_, _ = billing.GetLock(ctx, "/jobs/invoice")
	})
	archive := connectWithCertificate(t, cell.Authority.Issue("archive", pki.RoleClient), endpoints[2])
	repeatUntilCleanup(t, func(ctx context.Context) { _, _ = archive.Put(ctx, "/archive/large", make([]byte, 256<<10)) })

	traffic := parseOutput[apijson.Traffic](t, operator.getOutput("top", "--json"))
	require.Empty(t, traffic.MissingMembers)
	var paths, clients []string
	for index, row := range traffic.Paths {
		paths = append(paths, row.Path)
		require.LessOrEqual(t, row.RequestsPerSecond, traffic.Paths[max(index-1, 0)].RequestsPerSecond)
	}
	for _, row := range traffic.Clients {
		clients = append(clients, *row.Principal+" "+row.Host)
	}
	require.ElementsMatch(t, []string{"/config/rate", "/jobs/invoice", "/archive/large"}, paths)
	require.Subset(t, clients, []string{"billing 127.0.0.1", "archive 127.0.0.1"})
	require.Len(t, traffic.Locks, 1)
	operator.waitForOutput("/archive/large", "top", "--duration=300ms", "--sort=bytes", "--limit=1")

	runner.withFlags(celltest.BuildTLSArguments(billingFiles)...).run("top").requireExit(exitAccessDenied, "no admin permission")
	operator.getOutput("acl", "set", "/", "billing", "admin")
	require.NoError(t, cell.Replicas[2].Kill())
	partial, err := billing.GetTraffic(celltest.NewContext(t), client.TrafficOptions{Duration: 300 * time.Millisecond})
	require.NoError(t, err)
	require.Contains(t, partial.MissingMembers, "r3")
}
