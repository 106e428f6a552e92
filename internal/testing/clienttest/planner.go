package clienttest

import (
	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// assignShards does the work of the primary's planner, until it has nothing to propose.
func (c *Cell) assignShards(shardPlanner *planner.Planner) {
	for requests := shardPlanner.Plan(c.getMachine()); len(requests) > 0; requests = shardPlanner.Plan(c.getMachine()) {
		for _, request := range requests {
			c.apply(
				&logwire.Entry{Batches: []*logwire.CommandBatch{{Commands: []*logwire.Command{{Request: request}}}}})
		}
	}
}
