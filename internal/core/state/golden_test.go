package state

import (
	"fmt"
	"hash"
	"hash/fnv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	goldenEntryCount     = 1500
	entriesPerGoldenLine = 500
)

// TestGoldenChecksums replays seeded logs and compares the results with those of release 65b3af6, which wrote
// testdata/golden_checksums. Each line has three running hashes:
//
//	checksums  Position.Checksum after every entry. It must never change for a released state format.
//	outputs    the responses and events of every entry, without the texts of errors
//	reads      the answers to reads between the entries, and the planner's views
//
// -rewrite adds the lines of a new case, or accepts an intended change of the last two columns.
func TestGoldenChecksums(t *testing.T) {
	t.Parallel()
	succeededOperations := map[string]bool{}
	datadriven.RunTest(t, "testdata/golden_checksums", func(t *testing.T, step *datadriven.TestData) string {
		t.Helper()
		var seed uint64
		var formats []int
		step.ScanArgs(t, "seed", &seed)
		step.ScanArgs(t, "formats", &formats)
		testBounds := txn.DefaultBounds
		if step.HasArg("small-bounds") {
			testBounds = smallBounds
			testBounds.MaxClaimsPerSession, testBounds.AnswersClosesAtOnce = 8, false
		}
		replay := goldenReplay{
			log:       newSeededLog(openHarness(t, kv.NewMemoryStore(), testBounds), seed),
			checksums: fnv.New64a(), outputs: fnv.New64a(), reads: fnv.New64a(), succeeded: succeededOperations,
		}
		return replay.run(formats)
	})
	require.Len(t, succeededOperations, seededOperationCount, "a mutation or a read has never succeeded")
}

type goldenReplay struct {
	log                       *seededLog
	checksums, outputs, reads hash.Hash64
	// succeeded holds the types of the operations that have had a response without an error.
	succeeded map[string]bool
}

// run spends an equal number of entries in each of formats.
func (r *goldenReplay) run(formats []int) string {
	var lines strings.Builder
	h := r.log.harness
	for index := range goldenEntryCount {
		entry := r.log.drawEntry(uint32(formats[index*len(formats)/goldenEntryCount]))
		output := h.applyLogEntries(entry)
		fmt.Fprint(r.checksums, output.Checksums)
		fmt.Fprint(r.outputs, output.Position.NeedsClock, output.Position.HasDueWork)
		for _, result := range output.Results {
			r.hashResponse(r.outputs, r.log.requests[result.Token].Request, result.Response)
		}
		for _, event := range output.Events.NewMessages() {
			hashMessage(r.outputs, event)
		}
		r.log.recordOutput(output)
		for _, read := range r.log.drawReads() {
			r.hashResponse(r.reads, read, h.Read(read, r.log.drawCaller()))
		}
		r.hashViews()
		if (index+1)%entriesPerGoldenLine == 0 {
			require.NoError(h.t, h.VerifyRecords(ignoreRecord))
			fmt.Fprintf(&lines, "entries=%d checksums=%016x outputs=%016x reads=%016x\n",
				index+1, r.checksums.Sum64(), r.outputs.Sum64(), r.reads.Sum64())
		}
	}
	return lines.String()
}

func (r *goldenReplay) hashResponse(destination hash.Hash64, request *wire.Request, response *wire.Response) {
	if response.Error == nil {
		r.succeeded[fmt.Sprintf("%T", request.Operation)] = true
	} else {
		response.Error.Message = ""
	}
	hashMessage(destination, response)
}

func (r *goldenReplay) hashViews() {
	for _, path := range seededGroupPaths {
		view, shards := r.log.readGroupView(path)
		fmt.Fprint(r.reads, view.Epoch, view.FreeClaimCount, view.GroupTimes)
		for _, w := range view.Workers {
			fmt.Fprint(r.reads, w.SessionID, w.ClaimCount, w.FreeClaimCount, w.IsCordoned, w.IsFailing,
				w.IsInCrashBackoff)
		}
		for _, shard := range shards {
			fmt.Fprint(r.reads, shard.Owner, shard.Successor, shard.HasExternalClaim, shard.Failure.RetryAt)
		}
	}
}

func hashMessage(destination hash.Hash64, message proto.Message) {
	_, _ = destination.Write(wire.AppendMessage(nil, message.(wire.Message)))
}
