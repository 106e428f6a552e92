package watch

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
)

// Selector chooses the events of a watch.
type Selector struct {
	Path string
	// Recursive adds every path below Path.
	Recursive bool
	// Locks chooses lock events instead of file events.
	Locks bool
	// Hash covers Path and Locks. It has no random seed, so that a simulation is repeatable.
	Hash uint64
}

// NewSelector returns a selector with its hash.
func NewSelector(path string, recursive, locks bool) Selector {
	return Selector{path, recursive, locks, hashPath([]byte(path), locks)}
}

func (s Selector) matchesEvent(event *eventrecord.Event) bool {
	directory, parent := event.Directory, strings.TrimSuffix(s.Path, "/")
	switch {
	case s.Locks != event.IsLockEvent():
		return false
	case len(directory) > len(parent):
		return s.Recursive && directory[len(parent)] == '/' && string(directory[:len(parent)]) == parent
	default:
		return string(directory) == parent[:len(directory)] && string(event.Name) == parent[len(directory):]
	}
}

func hashDirectory(directory []byte, locks bool) uint64 {
	return xxhash.Sum64(directory) + codec.EncodeBool(locks)
}

func hashPath(path []byte, locks bool) uint64 {
	directory, name := eventrecord.SplitPath(path)
	return codec.MixHash(hashDirectory(directory, locks), xxhash.Sum64(name))
}

// recentDirectoryCount covers the directories between which the events of a takeover alternate.
const recentDirectoryCount = 4

// pathHasher finds the hashes of the selectors that match a series of events. Their number depends only on the depth of
// the paths, which makes the cost of an event independent of the number of unrelated watches.
type pathHasher struct {
	// recent holds the last of the directoryCount directories whose ancestors were returned.
	recent         [recentDirectoryCount]hashedDirectory
	directoryCount int
	ancestorHashes []uint64
}

type hashedDirectory struct {
	path  []byte
	locks bool
	hash  uint64
}

// reset starts a new series.
func (h *pathHasher) reset() { *h = pathHasher{ancestorHashes: h.ancestorHashes} }

// hashEvent returns the hash of the event's own path, and those of its ancestors, unless the series has had them
// recently. The slice is valid until the next call.
func (h *pathHasher) hashEvent(event *eventrecord.Event) (ownHash uint64, ancestorHashes []uint64) {
	locks := event.IsLockEvent()
	index := slices.IndexFunc(h.recent[:min(h.directoryCount, recentDirectoryCount)], func(known hashedDirectory) bool {
		return known.locks == locks && bytes.Equal(known.path, event.Directory)
	})
	h.ancestorHashes = h.ancestorHashes[:0]
	if index < 0 {
		index = h.directoryCount % recentDirectoryCount
		h.recent[index] = hashedDirectory{event.Directory, locks, hashDirectory(event.Directory, locks)}
		h.directoryCount++
		for end := len(event.Directory) - 1; end >= 0; end = bytes.LastIndexByte(event.Directory[:end], '/') {
			h.ancestorHashes = append(h.ancestorHashes, hashPath(event.Directory[:max(end, 1)], locks))
		}
	}
	return codec.MixHash(h.recent[index].hash, xxhash.Sum64(event.Name)), h.ancestorHashes
}
