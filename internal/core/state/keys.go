package state

import (
	"bytes"
	"encoding/binary"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// The first byte of a key selects its kind. In keys, numbers have 8 bytes in big-endian order, and
// 0 is a zero byte, which no path, principal or request key contains.
const (
	kindACLRule       = 'a' // path 0 principal
	kindFileContent   = 'c' // path: the metadata again and the content
	kindDigest        = 'd' // the recordDigest, from format 3 on
	kindEphemeralFile = 'e' // session ID, path: empty
	kindFileInfo      = 'f' // path: the metadata
	kindGatewayResult = 'g' // gateway nonce, number
	kindLockHistory   = 'h' // generation, path 0: the head; with a ring index appended: a chunk
	kindCallerResult  = 'k' // principal 0 request key
	kindLock          = 'l' // path 0 position: a claim, or with position 0 the lock-delay
	kindHeader        = 'm'
	kindGroup         = 'n' // path 0 tag: see group_records.go
	kindQuota         = 'o' // path 0 principal, of which one is empty; from format 4 on
	kindResultRun     = 'p' // end index: the head of a run that was split from the queue of caller results
	kindResultQueue   = 'q' // queue, index: when a retained result expires
	kindSessionResult = 'r' // session ID, slot
	kindSession       = 's' // session ID: the fields that never change
	kindSessionLease  = 't' // session ID: the fields that do
	kindRenewals      = 'u' // log index: the renewals of one entry, from format 3 on
	kindWatchHistory  = 'w' // last revision: the events of one entry
	kindExtension     = 'x' // epoch: the lease clock at that extension of the leases
	kindResultAccount = 'y' // queue, account: the bytes of its keyed results; from format 5 on
	kindEndedSession  = 'z' // session ID: the cause and the size of a session that awaits its removal
)

const keyNumberBytes = 8

var headerKey = []byte{kindHeader}

// The key functions overwrite buffer.

func buildPathKey[Path string | []byte](buffer []byte, kind byte, path Path) []byte {
	return append(append(buffer[:0], kind), path...)
}

func buildNumberKey(buffer []byte, kind byte, numbers ...uint64) []byte {
	buffer = append(buffer[:0], kind)
	for _, number := range numbers {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	return buffer
}

func buildEphemeralFileKey(buffer []byte, sessionID uint64, path string) []byte {
	return append(buildNumberKey(buffer, kindEphemeralFile, sessionID), path...)
}

func buildLockKey(buffer, path []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buildPathKey(buffer, kindLock, path), 0), position)
}

func parseLockKey(key []byte) (path []byte, position uint64, err error) {
	path, suffix, _ := bytes.Cut(key[1:], []byte{0})
	record := decoder{data: suffix}
	position = record.readFixed()
	return path, position, record.getError("lock key")
}

// getPrefixEnd returns the smallest key above every key that starts with prefix.
func getPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// scanRange calls visit for the keys in [lower, upper), until visit returns false or an error.
func scanRange(reader kv.Reader, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	return kv.ScanRange(reader, lower, upper, visit)
}

// scanPrefix calls visit for every key that starts with prefix.
func scanPrefix(reader kv.Reader, prefix []byte, visit func(key, value []byte) error) error {
	return scanRange(reader, prefix, getPrefixEnd(prefix), func(key, value []byte) (bool, error) {
		return true, visit(key, value)
	})
}

// parseKeyNumber returns the number with index in a key of buildNumberKey, or 0 if key is too short.
func parseKeyNumber(key []byte, index uint64) uint64 {
	record := decoder{data: key}
	record.readPrefix(1 + index*keyNumberBytes)
	return record.readFixed()
}
