// Package transport connects the members of a cell over TCP. It touches only its sockets, and may lose messages when it
// replaces a connection. docs/reference/protocol.md defines the preamble and the frames.
//
// After each round a member writes to each peer at most once: one frame, or several if it has more than 32 KiB to send.
// Each side sends on its newest connection, and the one with the lower name retires the others.
//
// # The window
//
// The control lane goes first and never waits. The log lane and the gateway lane share a window of unacknowledged
// bytes, which follows what the path carries in its shortest round trip plus a margin. The sender derives the path's
// capacity from the time between the acknowledgements of full frames that it wrote together.
//
// # Redials
//
// An idle connection carries nothing. If data is unacknowledged and nothing has arrived for three ticks, or there is no
// connection, a member dials once in each tick. A silent connection stays in use until a dial succeeds, so a short
// pause of the peer loses no message. Linux ends a connection whose peer has accepted no data for three minutes, and
// the members then resend as after any reconnection.
//
// After a silence of 2 s a connection is stale: its next input replaces it and is ignored, and its unsent messages are
// dropped. Each member then resends only what is still needed. A renewal that has outlasted a partition in a socket
// buffer would otherwise extend the session of a client that has crashed meanwhile.
//
// A path can drop large packets without an ICMP message, which stops a connection at its first large message. If the
// replacement of a silent connection is silent too, the next dial therefore limits the TCP segments of both directions.
//
// From Linux 6.15 on, the retransmission timeout of these connections is the round trip plus 50 ms, and doubles up to 1
// s. With fewer than four packets in flight, and without BBR, the first seven timeouts do not double.
package transport
