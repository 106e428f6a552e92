package traffic

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxTableRows = 4096
	// A full table keeps this many rows with the most requests, and as many with the most bytes.
	retainedRowCount = maxTableRows / 8
)

type key struct{ path, principal, host string }

type counters struct{ requestCount, requestBytes, responseBytes uint64 }

func (c *counters) add(other counters) {
	c.requestCount += other.requestCount
	c.requestBytes += other.requestBytes
	c.responseBytes += other.responseBytes
}

type row struct {
	key
	counters
}

func parseRow(message *wire.TrafficRow) row {
	return row{
		key{message.GetPath(), message.GetPrincipal(), message.GetHost()},
		counters{message.GetRequestCount(), message.GetRequestBytes(), message.GetResponseBytes()},
	}
}

func (r *row) buildMessage() *wire.TrafficRow {
	return &wire.TrafficRow{
		Path: r.path, Principal: r.principal, Host: r.host,
		RequestCount: r.requestCount, RequestBytes: r.requestBytes, ResponseBytes: r.responseBytes,
	}
}

// The comparisons order the busier row first.

func compareByRequests(a, b *row) int {
	if a.requestCount != b.requestCount {
		return cmp.Compare(b.requestCount, a.requestCount)
	}
	return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.principal, b.principal), cmp.Compare(a.host, b.host))
}

func compareByBytes(a, b *row) int {
	return cmp.Or(cmp.Compare(b.requestBytes+b.responseBytes, a.requestBytes+a.responseBytes), compareByRequests(a, b))
}

// table counts by key, in at most maxTableRows rows. The counters of a key that it has dropped start again at 0.
type table map[key]*row

func (t table) add(rowKey key, increment counters) {
	if existing := t[rowKey]; existing != nil {
		existing.add(increment)
		return
	}
	if len(t) == maxTableRows {
		t.dropLeastBusyRows()
	}
	t[rowKey] = &row{rowKey, increment}
}

func (t table) dropLeastBusyRows() {
	retained := slices.Concat(t.selectRows(compareByRequests, retainedRowCount),
		t.selectRows(compareByBytes, retainedRowCount))
	clear(t)
	for _, retainedRow := range retained {
		t[retainedRow.key] = retainedRow
	}
}

func (t table) selectRows(compare func(a, b *row) int, maxRows int) []*row {
	rows := slices.SortedFunc(maps.Values(t), compare)
	return rows[:min(len(rows), maxRows)]
}
