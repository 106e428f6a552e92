package locks

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// BuildLockKey overwrites buffer with the key of the record at position of the lock at path.
func BuildLockKey(buffer, path []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(codec.BuildPathKey(buffer, codec.KindLock, path), 0), position)
}

func parseLockKey(key []byte) (path []byte, position uint64, err error) {
	path, suffix, _ := bytes.Cut(key[1:], []byte{0})
	record := codec.NewDecoder(suffix)
	position = record.ReadFixed()
	return path, position, record.GetError("lock key")
}

// lockDelayPosition is the position in the key of a lock-delay record.
const lockDelayPosition = 0

// encodeLockDelay returns t.key and t.value. Encoding a stored record again is far cheaper than its lookup.
func (t *Table) encodeLockDelay(r slab.Reference) (key, value []byte) {
	l := t.get(r)
	t.setChangedLockKey(r, lockDelayPosition)
	t.value = codec.AppendNumbers(t.value[:0], l.delaySerial, uint64(l.delayedUntil))
	return t.key, t.value
}

func decodeLockDelay(value []byte) (serial uint64, until time.Duration, err error) {
	record := codec.NewDecoder(value)
	serial, until = record.ReadNumber(), time.Duration(record.ReadNumber())
	return serial, until, record.GetError("lock-delay")
}

// These store ClaimFields.isNumbered, needsRule and hasWait in the number that has the mode.
const numberedClaimFlag, needsRuleFlag, waitFlag = 1 << 6, 1 << 5, 1 << 4

// claimRecord is a decoded claim. value points into the stored value.
type claimRecord struct {
	ClaimFields
	sessionID, serial uint64
	value             []byte
	// wait is nil without hasWait.
	wait *timedWait
}

func (t *Table) writeClaim(c *Claim) {
	t.setChangedLockKey(c.Lock, c.position)
	t.value = codec.AppendNumbers(t.value[:0], c.Sequencer, c.requestHash, uint64(c.sinceUnixUs), uint64(c.lockDelayMs),
		uint64(c.mode)|codec.EncodeBool(c.isNumbered)*numberedClaimFlag|codec.EncodeBool(c.needsRule)*needsRuleFlag|
			codec.EncodeBool(c.hasWait)*waitFlag,
		t.sessions.Get(c.Session).ID, c.serial)
	if c.hasWait {
		w := t.waits[c.serial]
		t.value = codec.AppendNumbers(t.value, uint64(w.deadline))
		t.value = codec.AppendBytes(codec.AppendBytes(t.value, w.principal), w.key)
	}
	t.value = append(t.value, t.text.Get(c.value)...)
	c.hash = t.tx.Writes.Replace(t.key, t.value, c.hash)
}

func decodeClaim(value []byte) (claimRecord, error) {
	record := codec.NewDecoder(value)
	var c claimRecord
	c.Sequencer, c.requestHash, c.sinceUnixUs = record.ReadNumber(), record.ReadNumber(), int64(record.ReadNumber())
	c.lockDelayMs, c.mode, c.sessionID = uint32(record.ReadNumber()), wire.LockMode(record.ReadNumber()),
		record.ReadNumber()
	c.mode, c.isNumbered = c.mode&^numberedClaimFlag, c.mode&numberedClaimFlag != 0
	c.mode, c.needsRule = c.mode&^needsRuleFlag, c.mode&needsRuleFlag != 0
	c.mode, c.hasWait = c.mode&^waitFlag, c.mode&waitFlag != 0
	c.serial = record.ReadNumber()
	if c.hasWait {
		c.wait = &timedWait{serial: c.serial, deadline: time.Duration(record.ReadNumber())}
		c.wait.principal, c.wait.key = string(record.ReadBytes()), string(record.ReadBytes())
	}
	c.value = record.GetRest()
	return c, record.GetError("lock claim")
}

// setChangedLockKey sets t.key to the record at position of the lock r, which the caller then writes or removes.
func (t *Table) setChangedLockKey(r slab.Reference, position uint64) {
	t.changeIndexes[t.hashPath(r)%uint32(len(t.changeIndexes))] = t.tx.Header.Index
	t.key = BuildLockKey(t.key, t.GetPath(r), position)
}
