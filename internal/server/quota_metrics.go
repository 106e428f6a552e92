package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func collectQuotaMetrics(sink metricSink, quotas []*wire.Quota) {
	for _, quota := range quotas {
		for _, use := range quota.ListUses() {
			labels := prometheus.Labels{"path": quota.Path, "principal": quota.Principal, "resource": use.Resource}
			sink.add(prometheus.GaugeValue, "quota_used", "Use of the quota of a subtree or a principal.", float64(use.Used), labels)
			sink.add(prometheus.GaugeValue, "quota_limit", "Limit of lockcell_quota_used.", float64(use.Limit), labels)
		}
	}
}
