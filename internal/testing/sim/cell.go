package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	initializeInterval = 50 * time.Millisecond
	// progressTimeout bounds each wait for something that a cell without faults must do.
	progressTimeout = 30 * time.Second
	pollInterval    = 10 * time.Millisecond
)

// startCell starts the replicas on empty disks, and an operator who repeats `init` on random replicas
// until a primary exists.
func (s *simulation) startCell(chosen settings) {
	s.settings = chosen
	s.tracef("settings", "%+v", chosen)
	s.addHosts(s.replicaCount)
	for _, h := range s.hosts {
		h.start()
	}
	var initialize func()
	initialize = func() {
		if s.log.cellID != 0 {
			return
		}
		drawElement(s.random, s.hosts...).postToCore(func(core *replica.Core) {
			_ = core.Initialize(&peerwire.Genesis{Floor: s.floor, FirstLogIndex: s.floor}) // The next attempt follows.
		})
		s.schedule(nil, s.drawDuration(0, initializeInterval), initialize)
	}
	initialize()
}

// findPrimary returns the running primary with the highest term, or nil.
func (s *simulation) findPrimary() (primary *host) {
	for _, h := range s.hosts {
		if e := h.getEngine(); e.isPrimary() && (primary == nil || e.core.Term() > primary.getEngine().core.Term()) {
			primary = h
		}
	}
	return primary
}

// listMembers returns the hosts in the committed membership.
func (s *simulation) listMembers() (members []*host) {
	for _, member := range s.log.getMembership().GetMembers() {
		members = append(members, s.findHost(member.Name))
	}
	return members
}

// listServingHosts returns the members and the gateways.
func (s *simulation) listServingHosts() []*host { return append(s.listMembers(), s.gateways...) }

func (h *host) isReady() bool { return h.getEngine() != nil && h.getEngine().getStatus().Ready }

func (e *engine) getStatus() *wire.ReplicaStatus {
	if e.subscriber != nil {
		return e.subscriber.Status()
	}
	return e.core.Status()
}

// isHealthy reports whether every member is a correct, caught-up replica with a primary.
func (s *simulation) isHealthy() bool {
	members := s.listServingHosts()
	return len(members) > len(s.gateways) && !s.log.isJoint && s.findPrimary() != nil &&
		!slices.ContainsFunc(members, func(h *host) bool { return h.hasLostData || !h.isReady() })
}

// pollUntil reports whether isDone becomes true within progressTimeout.
func (s *simulation) pollUntil(isDone func() bool) bool {
	for deadline := s.now + progressTimeout; !isDone(); s.runFor(pollInterval) {
		if s.confirmCurrentDisks(); s.now >= deadline {
			return false
		}
	}
	return true
}

// waitUntil fails the check called name if pollUntil does.
func (s *simulation) waitUntil(name string, isDone func() bool) {
	if !s.pollUntil(isDone) {
		s.failf("timeout: "+name, "waited %v%s", progressTimeout, s.describeHosts())
	}
}

func (s *simulation) waitUntilHealthy() { s.waitUntil("all members are ready", s.isHealthy) }

func (s *simulation) waitForOutcome(op *operation) {
	s.waitUntil("the request completes", func() bool { return op.outcome != clientcore.Pending })
}

func (s *simulation) requireSuccess(op *operation) {
	if s.waitForOutcome(op); op.outcome != clientcore.Succeeded {
		s.failf("request failed", "%v returned %v%s", op.request, op.response, s.describeHosts())
	}
}

func (s *simulation) describeHosts() string {
	var description strings.Builder
	for _, h := range s.listAllHosts() {
		if e := h.getEngine(); e != nil {
			status := e.getStatus()
			fmt.Fprintf(&description, "\n%s: %s, term %d, applied %d of %d, lost data %t: %s",
				h, status.Role, status.Term, status.AppliedIndex, e.disk.log.LastIndex(), h.hasLostData, status.Problem)
		}
	}
	return description.String()
}
