package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// A key of kindGroup continues with the group's path, 0 and one of these tags.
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

// buildGroupKey and the two functions after it overwrite and return m.key.
func (m *Machine) buildGroupKey(g *group, tag byte) []byte {
	m.key = append(buildPathKey(m.key, kindGroup, g.path), 0, tag)
	return m.key
}

func (m *Machine) buildGroupNumberKey(g *group, tag byte, number uint64) []byte {
	m.key = binary.BigEndian.AppendUint64(m.buildGroupKey(g, tag), number)
	return m.key
}

func (m *Machine) buildCordonKey(g *group, workerName string) []byte {
	m.key = append(m.buildGroupKey(g, tagCordon), workerName...)
	return m.key
}

func (m *Machine) writeGroup(g *group) {
	m.value = appendNumbers(m.value[:0], uint64(g.ShardCount), uint64(g.MaxShardsPerWorker), uint64(g.MaxConcurrentMoves),
		g.epoch, g.moveCount, g.failureCount)
	for _, field := range g.listDurations() {
		m.value = appendNumbers(m.value, uint64(*field))
	}
	for _, size := range g.formerSizes {
		m.value = appendNumbers(m.value, uint64(size.ShardCount), uint64(size.MaxShardsPerWorker))
	}
	m.writes.set(m.buildGroupKey(g, tagGroup), m.value)
	m.groups.markChanged(g)
}

func (g *group) listDurations() []*time.Duration {
	return []*time.Duration{
		&g.StartDelay, &g.RebalanceDelay, &g.ReleaseTimeout, &g.StartedAt, &g.GrantsBeginAt, &g.StartEndsAt, &g.MembershipChangedAt,
	}
}

func (g *group) decode(record *decoder) {
	readSize := func() GroupSize { return GroupSize{uint32(record.readNumber()), uint32(record.readNumber())} }
	g.GroupSize, g.MaxConcurrentMoves = readSize(), uint32(record.readNumber())
	g.epoch, g.moveCount, g.failureCount = record.readNumber(), record.readNumber(), record.readNumber()
	for _, field := range g.listDurations() {
		*field = time.Duration(record.readNumber())
	}
	for len(record.data) > 0 {
		g.formerSizes = append(g.formerSizes, readSize())
	}
}

func (m *Machine) writeWorker(w *worker) {
	m.value = appendNumbers(m.value[:0], uint64(w.weight), encodeBool(w.isPrivileged), encodeBool(w.isLeaving),
		uint64(w.joinedAt), uint64(w.joinedAtUnixUs), uint64(w.failingUntil), uint64(w.failureBackoff), w.failureCount)
	m.value = appendBytes(appendBytes(appendBytes(m.value, w.name), w.value), w.lastFailure)
	if m.hasFormat4() {
		flags := workerPreparesFlag*encodeBool(w.prepares) | workerFailedOnlyToPrepareFlag*encodeBool(w.hasFailedOnlyToPrepare)
		m.value = appendNumbers(appendBytes(m.value, w.host), flags, uint64(len(w.labels)))
		for _, label := range w.labels {
			m.value = appendBytes(m.value, label)
		}
		for _, index := range w.failedShards {
			m.value = appendNumbers(m.value, uint64(index))
		}
	}
	m.writes.set(m.buildGroupNumberKey(w.group, tagWorker, w.sessionID), m.value)
	m.groups.markChanged(w.group)
}

func (w *worker) decode(record *decoder) {
	w.weight, w.isPrivileged, w.isLeaving = uint32(record.readNumber()), record.readNumber() != 0, record.readNumber() != 0
	w.joinedAt, w.joinedAtUnixUs = time.Duration(record.readNumber()), int64(record.readNumber())
	w.failingUntil, w.failureBackoff, w.failureCount = time.Duration(record.readNumber()), time.Duration(record.readNumber()), record.readNumber()
	w.name, w.value, w.lastFailure = string(record.readBytes()), string(record.readBytes()), string(record.readBytes())
	if len(record.data) == 0 {
		return
	}
	w.host = string(record.readBytes())
	flags := record.readNumber()
	w.prepares, w.hasFailedOnlyToPrepare = flags&workerPreparesFlag != 0, flags&workerFailedOnlyToPrepareFlag != 0
	for range min(record.readNumber(), wire.MaxLabelsPerWorker) {
		w.labels = append(w.labels, string(record.readBytes()))
	}
	for len(record.data) > 0 {
		w.failedShards = append(w.failedShards, uint32(record.readNumber()))
	}
}

// indexedRecord is the value of a map by shard index or by slot. The zero value is not stored.
type indexedRecord interface {
	comparable
	appendEncoded(buffer []byte) []byte
}

// storeIndexedRecord sets records[index] and its record at key, and returns by how much len(records) has changed. It
// encodes the previous record again, which is far cheaper than its lookup.
func storeIndexedRecord[Record indexedRecord](m *Machine, records map[uint32]Record, index uint32, key []byte, record Record) int {
	var zero Record
	previous, previousHash, previousCount := records[index], absentRecord, len(records)
	if previous == record {
		return 0
	}
	if previous != zero {
		m.value = previous.appendEncoded(m.value[:0])
		previousHash = hashRecord(key, m.value)
	}
	if record == zero {
		delete(records, index)
		m.writes.remove(key, previousHash)
	} else {
		records[index] = record
		m.value = record.appendEncoded(m.value[:0])
		m.writes.replace(key, m.value, previousHash)
	}
	return len(records) - previousCount
}

// storeShardRecord is storeIndexedRecord for the map of g whose records have tag.
func storeShardRecord[Record indexedRecord](m *Machine, g *group, tag byte, records map[uint32]Record, index uint32, record Record) int {
	if records[index] != record && index < g.getIndexLimit() {
		m.groups.markShardChanged(g, index)
	}
	return storeIndexedRecord(m, records, index, m.buildGroupNumberKey(g, tag, uint64(index)), record)
}

func (m *Machine) setGrantStatus(g *group, index uint32, status grantStatus) {
	storeShardRecord(m, g, tagGrant, g.grants, index, status)
}

func (s grantStatus) appendEncoded(buffer []byte) []byte {
	buffer = appendNumbers(buffer, encodeBool(s.IsRevoked), encodeBool(s.IsFailed), uint64(s.RevokedAt))
	if s.RevocationReason == wire.Event_REQUESTED && s.FailedUntil == 0 {
		return buffer // This is the record of format 3.
	}
	return appendNumbers(buffer, uint64(s.RevocationReason), uint64(s.FailedUntil))
}

func decodeGrantStatus(record *decoder) (s grantStatus) {
	s.IsRevoked, s.IsFailed, s.RevokedAt = record.readNumber() != 0, record.readNumber() != 0, time.Duration(record.readNumber())
	if len(record.data) > 0 {
		s.RevocationReason, s.FailedUntil = wire.Event_Cause(record.readNumber()), time.Duration(record.readNumber())
	}
	return s
}

// writePrepareTimeout precedes the change of g.PrepareTimeout to timeout.
func (m *Machine) writePrepareTimeout(g *group, timeout time.Duration) {
	switch timeout {
	case g.PrepareTimeout:
	case defaultPrepareTimeout:
		m.writes.delete(m.buildGroupKey(g, tagPrepareTimeout))
	default:
		m.value = appendNumbers(m.value[:0], uint64(timeout))
		m.writes.set(m.buildGroupKey(g, tagPrepareTimeout), m.value)
	}
}

func (m *Machine) setGroupPrincipal(g *group, principal string) {
	g.principal = ""
	switch {
	case !m.hasFormat5():
	case principal == "":
		m.writes.delete(m.buildGroupKey(g, tagPrincipal))
	default:
		g.principal = strings.Clone(principal)
		m.writes.set(m.buildGroupKey(g, tagPrincipal), []byte(principal))
	}
}

// loadGroups requires the sessions and the linked claims.
func (l *loader) loadGroups() error {
	l.groups = groupTable{byPath: map[string]*group{}, workersBySession: map[uint64][]*worker{}, crashes: map[uint32]crashRecord{}}
	err := l.scanKind(kindGroup, func(key, value []byte, _ recordHash) error { return l.loadGroupRecord(key, value) })
	if err != nil || len(l.groups.sorted) == 0 {
		return err
	}
	for r := reference(1); r <= l.locks.claims.newest; r++ {
		c := l.locks.claims.get(r)
		if g, index := l.groups.findShard(l.locks.getPath(c.lock)); g != nil {
			if w := l.findClaimant(g, c); w != nil {
				l.groups.reserveBlocks(g, index+1)
				w.addClaim(index, c)
			}
			l.refreshShard(g, index, c.lock, nil)
		}
	}
	return nil
}

// loadGroupRecord relies on the record of tagGroup preceding the others of its group.
func (l *loader) loadGroupRecord(key, value []byte) error {
	path, suffix, _ := bytes.Cut(key[1:], []byte{0})
	g, record := l.groups.byPath[string(path)], decoder{data: value}
	if len(path) == 0 && len(suffix) > 0 && suffix[0] == tagCrash {
		l.groups.crashes[uint32(parseKeyNumber(suffix, 0))] = decodeCrashRecord(&record)
		return record.getError("crash record")
	}
	if len(suffix) == 0 || (g == nil) != (suffix[0] == tagGroup) {
		return fmt.Errorf("%w: unexpected key %.100q", kv.ErrCorrupt, key)
	}
	switch number := parseKeyNumber(suffix, 0); suffix[0] {
	case tagGroup:
		g = newGroup(string(path))
		if g.decode(&record); g.ShardCount > wire.MaxShardCount {
			return fmt.Errorf("%w: group %q has %d shards", kv.ErrCorrupt, path, g.ShardCount)
		}
		g.scannedCount = g.ShardCount
		l.groups.shardCount += uint64(g.ShardCount)
		l.groups.insertGroup(g)
		l.groups.reserveBlocks(g, g.ShardCount)
	case tagCordon:
		g.cordons[string(suffix[1:])] = true
		l.groups.cordonAndPinCount++
	case tagGrant:
		g.grants[uint32(number)] = decodeGrantStatus(&record)
	case tagPreparation:
		g.preparations[uint32(number)] = decodePreparation(&record)
	case tagShardSettings:
		g.shardSettings[uint32(number)] = decodeShardSettings(&record)
		l.groups.shardSettingsCount++
	case tagShardFailure:
		g.shardFailures[uint32(number)] = decodeShardFailure(&record)
		l.groups.shardFailureCount++
	case tagPrepareTimeout:
		g.PrepareTimeout = time.Duration(record.readNumber())
	case tagPrincipal:
		g.principal = string(value)
	case tagPin:
		g.pins[uint32(number)] = string(value)
		l.groups.cordonAndPinCount++
	case tagWorker:
		w := &worker{group: g, sessionID: number}
		if w.session, _ = l.sessions.find(number); w.session == none {
			return newAbsentSessionError(number)
		}
		w.decode(&record)
		l.groups.insertWorker(w)
	}
	return record.getError("group record")
}
