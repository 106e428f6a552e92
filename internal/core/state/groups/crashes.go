package groups

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A worker that restarts has a new session, and often a new name. The expiry of its session therefore counts against
// its name and its host: the workers with either that joined after its last renewal are failing for a backoff. Those
// that joined earlier are not its restarts, and are unaffected. The close of a session counts likewise if its
// worker is failing and has not drained, because a supervisor or an error handler may close that of a crashed program.
//
// The records are in a hash table of fixed size, so they need neither a quota nor a timer. Each key has two slots, and
// a new record replaces the one whose backoff ended first.

const (
	crashSlotCount     = 1 << 16
	minCrashBackoff    = 5 * time.Second
	crashBackoffGrowth = 4
	maxCrashBackoff    = 10 * time.Minute
	// crashRetention is for how long after the end of a backoff a further expiry increases it.
	crashRetention = 5 * time.Minute
)

// crashKeys holds the hashes of a worker's name and of its host, each with the group's path. The second is 0 without a
// host.
type crashKeys [2]uint64

func newCrashKeys(w *worker) (keys crashKeys) {
	keys[0] = xxhash.Sum64String(w.group.path + "\x00name\x00" + w.name)
	if w.host != "" {
		keys[1] = xxhash.Sum64String(w.group.path + "\x00host\x00" + w.host)
	}
	return keys
}

// parseHost returns HOST if name is HOST:PID, the default name of the CLI and of the Python client, and otherwise "".
func parseHost(name string) string {
	host, processID, _ := strings.Cut(name, ":")
	if _, err := strconv.ParseUint(processID, 10, 32); err != nil {
		return ""
	}
	return host
}

type crashRecord struct {
	key uint64
	// Until endsAt, the backoff applies to the workers that joined after lastRenewedAt, the expired session's last
	// renewal.
	lastRenewedAt, backoff, endsAt time.Duration
	// crashCount has no effect. Only format 5 counts the crashes.
	crashCount uint64
}

func (c crashRecord) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendNumbers(buffer, c.key, uint64(c.lastRenewedAt), uint64(c.backoff), uint64(c.endsAt))
	if c.crashCount == 0 {
		return buffer // This is the record of the other formats.
	}
	return codec.AppendNumbers(buffer, c.crashCount)
}

func decodeCrashRecord(record *codec.Decoder) (c crashRecord) {
	c.key, c.lastRenewedAt = record.ReadNumber(), time.Duration(record.ReadNumber())
	c.backoff, c.endsAt = time.Duration(record.ReadNumber()), time.Duration(record.ReadNumber())
	if record.HasMore() {
		c.crashCount = record.ReadNumber()
	}
	return c
}

// findCrashRecord returns the record of key, or else a zero record and the slot that a new one takes.
func (t *Table) findCrashRecord(key uint64) (record crashRecord, slot uint32) {
	firstSlot, secondSlot := uint32(key%crashSlotCount), uint32(key/crashSlotCount%crashSlotCount)
	first, second := t.crashes[firstSlot], t.crashes[secondSlot]
	switch {
	case first.key == key:
		return first, firstSlot
	case second.key == key:
		return second, secondSlot
	case second.endsAt < first.endsAt:
		return crashRecord{}, secondSlot
	default:
		return crashRecord{}, firstSlot
	}
}

// RecordSessionCrashes takes a session that has ended, before its deadline is reset. A later call has no effect.
func (t *Table) RecordSessionCrashes(s *sessions.Session) {
	if !t.tx.HasFormat5() || s.Deadline == 0 {
		return
	}
	for _, w := range t.workersBySession[s.ID] {
		switch now, cause := t.tx.Header.LeaseClock, s.GetEndCause(); {
		case w.isLeaving:
		case cause == wire.Event_SESSION_EXPIRED:
			t.recordCrash(w, max(w.joinedAt, s.GetLastRenewalTime()))
		case cause == wire.Event_SESSION_CLOSED && (now < w.failingUntil || t.isInCrashBackoff(w)):
			t.recordCrash(w, now-1) // The restart may join before the lease clock advances.
		}
	}
}

// recordCrash starts a backoff for the workers that join after lastRenewedAt. A crash during a backoff only starts that
// backoff again, so the workers of one host that crash together count once.
func (t *Table) recordCrash(w *worker, lastRenewedAt time.Duration) {
	now := t.tx.Header.LeaseClock
	for _, key := range w.crashKeys {
		if key == 0 {
			continue
		}
		record, slot := t.findCrashRecord(key)
		if record.key == 0 || now >= record.endsAt+crashRetention {
			record.backoff, record.crashCount = minCrashBackoff, 0
		} else if now >= record.endsAt {
			record.backoff = min(crashBackoffGrowth*record.backoff, maxCrashBackoff)
		}
		record.crashCount += codec.EncodeBool(t.tx.Header.Format == wire.StateFormat5)
		record.key, record.lastRenewedAt, record.endsAt = key, lastRenewedAt, now+record.backoff
		t.includeCrashPeriod(record)
		storeIndexedRecord(t, t.crashes, slot, t.buildGroupNumberKey(new(group), tagCrash, uint64(slot)), record)
	}
}

// includeCrashPeriod makes crashesBeginAt and crashesEndAt cover a new or loaded record.
func (t *Table) includeCrashPeriod(record crashRecord) {
	if now := t.tx.Header.LeaseClock; now >= t.crashesEndAt {
		t.crashesBeginAt = record.lastRenewedAt
	} else if now < record.endsAt {
		t.crashesBeginAt = min(t.crashesBeginAt, record.lastRenewedAt)
	}
	t.crashesEndAt = max(t.crashesEndAt, record.endsAt)
}

// isInCrashBackoff reports whether w may be the restart of a worker whose session has recently expired.
func (t *Table) isInCrashBackoff(w *worker) bool {
	// The first condition saves a read of a large group four lookups for each worker.
	return t.mayBeInCrashBackoff(w.joinedAt) && slices.ContainsFunc(w.crashKeys[:], func(key uint64) bool {
		record, _ := t.findCrashRecord(key)
		return t.tx.Header.LeaseClock < record.endsAt && w.joinedAt > record.lastRenewedAt
	})
}

// mayBeInCrashBackoff is false if no backoff applies to a worker that joined by joinedAt.
func (t *Table) mayBeInCrashBackoff(joinedAt time.Duration) bool {
	return t.tx.Header.LeaseClock < t.crashesEndAt && joinedAt > t.crashesBeginAt
}
