package client

import (
	"context"
	"iter"
	"time"

	"github.com/google/btree"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The limits of [Client.GetFiles].
const (
	MaxGetFilesPaths = wire.MaxGetFilesPaths
	MaxGetFilesBytes = wire.MaxGetFilesBytes
)

const fileTreeDegree = 16

// Snapshot is a set of files as the cell had them at one revision. It is immutable and safe for concurrent use.
// Snapshots of one [Mirror] share their contents, so callers must not modify File.Content.
type Snapshot struct {
	files       *fileTree
	revision    Revision
	confirmedAt time.Time
}

// fileTree is ordered by path. Its clones share their unchanged nodes.
type fileTree = btree.BTreeG[*snapshotFile]

type snapshotFile struct {
	path    string
	info    FileInfo
	content []byte
}

func newFileTree() *fileTree {
	return btree.NewG(fileTreeDegree, func(a, b *snapshotFile) bool { return a.path < b.path })
}

// applyEntries reports whether entries changed files.
func applyEntries(files *fileTree, entries []*wire.FileEntry) (isChanged bool) {
	for _, entry := range entries {
		file := &snapshotFile{entry.GetPath(), convertFileInfo(entry.GetInfo()), entry.GetContent()}
		if entry.GetInfo() != nil {
			files.ReplaceOrInsert(file)
			isChanged = true
		} else if _, wasPresent := files.Delete(file); wasPresent {
			isChanged = true
		}
	}
	return isChanged
}

// GetFiles reads up to [MaxGetFilesPaths] files at one revision. The snapshot lacks those that do not exist. It
// returns [ErrTooLarge] if their contents exceed [MaxGetFilesBytes].
func (c *Client) GetFiles(ctx context.Context, paths ...string) (*Snapshot, error) {
	return c.GetFilesAt(ctx, Point{}, paths...)
}

// GetFilesAt is [Client.GetFiles] for a past state, whose snapshot has the zero time as ConfirmedAt.
func (c *Client) GetFilesAt(ctx context.Context, at Point, paths ...string) (*Snapshot, error) {
	read, startTime := &wire.GetFiles{Paths: paths, At: at.message}, time.Time{}
	if read.At == nil {
		startTime = time.Now()
	}
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetFiles{GetFiles: read}})
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{files: newFileTree(), revision: Revision(response.GetRevision()), confirmedAt: startTime}
	applyEntries(snapshot.files, response.GetFiles().GetFiles())
	return snapshot, nil
}

// Revision returns the revision at which the cell had these files. A watch from it reports every later change.
func (s *Snapshot) Revision() Revision { return s.revision }

// ConfirmedAt returns a local time. The snapshot reflects every write that was acknowledged before it.
func (s *Snapshot) ConfirmedAt() time.Time { return s.confirmedAt }

// Len returns the number of files.
func (s *Snapshot) Len() int { return s.files.Len() }

// Get returns the file with the absolute path, if the snapshot has it.
func (s *Snapshot) Get(path string) (file File, exists bool) {
	stored, exists := s.files.Get(&snapshotFile{path: path})
	if !exists {
		return File{}, false
	}
	return s.convertFile(stored), true
}

// All yields each file with its absolute path, in the byte order of the paths.
func (s *Snapshot) All() iter.Seq2[string, File] {
	return func(yield func(string, File) bool) {
		s.files.Ascend(func(stored *snapshotFile) bool { return yield(stored.path, s.convertFile(stored)) })
	}
}

func (s *Snapshot) convertFile(stored *snapshotFile) File {
	return File{FileInfo: stored.info, Content: stored.content, Revision: s.revision}
}
