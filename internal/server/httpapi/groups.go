package httpapi

import (
	"strconv"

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
		return executeGroupChange(c, change)
	}
	return route{method: method, pattern: pattern, serve: changeGroup, parameters: parameterNames, headers: mutationHeaders, hasBody: hasSettings}
}

func newCordonRoute(method string, action wire.ChangeGroup_Action) route {
	changeCordon := func(c *call) *wire.Error {
		change := &wire.ChangeGroup{
			Action: action, Path: c.getPath(), WorkerName: c.parameters.getString("worker_name"), Label: c.parameters.getString("label"),
		}
		if change.Label == "" {
			c.parameters.requireAll("worker_name")
		}
		return executeGroupChange(c, change)
	}
	return route{
		method: method, pattern: "/v1/group-cordons/*", serve: changeCordon,
		parameters: []string{"worker_name", "label"}, headers: mutationHeaders,
	}
}

func setShardCosts(c *call) *wire.Error {
	var body struct {
		Costs []struct {
			Index *uint32 `json:"index"`
			Cost  uint32  `json:"cost"`
		} `json:"costs"`
	}
	if failure := c.decodeBody(&body, maxShardBatchBodyBytes); failure != nil {
		return failure
	}
	change := &wire.ChangeGroup{Action: wire.ChangeGroup_SET_COSTS, Path: c.getPath()}
	for _, cost := range body.Costs {
		change.Costs = append(change.Costs, &wire.ShardCost{Index: c.requireIndexField(cost.Index), Cost: cost.Cost})
	}
	return executeGroupChange(c, change)
}

func executeGroupChange(c *call, change *wire.ChangeGroup) *wire.Error {
	return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_ChangeGroup{ChangeGroup: change}}, apijson.NewRevision)
}

func listGroups(c *call) *wire.Error {
	list := &wire.ListGroups{Path: c.getDirectoryPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_ListGroups{ListGroups: list}}, apijson.NewGroupList)
}

func getGroup(c *call) *wire.Error {
	read := &wire.GetGroup{Path: c.getPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_GetGroup{GetGroup: read}}, apijson.NewGroupPage)
}

var (
	listShardsParameters = append([]string{"filter", "first_index"}, pageParameters...)
	shardFilters         = map[string]wire.ListShards_Filter{
		"": wire.ListShards_OWNED, "owned": wire.ListShards_OWNED, "all": wire.ListShards_ALL, "unserved": wire.ListShards_UNSERVED,
	}
)

func listShards(c *call) *wire.Error {
	list := &wire.ListShards{Path: c.getPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	filter, isDefined := shardFilters[c.parameters.getString("filter")]
	if !isDefined {
		return newInvalidError("parameter filter is %q, expected owned, all or unserved", c.parameters.getString("filter"))
	}
	list.Filter = filter
	firstIndex := c.parameters.getInteger("first_index", 0, wire.MaxShardCount-1)
	if list.PageToken == "" {
		list.PageToken = strconv.FormatUint(firstIndex, 10)
	}
	return respond(c, &wire.Request{Operation: &wire.Request_ListShards{ListShards: list}}, apijson.NewShardList)
}
