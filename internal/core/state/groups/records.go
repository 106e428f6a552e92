package groups

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A key of KindGroup continues with the group's path, 0 and one of these tags.
const (
	tagGroup          = 0
	tagCordon         = 'c' // a key of group.cordons: empty
	tagShardFailure   = 'f' // shard index: the shardFailure
	tagGrant          = 'g' // shard index: the grantStatus
	tagPreparation    = 'n' // shard index: the preparation
	tagPrincipal      = 'o' // nothing: group.principal, unless it is empty
	tagPin            = 'p' // shard index: the worker name
	tagShardSettings  = 's' // shard index: the shardSettings
	tagPrepareTimeout = 't' // nothing: PrepareTimeout, unless it is the default
	tagWorker         = 'w' // session ID
	tagCrash          = 'x' // slot: the crashRecord. The path is empty, because all groups share the crash table
)

// The flags in the record of tagWorker.
const (
	workerPreparesFlag = 1 << iota
	workerFailedOnlyToPrepareFlag
)

// buildGroupKey and the two functions after it overwrite and return t.key.
func (t *Table) buildGroupKey(g *group, tag byte) []byte {
	t.key = append(codec.BuildPathKey(t.key, codec.KindGroup, g.path), 0, tag)
	return t.key
}

func (t *Table) buildGroupNumberKey(g *group, tag byte, number uint64) []byte {
	t.key = binary.BigEndian.AppendUint64(t.buildGroupKey(g, tag), number)
	return t.key
}

func (t *Table) buildCordonKey(g *group, workerName string) []byte {
	t.key = append(t.buildGroupKey(g, tagCordon), workerName...)
	return t.key
}

func (t *Table) writeGroup(g *group) {
	t.value = codec.AppendNumbers(t.value[:0], uint64(g.ShardCount), uint64(g.MaxShardsPerWorker),
		uint64(g.MaxConcurrentMoves),
		g.epoch, g.moveCount, g.failureCount)
	for _, field := range g.listDurations() {
		t.value = codec.AppendNumbers(t.value, uint64(*field))
	}
	for _, size := range g.formerSizes {
		t.value = codec.AppendNumbers(t.value, uint64(size.ShardCount), uint64(size.MaxShardsPerWorker))
	}
	t.tx.Writes.Set(t.buildGroupKey(g, tagGroup), t.value)
	t.markChanged(g)
}

func (g *group) listDurations() []*time.Duration {
	return []*time.Duration{
		&g.StartDelay, &g.RebalanceDelay, &g.ReleaseTimeout, &g.StartedAt, &g.GrantsBeginAt, &g.StartEndsAt,
		&g.MembershipChangedAt,
	}
}

func (g *group) decode(record *codec.Decoder) {
	readSize := func() GroupSize { return GroupSize{uint32(record.ReadNumber()), uint32(record.ReadNumber())} }
	g.GroupSize, g.MaxConcurrentMoves = readSize(), uint32(record.ReadNumber())
	g.epoch, g.moveCount, g.failureCount = record.ReadNumber(), record.ReadNumber(), record.ReadNumber()
	for _, field := range g.listDurations() {
		*field = time.Duration(record.ReadNumber())
	}
	for record.HasMore() {
		g.formerSizes = append(g.formerSizes, readSize())
	}
}

func (t *Table) writeWorker(w *worker) {
	w.group.includeWorkerTimes(w)
	t.value = codec.AppendNumbers(t.value[:0], uint64(w.weight), codec.EncodeBool(w.isPrivileged),
		codec.EncodeBool(w.isLeaving),
		uint64(w.joinedAt), uint64(w.joinedAtUnixUs), uint64(w.failingUntil), uint64(w.failureBackoff), w.failureCount)
	t.value = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(t.value, w.name), w.value), w.lastFailure)
	if t.tx.HasFormat4() {
		flags := workerPreparesFlag*codec.EncodeBool(
			w.prepares) | workerFailedOnlyToPrepareFlag*codec.EncodeBool(w.hasFailedOnlyToPrepare)
		t.value = codec.AppendNumbers(codec.AppendBytes(t.value, w.host), flags, uint64(len(w.labels)))
		for _, label := range w.labels {
			t.value = codec.AppendBytes(t.value, label)
		}
		for _, index := range w.failedShards {
			t.value = codec.AppendNumbers(t.value, uint64(index))
		}
	}
	w.recordHash = t.tx.Writes.Replace(t.buildGroupNumberKey(w.group, tagWorker, w.sessionID), t.value, w.recordHash)
	t.markChanged(w.group)
}

func (w *worker) decode(record *codec.Decoder) {
	w.weight, w.isPrivileged, w.isLeaving = uint32(record.ReadNumber()), record.ReadNumber() != 0,
		record.ReadNumber() != 0
	w.joinedAt, w.joinedAtUnixUs = time.Duration(record.ReadNumber()), int64(record.ReadNumber())
	w.failingUntil, w.failureBackoff, w.failureCount = time.Duration(record.ReadNumber()),
		time.Duration(record.ReadNumber()), record.ReadNumber()
	w.name, w.value, w.lastFailure = string(record.ReadBytes()), string(record.ReadBytes()), string(record.ReadBytes())
	if !record.HasMore() {
		return
	}
	w.host = string(record.ReadBytes())
	flags := record.ReadNumber()
	w.prepares, w.hasFailedOnlyToPrepare = flags&workerPreparesFlag != 0, flags&workerFailedOnlyToPrepareFlag != 0
	for range min(record.ReadNumber(), wire.MaxLabelsPerWorker) {
		w.labels = append(w.labels, string(record.ReadBytes()))
	}
	for record.HasMore() {
		w.failedShards = append(w.failedShards, uint32(record.ReadNumber()))
	}
}

// indexedRecord is the value of a map by shard index or by slot. The zero value is not stored.
type indexedRecord interface {
	comparable
	appendEncoded(buffer []byte) []byte
}

// replaceRecord changes the record at key from previous to another, and returns by how much the number of records has
// changed. It encodes previous again, which is far cheaper than its lookup.
func replaceRecord[Record indexedRecord](t *Table, key []byte, previous, record Record) (countChange int) {
	var zero Record
	previousHash := codec.AbsentRecord
	if previous != zero {
		t.value = previous.appendEncoded(t.value[:0])
		previousHash, countChange = codec.HashRecord(key, t.value), -1
	}
	if record == zero {
		t.tx.Writes.Remove(key, previousHash)
		return countChange
	}
	t.value = record.appendEncoded(t.value[:0])
	t.tx.Writes.Replace(key, t.value, previousHash)
	return countChange + 1
}

// storeIndexedRecord sets records[index] and its record at key, and returns by how much len(records) has changed.
func storeIndexedRecord[Record indexedRecord](
	t *Table, records map[uint32]Record, index uint32, key []byte, record Record,
) int {
	var zero Record
	previous := records[index]
	switch record {
	case previous:
		return 0
	case zero:
		delete(records, index)
	default:
		records[index] = record
	}
	return replaceRecord(t, key, previous, record)
}

// storeShardRecord is storeIndexedRecord for the map of g whose records have tag.
func storeShardRecord[Record indexedRecord](
	t *Table, g *group, tag byte, records map[uint32]Record, index uint32, record Record,
) int {
	if records[index] != record && index < g.getIndexLimit() {
		t.markShardChanged(g, index)
	}
	return storeIndexedRecord(t, records, index, t.buildGroupNumberKey(g, tag, uint64(index)), record)
}

func (t *Table) setGrantStatus(g *group, index uint32, status grantStatus) {
	if g.grants[index] != status {
		g.countShard(index, -1)
		storeShardRecord(t, g, tagGrant, g.grants, index, status)
		g.countShard(index, 1)
	}
}

func (s grantStatus) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendNumbers(buffer, codec.EncodeBool(s.IsRevoked), codec.EncodeBool(s.IsFailed),
		uint64(s.RevokedAt))
	if s.RevocationReason == wire.Event_REQUESTED && s.FailedUntil == 0 {
		return buffer // This is the record of format 3.
	}
	return codec.AppendNumbers(buffer, uint64(s.RevocationReason), uint64(s.FailedUntil))
}

func decodeGrantStatus(record *codec.Decoder) (s grantStatus) {
	s.IsRevoked, s.IsFailed, s.RevokedAt = record.ReadNumber() != 0, record.ReadNumber() != 0,
		time.Duration(record.ReadNumber())
	if record.HasMore() {
		s.RevocationReason, s.FailedUntil = wire.Event_Cause(record.ReadNumber()), time.Duration(record.ReadNumber())
	}
	return s
}

// writePrepareTimeout precedes the change of g.PrepareTimeout to timeout.
func (t *Table) writePrepareTimeout(g *group, timeout time.Duration) {
	switch timeout {
	case g.PrepareTimeout:
	case defaultPrepareTimeout:
		t.tx.Writes.Delete(t.buildGroupKey(g, tagPrepareTimeout))
	default:
		t.value = codec.AppendNumbers(t.value[:0], uint64(timeout))
		t.tx.Writes.Set(t.buildGroupKey(g, tagPrepareTimeout), t.value)
	}
}

func (t *Table) setGroupPrincipal(g *group, principal string) {
	g.principal = ""
	switch {
	case !t.tx.HasFormat5():
	case principal == "":
		t.tx.Writes.Delete(t.buildGroupKey(g, tagPrincipal))
	default:
		g.principal = strings.Clone(principal)
		t.tx.Writes.Set(t.buildGroupKey(g, tagPrincipal), []byte(principal))
	}
}
