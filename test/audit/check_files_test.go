package audit

import (
	"maps"
	"slices"
	"sort"
	"strings"
)

// fileVersion is the state of a path from the revision of its event on.
type fileVersion struct {
	file
	event event
}

// findFile returns the version of path at revision, which is empty if the file is absent.
func (c *checker) findFile(path string, revision uint64) *file {
	versions := c.files[path]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].event.Revision > revision }); count > 0 {
		return &versions[count-1].file
	}
	return &file{Path: path}
}

// replayFiles builds every version of every file. Events have no content, so each requested revision
// takes it from the write that caused it.
func (c *checker) replayFiles() {
	unexplained := map[uint64]bool{}
	for _, e := range c.events {
		if e.Session == 0 {
			c.applyFileEvent(e)
			if e.Cause == "requested" {
				unexplained[e.Revision] = true
			}
		}
	}
	for _, r := range c.requests {
		if r.Kind != kindWrite || r.Outcome != outcomeOK {
			continue
		}
		if !unexplained[r.Revision] || !c.hasMatchingEvents(r, r.Revision) {
			c.reportViolation(ruleDurability, "the revision belongs to another request, with events %v: %s", c.getEvents(r.Revision-1, r.Revision), r)
			continue
		}
		delete(unexplained, r.Revision)
		c.applyContent(r, r.Revision)
	}
	c.matchUnknownWrites(slices.Sorted(maps.Keys(unexplained)))
}

func (c *checker) applyFileEvent(e event) {
	previous, next := c.findFile(e.Path, e.Revision), file{Path: e.Path}
	if (previous.ModifyRevision == 0) != (e.Type == "file_created") {
		c.reportViolation(ruleWatches, "event %v follows version %v", e, *previous)
	}
	switch e.Type {
	case "file_created":
		next.CreateRevision, next.ModifyRevision = e.Revision, e.Revision
	case "file_modified":
		next.CreateRevision, next.ModifyRevision = previous.CreateRevision, e.Revision
	}
	c.files[e.Path] = append(c.files[e.Path], fileVersion{next, e})
}

// hasMatchingEvents reports whether revision consists of exactly the changes of write.
func (c *checker) hasMatchingEvents(write *record, revision uint64) bool {
	return slices.EqualFunc(write.Changes, c.getEvents(revision-1, revision), func(expected change, e event) bool {
		return expected.Path == e.Path && expected.isDelete() == (e.Type == "file_deleted")
	})
}

func (c *checker) applyContent(write *record, revision uint64) {
	for _, put := range write.Changes {
		if version := c.findFile(put.Path, revision); !put.isDelete() {
			version.setContent(put.buildContent())
			if put.IsEphemeral {
				version.Owner = write.Session
			}
		}
	}
}

// matchUnknownWrites assigns each revision a different write with an unknown outcome, by maximum
// bipartite matching.
func (c *checker) matchUnknownWrites(revisions []uint64) {
	candidates := c.findCandidates(revisions)
	assigned := map[*record]uint64{}
	var assignWrite func(revision uint64, visited map[*record]bool) bool
	assignWrite = func(revision uint64, visited map[*record]bool) bool {
		for _, write := range candidates[revision] {
			if visited[write] {
				continue
			}
			if visited[write] = true; assigned[write] == 0 || assignWrite(assigned[write], visited) {
				assigned[write] = revision
				return true
			}
		}
		return false
	}
	for _, revision := range revisions {
		if !assignWrite(revision, map[*record]bool{}) {
			c.reportViolation(ruleAtMostOnce, "no request explains the events %v", c.getEvents(revision-1, revision))
		}
	}
	for write, revision := range assigned {
		c.applyContent(write, revision)
	}
}

// findCandidates returns the writes with an unknown outcome that agree with the events, the time, the
// preceding state and the observed content of each revision.
func (c *checker) findCandidates(revisions []uint64) map[uint64][]*record {
	writesByPath, observedChecksums := map[string][]*record{}, map[file]uint64{}
	for _, r := range c.requests {
		if r.Kind == kindWrite && r.Outcome == outcomeUnknown {
			writesByPath[r.Changes[0].Path] = append(writesByPath[r.Changes[0].Path], r)
		}
		for _, f := range r.Files {
			observedChecksums[file{Path: f.Path, ModifyRevision: f.ModifyRevision}] = f.Checksum
		}
	}
	candidates := map[uint64][]*record{}
	for _, revision := range revisions {
		contradictsRead := func(put change) bool {
			version := file{Path: put.Path, ModifyRevision: revision}
			checksum, isObserved := observedChecksums[version]
			version.setContent(put.buildContent())
			return isObserved && checksum != version.Checksum
		}
		for _, write := range slices.Backward(writesByPath[c.getEvents(revision-1, revision)[0].Path]) {
			if c.canCause(write, revision) && c.hasMatchingEvents(write, revision) && c.evaluateWrite(write, revision-1) == "" &&
				!slices.ContainsFunc(write.Changes, contradictsRead) {
				candidates[revision] = append(candidates[revision], write)
			}
		}
	}
	return candidates
}

// evaluateWrite returns the error code of write in the state at revision, or "".
func (c *checker) evaluateWrite(write *record, revision uint64) string {
	for _, required := range write.Conditions {
		switch current := c.findFile(required.Path, revision).ModifyRevision; {
		case required.Type == "sequencer" && !c.isCurrentGrant(required.Path, required.Sequencer, revision, revision):
			return "stale_sequencer"
		case required.Type == "revision" && current != required.Revision,
			required.Type == "absent" && current != 0, required.Type == "exists" && current == 0:
			return "revision_mismatch"
		}
	}
	for _, next := range write.Changes {
		if next.isDelete() && c.findFile(next.Path, revision).ModifyRevision == 0 {
			return "not_found"
		}
	}
	return ""
}

func (c *checker) checkFileReplies() {
	paths := slices.Sorted(maps.Keys(c.files))
	for _, r := range c.requests {
		if !r.isDefinite() {
			continue
		}
		switch r.Kind {
		case kindWrite:
			c.checkWrite(r)
		case kindGet:
			current := c.findFile(r.Path, r.Revision).ModifyRevision
			if (current == 0) != (r.Code == "not_found") || current != 0 && (r.Code != "" || r.IsNotModified != (current == r.CachedRevision)) {
				c.reportViolation(ruleReplies, "the modify revision is %d: %s", current, r)
			}
		case kindList:
			c.checkListing(r, paths)
		}
		for _, actual := range r.Files {
			expected := *c.findFile(actual.Path, r.Revision)
			if r.Kind == kindGet && r.Protocol == "http" {
				expected.CreateRevision, expected.Owner = 0, 0
			}
			if actual != expected {
				c.reportViolation(ruleReplies, "record %s has file %+v, expected %+v", r.ID, actual, expected)
			}
		}
	}
}

func (c *checker) checkWrite(r *record) {
	revision := r.Revision
	if r.Outcome == outcomeOK {
		revision--
	}
	switch expected := c.evaluateWrite(r, revision); {
	case expected == r.Code, r.Code == "session_expired" && r.Session != 0:
	case r.Code == "stale_sequencer" && slices.ContainsFunc(r.Conditions, func(fence condition) bool { return c.mayHaveEnded(fence.Sequencer, r.End) }):
	case expected == "stale_sequencer":
		c.reportViolation(ruleFencing, "%s", r)
	default:
		c.reportViolation(ruleReplies, "expected code %q: %s", expected, r)
	}
}

func (c *checker) checkListing(r *record, sortedPaths []string) {
	var expected []string
	prefix := strings.TrimSuffix(r.Path, "/") + "/"
	for _, path := range sortedPaths[sort.SearchStrings(sortedPaths, prefix):] {
		if !strings.HasPrefix(path, prefix) {
			break
		}
		if c.findFile(path, r.Revision).ModifyRevision != 0 {
			expected = append(expected, path)
		}
	}
	if r.HasNextPage {
		expected = expected[:min(len(expected), r.PageSize)]
	}
	if r.Code != "" || !slices.EqualFunc(r.Files, expected, func(f file, path string) bool { return f.Path == path }) {
		c.reportViolation(ruleReplies, "the listing has %d files, expected %d: %s", len(r.Files), len(expected), r)
	}
}
