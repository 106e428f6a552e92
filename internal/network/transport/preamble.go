package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Channel is the purpose of a peer connection.
type Channel uint8

// ChannelMessages serves Mesh.Send, and ChannelStream serves Mesh.DialStream. On ChannelIdentification the acceptor sends its peerwire.PeerHello.
const (
	ChannelMessages Channel = iota
	ChannelStream
	ChannelIdentification
)

const upgradeStep = "to upgrade, stop all replicas and then start the new version on each"

// The preamble is the magic, one byte each for version, channel and TLS, two 16-bit lengths and
// the two names.
const (
	preambleMagic       = "LKCP"
	preambleHeaderBytes = len(preambleMagic) + 7
)

// Preamble starts every peer connection, in plaintext. Under TLS the certificates prove both names.
type Preamble struct {
	Version uint8
	Channel Channel
	UsesTLS bool
	From    string
	To      string
}

// Encode returns the wire form.
func (p Preamble) Encode() []byte {
	var tlsFlag byte
	if p.UsesTLS {
		tlsFlag = 1
	}
	encoded := append([]byte(preambleMagic), p.Version, byte(p.Channel), tlsFlag)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(p.From)))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(p.To)))
	return append(append(encoded, p.From...), p.To...)
}

// ReadPreamble reads and validates a preamble, and no byte beyond it.
func ReadPreamble(r io.Reader) (Preamble, error) {
	var header [preambleHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return Preamble{}, fmt.Errorf("read peer preamble: %w", err)
	}
	magic, fields := header[:len(preambleMagic)], header[len(preambleMagic):]
	preamble := Preamble{Version: fields[0], Channel: Channel(fields[1]), UsesTLS: fields[2] != 0}
	fromBytes, toBytes := int(binary.BigEndian.Uint16(fields[3:])), int(binary.BigEndian.Uint16(fields[5:]))
	switch {
	case string(magic) != preambleMagic:
		return Preamble{}, errors.New("the connection does not use the lockcell peer protocol")
	case preamble.Version != peerwire.PeerProtocolVersion:
		return Preamble{}, fmt.Errorf("peer protocol version %d, expected %d: %s", preamble.Version, peerwire.PeerProtocolVersion, upgradeStep)
	case min(fromBytes, toBytes) == 0 || max(fromBytes, toBytes) > wire.MaxNameBytes:
		return Preamble{}, fmt.Errorf("peer names of %d and %d bytes, expected 1 to %d", fromBytes, toBytes, wire.MaxNameBytes)
	}
	names := make([]byte, fromBytes+toBytes)
	if _, err := io.ReadFull(r, names); err != nil {
		return Preamble{}, fmt.Errorf("read peer preamble: %w", err)
	}
	preamble.From, preamble.To = string(names[:fromBytes]), string(names[fromBytes:])
	return preamble, nil
}
