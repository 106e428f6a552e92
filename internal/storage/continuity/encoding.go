package continuity

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A file holds two slots, the Raft ID and the absolute path of the data directory. Updates alternate
// between the slots, so a process that is killed during one leaves the previous record. A slot is seven
// little-endian 64-bit words: a sequence number, the numbers of Record, its flags, and the checksum of those six.
const (
	wordBytes    = 8
	slotBytes    = 7 * wordBytes
	raftIDOffset = 2 * slotBytes
	pathOffset   = raftIDOffset + wordBytes
)

const (
	flagComplete = 1 << iota
	flagReplacesMember
	// flagMask separates the flags from Record.CounterOffset, which shares their word.
	flagMask = 0xff
)

// owner identifies the replica of a file.
type owner struct {
	raftID        uint64
	dataDirectory string
}

func encodeEmptyFile(replica owner) []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, raftIDOffset), replica.raftID), replica.dataDirectory...)
}

func decodeOwner(content []byte) (replica owner, ok bool) {
	if len(content) <= pathOffset {
		return owner{}, false
	}
	return owner{binary.LittleEndian.Uint64(content[raftIDOffset:]), string(content[pathOffset:])}, true
}

func getSlot(content []byte, sequence uint64) []byte {
	return content[sequence%2*slotBytes:][:slotBytes]
}

func writeSlot(content []byte, sequence uint64, record Record) {
	flags := record.CounterOffset &^ flagMask
	if record.IsComplete {
		flags |= flagComplete
	}
	if record.ReplacesMember {
		flags |= flagReplacesMember
	}
	slot := getSlot(content, sequence)
	for index, word := range [...]uint64{sequence, record.Term, record.Vote, record.LastIndex, record.LastTerm, flags} {
		binary.LittleEndian.PutUint64(slot[index*wordBytes:], word)
	}
	binary.LittleEndian.PutUint64(slot[slotBytes-wordBytes:], xxhash.Sum64(slot[:slotBytes-wordBytes]))
}

// readLatestSlot returns sequence 0 if neither slot is valid.
func readLatestSlot(content []byte) (record Record, sequence uint64) {
	for parity := range uint64(2) {
		slot := getSlot(content, parity)
		readWord := func(index int) uint64 { return binary.LittleEndian.Uint64(slot[index*wordBytes:]) }
		if readWord(0) > sequence && readWord(6) == xxhash.Sum64(slot[:slotBytes-wordBytes]) {
			flags := readWord(5)
			sequence, record = readWord(0), Record{
				readWord(1), readWord(2), readWord(3), readWord(4), flags&flagComplete != 0, flags&flagReplacesMember != 0, flags &^ flagMask,
			}
		}
	}
	return record, sequence
}
