package httpapi

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// anyEntityTag matches every version of a file.
const anyEntityTag = "*"

func (c *call) setEntityTag(modifyRevision uint64) {
	// Header.Set would spell the name "Etag".
	c.writer.Header()["ETag"] = []string{`"` + strconv.FormatUint(modifyRevision, 10) + `"`}
}

// getEntityTag returns the modify revision in a conditional header, or 0 if the header is absent or
// "*". The quotes are optional, because shells remove them.
func (c *call) getEntityTag(headerName string) (uint64, *wire.Error) {
	value := c.request.Header.Get(headerName)
	if value == "" || value == anyEntityTag {
		return 0, nil
	}
	return apijson.ParseIdentifier("the entity tag in header "+headerName, strings.Trim(value, `"`))
}

func getFile(c *call) *wire.Error {
	expectedRevision, failure := c.getEntityTag(headerIfMatch)
	if failure != nil {
		return failure
	}
	read := &wire.GetFile{Path: c.getPath()}
	read.At = c.getPoint("at", historyclient.Selection{Path: read.Path})
	if read.CachedRevision, failure = c.getEntityTag(headerIfNoneMatch); failure != nil {
		return failure
	}
	response, failure := c.execute(&wire.Request{Operation: &wire.Request_GetFile{GetFile: read}})
	if failure != nil {
		return failure
	}
	file := response.GetFile()
	modifyRevision := file.GetInfo().GetModifyRevision()
	if expectedRevision != 0 && expectedRevision != modifyRevision {
		return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q has modify revision %d, expected %d", read.Path, modifyRevision, expectedRevision)
	}
	c.setEntityTag(modifyRevision)
	if file.GetNotModified() || c.request.Header.Get(headerIfNoneMatch) == anyEntityTag {
		c.writeHeader(http.StatusNotModified)
		return nil
	}
	// A browser that rendered a file would run its scripts with the origin of the API.
	c.writer.Header().Set("Content-Disposition", "attachment")
	c.writeBody(http.StatusOK, "application/octet-stream", file.GetContent())
	return nil
}

func putFile(c *call) *wire.Error {
	operation := &wire.FileOperation{
		Kind:                   wire.FileOperation_PUT,
		Path:                   c.getPath(),
		EphemeralSessionId:     c.parameters.getIdentifier("ephemeral_session_id"),
		EphemeralSessionSecret: []byte(c.request.Header.Get(headerEphemeralSessionSecret)),
	}
	var failure *wire.Error
	if operation.Content, failure = c.readBody(wire.MaxFileSizeBytes); failure != nil {
		return failure
	}
	return changeFile(c, operation)
}

func deleteFile(c *call) *wire.Error {
	return changeFile(c, &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: c.getPath()})
}

// changeFile applies operation under the conditions in the request's parameters and headers.
func changeFile(c *call, operation *wire.FileOperation) *wire.Error {
	conditions, failure := parseConditions(c)
	if failure != nil {
		return failure
	}
	transaction := &wire.Transaction{Conditions: conditions, Operations: []*wire.FileOperation{operation}}
	response, failure := c.execute(&wire.Request{Id: c.id, Operation: &wire.Request_Transaction{Transaction: transaction}})
	if failure != nil {
		return failure
	}
	change := apijson.NewFileChange(c.getPath(), response)
	if change.FileInfo != nil {
		c.setEntityTag(uint64(change.ModifyRevision))
	}
	c.writeJSON(http.StatusOK, change)
	return nil
}

func parseConditions(c *call) ([]*wire.Condition, *wire.Error) {
	var conditions []*wire.Condition
	lockPath, sequencer := c.parameters.getString("lock"), c.parameters.getIdentifier("sequencer")
	if lockPath != "" || sequencer != 0 {
		c.parameters.requireAll("lock", "sequencer")
		// The leading slash is optional, so that the PATH of /v1/locks/PATH can be repeated here.
		lockPath = "/" + strings.TrimPrefix(lockPath, "/")
		conditions = append(conditions, &wire.Condition{Kind: wire.Condition_SEQUENCER, Path: lockPath, Value: sequencer})
	}
	if c.parameters.failure != nil {
		return nil, c.parameters.failure
	}

	switch revision, failure := c.getEntityTag(headerIfMatch); {
	case failure != nil:
		return nil, failure
	case revision != 0:
		conditions = append(conditions, &wire.Condition{Kind: wire.Condition_MODIFY_REVISION, Path: c.getPath(), Value: revision})
	case c.request.Header.Get(headerIfMatch) == anyEntityTag:
		conditions = append(conditions, &wire.Condition{Kind: wire.Condition_EXISTS, Path: c.getPath()})
	}

	switch value := c.request.Header.Get(headerIfNoneMatch); value {
	case "":
	case anyEntityTag:
		conditions = append(conditions, &wire.Condition{Kind: wire.Condition_ABSENT, Path: c.getPath()})
	default:
		return nil, newInvalidError("header If-None-Match is %.100q, expected * on a mutation", value)
	}
	return conditions, nil
}

// getDirectoryPath is getPath for the routes that take a directory, which may end in a slash.
func (c *call) getDirectoryPath() string { return "/" + strings.TrimSuffix(c.resource, "/") }

func listDirectory(c *call) *wire.Error {
	list := &wire.ListDirectory{
		Path:      c.getDirectoryPath(),
		PageToken: c.parameters.getPageToken(),
		PageSize:  c.parameters.getPageSize(),
		Recursive: c.parameters.getBool("recursive"),
	}
	list.At = c.getPoint("at", historyclient.Selection{Path: list.Path, IsRecursive: true})
	return respond(c, &wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: list}}, apijson.NewDirectory)
}
