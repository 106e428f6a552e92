// Package network injects network faults into the traffic of one replica, either with a Proxy, which
// needs no privileges, or with a kernel Filter, which adds nothing to the data path.
package network

import (
	"slices"
	"time"
)

// Clients stands for all workers in Rule.From and Rule.To.
const Clients = "clients"

// Condition is the state of one direction of a link. The zero value is a link without faults.
type Condition struct {
	IsDropping bool
	// Each packet is delayed by a random duration between MinDelay and MaxDelay.
	MinDelay, MaxDelay time.Duration
	LossPercent        int
	// BytesPerSecond, unless 0, limits all connections of the link together.
	BytesPerSecond int
}

// Rule applies a condition to the traffic from each name in From to each name in To.
type Rule struct {
	From, To []string
	Condition
}

// Rules is the complete set of faults in effect.
type Rules []Rule

// GetCondition returns the most severe value of each field among the rules that match.
func (r Rules) GetCondition(from, to string) Condition {
	var condition Condition
	for _, rule := range r {
		if from == to || !slices.Contains(rule.From, from) || !slices.Contains(rule.To, to) {
			continue
		}
		condition.IsDropping = condition.IsDropping || rule.IsDropping
		condition.MinDelay = max(condition.MinDelay, rule.MinDelay)
		condition.MaxDelay = max(condition.MaxDelay, rule.MaxDelay)
		condition.LossPercent = max(condition.LossPercent, rule.LossPercent)
		if rule.BytesPerSecond > 0 && (condition.BytesPerSecond == 0 || rule.BytesPerSecond < condition.BytesPerSecond) {
			condition.BytesPerSecond = rule.BytesPerSecond
		}
	}
	return condition
}
