package network_test

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// A member that has noticed the partition holds the renewal in its router, and one that has not writes it to a socket.
func TestRenewalThatOutlastsAPartitionExtendsOnlyTheSessionOfALiveClient(t *testing.T) {
	const renewedAt = wire.DefaultSessionLease / 3
	for name, test := range map[string]struct {
		usesGateway bool
		cutOffAt    time.Duration
	}{
		"router of a backup":  {false, renewedAt / 2},
		"socket of a backup":  {false, renewedAt - time.Millisecond},
		"router of a gateway": {true, renewedAt / 2},
		"socket of a gateway": {true, renewedAt - time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) { checkDelayedRenewal(t, test.usesGateway, test.cutOffAt) })
		})
	}
}

func checkDelayedRenewal(t *testing.T, usesGateway bool, cutOffAt time.Duration) {
	t.Helper()
	cell := startCell(t, 3, server.DefaultLogRetentionBytes)
	primary, backups := cell.WaitUntilHealthy()
	member := backups[0]
	if usesGateway {
		member = cell.AddGateway()
		cell.ProxySubscriber(member)
		member.Start()
		time.Sleep(5 * time.Second)
	}
	dialOnlyMember := func(ctx context.Context, address string) (net.Conn, error) {
		if address != member.ClientAddress {
			return nil, os.ErrDeadlineExceeded
		}
		return member.Dial(ctx, address)
	}
	crashedClient := cell.NewClientWithDialer(dialOnlyMember, member.ClientAddress)
	liveClient := cell.NewClientWithDialer(dialOnlyMember, member.ClientAddress)
	liveSession, err := liveClient.NewSession(t.Context())
	require.NoError(t, err)
	createdAt := time.Now()
	crashedSession, err := crashedClient.NewSession(t.Context())
	require.NoError(t, err)
	sleepUntil := func(offset time.Duration) { time.Sleep(time.Until(createdAt.Add(offset))) }

	sleepUntil(cutOffAt)
	names, dropping := []string{member.Name}, network.Condition{IsDropping: true}
	cell.SetRules(network.Rule{From: cell.Names(), To: names, Condition: dropping},
		network.Rule{From: names, To: cell.Names(), Condition: dropping})
	sleepUntil(wire.DefaultSessionLease / 2)
	crashedClient.Abort()
	sleepUntil(wire.DefaultSessionLease - time.Second)
	cell.SetRules()
	sleepUntil(wire.DefaultSessionLease + time.Second)

	observer := cell.NewClient(primary.ClientAddress)
	_, err = observer.GetSession(t.Context(), crashedSession.ID())
	require.ErrorIs(t, err, client.ErrSessionExpired)
	_, err = observer.GetSession(t.Context(), liveSession.ID())
	require.NoError(t, err)
}
