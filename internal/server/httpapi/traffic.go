package httpapi

import (
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func getTraffic(c *call) *wire.Error {
	order := c.parameters.getString("sort")
	if order != "" && order != "requests" && order != "bytes" {
		return newInvalidError("parameter sort is %.100q, expected requests or bytes", order)
	}
	request := &wire.GetTraffic{
		DurationMs:   uint32(c.parameters.getInteger("duration_ms", 1, uint64(wire.MaxTrafficDuration.Milliseconds()))),
		MaxRows:      uint32(c.parameters.getInteger("limit", 1, wire.MaxTrafficRows)),
		OrderByBytes: order == "bytes",
	}
	return respond(c, &wire.Request{Operation: &wire.Request_GetTraffic{GetTraffic: request}}, apijson.NewTraffic)
}
