package wire

import (
	"cmp"
	"time"
)

// The defaults and limits of GetTraffic.
const (
	DefaultTrafficDuration = 3 * time.Second
	MaxTrafficDuration     = time.Minute
	// TrafficReplyTimeout is how long after the end of its own sample a replica waits for those of the other members.
	TrafficReplyTimeout = time.Second
	DefaultTrafficRows  = 10
	MaxTrafficRows      = 100
)

// GetDuration returns how long the sample takes.
func (g *GetTraffic) GetDuration() time.Duration {
	return cmp.Or(time.Duration(g.DurationMs)*time.Millisecond, DefaultTrafficDuration)
}

// GetMaxDelay returns how long a healthy gateway may take to answer, or 0 if g is nil.
func (g *GetTraffic) GetMaxDelay() time.Duration {
	if g == nil {
		return 0
	}
	return g.GetDuration() + TrafficReplyTimeout
}

func (g *GetTraffic) validate() *Error {
	return cmp.Or(rejectUnknownFields("get_traffic", g.unknownFields),
		requireAtMost("duration_ms", uint64(g.DurationMs), uint64(MaxTrafficDuration.Milliseconds())),
		requireAtMost("max_rows", uint64(g.MaxRows), MaxTrafficRows))
}
