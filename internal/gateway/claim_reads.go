package gateway

// maxClaimReadsInFlight leaves room for other requests when all lock waits of a failed gateway, or
// of the whole cell after an outage, start at once. A lagging replica relays their reads in the
// same queue as mutations.
const maxClaimReadsInFlight = 2048

// claimReadQueue is guarded by the mutex of the openReadTable. The quota of lock waits bounds it.
type claimReadQueue struct {
	calls         []*openRead
	inFlightCount int
	// isDraining is set while submitQueuedClaimReads runs.
	isDraining bool
}

// readClaim requires that the caller has set isReading.
func (s *Service) readClaim(call *openRead) {
	queue := &s.openReads.claimReads
	s.openReads.mutex.Lock()
	isAdmitted := len(queue.calls) == 0 && queue.inFlightCount < maxClaimReadsInFlight
	if isAdmitted {
		queue.inFlightCount++
	} else {
		queue.calls = append(queue.calls, call)
	}
	s.openReads.mutex.Unlock()
	if isAdmitted {
		s.submitClaimRead(call)
	}
}

// finishRead returns true if the caller must start submitQueuedClaimReads.
func (q *claimReadQueue) finishRead() (needsDrain bool) {
	q.inFlightCount--
	needsDrain = len(q.calls) > 0 && !q.isDraining
	q.isDraining = q.isDraining || needsDrain
	return needsDrain
}

// submitQueuedClaimReads skips the calls that have ended meanwhile.
func (s *Service) submitQueuedClaimReads() {
	queue := &s.openReads.claimReads
	s.openReads.mutex.Lock()
	defer s.openReads.mutex.Unlock()
	for len(queue.calls) > 0 && queue.inFlightCount < maxClaimReadsInFlight {
		call := queue.calls[0]
		queue.calls[0], queue.calls = nil, queue.calls[1:]
		if !call.isOpen {
			s.release(call.held)
			continue
		}
		queue.inFlightCount++
		s.openReads.mutex.Unlock()
		s.submitClaimRead(call)
		s.openReads.mutex.Lock()
	}
	queue.isDraining = false
}
