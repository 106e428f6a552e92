package sim

import (
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
)

const retireTimeout = 2 * time.Second

// host is the machine of one replica.
type host struct {
	simulation *simulation
	name       string
	// isGateway makes the host run a subscriber.
	isGateway bool
	// peers is the replica's --peers flag.
	peers      map[string]string
	timing     consensus.Timing
	clock      driftingClock
	disk       *disk
	link       link
	cpu        cpu
	continuity continuityStore
	// cpuSlowdown is the factor of steal that the replica reports. It has no effect on cpu.
	cpuSlowdown float32
	// deliveryRatio is also only reported.
	deliveryRatio float32
	// extraConnectionCount is added to the client connections that the replica reports.
	extraConnectionCount int
	// primaryPriority is the --primary-priority flag of the next start.
	primaryPriority int32
	// confirmsDisputedState is the --confirm-disputed-state flag of the next start.
	confirmsDisputedState bool
	// cloneByName holds the hosts that receive this host's messages in place of the original of that name.
	cloneByName map[string]*host
	// process is nil while the replica is not running.
	process *process

	// The log writer and the applier start no work while their groups are paused.
	logWriter, applier taskGroup
	extraWriteLatency  time.Duration
	// eventApplyTime is the time that the applier spends on one event. It needs a settings.requestTime.
	eventApplyTime time.Duration

	// hasLostData lasts from a loss, rollback or divergence until the replica is a correct, caught-up member again.
	hasLostData bool
	// hasLostHistory says that a script has given a gateway entries that the cell lacks.
	hasLostHistory bool
	// lostDisks were replaced by an empty or an older one.
	lostDisks []*disk
}

// addHosts adds count hosts, named A to Z and then AA to ZZ, whose --peers flags list all hosts so far.
func (s *simulation) addHosts(count int) {
	peers := map[string]string{}
	for range count {
		added := s.newHost(strings.Repeat(string(rune('A'+len(s.hosts)%26)), 1+len(s.hosts)/26), len(s.hosts))
		added.peers, s.hosts = peers, append(s.hosts, added)
	}
	s.hosts[0].primaryPriority = s.firstHostPriority
	for _, h := range s.hosts {
		peers[h.name] = h.name + ":7601"
	}
}

// newHost returns the machine of the voter or gateway with number, by which the zones are assigned in turn.
func (s *simulation) newHost(name string, number int) *host {
	return &host{
		simulation: s, name: name, timing: s.timing, clock: s.bootClock(), disk: newDisk(), cpuSlowdown: 1,
		link: link{linkLimit: s.replicaLink, zone: number % max(s.zoneCount, 1)},
	}
}

func (h *host) String() string { return h.name }

func (h *host) readClock() time.Duration { return h.clock.read(h.simulation.now) }

// getEngine returns nil while no engine runs.
func (h *host) getEngine() *engine {
	if h.process == nil {
		return nil
	}
	return h.process.engine
}

func (h *host) isPrimary() bool { return h.getEngine().isPrimary() }

// postToCore queues event, unless no engine runs.
func (h *host) postToCore(event func(*replica.Core)) {
	if e := h.getEngine(); e != nil {
		e.postToCore(event)
	}
}

// start has no effect on a running replica.
func (h *host) start() {
	if h.process == nil {
		h.simulation.tracef(h.name, "process started")
		h.process = newProcess(h)
		h.process.startEngine()
	}
}

// kill ends the process. The kernel may still write what the replica had not synced, and tells its peers.
func (h *host) kill() {
	if h.process == nil {
		return
	}
	h.syncAtRandom()
	h.killWithoutSync()
}

// killWithoutSync is kill for a running process that completes no sync or flush first.
func (h *host) killWithoutSync() {
	s := h.simulation
	for _, c := range h.process.connections {
		c.reset()
	}
	h.endProcess()
	for _, peer := range s.listAllHosts() {
		delay := s.network.drawDelay()
		if s.keepsMessageOrder { // The end of a connection then follows its data on a distant link too.
			delay += s.getZoneDelay(&h.link, &peer.link)
		}
		s.schedule(nil, delay, func() { peer.reportPeerDown(h) })
	}
}

// cutPower ends the process without notice, drops every unsynced write and the continuity record, and
// resets the clock.
func (h *host) cutPower() {
	h.continuity = continuityStore{}
	if h.process != nil {
		h.endProcess()
		h.clock = h.simulation.bootClock()
	}
}

func (h *host) syncAtRandom() {
	if h.simulation.drawBool(0.5) {
		h.simulation.requireNoError(h.disk.syncLog())
	}
	if h.simulation.drawBool(0.3) {
		h.simulation.requireNoError(h.disk.flushState())
	}
}

func (h *host) endProcess() {
	h.simulation.tracef(h.name, "process ended")
	h.process.tasks.hasEnded = true
	for _, c := range h.process.connections {
		c.tasks.hasEnded = true
	}
	for _, c := range h.process.peerConnections {
		c.tasks.hasEnded = true
	}
	h.process, h.cpu.idleAt = nil, 0
	h.dropUnsyncedWrites()
}

func (h *host) dropUnsyncedWrites() {
	defer h.disk.closeFiles()
	h.disk = h.disk.cloneDurable()
}

func (h *host) reportPeerDown(peer *host) {
	if h.process != nil {
		h.process.post(node.PeerDown{Peer: peer.name})
	}
}

// retire is a planned stop: it transfers the primary role, ends the process and calls onExit.
func (h *host) retire(onExit func()) {
	s, p := h.simulation, h.process
	exit := func() {
		h.kill()
		onExit()
	}
	s.schedule(&p.tasks, retireTimeout, exit)
	p.post(node.Func((*node.Node).Retire))
	p.post(node.Wait(func(n *node.Node) bool {
		if n.IsRetired() {
			s.schedule(&p.tasks, s.drawWakeupLatency(), exit)
		}
		return n.IsRetired()
	}))
}

// replaceDisk gives a replica that has no running engine another data directory.
func (h *host) replaceDisk(replacement *disk) {
	h.disk.closeFiles()
	h.lostDisks = append(h.lostDisks, h.disk)
	h.disk, h.hasLostData = replacement, true
}

// rollBack replaces the disk of a stopped replica with image, an earlier result of cloneDurable.
func (h *host) rollBack(image *disk, isCopied bool) {
	h.replaceDisk(image.cloneDurable())
	h.disk.isRolledBack, h.disk.isCopied = true, isCopied || image.isCopied
	h.disk.committedAtRollback = h.simulation.log.getLastIndex()
	h.simulation.tracef(h.name, "rolled back to last index %d, %v, copied=%t", image.log.LastIndex(), image.log.HardState(), h.disk.isCopied)
}

// divergeAtNextEntry makes the running engine apply one entry incorrectly.
func (h *host) divergeAtNextEntry() { h.getEngine().divergesNext, h.hasLostData = true, true }
