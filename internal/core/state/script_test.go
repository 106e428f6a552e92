package state

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var checksumPattern = regexp.MustCompile(`checksum:\d+ `)

// TestScripts runs testdata/scripts; -rewrite updates their expected output. Each script runs on two
// machines, one of which is reopened after every step. The input is one request a line, in the
// Protocol Buffers text format. The commands are:
//
//	apply [advance=DURATION] [extend] [as=PRINCIPAL] [operator]    one entry
//	read [as=PRINCIPAL] [operator]
//	restore floor=N
//	position
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		t.Helper()
		running, reopened := newHarness(t, 0), newHarness(t, 0)
		datadriven.RunTest(t, path, func(t *testing.T, step *datadriven.TestData) string {
			t.Helper()
			actual := runScriptStep(t, running, step)
			reopened.reopen()
			require.Equal(t, actual, runScriptStep(t, reopened, step), step.Pos)
			require.Equal(t, running.getDigest(), reopened.getDigest(), step.Pos)
			return checksumPattern.ReplaceAllString(strings.Join(actual, "\n"), "")
		})
	})
}

func runScriptStep(t *testing.T, h *harness, step *datadriven.TestData) (lines []string) {
	t.Helper()
	var caller *logwire.Caller
	if step.HasArg("as") {
		caller = &logwire.Caller{Operator: step.HasArg("operator")}
		step.ScanArgs(t, "as", &caller.Principal)
	}
	var requests []*wire.Request
	for line := range strings.Lines(step.Input) {
		requests = append(requests, new(wire.Request))
		require.NoError(t, prototext.Unmarshal([]byte(line), requests[len(requests)-1]), step.Pos)
	}
	var responses []*wire.Response
	h.events = nil
	switch step.Cmd {
	case "apply":
		entry := newLogEntry(caller, requests...)
		var advance, outage time.Duration
		step.MaybeScanArgs(t, "outage", &outage)
		entry.OutageMs = uint32(outage.Milliseconds())
		step.MaybeScanArgs(t, "advance", &advance)
		entry.ClockAdvanceNs, entry.ExtendLeases = int64(advance), step.HasArg("extend")
		responses = h.applyLogEntry(entry)
	case "read":
		for _, request := range requests {
			responses = append(responses, h.Read(request, caller))
		}
	case "restore":
		initialize := new(logwire.Initialize)
		step.ScanArgs(t, "floor", &initialize.Floor)
		require.NoError(t, PrepareRestore(h.store))
		h.reopen()
		h.applyLogEntry(&logwire.Entry{Initialize: initialize})
	case "position":
		return []string{fmt.Sprintf("clock=%v needs_clock=%v", h.Position().LeaseClock, h.Position().NeedsClock)}
	default:
		step.Fatalf(t, "unknown command %q", step.Cmd)
	}
	for _, response := range responses {
		lines = append(lines, strings.TrimSpace("response "+formatMessage(response)))
	}
	for _, event := range h.events {
		lines = append(lines, "event "+formatMessage(event))
	}
	return lines
}
