package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/history"
)

var comparisonByOperator = map[string]func(actual, expected float64) bool{
	"<":  func(actual, expected float64) bool { return actual < expected },
	"<=": func(actual, expected float64) bool { return actual <= expected },
	"==": func(actual, expected float64) bool { return actual == expected },
	"!=": func(actual, expected float64) bool { return actual != expected },
	">=": func(actual, expected float64) bool { return actual >= expected },
	">":  func(actual, expected float64) bool { return actual > expected },
}

// ExpectationResult is one evaluated expect step.
type ExpectationResult struct {
	history.Expectation
	Actual float64 `json:"actual"`
	// Threshold is Value, multiplied by any Reference.
	Threshold float64 `json:"threshold"`
	Passed    bool    `json:"passed"`
	Verdict   Verdict `json:"verdict"`
	// Error says why Verdict is VerdictInconclusive.
	Error string `json:"error,omitempty"`
}

// metric is one number of report.json, and what the run can prove about it.
type metric struct {
	// Complete evidence would have given a value between the bounds.
	value, lowerBound, upperBound float64
	// isVacuous marks a count over no observations. It can fail an expectation, but cannot meet one.
	isVacuous bool
	// reason says which evidence is missing.
	reason string
}

func newExactMetric(value float64) *metric {
	return &metric{value: value, lowerBound: value, upperBound: value}
}

// metricTable maps the dotted path of each number in report.json to its value. A boolean is 0 or 1,
// and a list is its length.
type metricTable map[string]*metric

func (r *Report) listMetrics() metricTable {
	var document any
	encoded, err := json.Marshal(r)
	if err == nil {
		err = json.Unmarshal(encoded, &document)
	}
	if err != nil {
		panic(fmt.Sprintf("report is not valid JSON: %v", err))
	}
	metrics := metricTable{}
	metrics.addValue("", document)
	return metrics
}

func (t metricTable) addValue(path string, value any) {
	switch value := value.(type) {
	case map[string]any:
		for name, child := range value {
			t.addValue(strings.TrimPrefix(path+"."+name, "."), child)
		}
	case float64:
		t[path] = newExactMetric(value)
	case []any:
		t[path] = newExactMetric(float64(len(value)))
	case nil: // an empty list
		t[path] = newExactMetric(0)
	case bool:
		t[path] = newExactMetric(0)
		if value {
			t[path] = newExactMetric(1)
		}
	}
}

// get returns the metric at path. Its error lists the valid names at the first unknown component.
func (t metricTable) get(path string) (*metric, error) {
	if value, found := t[path]; found {
		return value, nil
	}
	names := map[string]bool{}
	for prefix := path + "."; len(names) == 0; prefix = prefix[:strings.LastIndexByte(strings.TrimSuffix(prefix, "."), '.')+1] {
		for knownPath := range t {
			if suffix, hasPrefix := strings.CutPrefix(knownPath, prefix); hasPrefix {
				name, _, _ := strings.Cut(suffix, ".")
				names[prefix+name] = true
			}
		}
	}
	return nil, fmt.Errorf("unknown metric %q; the report has %s", path, strings.Join(slices.Sorted(maps.Keys(names)), ", "))
}

// evaluateExpectation returns an error for an unknown metric or operator.
func (t metricTable) evaluateExpectation(expectation history.Expectation) (ExpectationResult, error) {
	result := ExpectationResult{Expectation: expectation, Verdict: VerdictInconclusive}
	compare := comparisonByOperator[expectation.Operator]
	if compare == nil {
		return result, fmt.Errorf("unknown operator %q, expected <, <=, ==, !=, >= or >", expectation.Operator)
	}
	m, err := t.get(expectation.Metric)
	if err != nil {
		return result, err
	}
	result.Actual = m.value
	threshold, err := t.computeThreshold(expectation)
	if err != nil {
		return result, err
	}
	result.Threshold, result.Error = threshold.value, threshold.reason
	if threshold.reason != "" {
		return result, nil
	}
	isMet := compare(m.value, threshold.value)
	// A comparison changes its result only at the expected value, so these candidates represent the whole range.
	candidates := []float64{m.lowerBound, m.upperBound, min(max(threshold.value, m.lowerBound), m.upperBound)}
	isUndecided := slices.ContainsFunc(candidates, func(value float64) bool {
		return compare(value, threshold.value) != isMet
	})
	switch {
	case isUndecided || isMet && m.isVacuous:
		result.Error = m.reason
	case isMet:
		result.Verdict, result.Passed = VerdictPassed, true
	default:
		result.Verdict = VerdictFailed
	}
	return result, nil
}

// computeThreshold returns the right side of expectation, with a reason if the run did not measure it.
func (t metricTable) computeThreshold(expectation history.Expectation) (*metric, error) {
	if expectation.Reference == "" {
		return newExactMetric(expectation.Value), nil
	}
	reference, err := t.get(expectation.Reference)
	if err != nil {
		return nil, err
	}
	product := reference.value * expectation.Value
	switch {
	case reference.reason != "":
		return &metric{reason: expectation.Reference + ": " + reference.reason}, nil
	case max(reference.value, math.Abs(product)) >= InfiniteMs:
		return &metric{reason: expectation.Reference + " is infinite"}, nil
	default:
		return newExactMetric(product), nil
	}
}

// ValidateExpectation returns an error unless the report of a script with timerNames can evaluate expectation.
func ValidateExpectation(expectation history.Expectation, timerNames []string) error {
	empty := Report{Phase: newPhaseMeter(nil).summarize(&history.Run{}), Timers: map[string]Phase{}, TimersMs: map[string]float64{}}
	empty.ElectionsByTimer = map[string]int{}
	for _, name := range timerNames {
		empty.Timers[name], empty.TimersMs[name], empty.ElectionsByTimer[name] = empty.Phase, 0, 0
	}
	_, err := empty.listMetrics().evaluateExpectation(expectation)
	return err
}

// evaluateExpectations decides nothing unless isComplete, because the figures of a part of a run could be too high or too low.
func (r *Report) evaluateExpectations(run *history.Run, isComplete bool) {
	metrics := r.listMetrics()
	metrics.markMissingEvidence(r, run)
	r.Expectations = make([]ExpectationResult, len(run.Expectations))
	for index, expectation := range run.Expectations {
		result, err := metrics.evaluateExpectation(expectation)
		if err != nil {
			result.Error = err.Error()
		}
		if !isComplete {
			result.Verdict, result.Passed, result.Error = VerdictInconclusive, false, "the record of the run is incomplete"
		} else if result.Verdict == VerdictInconclusive {
			r.Inconclusive = append(r.Inconclusive, fmt.Sprintf("%s: cannot decide %s: %s", result.Location, result.DescribeCondition(), result.Error))
		}
		r.Expectations[index] = result
	}
}
