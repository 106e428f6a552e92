package transport

import "time"

// A path with an MTU black hole drops large packets without an ICMP message. The first large message then stops its
// connection for good, and its copy stops the next one, although every handshake succeeds. The third connection
// therefore has small segments. See journal/decisions/peer-packet-loss.md.
const (
	// blackHoleTickCount is the age up to which a connection that is silent has failed at its first large message.
	blackHoleTickCount = int(2 * time.Second / tickInterval)
	// smallSegmentTickCount is the age at which the dialer tries large segments again, as RFC 4821 recommends.
	smallSegmentTickCount = int(10 * time.Minute / tickInterval)
)

// suspectsBlackHole applies only to the first dial of a silence. After a partition, a later dial succeeds first.
func (l *link) suspectsBlackHole() bool {
	c := l.current
	return c != nil && c.replacesSilent && c.ageTickCount <= blackHoleTickCount
}

// publishSegmentSize updates Mesh.smallSegmentPeers.
func (l *link) publishSegmentSize() {
	if l.current == nil || !l.current.hasSmallSegments {
		l.mesh.smallSegmentPeers.Delete(l.name)
		return
	}
	l.mesh.smallSegmentPeers.Store(l.name, nil)
	l.mesh.config.Logger.Warn("the path to a peer seems to drop large packets, so the connection uses small ones; "+
		"check the MTU of both machines and of the network", "peer", l.name)
}
