package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// HandshakeTimeout bounds a dial, unless the other kernel then still acknowledges its packets.
	HandshakeTimeout = 15 * time.Second
	// QueuedHandshakeTimeout bounds the other dials, which would lose their position in the queue of a busy listener.
	// It covers the two leases in which a fleet reconnects after an outage.
	QueuedHandshakeTimeout = 2 * wire.DefaultSessionLease
)

// RejectionError is a dial error that the same credentials and protocol version would repeat.
type RejectionError struct{ Reply *wire.Error }

func (e RejectionError) Error() string { return e.Reply.GetMessage() }

// UnreachableError is a dial error without a TCP connection, which even a busy or full gateway accepts.
type UnreachableError struct{ Err error }

func (e UnreachableError) Error() string { return e.Err.Error() }

func (e UnreachableError) Unwrap() error { return e.Err }

// CheckHello returns an error unless the gateway at address has accepted the connection with hello.
func CheckHello(address string, hello *wire.ServerHello) error {
	switch refusal := hello.GetError(); {
	case refusal.GetCode().IsRetryable():
		return fmt.Errorf("%s refused the connection: %s", address, refusal.GetMessage())
	case refusal != nil:
		return RejectionError{wire.NewError(refusal.Code, "%s refused the connection: %s", address, refusal.Message)}
	case hello.GetProtocolVersion() != wire.ProtocolVersion:
		return RejectionError{wire.NewError(wire.Code_FAILED_PRECONDITION, "%s uses protocol version %d, expected %d",
			address, hello.GetProtocolVersion(), wire.ProtocolVersion)}
	default:
		return nil
	}
}

// HandleHello ends the dial of the endpoint at index with the gateway's first frame. If the pool does not accept
// the connection, it calls Host.Close.
func (p *Pool) HandleHello(index int, hello *wire.ServerHello, now time.Duration) {
	target := p.slots[index]
	err := CheckHello(target.address, hello)
	target.wasRefused = err != nil
	// A voter without room refers its clients to the gateway-only members.
	isReferral := hello.GetError().GetCode().IsRetryable() && hello.MemberDirectory != nil &&
		!p.config.DisableDiscovery
	if err == nil || isReferral {
		target.recordDelay(now - target.dialedAt)
		err = p.checkCell(target, hello, now)
	}
	switch {
	case err != nil:
		p.config.Host.Close(index)
		p.failDial(target, err, now)
	case p.isOtherCell(hello.GetStatus()):
		p.holdHello(target, hello, now)
	default:
		p.acceptHello(target, hello, now)
	}
	p.Advance(now)
}

// acceptHello processes the hello of a gateway of the pool's cell, or of none.
func (p *Pool) acceptHello(target *endpoint, hello *wire.ServerHello, now time.Duration) {
	status := hello.GetStatus()
	target.isStandbyMember = status.GetIsStandbyMember() || target.isStandbyMember && status.GetCellId() == 0
	switch {
	case hello.Error != nil:
		p.config.Host.Close(target.index)
		p.failDial(target, CheckHello(target.address, hello), now)
	case target.isHeldSocketClosed:
		p.finishDial(target, nil, now)
	default:
		p.addConnection(target, hello, now)
	}
	target.isHeldSocketClosed = false
	p.learnFromHello(target, hello, now)
}

func (p *Pool) addConnection(target *endpoint, hello *wire.ServerHello, now time.Duration) {
	p.finishDial(target, nil, now)
	if hello.GetStatus().GetServing() {
		p.recordDialSuccess(target)
	}
	target.connection = &connection{
		endpoint: target, status: hello.GetStatus(), credit: hello.GetCredit(), reportsTiming: hello.GetReportsTiming(),
		copies: make(map[uint64]sentCopy), reads: make(map[uint64]*Call), openedAt: now, receivedAt: now,
	}
	p.connections = append(p.connections, target.connection)
	p.observeConnection(target, ConnectionEvent{
		Kind: ConnectionOpened, Replica: hello.GetStatus().GetName(), IsReconnect: p.isReconnecting(),
	})
	p.dials.lostCount = max(p.dials.lostCount-1, 0)
}

// HandleDialError ends the dial of the endpoint at index with err, which may be a RejectionError or an
// UnreachableError.
func (p *Pool) HandleDialError(index int, err error, now time.Duration) {
	_, isUnreachable := errors.AsType[UnreachableError](err)
	p.slots[index].wasRefused = !isUnreachable
	p.failDial(p.slots[index], err, now)
	p.Advance(now)
}

func (p *Pool) failDial(target *endpoint, err error, now time.Duration) {
	p.finishDial(target, err, now)
	p.observeConnection(target, ConnectionEvent{Kind: ConnectionDialFailed, Err: err})
	// Only a new rejection fails calls: the credentials may have become valid since the earlier ones.
	if target.wasRejected() || p.survey.conflict != nil {
		p.failCallsIfRejected()
	}
}

// DescribeDialFailure explains why the pool has no connection. The outcome is Rejected if the cell refuses the client.
func (p *Pool) DescribeDialFailure() *Failure {
	if rejection := p.getDialRejection(); rejection != nil {
		return &Failure{Outcome: Rejected, Reply: rejection}
	}
	return &Failure{Outcome: NotExecuted, Reply: p.describeDialErrors()}
}

// HaveAllDialsFailed reports whether the last dial of every endpoint failed.
func (p *Pool) HaveAllDialsFailed() bool {
	return !slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return e.dialError == nil })
}

func (p *Pool) failCallsIfRejected() {
	if len(p.connections) > 0 {
		return
	}
	if rejection := p.getDialRejection(); rejection != nil {
		p.failCalls(nil, rejection)
	}
}

// getDialRejection returns the error for a client that the cell refuses, or nil. One refusal is not
// enough while other endpoints may accept: replicas reload their CA files at different times.
func (p *Pool) getDialRejection() *wire.Error {
	if p.survey.conflict != nil {
		return p.survey.conflict
	}
	var rejection RejectionError
	rejectionCount := 0
	for _, e := range p.getConfiguredEndpoints() {
		if errors.As(e.dialError, &rejection) {
			rejectionCount++
		}
	}
	if rejectionCount > len(p.endpoints)/2 || p.HaveAllDialsFailed() {
		return rejection.Reply
	}
	return nil
}

// hasOtherReachableEndpoint reports whether an endpoint without a connection may accept a dial.
func (p *Pool) hasOtherReachableEndpoint() bool {
	return slices.ContainsFunc(p.endpoints, func(e *endpoint) bool {
		_, isUnreachable := errors.AsType[UnreachableError](e.dialError)
		return e.connection == nil && !isUnreachable
	})
}

func (p *Pool) describeDialErrors() *wire.Error {
	descriptions := make([]string, len(p.endpoints))
	for index, e := range p.endpoints {
		descriptions[index] = e.address + ": no reply"
		if e.dialError != nil {
			descriptions[index] = e.dialError.Error()
		}
	}
	return wire.NewError(wire.Code_UNAVAILABLE, "no replica is reachable (%s)", strings.Join(descriptions, "; "))
}
