package transport

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// endpoint identifies a replica. The address distinguishes a member from a replaced one of the same name
// that is still running, whose connection must not attract the member's messages.
type endpoint struct {
	name, address string
	// isRestricted says that the peer has a gateway certificate, and this member has not. Its name is then unproven, so
	// it never shares a link with a peer of SetPeers.
	isRestricted bool
}

// link holds the messages for one endpoint, and chooses their connection.
//
// Both sides can dial at once, and a dial can replace a silent connection. Each side sends on its newest
// connection. The side with the lower name retires all others, so the two agree within a round trip.
type link struct {
	mesh *Mesh
	endpoint
	warnings rate.Sometimes

	Outbox
	// usable holds the connections that are not retired, oldest first. current is its last element, or nil.
	usable  []*connection
	current *connection
	dials   []*dial
	// queueTickCount is the age of the queues while there is no connection.
	queueTickCount         int
	isUsed, isDialDeferred bool
}

func (l *link) isKnown() bool { return l.mesh.linkByName[l.name] == l }

func (l *link) enqueue(lane Lane, message wire.Message, size int) {
	window := new(SendWindow)
	if l.current != nil {
		window = &l.current.window
	}
	if !l.HasRoom(window, size) {
		l.discardQueues()
		if l.current != nil {
			l.current.retire() // Both sides learn of the loss by the next connection.
		}
	}
	l.Append(lane, message, size)
	l.isUsed = true
	l.maybeDial()
}

func (l *link) discardQueues() { l.queues = [laneCount]sendQueue{} }

func (l *link) addConnection(c *connection) {
	c.link, l.mesh.connections[c] = l, struct{}{}
	c.replacesSilent = l.current != nil && l.current.silentTickCount >= timeoutTickCount
	l.usable = append(l.usable, c)
	l.setCurrent(c)
	l.cancelDials()
	for l.mesh.config.Name < l.name && len(l.usable) > 1 {
		l.usable[0].retire()
	}
}

func (l *link) removeConnection(c *connection) {
	l.usable = slices.DeleteFunc(l.usable, func(other *connection) bool { return other == c })
	switch {
	case c != l.current:
	case len(l.usable) > 0:
		l.setCurrent(l.usable[len(l.usable)-1])
	default:
		l.setCurrent(nil)
		l.maybeDial()
	}
}

func (l *link) setCurrent(c *connection) {
	previous := l.current
	l.current, l.queueTickCount = c, 0
	l.publishProcessID()
	l.publishSegmentSize()
	if previous != nil && previous.isStale {
		l.discardQueues()
		previous.retire()
	} else if previous != nil {
		for lane := range l.queues {
			if l.queues[lane].discardPartialMessage() {
				previous.retire() // It could carry no further message of this lane.
			}
		}
	}
	if c != nil && !l.isRestricted {
		l.refreshAddress()
		l.mesh.config.Handler.HandleReconnect(l.name)
	}
}

// refreshAddress requires a current connection.
func (l *link) refreshAddress() {
	if l.isKnown() {
		l.mesh.config.RefreshAddress(l.address, l.current.socket.Conn().RemoteAddr())
	}
}

// needsDial is also true for a silent connection. TCP backs off exponentially during a partition, and can stay
// silent for as long again after it heals. A peer that is only slow or paused answers no new dial either, so it
// keeps its connection until that is stale.
func (l *link) needsDial() bool {
	return l.isUsed && (l.current == nil || l.current.silentTickCount >= timeoutTickCount) && l.isKnown()
}

// maybeDial starts at most one dial in each tick.
func (l *link) maybeDial() (hasDialed bool) {
	if l.isDialDeferred || !l.needsDial() {
		return false
	}
	l.isDialDeferred = true
	l.startDial()
	return true
}

func (l *link) runTick(mayRetryDial bool) {
	l.isDialDeferred = !mayRetryDial && l.needsDial()
	for lane := range l.queues {
		l.queues[lane].maybeShrink()
	}
	l.publishProcessID()
	if l.current != nil {
		l.refreshAddress()
		return
	}
	if l.queueTickCount++; l.queueTickCount%timeoutTickCount == 0 {
		l.discardQueues()
	}
	if !l.isKnown() {
		l.cancelDials()
		delete(l.mesh.linkByEndpoint, l.endpoint)
		senders := slices.DeleteFunc(l.mesh.sendersByName[l.name], func(sender *link) bool { return sender == l })
		if len(senders) == 0 {
			delete(l.mesh.sendersByName, l.name)
		} else {
			l.mesh.sendersByName[l.name] = senders
		}
		if l.mesh.linkByName[l.name] == nil {
			l.mesh.sentBytes.counterByPeer.Delete(l.name)
		}
	}
}
