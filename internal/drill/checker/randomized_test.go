package checker

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	seedCount        = flag.Uint64("seeds", 300, "number of seeds of each randomized test")
	historyDirectory = flag.String("history-dir", "", "existing directory in which BenchmarkCheck keeps its last history")
)

func newSmallConfig(seed uint64) generatorConfig {
	random := rand.New(rand.NewPCG(seed, 1))
	drawRate := func(maximum float64) float64 { return float64(random.IntN(3)) / 2 * maximum }
	return generatorConfig{
		seed: seed, operationCount: 600, fileCount: 1 + random.IntN(4), lockCount: 1 + random.IntN(3), sessionCount: 2 + random.IntN(5),
		period: 10 * time.Millisecond, maxDelay: time.Duration(1+random.IntN(40)) * time.Millisecond,
		unknownRate: drawRate(1) * drawRate(0.2), crashRate: drawRate(0.03), sharedRate: drawRate(1) * drawRate(0.8), hedgeRate: drawRate(0.2),
	}
}

func generateSteps(config generatorConfig) (steps []step) {
	generateHistory(config, func(record *history.Record) { steps = append(steps, step(*record)) })
	return steps
}

// checkGeneratedSteps spreads steps over two files, by worker.
func checkGeneratedSteps(t *testing.T, directory string, steps []step, options Options) *Result {
	t.Helper()
	run := newRun()
	for parity := range uint64(2) {
		writeSteps(t, directory, run, slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.Worker%2 != parity }))
	}
	result, err := Check(t.Context(), directory, run, options)
	require.NoError(t, err)
	return result
}

func TestAcceptsGeneratedHistories(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var crossCheckedCount int64
	var takeovers []Takeover
	for seed := range *seedCount {
		result := checkGeneratedSteps(t, directory, generateSteps(newSmallConfig(seed)), Options{})
		require.Empty(t, result.Violations, "seed %d", seed)
		require.Empty(t, result.Inconclusive, "seed %d", seed)
		crossCheckedCount += result.CrossCheckedCount
		takeovers = append(takeovers, result.Takeovers...)
	}
	require.Positive(t, crossCheckedCount)
	require.NotEmpty(t, takeovers)
}

// mutateSteps changes one successful file or lock call. The result is usually, but not always, invalid.
func mutateSteps(steps []step, random *rand.Rand) []step {
	drawIndex := func(matches func(step) bool) int {
		for {
			if index := random.IntN(len(steps)); steps[index].Kind.IsCall() && steps[index].Code == 0 && matches(steps[index]) {
				return index
			}
		}
	}
	index := drawIndex(func(s step) bool { return s.Path != "" })
	target := &steps[index]
	other := steps[drawIndex(func(s step) bool { return s.Kind == target.Kind && s.Path == target.Path })]
	switch random.IntN(5) {
	case 0:
		return slices.Delete(steps, index, index+1)
	case 1:
		shift := time.Duration(random.IntN(600)-300) * time.Millisecond
		target.Sent, target.Completed = target.Sent+shift, target.Completed+shift
	case 2:
		target.Code = map[history.Kind]wire.Code{
			history.KindGet: wire.Code_NOT_FOUND, history.KindDelete: wire.Code_NOT_FOUND, history.KindPut: wire.Code_REVISION_MISMATCH,
			history.KindRelease: wire.Code_STALE_SEQUENCER, history.KindCheckSequencer: wire.Code_STALE_SEQUENCER,
		}[target.Kind]
	case 3:
		target.Revision = other.Revision
		fallthrough
	default:
		target.Checksum, target.Sequencer = other.Checksum, other.Sequencer
		target.CreateRevision, target.ModifyRevision = other.CreateRevision, other.ModifyRevision
	}
	return steps
}

// The models see more than Porcupine, which ignores revisions, so they must reject whatever it rejects.
func TestModelsRejectWhatPorcupineRejects(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var porcupineCount, modelCount uint64
	for seed := range *seedCount {
		config := newSmallConfig(seed)
		config.hedgeRate = 0 // a discarded reply, which Porcupine ignores, would undo the mutation
		steps := mutateSteps(generateSteps(config), rand.New(rand.NewPCG(seed, 2)))
		violations := checkGeneratedSteps(t, directory, steps, Options{}).Violations
		modelViolations := slices.DeleteFunc(slices.Clone(violations), isFromPorcupine)
		if len(modelViolations) < len(violations) {
			porcupineCount++
			require.NotEmpty(t, modelViolations, "seed %d: %+v", seed, violations)
		}
		if len(modelViolations) > 0 {
			modelCount++
		}
	}
	t.Logf("of %d mutated histories, the models rejected %d and Porcupine %d", *seedCount, modelCount, porcupineCount)
	require.Greater(t, porcupineCount, *seedCount/5)
}

func TestSortMemoryDoesNotChangeResult(t *testing.T) {
	t.Parallel()
	config := newSmallConfig(1)
	config.operationCount = 30000
	steps := generateSteps(config)
	for index := 0; index < len(steps); index += 1000 {
		steps[index].Checksum++
	}
	expected := checkGeneratedSteps(t, t.TempDir(), steps, Options{})
	actual := checkGeneratedSteps(t, t.TempDir(), steps, Options{SortMemoryBytes: 2 * batchEntries * partitionCount * entryBytes})
	require.NotEmpty(t, expected.Violations)
	require.Equal(t, expected.Violations, actual.Violations)
	require.Equal(t, expected.ViolationCounts, actual.ViolationCounts)
}

func BenchmarkCheck(b *testing.B) {
	for _, c := range []struct {
		name                                               string
		operationCount, fileCount, lockCount, historyCount int
	}{
		{"reference", 1_300_000, 1_000_000, 20_000, 16},
		{"20M", 20_000_000, 1_000_000, 20_000, 1000},
		{"20M-hot", 20_000_000, 1, 1, 1000},
	} {
		b.Run(c.name, func(b *testing.B) {
			directory := cmp.Or(*historyDirectory, b.TempDir())
			run := writeLargeHistory(b, directory, c.historyCount, generatorConfig{
				operationCount: c.operationCount, fileCount: c.fileCount, lockCount: c.lockCount, sessionCount: min(40_000, 1000*c.lockCount),
				isPreloaded: true, notifiesWaiters: true, period: 50 * time.Microsecond, maxDelay: 2 * time.Millisecond,
				unknownRate: 0.0001, crashRate: 0.0003, hedgeRate: 0.01,
			})
			for b.Loop() {
				result, err := Check(b.Context(), directory, run, Options{})
				require.NoError(b, err)
				requirePass(b, result)
				b.ReportMetric(float64(result.RecordCount), "records")
				b.ReportMetric(float64(measureHistoryBytes(directory, run))/float64(result.RecordCount), "bytes/record")
			}
		})
	}
}

func writeLargeHistory(b *testing.B, directory string, historyCount int, config generatorConfig) *history.Run {
	b.Helper()
	run := newRun()
	var writers []*history.Writer
	for index := range historyCount {
		run.Files = append(run.Files, history.File{Path: fmt.Sprintf("%d.history", index)})
		writer, err := history.Create(filepath.Join(directory, run.Files[index].Path))
		require.NoError(b, err)
		writers = append(writers, writer)
	}
	generateHistory(config, func(record *history.Record) { writers[record.Worker%uint64(historyCount)].Write(record) })
	for _, writer := range writers {
		require.NoError(b, writer.Close())
	}
	require.NoError(b, history.SaveRun(directory, run))
	return run
}
