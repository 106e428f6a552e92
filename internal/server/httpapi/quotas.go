package httpapi

import (
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func listQuotas(c *call) *wire.Error {
	return respond(c, &wire.Request{Operation: &wire.Request_ListQuotas{ListQuotas: &wire.ListQuotas{}}}, apijson.NewQuotaList)
}

func setQuota(c *call) *wire.Error {
	var body apijson.QuotaChange
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	request := &wire.Request{Id: c.id, Operation: &wire.Request_SetQuota{SetQuota: body.BuildMessage()}}
	return respond(c, request, apijson.NewRevision)
}
