package codec

import (
	"bytes"
	"encoding/binary"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// ReadValue returns nil only for an absent key.
func ReadValue(reader kv.Reader, key []byte) (value []byte, err error) {
	_, err = reader.Get(key, func(stored []byte) error {
		value = append([]byte{}, stored...)
		return nil
	})
	return value, err
}

// The first byte of a key selects its kind. In keys, numbers have 8 bytes in big-endian order, and
// 0 is a zero byte, which no path, principal or request key contains.
const (
	KindACLRule       = 'a' // path 0 principal
	KindFileChange    = 'b' // segment, ...: see filehistory/records.go; from format 6 on
	KindFileContent   = 'c' // path: the metadata again and the content
	KindDigest        = 'd' // the RecordDigest, from format 3 on
	KindEphemeralFile = 'e' // session ID, path: empty
	KindFileInfo      = 'f' // path: the metadata
	KindGatewayResult = 'g' // gateway nonce, number
	KindLockHistory   = 'h' // generation, bucket, round: a block; before format 6, see lockhistory/format5.go
	KindHistoryIndex  = 'i' // tag, ...: see filehistory/index_records.go; from format 6 on
	KindLockJournal   = 'j' // index: the grants and releases of one entry; from format 6 on
	KindCallerResult  = 'k' // principal 0 request key
	KindLock          = 'l' // path 0 position: a claim, or with position 0 the lock-delay
	KindHeader        = 'm'
	KindGroup         = 'n' // path 0 tag: see groups/records.go
	KindQuota         = 'o' // path 0 principal, of which one is empty; from format 4 on
	KindResultRun     = 'p' // end index: the head of a run that was split from the queue of caller results
	KindResultQueue   = 'q' // queue, index: when a retained result expires
	KindSessionResult = 'r' // session ID, slot
	KindSession       = 's' // session ID: the fields that never change
	KindSessionLease  = 't' // session ID: the fields that do
	KindRenewals      = 'u' // log index: the renewals of one entry, from format 3 on
	KindSubscriber    = 'v' // name: the expiry and the registration; from format 6 on
	KindWatchHistory  = 'w' // last revision: the events of one entry
	KindExtension     = 'x' // epoch: the lease clock at that extension of the leases
	KindResultAccount = 'y' // queue, account: the bytes of its keyed results; from format 5 on
	KindEndedSession  = 'z' // session ID: the cause and the size of a session that awaits its removal
)

const keyNumberBytes = 8

// BuildPathKey overwrites buffer with kind and path.
func BuildPathKey[Path string | []byte](buffer []byte, kind byte, path Path) []byte {
	return append(append(buffer[:0], kind), path...)
}

// BuildNumberKey overwrites buffer with kind and numbers.
func BuildNumberKey(buffer []byte, kind byte, numbers ...uint64) []byte {
	buffer = append(buffer[:0], kind)
	for _, number := range numbers {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	return buffer
}

// GetPrefixEnd returns the smallest key above every key that starts with prefix.
func GetPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// ScanPrefix calls visit for every key that starts with prefix.
func ScanPrefix(reader kv.Reader, prefix []byte, visit func(key, value []byte) error) error {
	return kv.ScanRange(reader, prefix, GetPrefixEnd(prefix), func(key, value []byte) (bool, error) {
		return true, visit(key, value)
	})
}

// ParseKeyNumber returns the number with index in a key of BuildNumberKey, or 0 if key is too short.
func ParseKeyNumber(key []byte, index uint64) uint64 {
	record := NewDecoder(key)
	record.ReadPrefix(1 + index*keyNumberBytes)
	return record.ReadFixed()
}
