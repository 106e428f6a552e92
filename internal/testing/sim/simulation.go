package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/state"
)

// maxTaskCount ends a run in which messages or timers multiply without bound.
const maxTaskCount = 20_000_000

// Violation is a failed check.
type Violation struct {
	// Check names the kind of failure, and Detail its values.
	Check, Detail string
	At            time.Duration
}

func (v *Violation) String() string { return fmt.Sprintf("%s at %v: %s", v.Check, v.At, v.Detail) }

// Result describes one run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// Coverage counts the faults and the rare states, by name.
	Coverage map[string]int
	// Fingerprint is a hash of every message between replicas and its time.
	Fingerprint uint64
}

// settings are the parameters that stay constant during a run.
type settings struct {
	replicaCount int
	timing       consensus.Timing
	// linkLatency, writeLatency and applyLatency are the typical times without a fault.
	linkLatency, writeLatency, applyLatency time.Duration
	// requestTime is the time that the applier spends on one command, and the reader on one read.
	requestTime time.Duration
	// flushInterval is the mean time between two flushes of a state store.
	flushInterval     time.Duration
	logRetentionBytes uint64
	// stateBytes is replica.Retention.StateBytes.
	stateBytes              uint64
	minSnapshotTransferTime time.Duration
	// floor is the first log index, revision, sequencer and session ID.
	floor  uint64
	bounds state.SimulationBounds
	// hasAccessRules gives each workload a principal, and makes it change the rules.
	hasAccessRules        bool
	sharedLockProbability float64
	// cachesWholeLog disables reads of the log from the disk.
	cachesWholeLog bool
	// omitsPeriodicScrubs leaves damage undetected until a read or a snapshot meets it.
	omitsPeriodicScrubs bool
	// keepsMessageOrder makes the delays between two replicas equal, so that no message overtakes another.
	keepsMessageOrder bool
	// routesByAddress drops a message unless it is sent to the address that its receiver has for itself.
	routesByAddress bool
	// withholdsUpgrade makes every member report that it supports only state format 5.
	withholdsUpgrade bool
	// usesFiles runs the production log and state store; see files.go.
	usesFiles     bool
	gatewayLimits gateway.Limits
	replicaLink   linkLimit
	// linkJitter is the mean of an exponential delay of each packet between a client and a limited link.
	linkJitter time.Duration
	// clientWeight, if not 0, is the number of clients that each one stands for on the links and CPUs of the replicas.
	clientWeight int
	// usesTLS selects the CPU time of a handshake.
	usesTLS bool
	// firstHostPriority is the --primary-priority flag of host A.
	firstHostPriority int32
	// The members are spread evenly over zoneCount zones, between which a packet takes zoneLatency longer.
	zoneCount   int
	zoneLatency time.Duration
	// clientZone is the zone label of the clients, or "".
	clientZone string
	// maxSpoolBytes is that of subscriber.Options, or 0 for no limit.
	maxSpoolBytes uint64
}

type simulation struct {
	scheduler
	settings
	network network
	// hosts are in the Raft configuration, or may be added to it. gateways are subscribers.
	hosts, gateways []*host
	clients         []*client
	// clientEndpoints, if not nil, are the endpoints of new clients in place of all hosts.
	clientEndpoints []*host
	// shardWorkers is empty in a run without a shard group.
	shardWorkers []*shardWorker

	log   logChecker
	model model
	// injector is nil while no random faults are injected.
	injector *injector
	// removalTargets are the hosts that an operator has asked to remove.
	removalTargets []*host
	// hasOperator enables confirmCurrentDisks and maybeEndDispute.
	hasOperator bool

	cleanups []func()
	result   Result
	trace    io.Writer
}

// runScenario calls scenario on a new simulation. trace may be nil.
func runScenario(seed uint64, trace io.Writer, scenario func(*simulation)) (result Result) {
	s := &simulation{trace: trace, result: Result{Coverage: map[string]int{}}}
	s.random = rand.New(rand.NewPCG(seed, seed^0x9e3779b97f4a7c15))
	s.network.simulation, s.log.simulation, s.model = s, s, newModel(s)
	defer func() {
		result = s.result
		switch cause := recover().(type) {
		case nil, faultModelExceeded:
			return
		case *Violation:
			result.Violation = cause
		default:
			result.Violation = &Violation{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack()), s.now}
		}
		s.tracef("check", "%v", result.Violation)
	}()
	defer func() { callAll(s.cleanups) }()
	scenario(s)
	return s.result
}

// failf ends the run.
func (s *simulation) failf(check, format string, arguments ...any) {
	panic(&Violation{check, fmt.Sprintf(format, arguments...), s.now})
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.failf("unexpected error", "%v", err)
	}
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// runUntil evaluates isDone after every task, and returns false if timeout passes first.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); {
		if !s.runNextTask(deadline) {
			return false
		}
		if s.taskCount > maxTaskCount {
			s.failf("livelock", "the run has scheduled more than %d tasks", maxTaskCount)
		}
	}
	return true
}

func (s *simulation) tracef(source, format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%11.6f %-8s %s\n", s.now.Seconds(), source, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) countState(name string) { s.result.Coverage[name]++ }

// reportTransition records a rare state of h, which is also a good moment for the next fault.
func (s *simulation) reportTransition(h *host, name string) {
	s.countState(name)
	if s.injector != nil {
		s.injector.maybeInjectAfterTransition(h, name)
	}
}

func (s *simulation) findHost(name string) *host {
	hasName := func(h *host) bool { return h.name == name }
	if index := slices.IndexFunc(s.hosts, hasName); index >= 0 {
		return s.hosts[index]
	}
	return s.gateways[slices.IndexFunc(s.gateways, hasName)]
}

// listAllHosts returns the hosts and then the gateways.
func (s *simulation) listAllHosts() []*host { return slices.Concat(s.hosts, s.gateways) }

// transitionHandler turns the log records of a replica into trace lines and coverage.
type transitionHandler struct{ host *host }

func (transitionHandler) Enabled(context.Context, slog.Level) bool { return true }
func (t transitionHandler) WithAttrs([]slog.Attr) slog.Handler     { return t }
func (t transitionHandler) WithGroup(string) slog.Handler          { return t }

func (t transitionHandler) Handle(_ context.Context, record slog.Record) error {
	name := record.Message
	var details []slog.Attr
	record.Attrs(func(attribute slog.Attr) bool {
		if attribute.Key == "cause" || attribute.Key == "cold_start" {
			name += ", " + attribute.String()
		} else {
			details = append(details, attribute)
		}
		return true
	})
	t.host.simulation.tracef(t.host.name, "%s %v", name, details)
	t.host.simulation.reportTransition(t.host, name)
	return nil
}
