package clienttest

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/frontend"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const (
	gatewayCount       = 5
	leaseClockInterval = 100 * time.Millisecond
	// floorPerCell separates the revisions and sequencers of successive cells.
	floorPerCell = 1 << 40
	// BackupSizeBytes is the size of a Cell's backup, whose bytes are all zero.
	BackupSizeBytes = 3 << 20
)

// Cell is five real gateways in front of one real state machine, without consensus, disk or sockets.
// Every gateway starts as a serving backup whose name is its endpoint.
type Cell struct {
	Endpoints []string
	// RepeatsRevisions gives the cell after Replace the floor of the first one.
	RepeatsRevisions bool

	t        testing.TB
	services map[string]*frontend.Service
	network  virtualtime.Network
	// commands run on the goroutine that applies entries.
	commands          chan func()
	startTime         time.Time
	clientClockOffset atomic.Int64

	connectionsMutex sync.Mutex
	connections      []net.Conn

	mutex   sync.Mutex
	machine *state.Machine
	cellID  uint64
	// requestCount counts the requests that gateways have submitted, except renewals.
	requestCount int
}

// StartCell starts a Cell that stops when the test ends. It works in a testing/synctest bubble.
func StartCell(t testing.TB) *Cell {
	t.Helper()
	c := &Cell{
		t: t, services: map[string]*frontend.Service{},
		commands: make(chan func(), 1<<16), startTime: time.Now(),
	}
	var goroutines sync.WaitGroup
	stopped := make(chan struct{})
	for index := range gatewayCount {
		endpoint := fmt.Sprintf("r%d:1", index+1)
		service, runLoop := c.newService()
		goroutines.Go(func() { runLoop(stopped) })
		listener, err := c.network.Listen(t.Context(), formatAddress(index))
		require.NoError(t, err)
		c.Endpoints, c.services[endpoint] = append(c.Endpoints, endpoint), service
		goroutines.Go(func() { assert.NoError(t, service.Serve(listener, nil)) })
	}
	c.initialize()
	goroutines.Go(func() { c.runCommands(stopped) })
	t.Cleanup(func() {
		for _, service := range c.services {
			service.Close()
		}
		close(stopped)
		goroutines.Wait()
	})
	return c
}

func formatAddress(gatewayIndex int) string { return fmt.Sprint("127.0.0.1:", gatewayIndex+1) }

// Dial is a DialFunc.
func (c *Cell) Dial(ctx context.Context, endpoint string) (net.Conn, error) {
	connection, err := c.network.Dial(ctx, formatAddress(slices.Index(c.Endpoints, endpoint)))
	if err == nil {
		c.connectionsMutex.Lock()
		defer c.connectionsMutex.Unlock()
		c.connections = append(c.connections, connection)
	}
	return connection, err
}

// Connect returns a client of the cell and the Network that it uses. The client stops when the test ends.
func (c *Cell) Connect(config client.Config) (*client.Client, *Network) {
	network := NewNetwork(c.Dial)
	config.Endpoints, config.Dialer = c.Endpoints, network.Dial
	connected, err := client.New(clock.WithReader(c.t.Context(), c.readClientClock), config)
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Abort)
	return connected, network
}

// AdvanceClientClocks moves the local clock of every client without running its timers, which is what
// a process sees in the first moment after a pause.
func (c *Cell) AdvanceClientClocks(duration time.Duration) { c.clientClockOffset.Add(int64(duration)) }

func (c *Cell) readClientClock() time.Duration {
	return time.Since(c.startTime) + time.Duration(c.clientClockOffset.Load())
}

// SetStatus makes one gateway report status, completed with its name and the cell ID.
func (c *Cell) SetStatus(endpoint string, status *wire.GatewayStatus) {
	c.mutex.Lock()
	status.Name, status.CellId = endpoint, c.cellID
	for ancestorID := c.cellID - 1; ancestorID > 0; ancestorID-- {
		status.AncestorIds = append(status.AncestorIds, ancestorID)
	}
	c.mutex.Unlock()
	// The second round begins after the first has published its ServerHello.
	for range 2 {
		done := make(chan struct{})
		c.services[endpoint].Post(func(core *gateway.Gateway) { core.SetStatus(status); close(done) })
		<-done
	}
}

// Suspend emulates a failover: for duration, the gateways hold requests and the lease clock stops.
func (c *Cell) Suspend(duration time.Duration) {
	c.commands <- func() { time.Sleep(duration) }
}

// Replace emulates a restore: all connections end, and the gateways serve an empty cell with a new ID.
func (c *Cell) Replace() {
	c.commands <- func() {
		c.connectionsMutex.Lock()
		defer c.connectionsMutex.Unlock()
		for _, connection := range c.connections {
			_ = connection.Close()
		}
		c.initialize()
	}
}

// CountRequests returns how many requests, other than renewals, have reached the state machine.
func (c *Cell) CountRequests() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestCount
}

func (c *Cell) initialize() {
	machine, err := state.Open(kv.NewMemoryStore())
	assert.NoError(c.t, err)
	c.mutex.Lock()
	c.machine = machine
	c.cellID++
	floor := c.cellID * floorPerCell
	if c.RepeatsRevisions {
		floor = floorPerCell
	}
	c.mutex.Unlock()
	output := c.apply(&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor}})
	for endpoint, service := range c.services {
		service.Post(func(core *gateway.Gateway) { core.SetMachine(machine); core.Publish(&output, true) })
		c.SetStatus(endpoint, &wire.GatewayStatus{Serving: true})
	}
}

func (c *Cell) runCommands(stopped <-chan struct{}) {
	ticker := time.NewTicker(leaseClockInterval)
	defer ticker.Stop()
	var shardPlanner planner.Planner
	for {
		select {
		case command := <-c.commands:
			command()
		case <-ticker.C:
			c.apply(&logwire.Entry{ClockAdvanceNs: int64(leaseClockInterval)})
			for c.getMachine().Position().HasDueWork {
				c.apply(&logwire.Entry{})
			}
			c.assignShards(&shardPlanner)
		case <-stopped:
			return
		}
	}
}

func (c *Cell) getMachine() *state.Machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine
}

const gatewayNonce = 1

func (c *Cell) apply(body *logwire.Entry) state.Output {
	machine := c.getMachine()
	body.TimeUnixUs = time.Now().UnixMicro()
	output, err := machine.Apply([]state.Entry{{Index: machine.Position().Index + 1, Term: 1, Body: body}},
		gatewayNonce)
	assert.NoError(c.t, err)
	for _, service := range c.services {
		service.Post(func(core *gateway.Gateway) { core.Publish(&output, false) })
	}
	return output
}

func (c *Cell) countRequest(request *wire.Request) {
	if request.GetRenewSessions() == nil {
		c.mutex.Lock()
		c.requestCount++
		c.mutex.Unlock()
	}
}

func (c *Cell) execute(request *wire.Request) *wire.Response {
	if request.Class() != wire.ClassMutation {
		return c.getMachine().Read(request, nil)
	}
	batch := &logwire.CommandBatch{
		GatewayNonce: gatewayNonce, Commands: []*logwire.Command{{Token: 1, Request: request}},
	}
	output := c.apply(&logwire.Entry{Batches: []*logwire.CommandBatch{batch}})
	for len(output.Results) == 0 && output.Position.HasDueWork {
		output = c.apply(&logwire.Entry{})
	}
	return output.Results[0].Response
}
