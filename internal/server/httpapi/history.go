package httpapi

import (
	"context"
	"net/http"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxHistoryJobs bounds the reverts and diffs in progress, whose plans and comparisons no gateway accounts for.
const maxHistoryJobs = 64

// newHistoryCell returns a Cell whose errors all have a historyclient.GetFailure.
func newHistoryCell(execute func(*wire.Request) (*wire.Response, *wire.Error)) historyclient.Cell {
	return historyclient.Cell{
		Execute: func(request *wire.Request) (*wire.Response, error) {
			response, failure := execute(request)
			if failure != nil {
				return nil, &historyclient.Error{Failure: failure}
			}
			return response, nil
		},
		GetCode: func(err error) wire.Code { return historyclient.GetFailure(err).GetCode() },
	}
}

// getPoint is a getter of c.parameters.
func (c *call) getPoint(name string, selection historyclient.Selection) *wire.Point {
	text := c.parameters.getString(name)
	if text == "" {
		return nil
	}
	point, err := newHistoryCell(c.execute).ParsePoint(text, selection)
	c.parameters.recordFailure(historyclient.GetFailure(err))
	return point
}

// getSelection keeps a trailing slash, which is invalid: it is what an unset variable leaves in /v1/reverts/a/$name.
func (c *call) getSelection() historyclient.Selection {
	return historyclient.Selection{Path: c.getPath(), IsRecursive: c.parameters.getBool("recursive")}
}

func (c *call) getReadSelection() historyclient.Selection {
	return historyclient.Selection{Path: c.getDirectoryPath(), IsRecursive: c.parameters.getBool("recursive")}
}

func listVersions(c *call) *wire.Error {
	request := c.getReadSelection().NewVersionsRequest(c.parameters.getPageToken(), c.parameters.getPageSize())
	return respond(c, request, apijson.NewVersionList)
}

func (c *call) newChangesRequest(selection historyclient.Selection) *wire.Request {
	c.parameters.requireAll("from")
	from, to := c.getPoint("from", selection), c.getPoint("to", selection)
	return selection.NewChangesRequest(from, to, c.parameters.getPageToken(), c.parameters.getPageSize())
}

func listChanges(c *call) *wire.Error {
	return respond(c, c.newChangesRequest(c.getReadSelection()), apijson.NewChangeList)
}

// executeJobStep is like execute, but returns the memory of the response to the gateway's budget at once. Otherwise the
// earlier responses of a large revert would use up the credit for its next request.
func (c *call) executeJobStep(request *wire.Request) (*wire.Response, *wire.Error) {
	if c.parameters.failure != nil {
		return nil, c.parameters.failure
	}
	ctx, cancel := context.WithCancel(c.request.Context())
	defer cancel()
	response := c.submit(ctx, request)
	return response, response.GetError()
}

// runHistoryJob writes the result of job, unless the client has too many in progress.
func (c *call) runHistoryJob(job func(historyclient.Cell) (any, error)) *wire.Error {
	defer c.handler.historyJobs.addUsage(c, -1)
	if !c.handler.historyJobs.addUsage(c, 1) {
		return c.refuseAsOverloaded("too many reverts and diffs are in progress")
	}
	result, err := job(newHistoryCell(c.executeJobStep))
	if err == nil {
		c.writeJSON(http.StatusOK, result)
	}
	return historyclient.GetFailure(err)
}

func getDifference(c *call) *wire.Error {
	return c.runHistoryJob(func(cell historyclient.Cell) (any, error) {
		response, err := cell.Execute(c.newChangesRequest(c.getSelection()))
		if err != nil {
			return nil, err
		}
		from, to, err := cell.ReadContents(response.GetChanges(), []*wire.FileChange{{Path: c.getPath()}})
		if err != nil {
			return nil, err
		}
		return apijson.NewDifference(response.GetChanges(), from[0], to[0]), nil
	})
}

func revertFiles(c *call) *wire.Error {
	c.parameters.requireAll("to")
	options := historyclient.RevertOptions{
		Selection: c.getSelection(), IfUnchangedAfter: c.parameters.getIdentifier("if_unchanged_after"),
		RequiresAtomicity: c.parameters.getBool("atomic"), IsDryRun: c.parameters.getBool("dry_run"),
	}
	options.To = c.getPoint("to", options.Selection)
	var failure *wire.Error
	if options.Conditions, failure = parseConditions(c); failure != nil {
		return failure
	}
	c.isIdempotent = options.IsDryRun || options.IfUnchangedAfter != 0 && options.To.GetRevision() != 0
	if c.id != nil && !c.isIdempotent {
		return newInvalidError("a revert stores no result for header %s; to make it repeatable, pass revisions in "+
			"the parameters to and if_unchanged_after", headerIdempotencyKey)
	}
	return c.runHistoryJob(func(cell historyclient.Cell) (any, error) {
		result, err := cell.Revert(options)
		if err == nil {
			c.setResultHeaders(&wire.Response{Revision: result.Revision})
		}
		return apijson.NewReversion(result), err
	})
}

func purgeHistory(c *call) *wire.Error {
	selection := c.getSelection()
	if selection.Path == "/" {
		return newInvalidError("refusing to purge the history of every file; name a path below /")
	}
	purge := &wire.PurgeHistory{Path: selection.Path, Recursive: selection.IsRecursive}
	request := &wire.Request{Id: c.id, Operation: &wire.Request_PurgeHistory{PurgeHistory: purge}}
	return respond(c, request, apijson.NewRevision)
}

func listRetentions(c *call) *wire.Error {
	list := &wire.Request_ListHistoryRetentions{ListHistoryRetentions: &wire.ListHistoryRetentions{}}
	return respond(c, &wire.Request{Operation: list}, apijson.NewRetentionList)
}

func setRetention(c *call) *wire.Error {
	var body struct {
		DurationSeconds *uint64 `json:"duration_seconds"`
		MaxBytes        *uint64 `json:"max_bytes"`
	}
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	return c.changeRetention(&wire.SetHistoryRetention{DurationSeconds: body.DurationSeconds, MaxBytes: body.MaxBytes})
}

func removeRetention(c *call) *wire.Error {
	return c.changeRetention(&wire.SetHistoryRetention{Remove: true})
}

func (c *call) changeRetention(change *wire.SetHistoryRetention) *wire.Error {
	change.Path = c.getPath()
	request := &wire.Request{Id: c.id, Operation: &wire.Request_SetHistoryRetention{SetHistoryRetention: change}}
	return respond(c, request, apijson.NewRevision)
}

func listAdministrativeChanges(c *call) *wire.Error {
	list := &wire.Request_ListAdministrativeChanges{ListAdministrativeChanges: &wire.ListAdministrativeChanges{
		PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize(),
	}}
	return respond(c, &wire.Request{Operation: list}, apijson.NewAdministrativeChangeList)
}
