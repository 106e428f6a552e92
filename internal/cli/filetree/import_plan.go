package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Action is what an import does to a file of the cell.
type Action string

// The values of Change.Action.
const (
	ActionCreate Action = "create"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
)

// Change is one difference between the local directory and the cell.
type Change struct {
	Action Action `json:"action"`
	Path   string `json:"path"`

	localSize uint64
	// listedRevision is the modify revision of the file in the cell, or 0 if it was absent.
	listedRevision uint64
}

func (c Change) buildCondition() *wire.Condition {
	return wire.NewUnchangedCondition(c.Path, c.listedRevision)
}

func sumSizes(changes []Change) (totalBytes uint64) {
	for _, change := range changes {
		totalBytes += change.localSize
	}
	return totalBytes
}

// importPlan holds no content. The elements of unchanged have no Action.
type importPlan struct {
	writes, deletions, unchanged []Change
	// otherPaths has the listed files that the local directory lacks.
	otherPaths []string
}

// computeProgress returns the effect of committing the whole plan at revision.
func (p *importPlan) computeProgress(revision uint64) Progress {
	return Progress{ChangedFiles: len(p.writes), ChangedBytes: sumSizes(p.writes), PrunedFiles: len(p.deletions), Revision: revision}
}

// listChanges never returns nil.
func (p *importPlan) listChanges() []Change {
	changes := append(append([]Change{}, p.writes...), p.deletions...)
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.Path, b.Path) })
	return changes
}

func (t *Tree) planImport(ctx context.Context, root *os.Root, options ImportOptions) (*importPlan, error) {
	localFiles, err := t.findLocalFiles(ctx, root)
	if err != nil {
		return nil, err
	}
	if len(localFiles) == 0 && !options.AllowsEmpty {
		return nil, ErrNoFiles
	}
	infoByPath, err := t.readMetadata(ctx)
	if err != nil {
		return nil, err
	}
	plan := new(importPlan)
	for _, file := range localFiles {
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		stored := infoByPath[file.Path]
		delete(infoByPath, file.Path)
		file.listedRevision = stored.GetModifyRevision()
		switch file.Action, err = t.chooseAction(root, file, stored); {
		case err != nil:
			t.recordFailure(t.getRelativePath(file.Path), err)
		case file.Action == "":
			t.addProgress(Progress{UnchangedFiles: 1})
			plan.unchanged = append(plan.unchanged, file)
		default:
			plan.writes = append(plan.writes, file)
		}
	}
	plan.otherPaths = slices.Collect(maps.Keys(infoByPath))
	if options.Prunes {
		for filePath, stored := range infoByPath {
			if stored.GetEphemeralSessionId() != 0 {
				t.addProgress(Progress{EphemeralFiles: 1})
			} else {
				plan.deletions = append(plan.deletions, Change{Action: ActionDelete, Path: filePath, listedRevision: stored.GetModifyRevision()})
			}
		}
	}
	return plan, t.getFailures()
}

// chooseAction returns "" if the local file equals stored, which is nil for an absent file.
func (t *Tree) chooseAction(root *os.Root, file Change, stored *wire.FileInfo) (Action, error) {
	switch {
	case stored == nil:
		return ActionCreate, nil
	case stored.GetEphemeralSessionId() != 0:
		return "", fmt.Errorf("it would make an ephemeral file of session %d permanent", stored.GetEphemeralSessionId())
	case stored.GetSize() != file.localSize:
		return ActionUpdate, nil
	}
	content, err := readLocalFile(root, t.getRelativePath(file.Path))
	if err != nil || xxhash.Sum64(content) == stored.GetChecksum() {
		return "", err
	}
	return ActionUpdate, nil
}

// readMetadata maps the path of each file below t.Path to its metadata.
func (t *Tree) readMetadata(ctx context.Context) (map[string]*wire.FileInfo, error) {
	infoByPath := make(map[string]*wire.FileInfo)
	err := t.listFiles(ctx, func(entries []*wire.DirectoryEntry) {
		for _, entry := range entries {
			infoByPath[path.Join(t.Path, entry.GetName())] = entry.GetInfo()
		}
	})
	return infoByPath, err
}

func (t *Tree) findLocalFiles(ctx context.Context, root *os.Root) ([]Change, error) {
	var files []Change
	err := fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			t.addProgress(Progress{FoundFiles: 1})
			file := Change{Path: path.Join(t.Path, name)}
			file.localSize, err = validateLocalFile(file.Path, entry)
			files = append(files, file)
		}
		if err != nil {
			t.recordFailure(name, err)
		}
		return context.Cause(ctx)
	})
	return files, errors.Join(err, t.getFailures())
}

// InvalidFileError says that a cell cannot hold a local file, because of its name, type or size.
type InvalidFileError struct{ error }

func validateLocalFile(filePath string, entry fs.DirEntry) (sizeBytes uint64, err error) {
	if failure := wire.ValidatePath(filePath); failure != nil {
		return 0, InvalidFileError{errors.New(failure.GetMessage())}
	}
	switch info, err := entry.Info(); {
	case err != nil:
		return 0, err
	case !info.Mode().IsRegular():
		return 0, InvalidFileError{errors.New("not a regular file; symbolic links are not followed")}
	case info.Size() > wire.MaxFileSizeBytes:
		return 0, InvalidFileError{fmt.Errorf("the file has %d bytes, the limit is %d", info.Size(), wire.MaxFileSizeBytes)}
	default:
		return uint64(info.Size()), nil
	}
}
