package state

import (
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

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

// crashKeys holds the hashes of a worker's name and of its host, each with the group's path. The second is 0 without a host.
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
	// Until endsAt, the backoff applies to the workers that joined after lastRenewedAt, the expired session's last renewal.
	lastRenewedAt, backoff, endsAt time.Duration
	// crashCount counts the crashes that have started, prolonged or increased the backoff. It is 0 before format 5.
	crashCount uint64
}

func (c crashRecord) appendEncoded(buffer []byte) []byte {
	buffer = appendNumbers(buffer, c.key, uint64(c.lastRenewedAt), uint64(c.backoff), uint64(c.endsAt))
	if c.crashCount == 0 {
		return buffer // This is the record of format 4.
	}
	return appendNumbers(buffer, c.crashCount)
}

func decodeCrashRecord(record *decoder) (c crashRecord) {
	c.key, c.lastRenewedAt = record.readNumber(), time.Duration(record.readNumber())
	c.backoff, c.endsAt = time.Duration(record.readNumber()), time.Duration(record.readNumber())
	if len(record.data) > 0 {
		c.crashCount = record.readNumber()
	}
	return c
}

// findCrashRecord returns the record of key, or else a zero record and the slot that a new one takes.
func (t *groupTable) findCrashRecord(key uint64) (record crashRecord, slot uint32) {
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

// getLastRenewalTime requires that the removal of s has not been deferred.
func (s *session) getLastRenewalTime() time.Duration { return s.getStoredDeadline() - s.getLease() }

// mayBeRestartOf reports whether w has the name or the host of earlier, and joined after its last renewal and failure.
func (m *Machine) mayBeRestartOf(w, earlier *worker) bool {
	lastActiveAt := max(m.sessions.get(earlier.session).getLastRenewalTime(), earlier.failingUntil-earlier.failureBackoff)
	return (w.name == earlier.name || w.host != "" && w.host == earlier.host) && w.joinedAt > lastActiveAt
}

// recordSessionCrashes takes a session that has ended, before its deadline is reset. A later call has no effect.
func (m *Machine) recordSessionCrashes(s *session) {
	if !m.hasFormat5() || s.deadline == 0 {
		return
	}
	for _, w := range m.groups.workersBySession[s.id] {
		switch now, cause := m.header.LeaseClock, s.getEndCause(); {
		case w.isLeaving:
		case cause == wire.Event_SESSION_EXPIRED:
			m.recordCrash(w, max(w.joinedAt, s.getLastRenewalTime()))
		case cause == wire.Event_SESSION_CLOSED && (now < w.failingUntil || m.isInCrashBackoff(w)):
			m.recordCrash(w, now-1) // The restart may join before the lease clock advances.
		}
	}
}

// recordCrash starts a backoff for the workers that join after lastRenewedAt. A crash during a backoff only starts that
// backoff again, so the workers of one host that crash together count once.
func (m *Machine) recordCrash(w *worker, lastRenewedAt time.Duration) {
	now := m.header.LeaseClock
	for _, key := range w.crashKeys {
		if key == 0 {
			continue
		}
		record, slot := m.groups.findCrashRecord(key)
		if record.key == 0 || now >= record.endsAt+crashRetention {
			record.backoff, record.crashCount = minCrashBackoff, 0
		} else if now >= record.endsAt {
			record.backoff = min(crashBackoffGrowth*record.backoff, maxCrashBackoff)
		}
		record.crashCount += encodeBool(m.hasFormat5())
		record.key, record.lastRenewedAt, record.endsAt = key, lastRenewedAt, now+record.backoff
		storeIndexedRecord(m, m.groups.crashes, slot, m.buildGroupNumberKey(new(group), tagCrash, uint64(slot)), record)
	}
}

// isInCrashBackoff reports whether w may be the restart of a worker whose session has recently expired.
func (m *Machine) isInCrashBackoff(w *worker) bool { return m.findCrashBackoff(w).endsAt != 0 }

// findCrashBackoff returns the record whose backoff applies to w, or a zero one.
func (m *Machine) findCrashBackoff(w *worker) crashRecord {
	for _, key := range w.crashKeys {
		record, _ := m.groups.findCrashRecord(key)
		if m.header.LeaseClock < record.endsAt && w.joinedAt > record.lastRenewedAt {
			return record
		}
	}
	return crashRecord{}
}
