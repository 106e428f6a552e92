// Package gateway_test checks on real cells that misbehaving clients, reconnect storms and
// certificate changes do not harm other clients.
package gateway_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/frameconn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// maxResidentBytes is the memory budget of a replica.
const maxResidentBytes = 768 << 20

// outageText is in the error with which a gateway ends its watches after a second without a primary.
const outageText = "has had no primary or has been far behind"

func startCell(t *testing.T, options celltest.Options) *celltest.Cell {
	t.Helper()
	options.ReplicaCount, options.InjectsFaults = celltest.SelectSize(3, 5), true
	return celltest.Start(t, options)
}

func requireBoundedMemory(t *testing.T, replicas ...*localcell.Replica) {
	t.Helper()
	for _, replica := range replicas {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", replica.Process().ID()))
		require.NoError(t, err)
		peakKilobytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		t.Logf("replica %s: peak resident memory %d MiB", replica.Name, peakKilobytes>>10)
		require.Less(t, peakKilobytes<<10, maxResidentBytes)
	}
}

// runParallel calls task for each index below count.
func runParallel(t *testing.T, count, concurrency int, task func(ctx context.Context, index int) error) {
	t.Helper()
	group, groupContext := errgroup.WithContext(t.Context())
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, 2*celltest.Timeout)
			defer cancel()
			return task(ctx, index)
		})
	}
	require.NoError(t, group.Wait())
}

func acquireLock(ctx context.Context, c *client.Client, path string) (*client.Lock, error) {
	session, err := c.NewSession(ctx)
	if err != nil {
		return nil, err
	}
	return session.TryAcquire(ctx, path)
}

// waitForRenewal returns once the cell has acknowledged a renewal that was sent after since, and
// has confirmed the grant.
func waitForRenewal(ctx context.Context, c *client.Client, lock *client.Lock, since time.Time) error {
	for lock.ValidFor() <= wire.DefaultSessionLease-time.Since(since) {
		time.Sleep(50 * time.Millisecond)
	}
	if !lock.IsValid() {
		return fmt.Errorf("lock %q is not valid; its session is %s", lock.Path(), lock.Session().State())
	}
	return c.CheckSequencer(ctx, lock.Path(), lock.Sequencer())
}

// startHealthyWorker holds a lock and makes fenced writes until stop, which requires that every
// write succeeded, that the session was renewed and never in jeopardy, and that the check of monitorElections passes.
func startHealthyWorker(t *testing.T, cell *celltest.Cell, config client.Config) (stop func()) {
	t.Helper()
	checkElections, c := monitorElections(t, cell), celltest.NewClient(t, config)
	lock, err := acquireLock(celltest.NewContext(t), c, "/healthy/lock")
	require.NoError(t, err)
	start, validPeriod := time.Now(), lock.Context()
	running, cancel := context.WithCancel(t.Context())
	var writer errgroup.Group
	var longestWrite time.Duration
	writer.Go(func() (err error) {
		for ; err == nil && running.Err() == nil; time.Sleep(5 * time.Millisecond) {
			writeStart := time.Now()
			_, err = c.Put(celltest.NewContext(t), "/healthy/file", nil, client.FencedBy(lock))
			longestWrite = max(longestWrite, time.Since(writeStart))
		}
		return err
	})
	return func() {
		t.Helper()
		cancel()
		require.NoError(t, writer.Wait())
		t.Logf("longest write of the healthy worker: %s", longestWrite)
		require.NoError(t, waitForRenewal(celltest.NewContext(t), c, lock, start))
		require.NoError(t, context.Cause(validPeriod))
		checkElections()
	}
}

// rawConnection uses the framed protocol directly, so that a test decides when it reads.
type rawConnection struct {
	*frameconn.Conn
	socket net.Conn
}

func dialRaw(t *testing.T, replica *localcell.Replica) (rawConnection, error) {
	t.Helper()
	socket, err := net.Dial("tcp", replica.ClientAddress)
	require.NoError(t, err)
	return exchangeHellos(t, socket)
}

func exchangeHellos(t *testing.T, socket net.Conn) (rawConnection, error) {
	t.Helper()
	c := rawConnection{frameconn.New(socket, frameconn.Options{}), socket}
	t.Cleanup(func() { _ = c.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(3*celltest.Timeout)))
	require.NoError(t, c.Send(&wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}))
	frame, err := c.ReadFrame()
	if err != nil {
		return c, err
	}
	var hello wire.ServerHello
	require.NoError(t, hello.UnmarshalVT(frame))
	return c, localcell.ConvertError(hello.Error)
}

func connectRaw(t *testing.T, replica *localcell.Replica) rawConnection {
	t.Helper()
	c, err := dialRaw(t, replica)
	require.NoError(t, err)
	return c
}

// receiveResponse skips status pushes and answers to Ping.
func (c rawConnection) receiveResponse(t *testing.T) *wire.Response {
	t.Helper()
	for {
		response := &wire.Response{}
		require.NoError(t, c.ReadMessage(response))
		if response.GetGatewayStatus() == nil {
			return response
		}
	}
}

// createFiles creates prefix0 to prefixN, where N+1 is count, a multiple of 100.
func createFiles(t *testing.T, c *client.Client, prefix string, count int) {
	t.Helper()
	createFilesWithSuffix(t, c, prefix, "", count)
}

// createFilesWithSuffix is createFiles with suffix after the number in each path.
func createFilesWithSuffix(t *testing.T, c *client.Client, prefix, suffix string, count int) {
	t.Helper()
	const filesPerTransaction = 100
	runParallel(t, count/filesPerTransaction, 2, func(ctx context.Context, batchIndex int) error {
		var transaction client.Transaction
		for index := range filesPerTransaction {
			transaction.Put(prefix+strconv.Itoa(batchIndex*filesPerTransaction+index)+suffix, nil)
		}
		_, err := c.Commit(ctx, &transaction)
		return err
	})
}
