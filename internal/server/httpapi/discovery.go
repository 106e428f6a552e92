package httpapi

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// headerCellID makes a request conditional on the replica's cell. The response of another cell has that cell's ID in it.
const headerCellID = "Lockcell-Cell-Id"

// getDiscovery answers from memory, because clients call it on each new connection.
func getDiscovery(c *call) *wire.Error {
	c.writeJSON(http.StatusOK, apijson.NewDiscovery(c.handler.GetHello().SelectUsable(c.caller.GetOperator())))
	return nil
}

// checkCellID returns a retryable error for a request that is meant for another cell, so that its client tries the next endpoint.
func (c *call) checkCellID() *wire.Error {
	for _, value := range c.request.Header[headerCellID] {
		expected, err := strconv.ParseUint(value, 16, 64)
		if err != nil || expected == 0 {
			return newInvalidError("header %s is %.40q, expected the cell_id of /v1/discovery", headerCellID, value)
		}
		if actual := c.handler.GetHello().GetStatus().GetCellId(); actual != expected {
			c.writer.Header().Set(headerCellID, fmt.Sprintf("%016x", actual))
			return wire.NewError(wire.Code_UNAVAILABLE, "this replica belongs to cell %016x, expected cell %016x", actual, expected)
		}
	}
	return nil
}
