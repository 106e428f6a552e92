package files

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// fileIterator visits records of KindFileInfo, and ends with an error where the records of KindFileContent have
// other paths or metadata. A listing thus notices a lost or outdated record or a changed key.
type fileIterator struct {
	kv.Iterator
	contents kv.Iterator
	err      error
}

// newFileIterator takes bounds of KindFileInfo.
func newFileIterator(view kv.Reader, lower, upper []byte) (*fileIterator, error) {
	infos, err := view.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	contents, err := view.NewIterator(codec.BuildPathKey(nil, codec.KindFileContent, lower[1:]),
		codec.BuildPathKey(nil, codec.KindFileContent, upper[1:]))
	if err != nil {
		return nil, errors.Join(err, infos.Close())
	}
	return &fileIterator{Iterator: infos, contents: contents}, nil
}

func (i *fileIterator) First() bool { return i.comparePaths(i.Iterator.First(), i.contents.First()) }

func (i *fileIterator) Next() bool { return i.comparePaths(i.Iterator.Next(), i.contents.Next()) }

func (i *fileIterator) SeekGE(key []byte) bool {
	return i.comparePaths(i.Iterator.SeekGE(key),
		i.contents.SeekGE(codec.BuildPathKey(nil, codec.KindFileContent, key[1:])))
}

func (i *fileIterator) comparePaths(hasInfo, hasContent bool) bool {
	switch {
	case hasInfo && (!hasContent || bytes.Compare(i.Key()[1:], i.contents.Key()[1:]) < 0):
		i.err = newFileMismatchError(i.Key(), "its content record is absent")
	case hasContent && (!hasInfo || !bytes.Equal(i.Key()[1:], i.contents.Key()[1:])):
		i.err = newFileMismatchError(i.contents.Key(), "its metadata record is absent")
	case hasInfo:
		i.err = cmp.Or(i.err, i.compareMetadata())
	}
	return hasInfo && i.err == nil
}

// compareMetadata finds an outdated record, whose checksum is valid.
func (i *fileIterator) compareMetadata() error {
	metadata, err := i.Value()
	if err != nil {
		return err
	}
	prefix, err := i.contents.ValuePrefix(len(metadata))
	if err == nil && !bytes.HasPrefix(prefix, metadata) {
		// prefix is unverified, so only a scrub can blame the metadata record.
		return newCorruptFileError(i.contents.Key(), "its two records differ")
	}
	return err
}

// Close prefers an error of the store, which also makes a record seem absent.
func (i *fileIterator) Close() error {
	return cmp.Or(errors.Join(i.Iterator.Close(), i.contents.Close()), i.err)
}
