package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	statePastFileRead     = "read a replaced version of a file"
	statePastFileDenied   = "denied a replaced version of a file"
	statePastPointEvicted = "found a past revision evicted"
)

// fileTimeline holds the permanent files and the access rules after each command that has changed them.
type fileTimeline struct {
	steps []modelState
	// hasDamagedFile says that a replica may have replaced a content that it could not read.
	hasDamagedFile bool
	// random is separate from that of the simulation, so that the checks change no run.
	random *rand.Rand
}

func (m *model) recordTimelineStep() {
	step := modelState{revision: m.revision, files: maps.Clone(m.files), rules: slices.Clone(m.rules)}
	maps.DeleteFunc(step.files, func(_ string, file *wire.File) bool { return file.Info.EphemeralSessionId != 0 })
	m.timeline.steps = append(m.timeline.steps, step)
}

// startTimeline takes the format after the current entry, whose commands it precedes. The history begins with format 6.
func (m *model) startTimeline(format uint32) {
	if t := &m.timeline; t.random == nil && format >= wire.StateFormat6 {
		t.steps, t.random = nil, rand.New(rand.NewPCG(m.revision, 0))
		m.recordTimelineStep()
	}
}

// findStep returns the index of the last step up to revision.
func (t *fileTimeline) findStep(revision uint64) int {
	isLater := func(step modelState) bool { return step.revision > revision }
	if index := slices.IndexFunc(t.steps, isLater); index >= 0 {
		return max(index-1, 0)
	}
	return len(t.steps) - 1
}

// checkFileHistory reads a file, a listing and the changes of machine at one of its past revisions.
func (m *model) checkFileHistory(machine *state.Machine, caller *logwire.Caller) {
	t, position := &m.timeline, machine.Position()
	if position.Format < wire.StateFormat6 {
		return
	}
	newest := t.findStep(position.Revision)
	revision := t.steps[newest-t.random.IntN(1+t.random.IntN(newest+1))].revision
	if revision == 0 || revision > position.Revision {
		return
	}
	past, at, path := t.steps[t.findStep(revision)], wire.NewRevisionPoint(revision), drawElement(t.random, filePaths[:]...)
	read := &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path, At: at}}}
	expected, isReplaced := newRejection(wire.Code_NOT_FOUND), past.files[path] != t.steps[newest].files[path]
	if file := past.files[path]; file != nil {
		expected = &wire.Response{Result: &wire.Response_File{File: file}}
	}
	isAdministrator := machine.IsPermitted(caller, path, wire.PermissionAdmin)
	if !isAdministrator && (!machine.IsPermitted(caller, path, wire.PermissionRead) ||
		expected.Error == nil && isReplaced && !t.wasReadable(caller, path, past.files[path])) {
		expected = newRejection(wire.Code_PERMISSION_DENIED)
	}
	if m.checkPastRead(machine, read, caller, revision, expected) && isReplaced && past.files[path] != nil {
		if expected.Error == nil {
			m.simulation.countState(statePastFileRead)
		} else {
			m.simulation.countState(statePastFileDenied)
		}
	}

	list := &wire.ListDirectory{Path: fileDirectory, Recursive: true, At: at}
	m.checkPastRead(machine, &wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: list}}, nil, revision,
		&wire.Response{Result: &wire.Response_Directory{Directory: past.listFilesRecursively(fileDirectory)}})

	changes := &wire.ChangeList{FromRevision: position.Revision, ToRevision: revision}
	for _, path := range filePaths {
		if from, to := t.steps[newest].files[path], past.files[path]; from != to {
			changes.Changes = append(changes.Changes, &wire.FileChange{Path: path, From: from.GetInfo(), To: to.GetInfo()})
		}
	}
	compare := &wire.ListChanges{Path: fileDirectory, Recursive: true, From: wire.NewRevisionPoint(position.Revision), To: at}
	m.checkPastRead(machine, &wire.Request{Operation: &wire.Request_ListChanges{ListChanges: compare}}, nil, revision,
		&wire.Response{Result: &wire.Response_Changes{Changes: changes}})
}

// wasReadable reports whether caller had the read permission at some time while file was current.
func (t *fileTimeline) wasReadable(caller *logwire.Caller, path string, file *wire.File) bool {
	return slices.ContainsFunc(t.steps, func(step modelState) bool {
		return step.files[path] == file && step.rules.hasPermission(caller, path, wire.PermissionRead)
	})
}

// checkPastRead reports whether revision is retained. Only a lowered bound may have evicted it.
func (m *model) checkPastRead(
	machine *state.Machine, request *wire.Request, caller *logwire.Caller, revision uint64, expected *wire.Response,
) bool {
	s, actual := m.simulation, machine.Read(request, caller)
	if actual.Error.GetCode() == wire.Code_HISTORY_COMPACTED && s.bounds.FileHistoryBytes != 0 &&
		revision < actual.Error.OldestRevision && actual.Error.OldestRevision <= actual.Revision {
		s.countState(statePastPointEvicted)
		return false
	}
	if m.timeline.hasDamagedFile && strings.Contains(actual.Error.GetMessage(), "was damaged before it was replaced") {
		return false
	}
	expected.Revision = revision
	if expected.Error.GetCode() == wire.Code_PERMISSION_DENIED {
		expected.Revision = actual.Revision
	}
	if !isSameResult(actual, expected) {
		s.failf("incorrect past read", "%v of caller %v returned %v, expected %v", request, caller, actual, expected)
	}
	return true
}

// checkRestoredFileHistory restores a copy of the final state, and checks the past revisions of the new cell.
func (s *simulation) checkRestoredFileHistory() {
	const checkCount = 8
	store, previous := s.log.referenceStore.Clone(), s.log.reference.Position()
	s.requireNoError(state.PrepareRestore(store))
	restored, err := state.Open(store)
	s.requireNoError(err)
	restored.SetSimulationBounds(s.bounds)
	first := &logwire.Initialize{Floor: previous.MaxCounter + checkCount, StateFormat: previous.Format}
	_, err = restored.Apply([]state.Entry{{Index: 1, Term: 1, Body: &logwire.Entry{Initialize: first}}}, 0)
	s.requireNoError(err)
	for range checkCount {
		s.model.checkFileHistory(restored, nil)
	}
}
