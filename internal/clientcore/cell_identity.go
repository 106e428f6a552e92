package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// surveyTimeout is how long a dial may be unanswered before the adoption of a cell stops waiting for it.
	surveyTimeout = 700 * time.Millisecond
	// memberSurveyTimeout replaces it for an endpoint that the cell lists as the address of a member.
	memberSurveyTimeout = 100 * time.Millisecond
	// cellPollInterval is how often a call checks whether the active gateway has joined a cell.
	cellPollInterval = 50 * time.Millisecond
)

var errCellUnverified = errors.New("the replica has joined a cell that the client has not verified")

// survey precedes the adoption of a cell, at the start and after a restore: the pool asks its endpoints for their
// cell IDs, and adopts a cell only if none contradicts it. Otherwise the first answer would decide which cell gets the
// writes. A cell that a promotion has replaced does not contradict its successor.
type survey struct {
	// candidates have a heldHello, and are in the order of its arrival. No survey is in progress without one.
	candidates []*endpoint
	// asked holds the endpoints whose dial is part of this survey.
	asked []*endpoint
	// conflict is the result of the last survey, while the pool has never had a cell.
	conflict *wire.Error
}

// checkCell returns an error if the gateway at target, which sent hello, belongs to a cell that the pool must not even
// consider. It considers only a successor of the current cell, and only while no gateway of that is usable, unless a
// promotion has replaced it.
func (p *Pool) checkCell(target *endpoint, hello *wire.ServerHello, now time.Duration) error {
	status := hello.GetStatus()
	cellID := status.GetCellId()
	mayReplace := p.lineage.isSuccessor(status) && status.GetServing() &&
		(status.Replaces(p.cellID) || p.countConnectionsBefore(rankStalled, now) == 0)
	if cellID == p.cellID || (!target.isLearned && (cellID == 0 || p.cellID == 0 || mayReplace)) {
		return nil
	}
	return fmt.Errorf("replica %q belongs to cell %016x, expected cell %016x", status.GetName(), cellID, p.cellID)
}

func (p *Pool) isOtherCell(status *wire.GatewayStatus) bool {
	return status.GetCellId() != 0 && status.GetCellId() != p.cellID
}

// checkStatusChange returns an error if c, whose gateway now has status, must be closed. The next dial then starts a
// survey. A cell that the pool initializes itself needs none.
func (p *Pool) checkStatusChange(c *connection, status *wire.GatewayStatus) error {
	if p.cellID == 0 && (len(p.config.Endpoints) == 1 || c.isInitializingCell()) {
		p.cellID = status.GetCellId()
	}
	if p.isOtherCell(status) {
		return errCellUnverified
	}
	p.lineage.recordStatus(status)
	return nil
}

// mustAwaitCell reports whether request must wait until the gateway of c belongs to a cell. The gateway would hold
// it, and pass it to whichever cell it joins.
func (c *connection) mustAwaitCell(request *wire.Request) bool {
	if c.status.GetCellId() != 0 || c.status.GetServing() {
		return false
	}
	class := request.Class()
	return request.GetAdminister() != nil || (class != wire.ClassLocal && class != wire.ClassAdministration)
}

func (c *connection) isInitializingCell() bool {
	for _, sent := range c.copies {
		if sent.call.Request.GetInitializeCell() != nil {
			return true
		}
	}
	return false
}

// holdHello makes the dial of target, which has received hello from another cell than the pool's, wait for the survey.
func (p *Pool) holdHello(target *endpoint, hello *wire.ServerHello, now time.Duration) {
	if len(p.survey.candidates) == 0 {
		p.survey.asked = nil
	}
	target.heldHello = &wire.ServerHello{
		Status: hello.Status, Credit: hello.Credit, MemberDirectory: hello.MemberDirectory,
		ReportsTiming: hello.ReportsTiming, Error: hello.Error, ExcludesPromotion: hello.ExcludesPromotion,
	}
	if hello.Error != nil {
		p.closeHeldSocket(target)
	}
	p.survey.candidates, p.maintainAt = append(p.survey.candidates, target), now
}

func (e *endpoint) holdsServingHello() bool { return e.heldHello.Status.GetServing() && e.hasSocket() }

func (p *Pool) closeHeldSocket(candidate *endpoint) {
	candidate.isHeldSocketClosed = true
	p.config.Host.Close(candidate.index)
}

// updateHeldHello applies a frame that the gateway has pushed during the survey.
func (e *endpoint) updateHeldHello(response *wire.Response) {
	if status := response.GetGatewayStatus(); status.GetCellId() != 0 {
		e.heldHello.Status = status
	}
	if response.Credit != nil {
		e.heldHello.Credit = response.Credit
	}
	if response.MemberDirectory != nil {
		e.heldHello.MemberDirectory = response.MemberDirectory
	}
}

func (p *Pool) takeHeldHello(candidate *endpoint) *wire.ServerHello {
	hello := candidate.heldHello
	candidate.heldHello = nil
	p.survey.candidates = slices.DeleteFunc(p.survey.candidates, func(e *endpoint) bool { return e == candidate })
	return hello
}

func (p *Pool) rejectCandidate(candidate *endpoint, cause error, now time.Duration) {
	p.takeHeldHello(candidate)
	candidate.isHeldSocketClosed = false
	p.config.Host.Close(candidate.index)
	p.failDial(candidate, cause, now)
}

// advanceSurvey ends the survey if it has a result, and otherwise dials the remaining endpoints. It returns when to
// check again.
func (p *Pool) advanceSurvey(now time.Duration) time.Duration {
	if len(p.survey.candidates) == 0 {
		return Never
	}
	p.rejectReplacedCandidates(now)
	first := p.survey.candidates[0]
	if err := p.checkCell(first, first.heldHello, now); err != nil {
		p.rejectCandidates(err, now)
		return Never
	}
	if conflict := p.findConflict(first); conflict != nil {
		p.reportConflict(conflict, now)
		return Never
	}
	if wakeTime := p.askEndpoints(first.heldHello, now); wakeTime != Never {
		return wakeTime
	}
	p.adoptCell(first.heldHello.Status.CellId, now)
	return Never
}

// rejectReplacedCandidates leaves at least one candidate.
func (p *Pool) rejectReplacedCandidates(now time.Duration) {
	for _, candidate := range slices.Clone(p.survey.candidates) {
		if slices.ContainsFunc(p.survey.candidates, func(other *endpoint) bool {
			return other != candidate && other.heldHello.Status.Replaces(candidate.getCellID())
		}) {
			p.survey.asked = append(p.survey.asked, candidate)
			p.rejectCandidate(candidate, ErrCellReplaced, now)
		}
	}
}

// askEndpoints dials the endpoints that must confirm the cell of hello, as far as sockets are free. It returns the
// earliest timeout of those dials, or Never if the survey awaits none.
func (p *Pool) askEndpoints(hello *wire.ServerHello, now time.Duration) time.Duration {
	getDeadline := func(e *endpoint) time.Duration {
		if deadline := e.dialedAt + p.getSurveyTimeout(e, hello); e.isDialing && e.heldHello == nil && now < deadline {
			return deadline
		}
		return Never
	}
	var unasked []*endpoint
	shuffled := p.shuffleEndpoints(p.slots) // The sockets that remain become the connections.
	for _, e := range shuffled {
		switch {
		case p.getSurveyTimeout(e, hello) == 0 || slices.Contains(p.survey.asked, e):
		case !e.isIdle() || (p.cellID == 0 && e.wasAbandoned && now < e.dialedAt+minSilenceTimeout):
			p.survey.asked = append(p.survey.asked, e)
		default:
			unasked = append(unasked, e)
		}
	}
	// Without a connection to a serving member, the pool would take the others for a cell that has no primary.
	kept := p.survey.candidates[max(slices.IndexFunc(p.survey.candidates, (*endpoint).holdsServingHello), 0)]
	// The sockets to standby members are additional, so that an unreachable region costs one surveyTimeout.
	slices.SortStableFunc(unasked, func(a, b *endpoint) int {
		return compareBool(a.isStandbyIn(hello), b.isStandbyIn(hello))
	})
	for _, target := range unasked {
		if p.countSockets() >= maxSocketCount && !target.isStandbyIn(hello) {
			index := slices.IndexFunc(shuffled, func(e *endpoint) bool {
				return e.hasSocket() && e != kept && getDeadline(e) == Never
			})
			switch {
			case index < 0:
				continue
			case shuffled[index].heldHello != nil:
				p.closeHeldSocket(shuffled[index])
			default:
				p.abandonSocket(shuffled[index], now)
			}
		}
		p.survey.asked = append(p.survey.asked, target)
		p.startDial(target, false, now)
	}
	wakeTime := Never
	for _, e := range p.slots {
		wakeTime = min(wakeTime, getDeadline(e))
	}
	return wakeTime
}

// getSurveyTimeout returns how long the adoption of the cell of hello waits for target, or 0 if target need not be
// asked. Under TLS only a holder of the cell's certificates can answer at a member's address, so a fleet saves those
// handshakes.
func (p *Pool) getSurveyTimeout(target *endpoint, hello *wire.ServerHello) time.Duration {
	isMember := slices.ContainsFunc(hello.MemberDirectory.GetMembers(), func(member *wire.MemberAddresses) bool {
		return member.ClientAddress == target.address
	})
	switch {
	case !target.isSurveyed(), target.isStandbyIn(hello) && hello.ExcludesPromotion:
		return 0
	case !isMember || !hello.Status.Serving || target.isLearned:
		return surveyTimeout
	case p.config.UsesTLS:
		return 0
	default:
		return memberSurveyTimeout
	}
}

func (e *endpoint) isStandbyIn(hello *wire.ServerHello) bool {
	return slices.Contains(hello.MemberDirectory.GetStandbyAddresses(), e.address)
}

// isSurveyed reports whether e is a configured endpoint or a voter. A gateway-only member can outlive its cell.
func (e *endpoint) isSurveyed() bool {
	return !e.isStandbyMember && (!e.isLearned || (e.isListed && !e.isGatewayOnly))
}

// getCellID returns the cell ID that the gateway at e reports, or 0 if it is unknown or the gateway is silent.
func (e *endpoint) getCellID() uint64 {
	if e.connection != nil && !e.connection.isSilent {
		return e.connection.status.GetCellId()
	}
	return e.heldHello.GetStatus().GetCellId()
}

// findConflict returns nil unless a surveyed endpoint belongs to a cell that is neither that of candidate nor replaced
// by it.
func (p *Pool) findConflict(candidate *endpoint) *wire.Error {
	for _, other := range p.slots {
		if cellID := other.getCellID(); other.isSurveyed() && cellID != 0 && cellID != candidate.getCellID() &&
			!candidate.heldHello.Status.Replaces(cellID) {
			return wire.NewError(wire.Code_FAILED_PRECONDITION,
				"the endpoints belong to different cells: %s to %016x and %s to %016x; list the endpoints of only one",
				candidate.address, candidate.getCellID(), other.address, other.getCellID())
		}
	}
	return nil
}

func (p *Pool) reportConflict(conflict *wire.Error, now time.Duration) {
	if p.cellID == 0 {
		p.survey.conflict = conflict
	}
	p.rejectCandidates(errors.New(conflict.Message), now)
}

// rejectCandidates also ends the other dials of a running client's survey. Each could start the next survey at once,
// for as long as a cell and its successor both answer.
func (p *Pool) rejectCandidates(cause error, now time.Duration) {
	for _, e := range p.survey.asked {
		if p.cellID != 0 && e.isDialing && e.heldHello == nil {
			p.abandonSocket(e, now)
		}
	}
	for len(p.survey.candidates) > 0 {
		p.rejectCandidate(p.survey.candidates[0], cause, now)
	}
}

// adoptCell ends the survey in favor of cellID. The pool forgets what it has learned from an earlier cell.
func (p *Pool) adoptCell(cellID uint64, now time.Duration) {
	if p.cellID != 0 {
		p.failCalls(ErrCellReplaced, nil)
		p.lineage.leaveCell()
		for _, e := range p.slots {
			e.isStandbyMember = false
		}
	}
	p.cellID, p.survey.conflict = cellID, nil
	for _, c := range slices.Backward(p.connections) {
		if p.isOtherCell(c.status) {
			p.removeConnection(c, ConnectionLost, ErrCellReplaced, now)
		}
	}
	p.forgetDirectory(now)
	for len(p.survey.candidates) > 0 {
		candidate := p.survey.candidates[0]
		if p.countConnectionsBefore(rankStalled, now) >= targetConnectionCount {
			p.closeHeldSocket(candidate)
		}
		p.acceptHello(candidate, p.takeHeldHello(candidate), now)
	}
}
