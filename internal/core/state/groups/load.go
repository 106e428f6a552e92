package groups

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Load requires the sessions and the linked claims.
func (t *Table) Load() error {
	err := t.tx.ScanKind(codec.KindGroup,
		func(key, value []byte, _ codec.RecordHash) error { return t.loadGroupRecord(key, value) })
	if err != nil || len(t.sorted) == 0 {
		return err
	}
	for c := range t.locks.IterateLoadedClaims() {
		if g, index := t.findShard(t.locks.GetPath(c.Lock)); g != nil {
			if w := t.findClaimant(g, index, c); w != nil {
				t.reserveBlocks(g, index+1)
				w.addClaim(index, c)
			}
			t.refreshShard(g, index, c.Lock, nil)
		}
	}
	return nil
}

// loadGroupRecord relies on the record of tagGroup preceding the others of its group.
func (t *Table) loadGroupRecord(key, value []byte) error {
	path, suffix, _ := bytes.Cut(key[1:], []byte{0})
	g, record := t.byPath[string(path)], codec.NewDecoder(value)
	if len(path) == 0 && len(suffix) > 0 && suffix[0] == tagCrash {
		crash := decodeCrashRecord(&record)
		t.crashes[uint32(codec.ParseKeyNumber(suffix, 0))] = crash
		t.includeCrashPeriod(crash)
		return record.GetError("crash record")
	}
	if len(suffix) == 0 || (g == nil) != (suffix[0] == tagGroup) {
		return fmt.Errorf("%w: unexpected key %.100q", kv.ErrCorrupt, key)
	}
	switch number := codec.ParseKeyNumber(suffix, 0); suffix[0] {
	case tagGroup:
		g = newGroup(string(path))
		g.decode(&record)
		if g.ShardCount > wire.MaxShardCount {
			return fmt.Errorf("%w: group %q has %d shards", kv.ErrCorrupt, path, g.ShardCount)
		}
		g.scannedCount = g.ShardCount
		t.shardCount += uint64(g.ShardCount)
		t.insertGroup(g)
		t.reserveBlocks(g, g.ShardCount)
	case tagCordon:
		g.cordons[string(suffix[1:])] = true
		t.cordonAndPinCount++
	case tagGrant:
		g.countShard(uint32(number), -1)
		g.grants[uint32(number)] = decodeGrantStatus(&record)
		g.countShard(uint32(number), 1)
	case tagPreparation:
		return t.loadPreparation(g, number, &record)
	case tagShardSettings:
		g.shardSettings[uint32(number)] = decodeShardSettings(&record)
		t.shardSettingsCount++
	case tagShardFailure:
		g.shardFailures[uint32(number)] = decodeShardFailure(&record)
		t.shardFailureCount++
	case tagPrepareTimeout:
		g.PrepareTimeout = time.Duration(record.ReadNumber())
	case tagPrincipal:
		g.principal = string(value)
	case tagPin:
		g.pins[uint32(number)] = string(value)
		t.cordonAndPinCount++
	case tagWorker:
		w := &worker{group: g, sessionID: number, recordHash: codec.HashRecord(key, value)}
		w.session, _ = t.sessions.Find(number)
		if w.session == slab.None {
			return sessions.NewAbsentSessionError(number)
		}
		w.decode(&record)
		t.insertWorker(w)
	}
	return record.GetError("group record")
}

func (t *Table) loadPreparation(g *group, index uint64, record *codec.Decoder) error {
	if index >= wire.MaxShardCount {
		return fmt.Errorf("%w: group %q has a preparation of shard %d", kv.ErrCorrupt, g.path, index)
	}
	t.reserveBlocks(g, uint32(index)+1)
	g.setClaims(uint32(index), workerClaims{preparation: decodePreparation(record)})
	return record.GetError("preparation")
}
