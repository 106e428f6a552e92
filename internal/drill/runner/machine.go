package runner

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/rpc"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/version"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/network"
)

const (
	// connectTimeout is long because the first packet between two machines of a large overlay network can take seconds.
	connectTimeout = 90 * time.Second
	// startupTimeout is how long a refused connection is retried, for an agent that is just starting.
	startupTimeout = 5 * time.Second
	redialInterval = 250 * time.Millisecond
	// dialSpacing spreads the handshakes, so that they do not delay each other's first clock samples.
	dialSpacing = 5 * time.Millisecond

	clockSampleInterval   = time.Second
	clockBurstSampleCount = 8
)

// machine is the connection to one agent.
type machine struct {
	InventoryMachine
	// isLocal is true for an agent that the runner has started, which shares its clock and output directory.
	isLocal bool
	// namespace is nil unless the agent is in a network namespace of the runner.
	namespace *network.Host
	client    *rpc.Client
	agent.OpenReply
	clock  clockEstimator
	phases phaseLog
	// stopHeartbeats and waitForCleanup are set once there is something to stop or wait for.
	stopHeartbeats func()
	waitForCleanup func() error
}

func callAgent[Request, Reply any](ctx context.Context, m *machine, method control.Method[Request, Reply], request Request) (Reply, error) {
	reply, err := method.Call(ctx, m.client, request)
	if err != nil && !m.isLocal {
		err = fmt.Errorf("agent %s: %w", m.Address, err)
	}
	return reply, err
}

// connectMachines opens the run on every agent. It calls abort whenever an agent is lost later.
func (r *Runner) connectMachines(ctx context.Context, abort context.CancelCauseFunc) error {
	if r.config.Inventory == nil {
		if !r.plan.usesNamespaces(&r.config) {
			r.machines = []*machine{startLocalAgent(r.config.buildLocalAgentConfig())}
		} else if err := r.startNamespaceAgents(); err != nil {
			return err
		}
		return runOnAll(r.machines, func(m *machine) error { return m.openRun(ctx, r.plan, abort) })
	}
	delays := map[*machine]time.Duration{}
	for index, listed := range r.config.Inventory.Machines {
		r.machines = append(r.machines, &machine{InventoryMachine: listed})
		delays[r.machines[index]] = time.Duration(index) * dialSpacing
	}
	r.recorder.printEvent("connecting to %d agents", len(r.machines))
	err := runOnAll(r.machines, func(m *machine) error {
		if err := m.dialAgent(ctx, r.config.AgentTLS, delays[m]); err != nil {
			return fmt.Errorf("connect to agent %s: %w", m.Address, err)
		}
		return m.openRun(ctx, r.plan, abort)
	})
	for _, m := range r.machines {
		if err == nil && m.Version != version.String() {
			r.recorder.printEvent("warning: agent %s has version %s and the runner %s", m.Address, m.Version, version.String())
			break
		}
	}
	return err
}

func (c *Config) buildLocalAgentConfig() agent.Config {
	agentConfig := c.LocalAgent
	agentConfig.ResultDirectory = c.OutputDirectory
	agentConfig.DataDirectory = filepath.Join(c.OutputDirectory, localDataDirectory)
	return agentConfig
}

func startLocalAgent(agentConfig agent.Config) *machine {
	runnerEnd, agentEnd := net.Pipe()
	done := make(chan error, 1)
	go func() { done <- agent.NewServer(agentConfig).ServeConnection(context.Background(), agentEnd, 0) }()
	return &machine{
		InventoryMachine: InventoryMachine{Host: agent.LoopbackHost, HasReplicas: true, HasWorkers: true, HasGateways: true},
		isLocal:          true, client: rpc.NewClient(runnerEnd), waitForCleanup: func() error { return <-done },
	}
}

func (m *machine) dialAgent(ctx context.Context, tlsConfig *tls.Config, delay time.Duration) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: tlsConfig}
	for deadline := time.Now().Add(delay + startupTimeout); ; delay = redialInterval {
		if err := sleepFor(ctx, delay); err != nil {
			return err
		}
		conn, err := dialer.DialContext(ctx, "tcp", m.Address)
		if err == nil {
			m.client = rpc.NewClient(conn)
			return nil
		}
		if !errors.Is(err, syscall.ECONNREFUSED) || time.Now().After(deadline) {
			return err
		}
	}
}

func (m *machine) openRun(ctx context.Context, p *plan, abort context.CancelCauseFunc) (err error) {
	if err := m.sampleClock(ctx, clockBurstSampleCount); err != nil {
		return err
	}
	// The heartbeats outlive ctx, because results are collected after a failure too.
	heartbeatCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	m.stopHeartbeats = cancel
	go func() {
		interval := clockSampleInterval + rand.N(clockSampleInterval/4)
		err := runPeriodically(heartbeatCtx, interval, func() error { return m.sampleClock(heartbeatCtx, 1) })
		if heartbeatCtx.Err() == nil {
			abort(err)
			_ = m.client.Close() // fails the calls in progress
		}
	}()
	m.OpenReply, err = callAgent(ctx, m, agent.OpenRun, p.buildOpenRequest(m.InventoryMachine))
	return err
}

func (m *machine) sampleClock(ctx context.Context, sampleCount int) error {
	if m.isLocal {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, agent.IdleTimeout, fmt.Errorf("no reply for %v", agent.IdleTimeout))
	defer cancel()
	for range sampleCount {
		sent := clock.Now()
		remote, err := callAgent(ctx, m, agent.ReadClock, control.Empty{})
		if err != nil {
			return err
		}
		m.clock.addSample(sent, remote, clock.Now())
	}
	return nil
}

// closeMachines returns once the local agents have removed their processes and files.
func (r *Runner) closeMachines() error {
	err := runOnAll(r.machines, (*machine).close)
	if r.config.Inventory == nil {
		_ = syscall.Rmdir(r.config.buildLocalAgentConfig().DataDirectory) // Anything that remains is the user's.
	}
	if r.router != nil {
		err = errors.Join(err, r.router.Close())
	}
	return err
}

// close ends the run on the agent, which then removes its processes and files.
func (m *machine) close() error {
	if m.stopHeartbeats != nil {
		m.stopHeartbeats()
	}
	if m.client != nil {
		_ = m.client.Close() // a lost connection was reported when it was lost
	}
	if m.waitForCleanup != nil {
		return m.waitForCleanup()
	}
	return nil
}
