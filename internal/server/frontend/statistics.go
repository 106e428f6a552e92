package frontend

import "time"

// Statistics describes the load of a Service.
type Statistics struct {
	// Current values.
	Connections    int64
	MaxConnections int64
	Watches        int64
	LockWaits      int64
	BytesInFlight  int64 // as charged by admission
	BufferedBytes  int64
	ShedFraction   float64

	// Totals since the start.
	RefusedConnections uint64
	EvictedConnections uint64
	FailedHandshakes   uint64
}

// Statistics returns the current values.
func (s *Service) Statistics() Statistics {
	load := s.getSnapshot().Load
	bufferedBytes := int64(load.UnsentBytes)
	for _, loop := range s.loops {
		bufferedBytes += loop.unchargedBytes.Load()
	}
	return Statistics{
		Connections: s.socketCount.Load(), MaxConnections: int64(s.config.MaxConnections),
		Watches: int64(load.Watches), LockWaits: int64(load.LockWaits), BytesInFlight: int64(load.BytesInFlight), BufferedBytes: bufferedBytes,
		ShedFraction:       load.ShedFraction,
		RefusedConnections: s.refusedConnectionCount.Load(), EvictedConnections: s.evictedConnectionCount.Load(), FailedHandshakes: s.failedHandshakeCount.Load(),
	}
}

// GetSendInterval returns the send interval in the clients' credit.
func (s *Service) GetSendInterval() time.Duration {
	return time.Duration(s.getSnapshot().hello.GetCredit().GetSendIntervalMs()) * time.Millisecond
}
