package httpapi

import (
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// This file has the routes of a shard group's operators and routers, and group_workers.go those of its workers.

// newGroupChangeRoute returns the route of action, which requires all of parameterNames.
func newGroupChangeRoute(method, pattern string, action wire.ChangeGroup_Action, parameterNames ...string) route {
	hasSettings := action == wire.ChangeGroup_CREATE || action == wire.ChangeGroup_CONFIGURE
	changeGroup := func(c *call) *wire.Error {
		var settings apijson.GroupSettings
		if hasSettings {
			if failure := c.decodeBody(&settings, maxSmallBodyBytes); failure != nil {
				return failure
			}
		}
		c.parameters.requireAll(parameterNames...)
		change := &wire.ChangeGroup{
			Action: action, Path: c.getPath(), Settings: settings.BuildMessage(),
			WorkerName: c.parameters.getString("worker_name"), Index: uint32(c.parameters.getInteger("index", 0, wire.MaxShardCount-1)),
		}
		return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_ChangeGroup{ChangeGroup: change}}, apijson.NewRevision)
	}
	return route{method: method, pattern: pattern, serve: changeGroup, parameters: parameterNames, headers: mutationHeaders, hasBody: hasSettings}
}

func listGroups(c *call) *wire.Error {
	list := &wire.ListGroups{Path: c.getDirectoryPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_ListGroups{ListGroups: list}}, apijson.NewGroupList)
}

func getGroup(c *call) *wire.Error {
	read := &wire.GetGroup{Path: c.getPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_GetGroup{GetGroup: read}}, apijson.NewGroupPage)
}

func listShards(c *call) *wire.Error {
	list := &wire.ListShards{Path: c.getPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_ListShards{ListShards: list}}, apijson.NewShardList)
}
