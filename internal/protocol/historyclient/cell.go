// Package historyclient implements the operations on file history that take several requests, once for the HTTP API,
// the command line and the Go client.
package historyclient

import (
	"errors"
	"iter"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Cell sends the requests of an operation. The operation returns an error of Execute unchanged, or else an *Error.
type Cell struct {
	// Execute sends one request, and takes ownership of it. A mutation takes effect at most once.
	Execute func(*wire.Request) (*wire.Response, error)
	// GetCode returns the code of an error of Execute.
	GetCode func(error) wire.Code
}

// Error is a failure with a code of the protocol.
type Error struct {
	Failure *wire.Error
	// Cause may be nil.
	Cause error
}

func (e *Error) Error() string { return e.Failure.GetMessage() }

func (e *Error) Unwrap() error { return e.Cause }

// GetFailure returns nil unless err wraps an *Error.
func GetFailure(err error) *wire.Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Failure
	}
	return nil
}

func newError(code wire.Code, format string, arguments ...any) error {
	return &Error{Failure: wire.NewError(code, format, arguments...)}
}

// Selection is the file at Path and, if IsRecursive is true, all files below it.
type Selection struct {
	Path        string
	IsRecursive bool
}

// NewVersionsRequest returns the request for one page of the versions of s.
func (s Selection) NewVersionsRequest(pageToken string, pageSize uint32) *wire.Request {
	list := &wire.ListVersions{Path: s.Path, Recursive: s.IsRecursive, PageToken: pageToken, PageSize: pageSize}
	return &wire.Request{Operation: &wire.Request_ListVersions{ListVersions: list}}
}

// NewChangesRequest returns the request for one page of the changes of s. to may be nil.
func (s Selection) NewChangesRequest(from, to *wire.Point, pageToken string, pageSize uint32) *wire.Request {
	return &wire.Request{Operation: &wire.Request_ListChanges{ListChanges: &wire.ListChanges{
		Path: s.Path, Recursive: s.IsRecursive, From: from, To: to, PageToken: pageToken, PageSize: pageSize,
	}}}
}

// ReadChangePages yields each page of the changes between two points, all for the revisions of the first page. to may
// be nil. It stops after an error.
func (c Cell) ReadChangePages(selection Selection, from, to *wire.Point) iter.Seq2[*wire.ChangeList, error] {
	return func(yield func(*wire.ChangeList, error) bool) {
		for request := selection.NewChangesRequest(from, to, "", 0); ; {
			response, err := c.Execute(request)
			page := response.GetChanges()
			if !yield(page, err) || err != nil || page.GetNextPageToken() == "" {
				return
			}
			request = selection.NewChangesRequest(wire.NewRevisionPoint(page.GetFromRevision()),
				wire.NewRevisionPoint(page.GetToRevision()), page.GetNextPageToken(), 0)
		}
	}
}

// ReadFiles reads up to wire.MaxGetFilesPaths files of any size, and returns one entry for each path. at is the
// revision, or 0 for the current files.
func (c Cell) ReadFiles(paths []string, at uint64) ([]*wire.FileEntry, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	read := &wire.GetFiles{Paths: paths}
	if at != 0 {
		read.At = wire.NewRevisionPoint(at)
	}
	response, err := c.Execute(&wire.Request{Operation: &wire.Request_GetFiles{GetFiles: read}})
	if err == nil || c.GetCode(err) != wire.Code_TOO_LARGE || len(paths) == 1 {
		return response.GetFiles().GetFiles(), err
	}
	first, err := c.ReadFiles(paths[:len(paths)/2], at)
	if err != nil {
		return nil, err
	}
	second, err := c.ReadFiles(paths[len(paths)/2:], at)
	return append(first, second...), err
}

// ReadContents returns the contents of both versions of each of up to wire.MaxGetFilesPaths changes of page.
func (c Cell) ReadContents(page *wire.ChangeList, changes []*wire.FileChange) (from, to []*wire.FileEntry, err error) {
	paths := make([]string, len(changes))
	for index, change := range changes {
		paths[index] = change.GetPath()
	}
	if from, err = c.ReadFiles(paths, page.GetFromRevision()); err != nil {
		return nil, nil, err
	}
	to, err = c.ReadFiles(paths, page.GetToRevision())
	return from, to, err
}
