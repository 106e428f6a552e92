package connections_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
)

const (
	// workerVariable holds a workerConfig as JSON, and makes the test binary a worker process.
	workerVariable        = "CONNECTIONS_TEST_WORKER"
	connectionsPerClient  = 2
	concurrentClientCount = 32
)

type workerConfig struct {
	Directory   string
	ClientCount int
	Endpoints   []string
	TLS         pki.Files
}

// lockHolder is one client with a session and a lock. It is the client's Observer.
type lockHolder struct {
	path string
	cell *client.Client
	lock *client.Lock
	// connectionCounts has the number of open connections to each endpoint.
	connectionCounts map[string]*atomic.Int32
	wasUnsafe        atomic.Bool
}

func (h *lockHolder) ObserveConnection(event client.ConnectionEvent) {
	switch event.Kind {
	case client.ConnectionOpened:
		h.connectionCounts[event.Endpoint].Add(1)
	case client.ConnectionLost, client.ConnectionClosed:
		h.connectionCounts[event.Endpoint].Add(-1)
	}
}

func (h *lockHolder) ObserveSession(event client.SessionEvent) {
	if event.State != client.SessionSafe {
		h.wasUnsafe.Store(true)
	}
}

func (h *lockHolder) acquireLock(ctx context.Context, config client.Config) (err error) {
	config.Observer, h.connectionCounts = h, map[string]*atomic.Int32{}
	for _, endpoint := range config.Endpoints {
		h.connectionCounts[endpoint] = new(atomic.Int32)
	}
	h.cell, err = client.New(ctx, config)
	if err != nil {
		return err
	}
	session, err := h.cell.NewSession(ctx)
	if err != nil {
		return err
	}
	h.lock, err = session.TryAcquire(ctx, h.path)
	return err
}

// checkRequests writes content under the original sequencer and reads it back.
func (h *lockHolder) checkRequests(ctx context.Context, content string) error {
	if _, err := h.cell.Put(ctx, h.path, []byte(content), client.FencedBy(h.lock),
		client.InSession(h.lock.Session())); err != nil {
		return err
	}
	file, err := h.cell.Get(ctx, h.path)
	if err == nil && string(file.Content) != content {
		return fmt.Errorf("the content is %q, expected %q", file.Content, content)
	}
	return err
}

// waitForConnections does not count a connection to killedEndpoint, whose loss the client may not have detected yet.
func (h *lockHolder) waitForConnections(ctx context.Context, killedEndpoint string) error {
	return localcell.WaitUntil(ctx, "wait for the connections", func() error {
		var actual int32
		for endpoint, count := range h.connectionCounts {
			if endpoint != killedEndpoint {
				actual += count.Load()
			}
		}
		if actual < connectionsPerClient {
			return fmt.Errorf("%d connections are open, expected %d", actual, connectionsPerClient)
		}
		return nil
	})
}

func runOnAll(holders []lockHolder, action func(*lockHolder, context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(concurrentClientCount)
	for index := range holders {
		group.Go(func() error {
			if err := action(&holders[index], ctx); err != nil {
				return fmt.Errorf("client %s: %w", holders[index].path, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// runWorker connects the clients. For each line of standard input it checks their requests and
// connections, and prints how many of their sessions have ever been in jeopardy or expired. A line has
// the name of a phase, a tab, and the endpoint of the killed replica, if any.
func runWorker(encodedConfig string) error {
	var config workerConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	credentials, err := client.LoadCredentials(config.TLS.CA, config.TLS.Certificate, config.TLS.Key)
	if err != nil {
		return err
	}
	holders := make([]lockHolder, config.ClientCount)
	for index := range holders {
		holders[index].path = fmt.Sprint(config.Directory, "/", index)
	}
	err = runOnAll(holders, func(h *lockHolder, ctx context.Context) error {
		return h.acquireLock(ctx, client.Config{Endpoints: config.Endpoints, Credentials: credentials})
	})
	for lines := bufio.NewScanner(os.Stdin); err == nil && lines.Scan(); {
		phase, killedEndpoint, _ := strings.Cut(lines.Text(), "\t")
		err = checkHolders(holders, phase, killedEndpoint)
	}
	return err
}

func checkHolders(holders []lockHolder, content, killedEndpoint string) error {
	if err := runOnAll(holders, func(h *lockHolder, ctx context.Context) error {
		return h.waitForConnections(ctx, killedEndpoint)
	}); err != nil {
		return err
	}
	if err := runOnAll(holders, func(h *lockHolder, ctx context.Context) error {
		return h.checkRequests(ctx, content)
	}); err != nil {
		return err
	}
	unsafeCount := 0
	for index := range holders {
		if holders[index].wasUnsafe.Load() {
			unsafeCount++
		}
	}
	_, err := fmt.Println(unsafeCount)
	return err
}
