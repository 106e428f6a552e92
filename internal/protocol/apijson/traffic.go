package apijson

import (
	"math"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// TrafficRates is the load of one client or path, or of the cell.
type TrafficRates struct {
	RequestsPerSecond      float64 `json:"requests_per_second"`
	RequestBytesPerSecond  float64 `json:"request_bytes_per_second"`
	ResponseBytesPerSecond float64 `json:"response_bytes_per_second"`
}

// TrafficRow has the names by which its list is grouped.
type TrafficRow struct {
	Path string `json:"path,omitempty"`
	// Principal points to "" for a client without TLS.
	Principal *string `json:"principal,omitempty"`
	Host      string  `json:"host,omitempty"`
	TrafficRates
}

// Traffic has the busiest clients and paths of a cell.
type Traffic struct {
	Paths          []TrafficRow `json:"paths"`
	Clients        []TrafficRow `json:"clients"`
	Locks          []TrafficRow `json:"locks"`
	Principals     []TrafficRow `json:"principals"`
	Hosts          []TrafficRow `json:"hosts"`
	Total          TrafficRates `json:"total"`
	DurationMs     uint32       `json:"duration_ms"`
	MissingMembers []string     `json:"missing_members"`
}

// NewTraffic converts the response to GetTraffic.
func NewTraffic(response *wire.Response) Traffic {
	traffic := response.GetTraffic()
	computeRate := func(count uint64) float64 {
		rate := float64(count) * 1000 / float64(max(traffic.GetDurationMs(), 1))
		return math.Round(100*rate) / 100
	}
	convertRow := func(row *wire.TrafficRow) TrafficRow {
		return TrafficRow{Path: row.GetPath(), Host: row.GetHost(), TrafficRates: TrafficRates{
			RequestsPerSecond:      computeRate(row.GetRequestCount()),
			RequestBytesPerSecond:  computeRate(row.GetRequestBytes()),
			ResponseBytesPerSecond: computeRate(row.GetResponseBytes()),
		}}
	}
	convertRowWithPrincipal := func(row *wire.TrafficRow) TrafficRow {
		converted := convertRow(row)
		converted.Principal = new(row.GetPrincipal())
		return converted
	}
	return Traffic{
		Paths:          convertAll(traffic.GetPaths(), convertRow),
		Clients:        convertAll(traffic.GetClients(), convertRowWithPrincipal),
		Locks:          convertAll(traffic.GetLocks(), convertRow),
		Principals:     convertAll(traffic.GetPrincipals(), convertRowWithPrincipal),
		Hosts:          convertAll(traffic.GetHosts(), convertRow),
		Total:          convertRow(traffic.GetTotal()).TrafficRates,
		DurationMs:     traffic.GetDurationMs(),
		MissingMembers: append([]string{}, traffic.GetMissingMembers()...),
	}
}
