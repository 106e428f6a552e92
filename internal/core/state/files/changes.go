package files

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Version is the metadata of a permanent file. The zero value stands for an absent or ephemeral one.
type Version struct{ Size, Checksum, CreateRevision, ModifyRevision uint64 }

// NewVersion takes nil for an absent file.
func NewVersion(info *wire.FileInfo) Version {
	if info == nil || info.EphemeralSessionId != 0 {
		return Version{}
	}
	return Version{info.Size, info.Checksum, info.CreateRevision, info.ModifyRevision}
}

func (f fileInfo) getVersion() Version {
	if f.ephemeralSessionID != 0 {
		return Version{}
	}
	return Version{f.size, f.checksum, f.createRevision, f.modifyRevision}
}

// Exists reports whether v is not zero.
func (v Version) Exists() bool { return v.ModifyRevision != 0 }

// BuildInfo returns nil unless v exists.
func (v Version) BuildInfo() *wire.FileInfo {
	if !v.Exists() {
		return nil
	}
	return fileInfo{v.Size, v.Checksum, v.CreateRevision, v.ModifyRevision, 0}.copyTo(new(wire.FileInfo))
}

// ChangeRecorder gets each change of a permanent file, at its revision. The change is valid only during the call.
type ChangeRecorder interface{ RecordChange(change *Change) }

// Change is a write or a deletion. At least one of its versions exists.
type Change struct {
	Path, Principal string
	Previous, Next  Version
	key             []byte
}

// LocatePreviousContent returns the replaced content in the store, which omits it if it is damaged. The write thus ends
// the damage, as on every replica.
func (c *Change) LocatePreviousContent() kv.Suffix {
	c.key = codec.BuildPathKey(c.key, codec.KindFileContent, c.Path)
	return kv.Suffix{Key: c.key, Length: uint32(c.Previous.Size), Checksum: c.Previous.Checksum}
}

// recordChange must precede the write of the content record.
func (t *Table) recordChange(path, principal string, previous, next fileInfo) {
	c := &t.change
	c.Path, c.Principal, c.Previous, c.Next = path, principal, previous.getVersion(), next.getVersion()
	if c.Previous.Exists() || c.Next.Exists() {
		t.recorder.RecordChange(c)
	}
	c.Path, c.Principal = "", "" // They point into the entry.
}
