// Package network injects network faults into the traffic of one replica, either with a Proxy, which
// needs no privileges, or with a kernel Filter and a Shaper, which add nothing to the path of other traffic.
package network

import (
	"slices"
	"strings"
	"time"
)

// Clients stands for all workers in Rule.From and Rule.To.
const Clients = "clients"

const zoneSeparator = "@"

// FormatZoneClients returns the name that stands for the workers of zone, or Clients for "".
func FormatZoneClients(zone string) string {
	return strings.TrimSuffix(Clients+zoneSeparator+zone, zoneSeparator)
}

// removeZone returns Clients for a result of FormatZoneClients, and any other name unchanged.
func removeZone(name string) string {
	name, _, _ = strings.Cut(name, zoneSeparator)
	return name
}

func containsName(names []string, name string) bool {
	return slices.Contains(names, name) || slices.Contains(names, removeZone(name))
}

// LinkLimit limits all that one replica sends. A field that is 0 limits nothing.
type LinkLimit struct{ BytesPerSecond, PacketsPerSecond int }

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
	// LinkLimit applies to each name in From, whatever To is. Only a Shaper enforces it.
	LinkLimit LinkLimit
}

// Rules is the complete set of faults in effect.
type Rules []Rule

// GetLinkLimit returns the last limit of the replica name.
func (r Rules) GetLinkLimit(name string) (limit LinkLimit) {
	for _, rule := range r {
		if rule.LinkLimit != (LinkLimit{}) && slices.Contains(rule.From, name) {
			limit = rule.LinkLimit
		}
	}
	return limit
}

// GetCondition returns the most severe value of each field among the rules that match.
func (r Rules) GetCondition(from, to string) Condition {
	var condition Condition
	for _, rule := range r {
		if from == to || !containsName(rule.From, from) || !containsName(rule.To, to) {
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
