package report

import (
	"encoding/json"
	"fmt"
	"maps"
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
	Passed bool    `json:"passed"`
	Error  string  `json:"error,omitempty"`
}

// metricTable maps the dotted path of each number in report.json to its value. A boolean is 0 or 1,
// and a list is its length.
type metricTable map[string]float64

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
		t[path] = value
	case []any:
		t[path] = float64(len(value))
	case nil: // an empty list
		t[path] = 0
	case bool:
		t[path] = 0
		if value {
			t[path] = 1
		}
	}
}

// get returns the metric at path. Its error lists the valid names at the first unknown component.
func (t metricTable) get(path string) (float64, error) {
	if value, found := t[path]; found {
		return value, nil
	}
	names := map[string]bool{}
	for prefix := path + "."; len(names) == 0; prefix = prefix[:strings.LastIndexByte(strings.TrimSuffix(prefix, "."), '.')+1] {
		for metric := range t {
			if suffix, hasPrefix := strings.CutPrefix(metric, prefix); hasPrefix {
				name, _, _ := strings.Cut(suffix, ".")
				names[prefix+name] = true
			}
		}
	}
	return 0, fmt.Errorf("unknown metric %q; the report has %s", path, strings.Join(slices.Sorted(maps.Keys(names)), ", "))
}

func (t metricTable) evaluateExpectation(expectation history.Expectation) (actual float64, isMet bool, err error) {
	compare := comparisonByOperator[expectation.Operator]
	if compare == nil {
		return 0, false, fmt.Errorf("unknown operator %q, expected <, <=, ==, !=, >= or >", expectation.Operator)
	}
	actual, err = t.get(expectation.Metric)
	return actual, err == nil && compare(actual, expectation.Value), err
}

// ValidateExpectation returns an error unless the report of a script with timerNames can evaluate expectation.
func ValidateExpectation(expectation history.Expectation, timerNames []string) error {
	empty := Report{Phase: newPhaseMeter(nil).summarize(&history.Run{}), Timers: map[string]Phase{}, TimersMs: map[string]float64{}}
	for _, name := range timerNames {
		empty.Timers[name], empty.TimersMs[name] = empty.Phase, 0
	}
	_, _, err := empty.listMetrics().evaluateExpectation(expectation)
	return err
}

func (r *Report) evaluateExpectations(expectations []history.Expectation) {
	metrics := r.listMetrics()
	r.Expectations = make([]ExpectationResult, len(expectations))
	for index, expectation := range expectations {
		actual, isMet, err := metrics.evaluateExpectation(expectation)
		r.Expectations[index] = ExpectationResult{Expectation: expectation, Actual: actual, Passed: isMet}
		if err != nil {
			r.Expectations[index].Error = err.Error()
		}
	}
}
