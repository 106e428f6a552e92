package gateway

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

const (
	maxConcurrentListings = 8
	maxQueuedListings     = 16384
	maxListingQueueDelay  = 5 * time.Second
)

// responder takes the only or final response of a request. It must not block.
type responder interface {
	Receiver
	// respond owns response, whose tag is set.
	respond(response *wire.Response)
	// hasBacklog reports whether the client has over streamPauseQueuedBytes of unsent responses.
	hasBacklog() bool
	// computeMemoryCharge returns the buffer memory that response needs, or 0 if it is small.
	computeMemoryCharge(response *wire.Response) int64
	// respondReserved is respond for a response with reservedBytes of buffer memory, which it releases.
	respondReserved(response *wire.Response, reservedBytes int64)
}

// startRequest runs a request that has one response and does not stay open. It owns request.
func (s *Service) startRequest(c *client, request *wire.Request, caller *wire.Caller, destination responder) {
	tag, timing := request.Tag, startObservation(request)
	held, err := s.admit(c, request, caller)
	if err != nil {
		s.finishObservation(c, timing, err)
		destination.respond(&wire.Response{Tag: tag, Error: err})
		return
	}
	request.Tag = 0 // the tag belongs to this connection, not in the log
	isRead, isFileRead := request.Class() == wire.ClassRead, request.GetGetFile() != nil
	key := s.largeReads.computeKey(request)
	done := func(response *wire.Response) {
		if isFileRead && !response.GetError().GetCode().IsRetryable() {
			c.recordFileSize(len(response.GetFile().GetContent()))
		}
		var reservedBytes int64
		if isRead && response.Error == nil {
			s.largeReads.recordResponse(key, response)
			response, reservedBytes = s.admitResponse(response, destination)
		}
		s.finishObservation(c, timing, response.Error)
		if deniedIDs := response.GetRenew().GetDeniedSessionIds(); len(deniedIDs) > 0 {
			s.recordDeniedRenewals(c, deniedIDs)
		}
		response.Tag = tag
		if reservedBytes > 0 {
			destination.respondReserved(response, reservedBytes)
		} else {
			destination.respond(response)
		}
		s.release(held)
	}
	if change := audit.DescribeChange(request); change != nil {
		done = s.addChangeRecord(c, change, done)
	}
	switch {
	case held.kind == quotaListings:
		s.enqueueListing(listing{request: request, caller: caller, destination: destination, key: key, done: done})
	case request.Class() == wire.ClassAdministration && caller != nil && !caller.Operator:
		s.startAdministration(request, caller, done)
	case key != 0:
		s.submitWhileSmall(listing{request: request, caller: caller, destination: destination, key: key, done: done})
	case isRead:
		s.backend.SubmitRead(request, caller, destination, done)
	default:
		s.backend.Submit(request, caller, done)
	}
}

func (s *Service) startAdministration(request *wire.Request, caller *wire.Caller, done func(*wire.Response)) {
	if !s.startTask(func() { s.submitIfAdministrator(request, caller, done) }) {
		done(&wire.Response{Error: newShutdownError()})
	}
}

func (s *Service) submitIfAdministrator(request *wire.Request, caller *wire.Caller, done func(*wire.Response)) {
	if request.GetInitializeCell() != nil {
		done(wire.NewErrorResponse(wire.Code_PERMISSION_DENIED, "initializing a cell requires an operator certificate, and %q has a client certificate", caller.Principal))
	} else if request.GetConfirmDisk() != nil { // The access rules cannot be read without a primary.
		done(wire.NewErrorResponse(wire.Code_PERMISSION_DENIED, "confirming a disk requires an operator certificate, and %q has a client certificate", caller.Principal))
	} else if usage := s.readUsage(caller); usage.Error != nil {
		done(usage)
	} else {
		s.backend.Submit(request, caller, done)
	}
}

// readUsage is a linearizable read of the cell's revision that fails unless administrator is nil or
// has the admin permission.
func (s *Service) readUsage(administrator *wire.Caller) *wire.Response {
	return s.read(&wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{RequireAdmin: true}}}, administrator)
}

// read submits a read and waits for it. Only Close interrupts the wait, so that a client cannot
// escape its quota by cancelling calls that the backend still holds.
func (s *Service) read(request *wire.Request, caller *wire.Caller) *wire.Response {
	result := make(chan *wire.Response, 1)
	s.backend.Submit(request, caller, func(response *wire.Response) { result <- response })
	select {
	case response := <-result:
		return response
	case <-s.ctx.Done():
		return &wire.Response{Error: newShutdownError()}
	}
}

// listing is a paged or a large read. A page costs as much as a thousand other reads, so few run at a time.
type listing struct {
	request     *wire.Request
	caller      *wire.Caller
	done        func(*wire.Response)
	queuedAt    time.Time
	destination responder
	// key is that of largeReadCache, or 0.
	key uint64
}

func (s *Service) enqueueListing(queued listing) {
	queued.queuedAt = time.Now()
	select {
	case s.listings <- queued:
	default:
		queued.done(wire.NewErrorResponse(wire.Code_OVERLOADED, "%d listings are already queued", maxQueuedListings))
	}
}

func (s *Service) runListings() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case next := <-s.listings:
			switch {
			case time.Since(next.queuedAt) > maxListingQueueDelay:
				next.done(wire.NewErrorResponse(wire.Code_OVERLOADED, "the listing was queued for over %s", maxListingQueueDelay))
			case s.largeReads.contains(next.key) && !s.hasMemory(next.destination.hasBacklog()):
				next.done(&wire.Response{Error: responseMemoryError})
			default:
				next.done(s.read(next.request, next.caller))
			}
		}
	}
}
