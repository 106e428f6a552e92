package report

import (
	"math"
	"sort"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// Usage holds the mean rates of a machine or a process. docs/reference/time-analysis.md defines each field.
type Usage struct {
	UserCores                float64 `json:"user_cores"`
	KernelCores              float64 `json:"kernel_cores"`
	StealCores               float64 `json:"steal_cores"`
	IdleCores                float64 `json:"idle_cores"`
	WaitingCores             float64 `json:"waiting_cores"`
	StoppedPercent           float64 `json:"stopped_percent"`
	ReceivedBytesPerSecond   float64 `json:"received_bytes_per_second"`
	SentBytesPerSecond       float64 `json:"sent_bytes_per_second"`
	ReceivedPacketsPerSecond float64 `json:"received_packets_per_second"`
	SentPacketsPerSecond     float64 `json:"sent_packets_per_second"`
	DropsPerSecond           float64 `json:"drops_per_second"`
	RetransmissionsPerSecond float64 `json:"retransmissions_per_second"`
	SendQueueMs              float64 `json:"send_queue_ms"`
	DiskBusyPercent          float64 `json:"disk_busy_percent"`
	DiskOperationMs          float64 `json:"disk_operation_ms"`
	DiskBytesPerSecond       float64 `json:"disk_written_bytes_per_second"`
	MemoryStallPercent       float64 `json:"memory_stall_percent"`
}

func (u *Usage) listFields() []*float64 {
	return []*float64{
		&u.UserCores, &u.KernelCores, &u.StealCores, &u.IdleCores, &u.WaitingCores, &u.ReceivedBytesPerSecond,
		&u.SentBytesPerSecond, &u.ReceivedPacketsPerSecond, &u.SentPacketsPerSecond, &u.DropsPerSecond,
		&u.RetransmissionsPerSecond, &u.SendQueueMs, &u.DiskBusyPercent, &u.DiskOperationMs, &u.DiskBytesPerSecond,
		&u.MemoryStallPercent, &u.StoppedPercent,
	}
}

// GetBusyCores returns the user and kernel time.
func (u Usage) GetBusyCores() float64 { return u.UserCores + u.KernelCores }

// GetPercentOfCores returns coreCount as a part of all cores of a machine.
func (u Usage) GetPercentOfCores(coreCount float64) float64 {
	return roundCoordinate(100 * computeRatio(coreCount, u.GetBusyCores()+u.StealCores+u.IdleCores))
}

// computeRatio returns 0 if divisor is 0, and rounds to three decimals.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}

// measureUsage returns the means over the part of spans that series covers. It assumes constant rates within a sample.
func measureUsage(series *history.UsageSeries, spans spanList) Usage {
	var sums [len(history.Counters{})]float64
	var measuredTime time.Duration
	samples := series.Samples
	for _, next := range spans {
		index := max(sort.Search(len(samples), func(index int) bool { return samples[index].Time > next.start }), 1)
		for ; index < len(samples) && samples[index-1].Time < next.end; index++ {
			interval := span{samples[index-1].Time, samples[index].Time}
			overlap := spanList{next}.measureOverlap(interval)
			if overlap == 0 {
				continue
			}
			measuredTime += overlap
			for counter, value := range samples[index].Counters {
				sums[counter] += float64(value) * float64(overlap) / float64(interval.end-interval.start)
			}
		}
	}
	getShare := func(counter history.Counter) float64 {
		return computeRatio(sums[counter], history.ConvertToMs(measuredTime))
	}
	getPercent := func(counter history.Counter) float64 { return roundCoordinate(100 * getShare(counter)) }
	getRate := func(counter history.Counter) float64 { return math.Round(computeRate(sums[counter], measuredTime)) }
	return Usage{
		UserCores: getShare(history.UserTime), KernelCores: getShare(history.KernelTime),
		StealCores: getShare(history.StealTime), IdleCores: getShare(history.IdleTime),
		WaitingCores: getShare(history.CoreWaitTime), StoppedPercent: getPercent(history.StoppedTime),
		ReceivedBytesPerSecond: getRate(history.ReceivedBytes), SentBytesPerSecond: getRate(history.SentBytes),
		ReceivedPacketsPerSecond: getRate(history.ReceivedPackets), SentPacketsPerSecond: getRate(history.SentPackets),
		DropsPerSecond: getRate(history.DroppedPackets), RetransmissionsPerSecond: getRate(history.Retransmissions),
		SendQueueMs:        computeRatio(sums[history.SendQueueTime], sums[history.SentPackets]),
		DiskBusyPercent:    getPercent(history.DiskBusyTime),
		DiskOperationMs:    computeRatio(sums[history.DiskWaitTime], sums[history.DiskOperations]),
		DiskBytesPerSecond: getRate(history.DiskWrittenBytes), MemoryStallPercent: getPercent(history.MemoryStallTime),
	}
}

// combineUsage returns the mean and the maximum of each field over group.
func combineUsage(group []*history.UsageSeries, spans spanList) (mean, maximum Usage) {
	meanFields, maximumFields := mean.listFields(), maximum.listFields()
	for _, series := range group {
		usage := measureUsage(series, spans)
		for index, field := range usage.listFields() {
			*meanFields[index] += *field
			*maximumFields[index] = max(*maximumFields[index], *field)
		}
	}
	for _, field := range meanFields {
		*field = computeRatio(*field, float64(len(group)))
	}
	return mean, maximum
}
