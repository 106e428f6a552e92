package sim

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// crashSessionsWithFiles returns when the sessions, which own fileCount ephemeral files in all, have crashed.
func (s *simulation) crashSessionsWithFiles(fileCount int) {
	const filesPerSession, filesPerTransaction = 500, 100
	var owners []*client
	for firstIndex := 0; firstIndex < fileCount; firstIndex += filesPerTransaction {
		if firstIndex%filesPerSession == 0 {
			owners = append(owners, s.addClientWithSession(wire.DefaultSessionLease))
		}
		owner, request := owners[len(owners)-1], s.newPutRequest(filePaths[0])
		transaction := request.GetTransaction()
		transaction.Operations = nil
		for index := range filesPerTransaction {
			transaction.Operations = append(transaction.Operations, &wire.FileOperation{
				Kind: wire.FileOperation_PUT, Path: fmt.Sprint("/ephemeral/", firstIndex+index),
				EphemeralSessionId: owner.session.id,
			})
		}
		s.requireSuccess(owner.startSessionCall(request, progressTimeout, func(*operation) {}))
	}
	for _, owner := range owners {
		owner.crash()
	}
}

func (s *simulation) readUsage() *wire.Usage {
	request := &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}}
	return s.findPrimary().process.machine.Read(request, nil).GetUsage()
}

// One ephemeral file stands for 20 shards of a crashed worker. The gateways need three times as long for it as the
// voters, whose pace would therefore build a backlog in front of every client.
func runMassExpiryWithSlowGateways(s *simulation) {
	const fileCount, voterEventTime, gatewayEventTime = 2000, 120 * time.Microsecond, 360 * time.Microsecond
	chosen := newFleetSettings(0, 100)
	chosen.requestTime, chosen.bounds.ExpiryWorkPerEntry, chosen.bounds.WorkPerStep = 300*time.Microsecond, 32, 16
	s.startHealthyCell(chosen)
	s.clientEndpoints = s.addGateways(4)
	s.waitUntilHealthy()
	f := s.startFleet(workerInterval / 2)
	s.crashSessionsWithFiles(fileCount)
	for _, h := range s.hosts {
		h.eventApplyTime = voterEventTime
	}
	for _, h := range s.gateways {
		h.eventApplyTime = gatewayEventTime
	}
	for s.readUsage().FileCount >= fileCount {
		s.runFor(10 * time.Millisecond)
	}
	_, p99 := f.measure(fileCount * gatewayEventTime * 3 / 2)
	s.requireWithin(150*time.Millisecond, p99, "the p99 during the removal")
	s.requireTrue(s.readUsage().FileCount == 1, "the removal has used at least two thirds of the gateways' appliers")
	s.requireNever(stateJeopardy)
}

// Each slice has a slow commit, and a stall of the applier that makes it seem large, as on hosts with much steal. The
// locks need 300 budgets, as 60,000 shards do.
func runMassExpiryWithSlowVoters(s *simulation) {
	const sessionCount, locksPerSession = 15, 40
	chosen := newFleetSettings(0, referenceWorkerCount)
	chosen.writeLatency, chosen.applyLatency = 10*time.Millisecond, 15*time.Millisecond
	chosen.bounds.ExpiryWorkPerEntry, chosen.bounds.WorkPerStep = 8, 8
	s.startHealthyCell(chosen)
	var owners []*client
	for range sessionCount {
		owner := s.addClientWithSession(wire.DefaultSessionLease)
		for index := range locksPerSession {
			request := newAcquireRequest(owner.session.id, fmt.Sprint("/locks/", len(owners), "/", index), false)
			owner.startSessionCall(request, progressTimeout, func(*operation) {})
		}
		owners = append(owners, owner)
	}
	s.waitUntil("all locks are held", func() bool { return s.readUsage().LockClaimCount == sessionCount*locksPerSession })
	for _, owner := range owners {
		owner.crash()
	}
	s.runFor(maxTakeoverTime)
	heldCount := s.readUsage().LockClaimCount
	s.requireTrue(heldCount == 0, fmt.Sprintf("all locks are released, but %d are held", heldCount))
}
