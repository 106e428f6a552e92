// Package peerwire holds the messages between members, and the consensus records that members store. They are
// generated from api/peer.proto. The package imports only wire and logwire, and no client imports it.
package peerwire

// PeerProtocolVersion must be equal on all members of a cell.
const PeerProtocolVersion = 2
