package server

import "github.com/rookline/lockcell/internal/protocol/wire"

// collectQuotaMetrics names no path or principal, because access rules do not apply to the metrics.
func collectQuotaMetrics(sink metricSink, quotas []*wire.Quota) {
	var maxRatio float64
	for _, quota := range quotas {
		for _, use := range quota.ListUses() {
			maxRatio = max(maxRatio, float64(use.Used)/float64(use.Limit))
		}
	}
	sink.addGauge("scoped_quota_max_use_ratio", "Used fraction of the fullest quota of a subtree or a principal.", maxRatio)
}
