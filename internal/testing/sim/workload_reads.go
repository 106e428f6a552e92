package sim

import (
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newGetRequest(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}}
}

func (w *workload) drawRead() *wire.Request {
	s := w.simulation
	if s.drawBool(0.5) {
		return newGetRequest(drawElement(s.random, filePaths[:]...))
	}
	path, sequencer := w.drawGrant()
	check := &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: &wire.CheckSequencer{Path: path, Sequencer: sequencer}}}
	return drawElement(s.random, check, check, check,
		&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: fileDirectory, Recursive: true}}},
		&wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: path}}},
		&wire.Request{Operation: &wire.Request_ListLocks{ListLocks: &wire.ListLocks{Path: lockDirectory}}},
		&wire.Request{Operation: &wire.Request_GetLockHistory{GetLockHistory: &wire.GetLockHistory{Path: path, PageSize: 1 + s.random.Uint32N(20)}}},
		&wire.Request{Operation: &wire.Request_GetSession{GetSession: &wire.GetSession{SessionId: w.drawSessionID()}}},
		&wire.Request{Operation: &wire.Request_ListAcls{ListAcls: &wire.ListAcls{}}})
}

// resumeWatch reads the watch history of the client's gateway, from its cursor or from an earlier one. It also reads
// the file history there.
func (w *workload) resumeWatch() {
	s := w.simulation
	if s.drawBool(0.3) {
		w.watchCursor = drawElement(s.random, s.model.history...).revision
	}
	// A gateway serves watches only while it is ready.
	if gateway := s.listAllHosts()[w.gatewayIndex]; gateway.isReady() {
		w.watchCursor = s.model.checkWatchHistory(gateway.process.machine, w.watchCursor, 1+s.random.IntN(16))
		if !gateway.hasLostData { // A read would report the damage.
			s.model.checkFileHistory(gateway.process.machine, w.caller)
		}
	}
}
