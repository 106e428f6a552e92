package gateway

import (
	"sync/atomic"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

// quotaKind selects one of the independent budgets of a Service.
type quotaKind uint8

const (
	// These three are in bytes.
	quotaRequests quotaKind = iota
	quotaRenewals
	quotaReleases // every other request that HasPriority
	// These count calls.
	quotaListings
	quotaLockWaits
	quotaWatches
	quotaBackups
	quotaCount
)

const (
	maxConcurrentBackups = 2
	// A file read is charged the moving average of its client's file sizes.
	initialFileSizeEstimateBytes = 8 << 10
	fileSizeAveragingCount       = 8
)

// quota is a budget that clients share by dynamic threshold: a client may take more only while it
// holds at most 1/shareDivisor of what is still free. However many clients flood, a part stays
// free, and a client that holds little is admitted into it. Concurrent admissions can exceed the
// limit by one request each.
type quota struct {
	description  string
	limit        int64
	shareDivisor int64
	used         atomic.Int64
}

// client is the unit of fairness: one framed connection, or the HTTP requests of one principal
// and host. The workers of a fleet commonly share a principal, so the principal alone is too coarse.
type client struct {
	used                  [quotaCount]atomic.Int64
	fileSizeEstimateBytes atomic.Int64
	rejectionCount        atomic.Int64 // since the last pause
	identity              audit.Client
}

func (c *client) initialize() { c.fileSizeEstimateBytes.Store(initialFileSizeEstimateBytes) }

// recordFileSize may lose a concurrent update, which an estimate tolerates.
func (c *client) recordFileSize(sizeBytes int) {
	estimate := c.fileSizeEstimateBytes.Load()
	c.fileSizeEstimateBytes.Store(estimate + (int64(sizeBytes)-estimate)/fileSizeAveragingCount)
}

// charge is what one admitted request holds.
type charge struct {
	client *client
	amount int64
	kind   quotaKind
}

func (s *Service) initializeQuotas() {
	bytesInFlight := int64(s.config.MaxBytesInFlight)
	s.quotas = [quotaCount]quota{
		quotaRequests:  {description: "bytes of requests in flight", limit: bytesInFlight, shareDivisor: 7},
		quotaRenewals:  {description: "bytes of renewals in flight", limit: bytesInFlight / 2, shareDivisor: 7},
		quotaReleases:  {description: "bytes of releases in flight", limit: bytesInFlight / 2, shareDivisor: 3},
		quotaListings:  {description: "listings", limit: maxQueuedListings, shareDivisor: 63},
		quotaLockWaits: {description: "lock waits", limit: int64(s.config.MaxLockWaits), shareDivisor: 1},
		quotaWatches:   {description: "watches", limit: int64(s.config.MaxWatches), shareDivisor: 1},
		quotaBackups:   {description: "backups", limit: maxConcurrentBackups, shareDivisor: 1},
	}
}

// admit is the one path by which a request enters the Service. After a success the caller must
// call release.
func (s *Service) admit(c *client, request *wire.Request, caller *wire.Caller) (charge, *wire.Error) {
	if caller != nil && caller.Principal == "" {
		return charge{}, wire.NewError(wire.Code_UNAUTHENTICATED, "the request requires a client certificate")
	}
	if err := wire.ValidateRequest(request); err != nil {
		return charge{}, err
	}
	request.HashSecrets()
	if s.isClosing.Load() {
		return charge{}, newShutdownError()
	}
	kind, amount := s.computeCharge(c, request)
	q := &s.quotas[kind]
	held, free := c.used[kind].Load(), q.limit-q.used.Load()
	if free <= 0 || held*q.shareDivisor > free {
		c.rejectionCount.Add(1)
		return charge{}, wire.NewError(wire.Code_OVERLOADED, "too many %s: this client has %d, all clients have %d of %d",
			q.description, held, q.limit-free, q.limit)
	}
	q.used.Add(amount)
	c.used[kind].Add(amount)
	return charge{client: c, amount: amount, kind: kind}, nil
}

func (s *Service) release(held charge) {
	held.client.used[held.kind].Add(-held.amount)
	s.quotas[held.kind].used.Add(-held.amount)
}

func (s *Service) computeCharge(c *client, request *wire.Request) (quotaKind, int64) {
	sizeBytes := int64(s.config.MaxBytesInFlight/s.config.MaxRequestsInFlight + request.SizeVT())
	switch request.Operation.(type) {
	case *wire.Request_ListDirectory, *wire.Request_ListLocks, *wire.Request_ListSessions,
		*wire.Request_ListAcls, *wire.Request_GetLockHistory:
		return quotaListings, 1
	case *wire.Request_GetLock, *wire.Request_GetSession:
		if s.largeReads.contains(s.largeReads.computeKey(request)) {
			return quotaListings, 1
		}
	case *wire.Request_WaitLock:
		return quotaLockWaits, 1
	case *wire.Request_Watch:
		return quotaWatches, 1
	case *wire.Request_SaveBackup:
		return quotaBackups, 1
	case *wire.Request_RenewSessions:
		return quotaRenewals, sizeBytes
	case *wire.Request_GetFile:
		return quotaRequests, sizeBytes + c.fileSizeEstimateBytes.Load()
	case *wire.Request_GetFiles:
		return quotaRequests, sizeBytes + min(int64(len(request.GetGetFiles().Paths))*c.fileSizeEstimateBytes.Load(), wire.MaxGetFilesBytes)
	case *wire.Request_ReadTree:
		if !request.GetReadTree().Cursor.IsComplete() {
			return quotaListings, 1
		}
		return quotaRequests, sizeBytes + c.fileSizeEstimateBytes.Load()
	}
	if request.HasPriority() {
		return quotaReleases, sizeBytes
	}
	return quotaRequests, sizeBytes
}
