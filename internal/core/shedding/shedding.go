// Package shedding decides which fraction of its clients a slow member asks to leave. Each member under load measures
// its delay and reports it toward the primary, which returns the median of the cell. A member that is much slower than
// that median sheds clients until it is not, so nobody moves if most members are slow. The package performs no I/O and
// reads no clock.
//
// See journal/decisions/client-shedding.md.
package shedding

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// period is the time between two reports, and between two changes of the fraction.
	period = 100 * time.Millisecond
	// retention is how long a report, the median and the state of being under load last.
	retention = 10 * period
	// maxDelayCount bounds the delays in a report.
	maxDelayCount = 256

	// A member is slow if its delay exceeds toleranceFactor times the median, plus toleranceMargin.
	toleranceFactor = 1.5
	toleranceMargin = 5 * time.Millisecond
	// In each period the fraction changes by the relative difference from that limit, times one of these gains.
	// The clients return more slowly than they leave, because their return may be what makes the member slow.
	increaseGain = 0.1
	decreaseGain = 0.015

	// A member sheds all clients at once while its applier is later than stallFactor times the median, plus
	// stallMargin. Unlike the delay, that lateness needs no lasting evidence, because no other member causes it.
	stallFactor = 2
	stallMargin = 50 * time.Millisecond
)

// Effects receives the outputs of a Controller. No method may block or call back into the Controller.
type Effects interface {
	// StartProbe starts a linearizable read, and calls Controller.FinishProbe when that has been answered.
	StartProbe()
	// SendReport sends report to the parent of the member, or else to the primary.
	SendReport(report *peerwire.DelayReport)
}

// Controller belongs to one process, and is not safe for concurrent use.
type Controller struct {
	effects                Effects
	meter                  meter
	periodEnd, loadedUntil time.Duration
	reports                map[string]receivedReport
	// median is that of the cell, and is valid before medianExpiresAt.
	median, medianExpiresAt time.Duration
	fraction                float64
	isStalled               bool
}

type receivedReport struct {
	delaysUs  []uint32
	expiresAt time.Duration
}

// New returns a Controller that sheds no client.
func New(effects Effects) *Controller {
	return &Controller{effects: effects, reports: map[string]receivedReport{}}
}

// Conditions describes a round of the member.
type Conditions struct {
	Now                   time.Duration
	HasPrimary, IsPrimary bool
	// IsLoaded says that the member has many active clients. The others neither probe nor count for the median.
	IsLoaded bool
	// SendsRequests says that the clients' requests leave in this round. A probe and a report share their frame.
	SendsRequests bool
	// ApplyLag is how long the oldest committed entry has waited for the member's applier.
	ApplyLag time.Duration
}

// GetFraction returns the fraction of the connections whose clients should leave, from 0 to 1.
func (c *Controller) GetFraction() float64 {
	switch {
	case defect.IsEnabled(defect.OmitShedding):
		return 0
	case c.isStalled:
		return 1
	default:
		return c.fraction
	}
}

// ShedAllClients is for a member that is known to be slow. The fraction falls as usual once it is not.
func (c *Controller) ShedAllClients() { c.fraction = 1 }

// FinishProbe completes Effects.StartProbe.
func (c *Controller) FinishProbe(now time.Duration) { c.meter.finishProbe(now) }

// AddReport takes the report of the member called name, and returns the reply, or nil while the median is unknown.
func (c *Controller) AddReport(name string, report *peerwire.DelayReport, now time.Duration) *peerwire.DelayMedian {
	delaysUs := report.DelaysUs[:min(len(report.DelaysUs), maxDelayCount)]
	if _, isKnown := c.reports[name]; isKnown || len(c.reports) < maxDelayCount {
		c.reports[name] = receivedReport{delaysUs, now + retention}
	}
	if now >= c.medianExpiresAt {
		return nil
	}
	return &peerwire.DelayMedian{DelayUs: toMicroseconds(c.median)}
}

// SetMedian takes the reply to a report.
func (c *Controller) SetMedian(reply *peerwire.DelayMedian, now time.Duration) {
	c.median, c.medianExpiresAt = time.Duration(reply.DelayUs)*time.Microsecond, now+retention
}

// Flush starts the due probe, and ends the period if that is due.
func (c *Controller) Flush(round Conditions) {
	if round.IsLoaded || c.fraction > 0 {
		c.loadedUntil = round.Now + retention
	}
	isMeasuring := round.Now < c.loadedUntil
	c.isStalled = isMeasuring && round.Now < c.medianExpiresAt && round.ApplyLag > stallFactor*c.median+stallMargin
	if !isMeasuring {
		c.meter.reset(round.Now)
	}
	if !round.HasPrimary { // An outage delays every member.
		c.meter.probeDueAt = max(c.meter.probeDueAt, round.Now)
		return
	}
	if !round.SendsRequests {
		return
	}
	if isMeasuring && !c.meter.isProbePending && round.Now >= c.meter.probeDueAt {
		c.meter.isProbePending = true
		c.effects.StartProbe()
	}
	if round.Now >= c.periodEnd {
		c.periodEnd = round.Now.Truncate(period) + period
		if isMeasuring {
			c.meter.finishPeriod(round.Now)
		}
		c.reportDelays(round)
		c.adjustFraction(round.Now)
	}
}

// NextWakeup returns the time at which Flush is due without further input, if the member has a primary.
func (c *Controller) NextWakeup(now time.Duration) time.Duration {
	switch {
	case now < c.loadedUntil && !c.meter.isProbePending:
		return min(c.meter.probeDueAt, c.periodEnd)
	case now < c.loadedUntil || len(c.reports) > 0:
		return c.periodEnd
	default:
		return math.MaxInt64
	}
}

func (c *Controller) reportDelays(round Conditions) {
	maps.DeleteFunc(c.reports, func(_ string, report receivedReport) bool { return round.Now >= report.expiresAt })
	var delaysUs []uint32
	if delay, isKnown := c.meter.getDelay(); isKnown {
		delaysUs = append(delaysUs, toMicroseconds(delay))
	}
	for _, report := range c.reports {
		delaysUs = append(delaysUs, report.delaysUs...)
	}
	slices.Sort(delaysUs) // The order of the map must not reach the message.
	switch {
	case len(delaysUs) == 0:
	case round.IsPrimary:
		c.SetMedian(&peerwire.DelayMedian{DelayUs: computeMedian(delaysUs)}, round.Now)
	default:
		c.effects.SendReport(&peerwire.DelayReport{DelaysUs: delaysUs})
	}
}

// adjustFraction keeps the fraction while the median is unknown, because a slow link also delays that.
func (c *Controller) adjustFraction(now time.Duration) {
	delay, isKnown := c.meter.getLastingDelay()
	if !isKnown || now >= c.medianExpiresAt {
		return
	}
	limit := toleranceFactor*float64(c.median) + float64(toleranceMargin)
	excess := (float64(delay) - limit) / max(float64(delay), limit)
	gain := decreaseGain
	if excess > 0 {
		gain = increaseGain
	}
	c.fraction = min(max(c.fraction+gain*excess, 0), 1)
}

func toMicroseconds(delay time.Duration) uint32 {
	return uint32(min(delay.Microseconds(), math.MaxUint32))
}
