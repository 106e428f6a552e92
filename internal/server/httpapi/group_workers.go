package httpapi

import (
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxShardBatchBodyBytes fits the largest batch of grants, preparations or costs, with indentation.
const maxShardBatchBodyBytes = 512 << 10

// grantBody names one ownership of a shard.
type grantBody struct {
	Index     *uint32 `json:"index"`
	Sequencer string  `json:"sequencer"`
}

// parseIdentifierField returns a session ID or a sequencer. Like an invalid parameter, an invalid field fails c.execute.
func (c *call) parseIdentifierField(name, text string) uint64 {
	identifier, failure := apijson.ParseIdentifier("field "+name, text)
	c.parameters.recordFailure(failure)
	return identifier
}

func (c *call) requireIndexField(index *uint32) uint32 {
	if index == nil {
		c.parameters.recordFailure(newInvalidError("field index is missing"))
		return 0
	}
	return *index
}

func (c *call) parseGrant(body grantBody) *wire.ShardGrant {
	return &wire.ShardGrant{Index: c.requireIndexField(body.Index), Sequencer: c.parseIdentifierField("sequencer", body.Sequencer)}
}

func joinGroup(c *call) *wire.Error {
	var body struct {
		SessionID string            `json:"session_id"`
		Name      string            `json:"name"`
		Weight    uint32            `json:"weight"`
		Value     string            `json:"value"`
		Host      string            `json:"host"`
		Labels    map[string]string `json:"labels"`
		Prepares  bool              `json:"prepares"`
		apijson.GroupSettings
	}
	body.Weight = 1
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	if body.Weight == 0 {
		return newInvalidError("field weight is 0, expected 1 to %d", wire.MaxWorkerWeight)
	}
	labels, failure := wire.FormatLabels(body.Labels)
	if failure != nil {
		return failure
	}
	join := &wire.JoinGroup{
		Path: c.getPath(), SessionId: c.parseIdentifierField("session_id", body.SessionID),
		Name: body.Name, Weight: body.Weight, Value: []byte(body.Value), Settings: body.BuildMessage(),
		Host: body.Host, Labels: labels, Prepares: body.Prepares,
	}
	return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_JoinGroup{JoinGroup: join}}, apijson.NewRevision)
}

func getWorkerShards(c *call) *wire.Error {
	c.parameters.requireAll("session_id")
	read := &wire.GetWorkerShards{Path: c.getPath(), SessionId: c.parameters.getIdentifier("session_id")}
	return respond(c, &wire.Request{Operation: &wire.Request_GetWorkerShards{GetWorkerShards: read}}, apijson.NewWorkerShards)
}

func leaveGroup(c *call) *wire.Error {
	c.parameters.requireAll("session_id")
	leave := &wire.LeaveGroup{Path: c.getPath(), SessionId: c.parameters.getIdentifier("session_id")}
	return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_LeaveGroup{LeaveGroup: leave}}, apijson.NewRevision)
}

func releaseShards(c *call) *wire.Error {
	c.isIdempotent = true
	var body struct {
		SessionID string      `json:"session_id"`
		Grants    []grantBody `json:"grants"`
	}
	if failure := c.decodeBody(&body, maxShardBatchBodyBytes); failure != nil {
		return failure
	}
	release := &wire.ReleaseShards{Path: c.getPath(), SessionId: c.parseIdentifierField("session_id", body.SessionID)}
	for _, released := range body.Grants {
		release.Grants = append(release.Grants, c.parseGrant(released))
	}
	return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_ReleaseShards{ReleaseShards: release}}, apijson.NewRevision)
}

func reportShardFailure(c *call) *wire.Error {
	var body struct {
		SessionID string `json:"session_id"`
		grantBody
		Message string `json:"message"`
	}
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	failed := c.parseGrant(body.grantBody)
	report := &wire.ReportShardFailure{
		Path: c.getPath(), SessionId: c.parseIdentifierField("session_id", body.SessionID),
		Index: failed.GetIndex(), Sequencer: failed.GetSequencer(), Message: body.Message,
	}
	return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_ReportShardFailure{ReportShardFailure: report}}, apijson.NewRevision)
}

func reportPreparations(c *call) *wire.Error {
	c.isIdempotent = true
	var body struct {
		SessionID    string `json:"session_id"`
		Preparations []struct {
			Index    *uint32 `json:"index"`
			Revision string  `json:"revision"`
			Failure  string  `json:"failure"`
		} `json:"preparations"`
	}
	if failure := c.decodeBody(&body, maxShardBatchBodyBytes); failure != nil {
		return failure
	}
	report := &wire.ReportPreparations{Path: c.getPath(), SessionId: c.parseIdentifierField("session_id", body.SessionID)}
	for _, preparation := range body.Preparations {
		report.Preparations = append(report.Preparations, &wire.ShardPreparation{
			Index:    c.requireIndexField(preparation.Index),
			Revision: c.parseIdentifierField("revision", preparation.Revision),
			Failure:  preparation.Failure,
		})
	}
	request := &wire.Request{Id: c.id, Operation: &wire.Request_ReportPreparations{ReportPreparations: report}}
	return respond(c, request, apijson.NewRevision)
}
