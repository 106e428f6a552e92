package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The replies to the reads of a lagging backup's client are over twice what a peer connection may queue.
func runLargeRelayedReads(s *simulation) {
	const readCount = 600
	s.startHealthyCell(newFleetSettings(32<<20/packetBytes, referenceWorkerCount))
	writer, put := s.addClientWithSession(wire.DefaultSessionLease), s.newPutRequest(filePaths[1])
	put.GetTransaction().Operations[0].Content = make([]byte, wire.MaxFileSizeBytes)
	s.requireSuccess(writer.startSessionCall(put, progressTimeout, func(*operation) {}))

	primary, backup := s.findPrimary(), s.hosts[0]
	if backup == primary {
		backup = s.hosts[1]
	}
	resumeApplier := s.pause(&backup.applier)
	s.stopWhen("the backup lags", backup.getEngine().core.IsLagging)
	reader, completedCount := s.addClient(), 0
	reader.endpoints = []*host{backup}
	for range readCount {
		reader.startCall(newGetRequest(filePaths[1]), unlimitedTimeout, func(*operation) { completedCount++ })
	}
	s.runFor(time.Second)
	s.requireTrue(completedCount > 0 && completedCount < readCount, "the reads are being relayed")
	resumeApplier()
	s.runFor(time.Second)
	s.requireTrue(!backup.getEngine().core.IsLagging(), "the backup catches up meanwhile")
	s.runFor(5 * time.Second)
	s.requireTrue(completedCount == readCount, "the reads complete at about the rate of the link")
	s.requireTrue(s.findPrimary() == primary, "there is no election")
}
