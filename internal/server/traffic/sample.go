package traffic

import (
	"sync"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The indexes of Sample.tables.
const (
	byClient = iota
	byPrincipal
	byHost
	byPath
	byLock
	tableCount
)

func getLists(report *wire.Traffic) [tableCount]*[]*wire.TrafficRow {
	return [...]*[]*wire.TrafficRow{
		byClient: &report.Clients, byPrincipal: &report.Principals, byHost: &report.Hosts,
		byPath: &report.Paths, byLock: &report.Locks,
	}
}

// Sample is the traffic of one period. It is safe for concurrent use.
type Sample struct {
	mutex  sync.Mutex
	total  row
	tables [tableCount]table
}

// NewSample returns a Sample without traffic.
func NewSample() *Sample {
	sample := new(Sample)
	for index := range sample.tables {
		sample.tables[index] = table{}
	}
	return sample
}

// record counts a request in full for each path of target, and divides its bytes among them. target may be nil.
func (s *Sample) record(client Client, target *Target, increment counters) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.add(increment)
	s.tables[byClient].add(key{principal: client.Principal, host: client.Host}, increment)
	s.tables[byPrincipal].add(key{principal: client.Principal}, increment)
	s.tables[byHost].add(key{host: client.Host}, increment)
	if target == nil {
		return
	}
	increment.requestBytes /= uint64(len(target.paths))
	increment.responseBytes /= uint64(len(target.paths))
	for _, path := range target.paths {
		s.tables[byPath].add(key{path: path}, increment)
		if target.isLock {
			s.tables[byLock].add(key{path: path}, increment)
		}
	}
}

// AddReport adds the traffic of one member.
func (s *Sample) AddReport(report *wire.Traffic) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.add(parseRow(report.GetTotal()).counters)
	for index, list := range getLists(report) {
		for _, message := range *list {
			added := parseRow(message)
			s.tables[index].add(added.key, added.counters)
		}
	}
}

// BuildReport returns the maxRows busiest rows of each list.
func (s *Sample) BuildReport(maxRows int, ordersByBytes bool) *wire.Traffic {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	compare := compareByRequests
	if ordersByBytes {
		compare = compareByBytes
	}
	report := &wire.Traffic{Total: s.total.buildMessage()}
	for index, list := range getLists(report) {
		for _, selected := range s.tables[index].selectRows(compare, maxRows) {
			*list = append(*list, selected.buildMessage())
		}
	}
	return report
}
