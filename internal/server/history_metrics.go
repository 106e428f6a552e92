package server

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/filehistory"
)

func collectFileHistoryMetrics(sink metricSink, usage filehistory.Usage) {
	sink.addGauge("file_history_bytes", "Bytes that count against the retentions.", float64(usage.SizeBytes))
	sink.addGauge("file_history_changes", "Retained changes of files.", float64(usage.ChangeCount))
	sink.addGauge("file_history_oldest_timestamp_seconds", "The oldest time at which all files can be read.",
		float64(time.UnixMicro(usage.OldestTimeUnixUs).Unix()))
}
