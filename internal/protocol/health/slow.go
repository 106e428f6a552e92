package health

import (
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DescribeState returns r.State, and qualifies that of a healthy cell in which something delays requests.
func (r *Report) DescribeState() string {
	isSlow := func(condition Condition) bool { return strings.HasPrefix(condition.Name, wire.SlowConditionPrefix) }
	if r.State == StateHealthy && slices.ContainsFunc(r.Conditions, isSlow) {
		return "healthy but slow"
	}
	return r.State
}
