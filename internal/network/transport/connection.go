package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/poller"
)

// A frame starts with the number of frames that it acknowledges and the microseconds since the last of them
// arrived, in 32 bits each, and a 16-bit length for each lane. The lanes' fragments follow. Only a frame with a
// fragment is acknowledged. An empty frame retires the connection.
const (
	acknowledgementBytes = 8
	peerHeaderBytes      = acknowledgementBytes + 2*laneCount
	maxPeerFrameBytes    = peerHeaderBytes + FullFrameBytes + framing.HeaderBytes
)

// minDistantRoundTrip exceeds the round trip between the zones of one region.
const minDistantRoundTrip = 10 * time.Millisecond

// connection is an authenticated socket of a link.
type connection struct {
	socket   *poller.Socket
	peer     endpoint
	shutDown func()
	// dialerID is the peer's peerwire.PeerHello.ProcessId, or 0 if this side has dialed.
	dialerID uint64
	// link is nil until the loop has received the connection.
	link *link

	window   SendWindow
	segments segmentCounts

	reassemblers [laneCount]Reassembler
	// receivedCount and receivedBytes cover the frames that this side has yet to acknowledge.
	receivedCount, receivedBytes int
	receivedAt                   time.Time
	isAcknowledgementDue         bool

	// silentTickCount counts the ticks since the latest input at which an acknowledgement was outstanding or
	// the connection was not current.
	silentTickCount int
	// isStale is set once silentTickCount has reached staleTickCount.
	isStale bool
	// ageTickCount counts all ticks. replacesSilent says that the link's previous connection was silent.
	ageTickCount                     int
	replacesSilent, hasSmallSegments bool
	// hasSentBulkData is set once a frame has had a fragment of LaneGateway or LaneLog.
	hasSentBulkData, hasReplacedBBR bool
	// A retired connection sends nothing more. A rejected one also ignores its input.
	isRetired, isRejected bool
}

func (c *connection) flush(now time.Time, backloggedCount int) {
	if l := c.link; c == l.current {
		l.SendFrames(&c.window, backloggedCount, now, func(fragments Fragments, sizeBytes int) {
			c.appendFrame(fragments, sizeBytes, now)
		})
	}
	if c.isAcknowledgementDue && !c.isRetired {
		c.appendFrame(Fragments{}, 0, now)
	}
	c.socket.Flush()
}

func (c *connection) appendFrame(fragments Fragments, sizeBytes int, now time.Time) {
	frame := c.socket.AppendFrame(peerHeaderBytes + sizeBytes)
	c.link.mesh.sentBytes.add(c.peer.name, framing.HeaderBytes+len(frame))
	binary.BigEndian.PutUint32(frame, uint32(c.receivedCount))
	binary.BigEndian.PutUint32(frame[4:], uint32(min(now.Sub(c.receivedAt).Microseconds(), math.MaxUint32)))
	c.hasSentBulkData = c.hasSentBulkData || sizeBytes > len(fragments[LaneControl])
	body := frame[peerHeaderBytes:]
	for lane, fragment := range fragments {
		binary.BigEndian.PutUint16(frame[acknowledgementBytes+2*lane:], uint16(len(fragment)))
		body = body[copy(body, fragment):]
	}
	c.receivedCount, c.receivedBytes, c.isAcknowledgementDue = 0, 0, false
}

func (c *connection) readFrames(now time.Time) {
	err := c.socket.ReadFrames(func(frame []byte) {
		if len(frame) == 0 {
			c.close()
		} else if err := c.handleFrame(frame, now); err != nil {
			c.reject(err)
		}
	})
	if err == nil {
		return
	}
	if l := c.link; c == l.current && l.isKnown() && isClosedByPeer(err) {
		l.mesh.config.Handler.HandlePeerDown(l.name)
	}
	c.logError(err)
	c.close()
}

func (c *connection) handleFrame(frame []byte, now time.Time) error {
	if c.isStale {
		c.retire() // Both sides learn of the loss by the next connection.
		return nil
	}
	if c.isRejected {
		return nil
	}
	if len(frame) < peerHeaderBytes || binary.BigEndian.Uint32(frame) > uint32(len(c.window.unacknowledged)) {
		return errMalformedFrame
	}
	if c.silentTickCount = 0; c == c.link.current {
		c.link.cancelDials()
	}
	if frameCount := int(binary.BigEndian.Uint32(frame)); frameCount > 0 {
		c.window.RecordAcknowledgement(frameCount, now.Add(-time.Duration(binary.BigEndian.Uint32(frame[4:]))*time.Microsecond))
	}
	body := frame[peerHeaderBytes:]
	if len(body) > 0 {
		c.receivedCount, c.receivedBytes, c.receivedAt = c.receivedCount+1, c.receivedBytes+len(body), now
		c.isAcknowledgementDue = c.receivedBytes >= FullFrameBytes // Fewer bytes fill no send window.
	}
	for lane := range c.reassemblers {
		sizeBytes := int(binary.BigEndian.Uint16(frame[acknowledgementBytes+2*lane:]))
		if sizeBytes > len(body) {
			return errMalformedFrame
		}
		if err := c.reassemblers[lane].AddFragment(body[:sizeBytes], c.handleMessage); err != nil {
			return err
		}
		body = body[sizeBytes:]
		if Lane(lane) == LaneLog && sizeBytes > 0 && c.reassemblers[lane] != nil && !c.peer.isRestricted {
			c.link.mesh.config.Handler.HandlePartialLogMessage(c.peer.name)
		}
	}
	return nil
}

func (c *connection) handleMessage(message []byte) error {
	if senders := c.link.mesh.sendersByName; !slices.Contains(senders[c.peer.name], c.link) {
		senders[c.peer.name] = append(senders[c.peer.name], c.link)
	}
	return c.link.mesh.config.Handler.HandleMessage(c.peer.name, c.peer.isRestricted, message)
}

func (c *connection) runTick() {
	c.isAcknowledgementDue = c.receivedCount > 0
	c.ageTickCount++
	c.maybeReplaceBBR()
	if c != c.link.current || len(c.window.unacknowledged) > 0 {
		c.silentTickCount++
		c.isStale = c.isStale || c.silentTickCount >= staleTickCount
	}
	switch secured, usesTLS := c.socket.Conn().(*tls.Conn); {
	case usesTLS && !c.isRejected && !c.link.mesh.config.Credentials.IsTrustedReplica(secured.ConnectionState()):
		c.reject(errors.New("its certificate expired or its CA was removed"))
	case c.hasSmallSegments && c.dialerID == 0 && c.ageTickCount == smallSegmentTickCount:
		c.retire()
	case c == c.link.current || c.silentTickCount < timeoutTickCount:
	case c.isRetired:
		c.close()
	default:
		c.retire()
	}
}

// maybeReplaceBBR is for a distant peer. BBR paces a connection at about its mean rate, so one large write would delay
// the log for several round trips. Until a connection carries writes, BBR keeps its window open for a failover, which
// CUBIC does not by default. See journal/decisions/regions.md.
func (c *connection) maybeReplaceBBR() {
	if c.hasSentBulkData && !c.hasReplacedBBR && c.window.minRoundTrip >= minDistantRoundTrip {
		c.hasReplacedBBR = true
		c.socket.ReplaceBBR()
	}
}

// retire asks the peer to close the connection, so that neither side takes its end as a crash hint.
func (c *connection) retire() {
	if !c.isRetired {
		c.isRetired, c.silentTickCount = true, 0
		c.socket.AppendFrame(0)
		c.link.removeConnection(c)
	}
}

func (c *connection) reject(err error) {
	c.logError(err)
	c.isRejected = true
	c.retire()
}

func (c *connection) logError(err error) {
	c.link.mesh.logRejection(c.socket.Conn(), fmt.Errorf("peer %q: %w", c.peer.name, err))
}

// close may be repeated.
func (c *connection) close() {
	c.isRetired = true
	c.socket.Close()
	c.shutDown()
	delete(c.link.mesh.connections, c)
	c.link.removeConnection(c)
}

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
