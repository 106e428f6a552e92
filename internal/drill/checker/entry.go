package checker

import (
	"hash/crc32"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// reference locates a record: its file's index plus 1, then its index in the file. 0 is no record.
type reference uint64

const recordIndexBits = 40

func newReference(fileIndex, recordIndex int) reference {
	return reference(fileIndex+1)<<recordIndexBits | reference(recordIndex)
}

// domain selects the model that replays an entry.
type domain uint8

const (
	domainFile     domain = iota // by path, in revision order
	domainLock                   // by path, in revision order
	domainValidity               // by path, in sequencer order
	domainGrant                  // all grants, in sequencer order
	domainRequest                // by request ID
	domainRevision               // by revision
	domainLimit
)

// rank orders the entries of one key at one position.
type rank uint8

const (
	rankMutation  rank = iota // produced the revision
	rankQueued                // may have produced it
	rankCancelled             // may have produced it
	rankObserved              // saw a file version, or a holder with its session
	rankAccepted              // saw that a sequencer is current, or a watch event
	rankRejected              // last, because a session expires without a revision of its own
)

// groupKey identifies the entries that one model instance replays. A path is reduced to 96 bits of
// hash, so that entries have a fixed size and no pointers.
type groupKey struct {
	hash     uint64
	checksum uint32
	domain   domain
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func buildPathKey(keyDomain domain, path string) groupKey {
	pathBytes := unsafe.Slice(unsafe.StringData(path), len(path)) // a conversion would allocate
	return groupKey{xxhash.Sum64String(path), crc32.Checksum(pathBytes, castagnoliTable), keyDomain}
}

// entry is the part of a record that the models need.
type entry struct {
	key groupKey
	// position is the claimed order within key. It is 0 for a call of unknown outcome, so that a
	// model knows all of those before it sees a reply.
	position uint64
	source   reference
	// sent and completed are widened by the clock uncertainty: the call lies between them.
	sent, completed time.Duration

	revision, requestID, session uint64
	// identity is the checksum in domainFile and the sequencer elsewhere.
	identity uint64
	// argument is the create revision of a get, and the condition's revision of a put or delete.
	argument uint64
	// value is Record.Value, or for a watch event the watch's key.
	value uint64

	scope     scopeID
	flags     history.Flags
	kind      history.Kind
	rank      rank
	code      uint8
	condition uint8
	eventType uint8
}

func newEntry(source reference, record *history.Record, uncertainty time.Duration) entry {
	return entry{
		source: source, sent: record.Sent - uncertainty, completed: record.Completed + uncertainty,
		revision: record.Revision, requestID: record.RequestID, session: record.Session,
		identity: record.Sequencer, argument: record.ConditionRevision, value: record.Value,
		flags: record.Flags, kind: record.Kind, code: uint8(record.Code),
		condition: uint8(record.Condition), eventType: uint8(record.EventType),
	}
}

func (e *entry) getCode() wire.Code                { return wire.Code(e.code) }
func (e *entry) getCondition() wire.Condition_Kind { return wire.Condition_Kind(e.condition) }
func (e *entry) getEventType() wire.Event_Type     { return wire.Event_Type(e.eventType) }
func (e *entry) isShared() bool                    { return e.flags.Has(history.FlagShared) }
func (e *entry) isUnknown() bool                   { return e.getCode() == wire.Code_OUTCOME_UNKNOWN }

func (e *entry) isBefore(other *entry) bool {
	switch {
	case e.key.hash != other.key.hash:
		return e.key.hash < other.key.hash
	case e.key.checksum != other.key.checksum:
		return e.key.checksum < other.key.checksum
	case e.key.domain != other.key.domain:
		return e.key.domain < other.key.domain
	case e.position != other.position:
		return e.position < other.position
	case e.rank != other.rank:
		return e.rank < other.rank
	case e.sent != other.sent:
		return e.sent < other.sent
	default:
		return e.source < other.source
	}
}

// isAnswer reports whether code is a result that depends on the state of the cell.
func isAnswer(code wire.Code) bool {
	switch code {
	case 0, wire.Code_NOT_FOUND, wire.Code_REVISION_MISMATCH, wire.Code_STALE_SEQUENCER,
		wire.Code_LOCK_HELD, wire.Code_ALREADY_HELD, wire.Code_CANCELLED:
		return true
	default:
		return false
	}
}

func isFileWrite(kind history.Kind) bool {
	return kind == history.KindPut || kind == history.KindDelete
}

// hasProducedRevision reports whether record certainly changed files or locks, at record.Revision.
func hasProducedRevision(record *history.Record) bool {
	return record.Code == 0 && (isFileWrite(record.Kind) || record.Kind == history.KindRelease ||
		record.Kind == history.KindAcquire && record.Sequencer != 0)
}
