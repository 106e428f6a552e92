package server

import "github.com/rookline/lockcell/internal/protocol/wire"

// collectGroupMetrics reports totals. Any certificate may read the metrics, so they name no group.
func collectGroupMetrics(sink metricSink, groups []*wire.GroupInfo) {
	addTotal := func(name, help string, getCount func(*wire.GroupInfo) uint32) {
		var total float64
		for _, group := range groups {
			total += float64(getCount(group))
		}
		sink.addGauge(name, help, total)
	}
	sink.addGauge("shard_groups", "Shard groups in the cell.", float64(len(groups)))
	addTotal("shards", "Shards of all groups.", func(group *wire.GroupInfo) uint32 { return group.GetSettings().GetShardCount() })
	addTotal("shards_unserved", "Shards that are unowned or failing, or whose owner has stopped renewing.", (*wire.GroupInfo).GetUnservedCount)
	addTotal("shards_failing", "Shards that have recently failed on their owner, or on several workers.", (*wire.GroupInfo).GetFailingShardCount)
	addTotal("shards_disabled", "Shards that an operator has disabled.", (*wire.GroupInfo).GetDisabledCount)
	addTotal("shards_preparing", "Shards that have a next owner and are not yet revoked.", (*wire.GroupInfo).GetPreparingCount)
	addTotal("shards_unowned", "Shards that wait for an owner.", (*wire.GroupInfo).GetUnownedCount)
	addTotal("shards_moving", "Shards that are revoked and not yet released.", (*wire.GroupInfo).GetMovingCount)
	addTotal("shards_stuck", "Moving shards that are past their group's release timeout.", (*wire.GroupInfo).GetStuckCount)
	addTotal("shard_workers", "Workers of all groups.", (*wire.GroupInfo).GetWorkerCount)
	addTotal("shard_workers_failing", "Workers that recently reported the failure of a handler.", (*wire.GroupInfo).GetFailingWorkerCount)
}
