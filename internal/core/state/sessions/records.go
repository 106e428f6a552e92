package sessions

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func (t *Table) writeSessionLease(s *Session) {
	r, _ := t.Find(s.ID)
	key, value := t.encodeSessionLease(s)
	t.leaseHashes[r] = t.tx.Writes.Replace(key, value, t.leaseHashes[r])
}

// encodeSessionLease returns t.key and t.value.
func (t *Table) encodeSessionLease(s *Session) (key, value []byte) {
	t.key = codec.BuildNumberKey(t.key, codec.KindSessionLease, s.ID)
	t.value = codec.AppendNumbers(t.value[:0], uint64(s.getStoredDeadline()), s.renewalNumber, uint64(s.extensionEpoch),
		uint64(s.EphemeralFileCount), codec.EncodeBool(s.IsRevoked))
	return t.key, t.value
}

func (s *Session) decodeLease(value []byte) error {
	record := codec.NewDecoder(value)
	s.Deadline, s.renewalNumber, s.extensionEpoch = time.Duration(record.ReadNumber()), record.ReadNumber(),
		uint32(record.ReadNumber())
	s.EphemeralFileCount, s.IsRevoked = uint16(record.ReadNumber()), record.ReadNumber() != 0
	return record.GetError("session lease")
}

// sessionRecord is a decoded record of KindSession. Its slices point into the stored value.
type sessionRecord struct {
	lease           time.Duration
	createdAtUnixUs int64
	nonce           nonceDigest
	secret          txn.SecretDigest
	name, principal []byte
}

// encodeSession returns t.key and t.value.
func (t *Table) encodeSession(s *Session) (key, value []byte) {
	t.key = codec.BuildNumberKey(t.key, codec.KindSession, s.ID)
	nonce := t.getNonce(s)
	t.value = codec.AppendBytes(codec.AppendNumbers(t.value[:0], uint64(s.GetLease()), uint64(s.createdAtUnixUs)),
		nonce[:])
	t.value = codec.AppendBytes(codec.AppendBytes(t.value, t.GetName(s)), t.GetPrincipal(s))
	if s.secret != (txn.SecretDigest{}) {
		t.value = append(t.value, s.secret[:]...)
	}
	return t.key, t.value
}

func decodeSession(value []byte) (sessionRecord, error) {
	record := codec.NewDecoder(value)
	s := sessionRecord{lease: time.Duration(record.ReadNumber()), createdAtUnixUs: int64(record.ReadNumber())}
	copy(s.nonce[:], record.ReadBytes())
	s.name, s.principal = record.ReadBytes(), record.ReadBytes()
	s.secret = txn.NewSecretDigest(record.GetRest())
	return s, record.GetError("session")
}

// ReadName returns the stored name of the session with id, and whether view has that session.
func ReadName(view kv.Reader, id uint64) (name string, found bool, err error) {
	found, err = view.Get(codec.BuildNumberKey(nil, codec.KindSession, id), func(value []byte) error {
		record, err := decodeSession(value)
		name = string(record.name)
		return err
	})
	return name, found, err
}

// ReadEphemeralFileCount returns the stored number of ephemeral files of the session with id.
func ReadEphemeralFileCount(view kv.Reader, id uint64) (int, error) {
	var s Session
	_, err := view.Get(codec.BuildNumberKey(nil, codec.KindSessionLease, id), s.decodeLease)
	return int(s.EphemeralFileCount), err
}

// ChangeEphemeralFileCount adds change, which may be negative, to the stored number of ephemeral files of s.
func (t *Table) ChangeEphemeralFileCount(s *Session, change int) {
	s.EphemeralFileCount += uint16(change)
	t.writeSessionLease(s)
}
