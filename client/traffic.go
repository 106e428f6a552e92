package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// TrafficOptions selects the sample of [Client.GetTraffic].
type TrafficOptions struct {
	// Duration is how long the cell counts, from 1 ms to a minute. 0 selects 3 s.
	Duration time.Duration
	// Limit is the number of rows in each list, at most 100. 0 selects 10.
	Limit uint32
	// SortsByBytes ranks by the bytes of requests and responses, instead of the number of requests.
	SortsByBytes bool
}

// TrafficRow is the load of one client or path. It has the names by which its list is grouped.
type TrafficRow struct {
	Path, Principal, Host                                            string
	RequestsPerSecond, RequestBytesPerSecond, ResponseBytesPerSecond float64
}

// Traffic is the load on a whole cell. Each list starts with its busiest row.
type Traffic struct {
	Total TrafficRow
	// A row of Clients is one principal on one host.
	Clients, Principals, Hosts []TrafficRow
	// Paths includes the rows of Locks.
	Paths, Locks []TrafficRow
	// MissingMembers did not answer, so their clients are not counted.
	MissingMembers []string
}

// GetTraffic counts the requests to all members for options.Duration, and returns the busiest clients and paths.
// It needs the admin permission on "/".
func (c *Client) GetTraffic(ctx context.Context, options TrafficOptions) (Traffic, error) {
	if options.Duration != 0 && (options.Duration < time.Millisecond || options.Duration > wire.MaxTrafficDuration) {
		return Traffic{}, newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT,
			"Duration is %v, expected 1ms to %v", options.Duration, wire.MaxTrafficDuration))
	}
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetTraffic{GetTraffic: &wire.GetTraffic{
		DurationMs: uint32(options.Duration.Milliseconds()), MaxRows: options.Limit, OrderByBytes: options.SortsByBytes,
	}}})
	if err != nil {
		return Traffic{}, err
	}
	traffic := response.GetTraffic()
	seconds := float64(traffic.GetDurationMs()) / 1000
	convertRow := func(row *wire.TrafficRow) TrafficRow {
		return TrafficRow{
			Path: row.GetPath(), Principal: row.GetPrincipal(), Host: row.GetHost(),
			RequestsPerSecond:      float64(row.GetRequestCount()) / seconds,
			RequestBytesPerSecond:  float64(row.GetRequestBytes()) / seconds,
			ResponseBytesPerSecond: float64(row.GetResponseBytes()) / seconds,
		}
	}
	return Traffic{
		Total:          convertRow(traffic.GetTotal()),
		Clients:        convertSlice(traffic.GetClients(), convertRow),
		Principals:     convertSlice(traffic.GetPrincipals(), convertRow),
		Hosts:          convertSlice(traffic.GetHosts(), convertRow),
		Paths:          convertSlice(traffic.GetPaths(), convertRow),
		Locks:          convertSlice(traffic.GetLocks(), convertRow),
		MissingMembers: traffic.GetMissingMembers(),
	}, nil
}
