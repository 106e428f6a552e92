package workload

import (
	"math"
	"slices"
	"strings"
)

// MaxRate limits Task.Rate.
const MaxRate = 10_000_000

// setRate accepts a number and, for a task with the option count, also max and a percentage.
func (t *Task) setRate(value string) (err error) {
	const maxPeakPercent = 10_000
	hasIterations := slices.Contains(optionsByTask[t.Name], "count")
	percentage, isPercentage := strings.CutSuffix(value, "%")
	switch {
	case hasIterations && value == "max":
		t.IsSaturating = true
	case hasIterations && isPercentage:
		t.PeakPercent, err = parsePositiveNumber(percentage, maxPeakPercent)
	default:
		t.Rate, err = parsePositiveNumber(value, MaxRate)
	}
	return err
}

// countConsecutiveIterations returns the most iterations that one worker runs in a closed loop.
func (t *Task) countConsecutiveIterations() int {
	if t.IsSaturating {
		return math.MaxInt
	}
	return max(t.IterationCount, 1)
}
