package filehistory

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// The second byte of a key of KindHistoryIndex. Accounts precede their segments.
const (
	accountTag = 'a' // path
	gapTag     = 'g' // the revision before the gap
	periodTag  = 'p' // path 0 principal 0 first revision
	segmentTag = 's' // ID

	indexPrefixBytes = 2
)

func buildGapKey(gap revisionGap) []byte {
	return binary.BigEndian.AppendUint64([]byte{codec.KindHistoryIndex, gapTag}, gap.afterRevision)
}

func buildPeriodKey(s subject, p period) []byte {
	key := append([]byte{codec.KindHistoryIndex, periodTag}, s.path+"\x00"+s.principal+"\x00"...)
	return binary.BigEndian.AppendUint64(key, p.firstRevision)
}

func appendMoments(buffer []byte, moments ...moment) []byte {
	for _, m := range moments {
		buffer = codec.AppendNumbers(buffer, m.revision, uint64(m.timeUnixUs))
	}
	return buffer
}

func readMoment(record *codec.Decoder) moment {
	return moment{record.ReadNumber(), int64(record.ReadNumber())}
}

func readDuration(record *codec.Decoder) time.Duration { return time.Duration(record.ReadNumber()) }

func (a *account) appendTo(buffer []byte) []byte {
	return codec.AppendNumbers(appendMoments(buffer, a.activeSince, a.dropped, a.purgedFile),
		codec.EncodeBool(a.isActive), codec.EncodeBool(a.hasRetention), uint64(a.retention.duration),
		a.retention.maxBytes, uint64(a.changedAt))
}

func (a *account) decodeFrom(record *codec.Decoder) {
	a.activeSince, a.dropped, a.purgedFile = readMoment(record), readMoment(record), readMoment(record)
	a.isActive, a.hasRetention = record.ReadNumber() != 0, record.ReadNumber() != 0
	a.retention, a.changedAt = retention{readDuration(record), record.ReadNumber()}, readDuration(record)
}

func (s *segment) appendTo(buffer []byte) []byte {
	return codec.AppendNumbers(appendMoments(codec.AppendBytes(buffer, s.account.path), s.first, s.last),
		uint64(s.openedAt), uint64(s.changedAt), s.sizeBytes, s.changeCount, s.clockStepCount, uint64(s.hashSum),
		codec.EncodeBool(s.isPurged))
}

func decodeSegment(key []byte, record *codec.Decoder) (s *segment, accountPath []byte) {
	s, accountPath = &segment{id: codec.ParseKeyNumber(key[1:], 0)}, record.ReadBytes()
	s.first, s.last, s.openedAt, s.changedAt = readMoment(record), readMoment(record), readDuration(record),
		readDuration(record)
	s.sizeBytes, s.changeCount, s.clockStepCount = record.ReadNumber(), record.ReadNumber(), record.ReadNumber()
	s.hashSum, s.isPurged = codec.RecordHash(record.ReadNumber()), record.ReadNumber() != 0
	return s, accountPath
}

func (t *Table) writeIndexRecords() {
	writeRecord := func(isRemoved bool, storedHash *codec.RecordHash) {
		if isRemoved {
			t.tx.Writes.Remove(t.key, *storedHash)
		} else {
			*storedHash = t.tx.Writes.Replace(t.key, t.value, *storedHash)
		}
	}
	for _, a := range t.changedAccounts {
		t.key = append(append(t.key[:0], codec.KindHistoryIndex, accountTag), a.path...)
		t.value = a.appendTo(t.value[:0])
		writeRecord(a.isRemoved, &a.storedHash)
		a.isChanged = false
	}
	for _, s := range t.changedSegments {
		t.key = binary.BigEndian.AppendUint64(append(t.key[:0], codec.KindHistoryIndex, segmentTag), s.id)
		t.value = s.appendTo(t.value[:0])
		writeRecord(s.isRemoved, &s.storedHash)
		s.isChanged = false
	}
	t.changedAccounts, t.changedSegments = t.changedAccounts[:0], t.changedSegments[:0]
}

// Load reads the records of KindHistoryIndex.
func (t *Table) Load() error {
	err := t.tx.ScanKind(codec.KindHistoryIndex, t.loadRecord)
	t.root, t.administration = t.accountByPath[rootPath], t.accountByPath[administrationPath]
	if err == nil && len(t.accounts) > 0 && (t.root == nil || t.administration == nil) {
		return fmt.Errorf("%w: the file history lacks a permanent account", kv.ErrCorrupt)
	}
	return err
}

func (t *Table) loadRecord(key, value []byte, hash codec.RecordHash) error {
	if len(key) <= indexPrefixBytes {
		return fmt.Errorf("%w: the file history has the key %q", kv.ErrCorrupt, key)
	}
	record, name := codec.NewDecoder(value), key[indexPrefixBytes:]
	switch key[1] {
	case accountTag:
		a := &account{path: string(name), storedHash: hash}
		a.decodeFrom(&record)
		t.accounts, t.accountByPath[a.path] = append(t.accounts, a), a
		t.maxAccountPathBytes = max(t.maxAccountPathBytes, len(a.path))
	case gapTag:
		t.gaps = append(t.gaps, revisionGap{codec.ParseKeyNumber(key[1:], 0), record.ReadNumber()})
	case periodTag:
		path, rest, _ := bytes.Cut(name, []byte{0})
		principal, rest, _ := bytes.Cut(rest, []byte{0})
		s, firstRevision := subject{string(path), string(principal)}, codec.NewDecoder(rest)
		t.readPeriods[s] = append(t.readPeriods[s], period{firstRevision.ReadFixed(), record.ReadNumber()})
	case segmentTag:
		s, accountPath := decodeSegment(key, &record)
		s.account, s.storedHash = t.accountByPath[string(accountPath)], hash
		if s.account == nil {
			return fmt.Errorf("%w: segment %d of the file history has no account", kv.ErrCorrupt, s.id)
		}
		s.account.segments = append(s.account.segments, s)
		t.setAccountSize(s.account, s.account.sizeBytes+s.sizeBytes)
	}
	return record.GetError("record of the file history")
}
