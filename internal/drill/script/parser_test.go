package script

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/rookline/lockcell/drills"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// parseText reads "; " as a line break.
func parseText(text string, overrides map[string]string) (*Script, error) {
	return Parse("test.drill", strings.NewReader(strings.ReplaceAll(text, "; ", "\n")), overrides)
}

func parseCommands(t *testing.T, text string, overrides map[string]string) (commands []any) {
	t.Helper()
	parsed, err := parseText(text, overrides)
	require.NoError(t, err)
	for step := range parsed.AllSteps() {
		if _, isBlock := step.Command.(Repeat); !isBlock {
			commands = append(commands, step.Command)
		}
	}
	return commands
}

func newRange(minMs, maxMs int) DurationRange {
	return DurationRange{time.Duration(minMs) * time.Millisecond, time.Duration(maxMs) * time.Millisecond}
}

func TestParseCommand(t *testing.T) {
	primary := []Target{TargetPrimary}
	for text, expected := range map[string]any{
		"stopnode primary":                      StopNode{primary, StopKill},
		"stopnode r2,backup mode=silent":        StopNode{[]Target{"r2", TargetBackup}, StopSilent},
		"stopnode any; revivenode":              ReviveNode{nil, DiskKeep},
		"stopnode r1,r2; revivenode R2":         ReviveNode{[]Target{"r2"}, DiskKeep},
		"pausenode all; resumenode r1 ,last":    ResumeNode{[]Target{"r1", TargetLast}},
		"removenode r3; addnode r3":             AddNode{[]Target{"r3"}},
		"partition r1, r2":                      Partition{Links{[]Target{"r1", "r2"}, true, true, false}},
		"stopnode primary mode = term":          StopNode{primary, StopTerm},
		"if a!=b, c; wait 2s; endif":            Wait{newRange(2000, 2000)},
		"wait 500MS .. 1m1.5s":                  Wait{newRange(500, 61500)},
		"wait 0..1s":                            Wait{newRange(0, 1000)},
		"stopnode r1; revivenode all disk=old":  ReviveNode{[]Target{TargetAll}, DiskOld},
		"pausenode primary":                     PauseNode{Targets: primary},
		"pausenode primary 10..20":              PauseNode{primary, newRange(10, 20)},
		"partition primary":                     Partition{Links{primary, true, true, false}},
		"partition primary oneway=in":           Partition{Links{primary, true, false, false}},
		"partition primary oneway=true":         Partition{Links{primary, false, true, false}},
		"partition primary clients=cut":         Partition{Links{primary, true, true, true}},
		"degradelink primary bandwidth=2":       DegradeLink{Links: Links{primary, true, true, false}, BytesPerSecond: 2048},
		"delayzones z1 East 5..9":               DelayZones{[2]string{"z1", "east"}, newRange(5, 9)},
		"limitlink primary packets=7":           LimitLink{primary, 0, 7},
		"limitdisk primary bytes=7 syncs=2":     LimitDisk{primary, 7, 2},
		"slownode zone 30":                      SlowNode{[]Target{TargetZone}, 30, 100 * time.Millisecond},
		"stopnode zone; revivenode; revivenode": ReviveNode{nil, DiskKeep},
		"waithealthy timeout=5":                 WaitHealthy{5 * time.Millisecond},
		"spawn read 1; disconnectworkers all":   FaultWorkers{Kind: workload.FaultDisconnect, Count: workload.AllWorkers},
		"spawn shards 2; resizeshards 8":        ChangeGroups{workload.GroupChange{ShardCount: 8}},
		"spawn shards 2; stopshardworkers 1":    ChangeGroups{workload.GroupChange{CrashCount: 1}},

		"spawn shards 2; replaceshardworkers 2s first=stop": ChangeGroups{workload.GroupChange{ReplacementDuration: 2 * time.Second, StopsFirst: true}},

		"spawn read 1; pauseworkers 1 7": FaultWorkers{workload.FaultPause, 1, newRange(7, 7), false},
		"spawn Command 2 restart=1s":     RunCommand{2, true, time.Second, time.Minute},
		"wait 5 # comment":               Wait{newRange(5, 5)},
		"set n 10; wait ${2+n*7/2-1}":    Wait{newRange(36, 36)},
		"set n 10; wait ${ N * 2 }":      Wait{newRange(20, 20)},
	} {
		commands := parseCommands(t, "startnodes 5; "+text, nil)
		require.Equal(t, expected, commands[len(commands)-1], text)
	}
}

func TestSavedFormsGiveTheSameCommands(t *testing.T) {
	const clean = "startnodes 3\nrepeat 2\n  stopnode primary mode=term\n  do createfile 15\n  revivenode\nendrepeat\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, text := range []string{
		"\ufeff" + clean, utf16, strings.ToUpper(clean), strings.TrimSpace(clean), strings.ReplaceAll(clean, " ", "\t"),
		strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"), strings.ReplaceAll(clean, "\n", " \n\n"),
	} {
		require.Equal(t, parseCommands(t, clean, nil), parseCommands(t, text, nil), "%q", text)
	}
}

func TestOverrideSelectsBranch(t *testing.T) {
	const text = "set fault kill choices=none,kill,term; startnodes 3; if ${fault} == kill,term; stopnode any mode=${fault}; else; heal; endif"
	require.Equal(t, StopNode{[]Target{TargetAny}, StopKill}, parseCommands(t, text, nil)[1])
	require.Equal(t, StopNode{[]Target{TargetAny}, StopTerm}, parseCommands(t, text, map[string]string{"FAULT": "Term"})[1])
	require.Equal(t, Heal{}, parseCommands(t, text, map[string]string{"fault": "none"})[1])

	_, err := parseText(text, map[string]string{"fault": "kil"})
	require.EqualError(t, err, `test.drill:1: variable fault is "kil", expected one of none, kill, term`)
	_, err = parseText(text, map[string]string{"falt": "none"})
	require.ErrorContains(t, err, `has no variable "falt"`)
}

func TestExpectationTakesDurationForMilliseconds(t *testing.T) {
	parsed, err := parseText("wait 1; expect takeover_ms.max<=14s", nil)
	require.NoError(t, err)
	expected := history.Expectation{Metric: "takeover_ms.max", Operator: "<=", Value: 14000}
	require.Equal(t, []Expectation{{2, expected}}, parsed.Expectations)
}

func TestExpectationTakesMultipleOfMetric(t *testing.T) {
	parsed, err := parseText("wait 1; expect a_ms>=0.9*b_ms; expect a < 2 * b", nil)
	require.NoError(t, err)
	require.Equal(t, "wait 1\nexpect a_ms >= 0.9 * b_ms\nexpect a < 2 * b\n", parsed.Format())
}

func TestSettings(t *testing.T) {
	parsed, err := parseText("set tls true; set serve.master-lease 9ms; wait 1", map[string]string{"worker_processes": "3"})
	require.NoError(t, err)
	require.Equal(t, Settings{UsesTLS: true, WorkerProcessCount: 3, ServeOptions: map[string]string{"master-lease": "9ms"}}, parsed.Settings)
}

func TestErrorNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"# nothing":                                         ": the script has no steps",
		"wait 1; stopnodes any":                             `:2: unknown step "stopnodes"`,
		"startnodes":                                        ":1: N is missing",
		"startnodes 0":                                      `:1: N is "0", expected an integer between 1 and 255`,
		"startnodes 3 4":                                    `:1: unexpected argument "4"`,
		"startnodes 3; startnodes 3":                        ":2: the cell is already started",
		"startnodes 3; stopnode leader":                     `:2: TARGET is "leader"`,
		"startnodes 3; stopnode r4":                         ":2: replica r4 does not exist",
		"startnodes 3; stopnode any mod=kill":               ":2: unknown option mod",
		"startnodes 3; stopnode any mode=kill mode=term":    ":2: option mode is given twice",
		"startnodes 3; partition primary,primary":           `:2: TARGET is "primary,primary"`,
		"startnodes 3; degradelink any":                     ":2: at least one of delay",
		"startnodes 3; limitlink any":                       ":2: at least one of bytes and packets",
		"startnodes 3; limitlink any bytes=0":               `:2: bytes is "0"`,
		"startnodes 3; limitdisk any packets=1":             ":2: unknown option packets",
		"startnodes 3; slownode any 100":                    `:2: PERCENT is "100"`,
		"startnodes 3; slownode any 50 period=1":            `:2: period is "1", expected at least 10ms`,
		"startnodes 3; slownode gateway 50":                 ":2: the step needs 1 gateway-only members",
		"startnodes 3; delayzones z1 20":                    ":2: MS is missing",
		"startnodes 3; delayzones z1 z2 0":                  `:2: MS is "0"`,
		"delayzones z1 z2 1":                                ":1: a startnodes step must precede",
		"startnodes 3; stopnode zone,r1":                    `:2: TARGET is "zone", expected one member`,
		"startnodes 3; pausenode zone":                      ":2: the target zone needs MS",
		"startnodes 3; partition zone clients=keep":         ":2: option clients does not apply",
		"startnodes 3; revivenode":                          ":2: no replica is stopped",
		"startnodes 3; revivenode all disk=corrupt":         ":2: no replica is stopped",
		"startnodes 3; resumenode":                          ":2: no replica is paused",
		"startnodes 3; addnode":                             ":2: no replica is removed",
		"startnodes 3; repeat 9; stopnode any; endrepeat":   ":3: the step needs 1 running replicas, but 0 of 3 are running (in iteration 4)",
		"startnodes 3; choose; stopnode any; or; endchoose": ":2: branches 1 and 2 must end with the same",
		"startnodes 1; stopnode backup":                     ":2: a cell of one replica has no backup",
		"startnodes 3; do delete 1":                         `:2: unknown task "delete"`,
		"startnodes 3; do read 1 pin=x":                     `:2: pin is "x"`,
		"startnodes 3; spawn read 1; join; stopworkers 1":   ":4: no task is running",
		"startnodes 3; startstandbys 2; promote":            ":3: the cell has 2 standby members, expected 3 or 5",
		"startnodes 3; startstandbys 3; promote; promote":   ":4: the standby members are already promoted",
		"startnodes 3; startstandbys 1; stopnode s2":        ":3: member s2 does not exist",
		"startnodes 3; partition standbys":                  ":2: the target standbys needs",
		"stopnode any":                                      ":1: a startnodes step must precede",
		"do read 1; startnodes 3":                           ":1: this step precedes startnodes at line 2",
		"wait 1.5":                                          `:1: MS is "1.5"`,
		"wait -1s":                                          `:1: MS is "-1s"`,
		"wait 1..2s":                                        `:1: MS is "1..2s", expected MIN..MAX with a unit on both`,
		"expect a_ms < 1s * b_ms":                           `:1: VALUE is "1s"`,
		"expect a < 2 *":                                    ":1: the second METRIC is missing",
		"repeat 2 until=ready; endrepeat":                   `:1: until is "ready"`,
		"repeat 2 until=healthy; endrepeat":                 ":1: a startnodes step must precede",
		"startnodes 1; do read 1 rate=max":                  ":2: rate=max needs duration",
		"startnodes 1; spawn read 1 rate=200%":              ":2: a rate in percent needs an earlier step",
		"startnodes 1; spawn fleet 1 rate=max":              `:2: option rate="max"`,
		"expect failovers = 1":                              `:1: the operator is "="`,
		"expect failovers < 1s":                             `:1: VALUE is "1s"`,
		"startnodes 3; stopnode r1; revivenode r2":          ":3: replica r2 is not stopped",
		"startnodes 3; stopnode any; revivenode r1,r2":      ":3: the step needs 2 stopped replicas",
		"startnodes 3; stopnode any; revivenode primary":    `:3: TARGET is "primary"`,
		"wait 9..1":                         `:1: MS is "9..1"`,
		"wait ${x}":                         `:1: ${x}: variable "x" is not set`,
		"wait ${1/0}":                       ":1: ${1/0}: division by zero",
		"wait ${x":                          ":1: ${x: the closing brace is missing",
		"wait 1; repeat 2; wait 1":          `:2: "repeat 2" has no matching endrepeat`,
		"repeat 2; endif":                   ":2: endif has no matching if",
		"repeat 2; set a 1; endrepeat":      ":2: set is evaluated once",
		"if a == b; wait x; endif":          `:2: MS is "x"`,
		"stoptimer t":                       `:1: timer "t" is not running`,
		"repeat 2; starttimer t; endrepeat": `:2: timer "t" is already running`,
		"expect failovers => 1":             `:1: the operator is "=>"`,
		"expect failovers > nan":            `:1: VALUE is "nan"`,
		"set tls yes":                       `:1: tls is "yes"`,
		strings.Repeat("choose; ", 100):     ":17: blocks are nested more than 16 deep",
		"wait " + strings.Repeat("1", 2000): ":1: the line exceeds",
		strings.Repeat("wait 1; ", 200_000): ": the file exceeds",
	} {
		_, err := parseText(text, nil)
		require.ErrorContains(t, err, "test.drill"+expected)
	}
}

func TestValidationDoesNotUnrollLongLoops(t *testing.T) {
	_, err := parseText("startnodes 3; repeat 1000000000; repeat 1000000000; stopnode any; revivenode; endrepeat; endrepeat", nil)
	require.NoError(t, err)
}

func TestFormatResolvesVariablesAndKeepsBlocks(t *testing.T) {
	parsed, err := parseText("set n 2; expect failovers >= ${n}; repeat ${n} # twice; choose; wait 1; or; endchoose; endrepeat; if a == b; heal; endif", nil)
	require.NoError(t, err)
	require.Equal(t, "repeat 2\n  choose\n    wait 1\n  or\n  endchoose\nendrepeat\nexpect failovers >= 2\n", parsed.Format())
}

func FuzzParse(f *testing.F) {
	for _, name := range drills.ListNames() {
		source, err := drills.Read(name)
		require.NoError(f, err)
		f.Add(string(source))
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse("test.drill", strings.NewReader(text), nil)
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), "test.drill:"), err)
			return
		}
		previousLine := 0
		for step := range parsed.AllSteps() {
			require.Greater(t, step.Line, previousLine)
			require.NotNil(t, step.Command)
			previousLine = step.Line
		}
	})
}
