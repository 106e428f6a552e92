package gateway

import (
	"cmp"
	"reflect"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

// Statistics describes the load of a Service.
type Statistics struct {
	// Current values.
	Connections    int64
	MaxConnections int64
	Watches        int64
	LockWaits      int64
	BytesInFlight  int64 // as charged by admission
	BufferedBytes  int64

	// Totals since the start.
	RefusedConnections uint64
	EvictedConnections uint64
	FailedHandshakes   uint64
}

// Statistics returns the current values.
func (s *Service) Statistics() Statistics {
	return Statistics{
		Connections:        s.socketCount.Load(),
		MaxConnections:     int64(s.config.MaxConnections),
		Watches:            s.quotas[quotaWatches].used.Load(),
		LockWaits:          s.quotas[quotaLockWaits].used.Load(),
		BytesInFlight:      s.getBytesInFlight(),
		BufferedBytes:      s.memory.UsedBytes(),
		RefusedConnections: s.refusedConnectionCount.Load(),
		EvictedConnections: s.evictedConnectionCount.Load(),
		FailedHandshakes:   s.failedHandshakeCount.Load(),
	}
}

func (s *Service) getBytesInFlight() int64 {
	return s.quotas[quotaRequests].used.Load() + s.quotas[quotaRenewals].used.Load() + s.quotas[quotaReleases].used.Load()
}

// operationNames maps the Go type of each Request.Operation to its field name.
var operationNames = func() map[reflect.Type]string {
	names := map[reflect.Type]string{}
	var request wire.Request
	message := request.ProtoReflect()
	fields := message.Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		message.Mutable(fields.Get(index))
		names[reflect.TypeOf(request.Operation)] = string(fields.Get(index).Name())
	}
	return names
}()

// processStart lets an observation read only the monotonic clock.
var processStart = time.Now()

// observation times one request for Config.Observe.
type observation struct {
	operation string
	start     time.Duration
}

func startObservation(request *wire.Request) observation {
	return observation{getOperationName(request), time.Since(processStart)}
}

func getOperationName(request *wire.Request) string {
	return cmp.Or(operationNames[reflect.TypeOf(request.Operation)], "unknown")
}

func (s *Service) finishObservation(c *client, o observation, err *wire.Error) {
	if audit.IsDenial(err) {
		s.config.Audit.RecordDenial(c.identity, o.operation, err.Message)
	}
	if err.GetCode() == wire.Code_OVERLOADED {
		s.refusals.recordRequest(o.operation)
	}
	if s.config.Observe != nil {
		s.config.Observe(o.operation, err.GetCode(), time.Since(processStart)-o.start)
	}
}
