package server

import (
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/latency"
)

type metrics struct {
	handler                                         http.Handler
	dataLosses, storageFailures, snapshotsInstalled prometheus.Counter
	requestSeconds                                  *prometheus.HistogramVec
	latency                                         *latency.Monitor
	// observerByOutcome saves the hashing of label values for each request.
	observerByOutcome sync.Map
}

type requestOutcome struct {
	operation string
	code      wire.Code
}

func newMetrics(s *server) *metrics {
	registry := prometheus.NewRegistry()
	liveHeap := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/gc/heap/live:bytes$`)})
	registry.MustRegister(collectors.NewGoCollector(liveHeap), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{s})
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "lockcell_" + name, Help: help})
	}
	if count := s.config.CountDroppedLogLines; count != nil {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "lockcell_dropped_log_lines_total", Help: "Log lines that standard error did not accept."},
			func() float64 { return float64(count()) })
	}
	return &metrics{
		handler:            promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}),
		latency:            latency.NewMonitor(factory, s.config.Environment.ReadClock),
		dataLosses:         newCounter("data_losses_total", "Times this process set its data aside to rejoin the cell."),
		storageFailures:    newCounter("storage_failures_total", "Storage errors after which the replica started again, and failed scrubs."),
		snapshotsInstalled: newCounter("snapshots_installed_total", "Snapshots received from a primary."),
		requestSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lockcell_request_duration_seconds", Help: "Time from a request's arrival at this gateway to its response.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}, []string{"operation", "code"}),
	}
}

func (m *metrics) observeRequest(operation string, code wire.Code, duration time.Duration) {
	outcome := requestOutcome{operation, code}
	cached, _ := m.observerByOutcome.Load(outcome)
	observer, isCached := cached.(prometheus.Observer)
	if !isCached {
		label := code.Name()
		if code == wire.Code_CODE_UNSPECIFIED {
			label = "ok"
		}
		observer = m.requestSeconds.WithLabelValues(operation, label)
		m.observerByOutcome.Store(outcome, observer)
	}
	observer.Observe(duration.Seconds())
}

// statusCollector reads the replica's status at each scrape.
type statusCollector struct{ server *server }

// Describe sends nothing, which makes this an unchecked collector: its metrics depend on the role.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	sink := metricSink(output)
	status := c.server.getStatus()
	sink.addGauge("ready", "1 on a caught-up voter or gateway-only member that has a primary.", toFloat(status.Ready))
	sink.addGauge("is_primary", "1 on the primary.", toFloat(status.Role == wire.RolePrimary))
	sink.addGauge("has_primary", "1 if this replica knows a serving primary.", toFloat(status.Primary != ""))
	sink.addGauge("term", "Raft term, which grows with each election.", float64(status.Term))
	sink.addGauge("generation", "Generation of the cell, which grows with each restore.", float64(status.Generation))
	sink.addGauge("commit_index", "Last committed log index.", float64(status.CommitIndex))
	sink.addGauge("applied_index", "Last applied log index.", float64(status.AppliedIndex))
	for _, condition := range status.Conditions {
		labels := prometheus.Labels{"name": condition.Name, "severity": condition.Severity.Name()}
		sink.add(prometheus.GaugeValue, "condition", "1 for each condition that this replica reports.", 1, labels)
	}
	if status.Role == wire.RolePrimary {
		for _, member := range status.Members {
			labels := prometheus.Labels{"member": member.Name}
			if member.IsStandby {
				continue
			}
			if !member.GatewayOnly { // Alerts compute the fault tolerance from the number of these series.
				sink.add(prometheus.GaugeValue, "member_healthy", "1 if the member is a reachable, caught-up voter.", toFloat(member.Voter && member.CaughtUp), labels)
			}
			sink.add(prometheus.GaugeValue, "member_lag_entries", "Committed entries that the member lacks.", float64(member.LagEntries), labels)
		}
	}

	collectStandbyMetrics(sink, status)
	c.server.collectTrafficMetrics(sink, status)
	c.server.collectDiskMetrics(sink)

	load := c.server.service.Statistics()
	sink.addGauge("connections", "Open client and HTTP connections.", float64(load.Connections))
	sink.addGauge("max_connections", "Limit of lockcell_connections.", float64(load.MaxConnections))
	sink.addGauge("client_send_interval_seconds", "Longest wait of a paced client between two packets.",
		c.server.service.GetSendInterval().Seconds())
	sink.addGauge("shed_clients_ratio", "Fraction of the connections that this slow member asks to leave.",
		load.ShedFraction)
	sink.addGauge("request_bytes_in_flight", "Unanswered requests, each with 2 KiB added to its size.", float64(load.BytesInFlight))
	sink.addGauge("watches", "Open watches.", float64(load.Watches))
	sink.addGauge("lock_waits", "Open waits for a lock.", float64(load.LockWaits))
	sink.add(prometheus.CounterValue, "refused_connections_total", "Connections refused at the limit.", float64(load.RefusedConnections), nil)
	sink.add(prometheus.CounterValue, "evicted_connections_total", "Connections closed as idle, as no longer trusted, or to bound buffer memory.", float64(load.EvictedConnections), nil)
	sink.add(prometheus.CounterValue, "failed_handshakes_total", "Failed client handshakes.", float64(load.FailedHandshakes), nil)
	sink.add(prometheus.CounterValue, "omitted_audit_records_total", "Audit records that exceeded a rate limit.", float64(c.server.audit.OmittedCount()), nil)

	if machine := c.server.machine.Load(); machine != nil {
		collectGroupMetrics(sink, machine.DescribeGroups())
		collectQuotaMetrics(sink, machine.DescribeQuotas())
		collectFileHistoryMetrics(sink, machine.GetFileHistoryUsage())
		usage := machine.Usage()
		sink.addGauge("files", "Files in the cell.", float64(usage.FileCount))
		sink.addGauge("stored_bytes", "Bytes that count against the storage quota.", float64(usage.StoredBytes))
		sink.addGauge("max_stored_bytes", "Storage quota.", float64(usage.GetLimits().GetMaxStoredBytes()))
		sink.addGauge("sessions", "Sessions in the cell.", float64(usage.SessionCount))
		sink.addGauge("max_sessions", "Session quota.", float64(usage.GetLimits().GetMaxSessions()))
		sink.addGauge("lock_claims", "Lock holders and waiters in the cell.", float64(usage.LockClaimCount))
		sink.addGauge("max_lock_claims", "Quota of lock holders and waiters.", float64(usage.GetLimits().GetMaxLockClaims()))
	}
	if credentials := c.server.config.Credentials; credentials != nil {
		sink.addGauge("certificate_expiry_timestamp_seconds", "When this replica's certificate expires.", float64(credentials.GetExpiryTime().Unix()))
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addGauge(name, help string, value float64) {
	s.add(prometheus.GaugeValue, name, help, value, nil)
}

func (s metricSink) add(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("lockcell_"+name, help, nil, labels), kind, value)
}

func toFloat(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
