package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// fileIterator visits records of kindFileInfo, and ends with an error where the keys of kindFileContent have
// other paths. A listing thus notices a lost record or a changed key.
type fileIterator struct {
	kv.Iterator
	contents kv.Iterator
	err      error
}

// newFileIterator takes bounds of kindFileInfo.
func newFileIterator(view kv.Reader, lower, upper []byte) (*fileIterator, error) {
	infos, err := view.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	contents, err := view.NewIterator(buildPathKey(nil, kindFileContent, lower[1:]), buildPathKey(nil, kindFileContent, upper[1:]))
	if err != nil {
		return nil, errors.Join(err, infos.Close())
	}
	return &fileIterator{Iterator: infos, contents: contents}, nil
}

func (i *fileIterator) First() bool { return i.comparePaths(i.Iterator.First(), i.contents.First()) }

func (i *fileIterator) Next() bool { return i.comparePaths(i.Iterator.Next(), i.contents.Next()) }

func (i *fileIterator) SeekGE(key []byte) bool {
	return i.comparePaths(i.Iterator.SeekGE(key), i.contents.SeekGE(buildPathKey(nil, kindFileContent, key[1:])))
}

func (i *fileIterator) comparePaths(hasInfo, hasContent bool) bool {
	switch {
	case hasInfo && (!hasContent || bytes.Compare(i.Key()[1:], i.contents.Key()[1:]) < 0):
		i.err = newDamagedFileError(i.Key(), "its content record is absent")
	case hasContent && (!hasInfo || !bytes.Equal(i.Key()[1:], i.contents.Key()[1:])):
		i.err = newDamagedFileError(i.contents.Key(), "its metadata record is absent")
	}
	return hasInfo && i.err == nil
}

// Close prefers an error of the store, which also makes a record seem absent.
func (i *fileIterator) Close() error {
	return cmp.Or(errors.Join(i.Iterator.Close(), i.contents.Close()), i.err)
}
