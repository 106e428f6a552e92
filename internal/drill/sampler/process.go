package sampler

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rookline/lockcell/internal/drill/history"
)

// tickMs is the unit of the CPU times in /proc/PID/stat (USER_HZ is 100).
const tickMs = 10

// measureProcess returns what the process has used since the previous sample, or since its start.
func (s *Sampler) measureProcess(processID int) history.Counters {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return history.Counters{}
	}
	stat, err := process.Stat()
	if err != nil {
		return history.Counters{}
	}
	current := history.Counters{
		history.UserTime:     int64(stat.UTime) * tickMs,
		history.KernelTime:   int64(stat.STime) * tickMs,
		history.CoreWaitTime: readCoreWaitTime(processID).Milliseconds(),
	}
	used, _ := s.measureIncrease("process "+strconv.Itoa(processID), current)
	return used
}

// readCoreWaitTime sums the threads, because /proc/PID/schedstat covers only the main one.
func readCoreWaitTime(processID int) (total time.Duration) {
	threads, _ := procfs.AllThreads(processID) // The process may have exited.
	for _, thread := range threads {
		stat, err := thread.Schedstat()
		if err == nil {
			total += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return total
}

// readCoreLimit returns the GOMAXPROCS with which the process was started, or math.MaxInt.
func readCoreLimit(processID int) int {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return math.MaxInt
	}
	variables, _ := process.Environ() // The process may have exited.
	for _, variable := range variables {
		value, isLimit := strings.CutPrefix(variable, "GOMAXPROCS=")
		limit, err := strconv.Atoi(value)
		if isLimit && err == nil && limit > 0 {
			return limit
		}
	}
	return math.MaxInt
}
