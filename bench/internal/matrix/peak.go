package matrix

import (
	"context"
	_ "embed"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/drill/system"
)

// The search stops outside these rates.
const (
	minPeakRate = 100
	maxPeakRate = 10_000_000
)

// etcdThroughputVariant drops the settings that shorten a failover, because they cost throughput.
const etcdThroughputVariant = "etcd-tuned,serve.route=follower,serve.poll_ms=1000," +
	"serve.heartbeat_ms=100,serve.election_ms=1000"

//go:embed peak.drill
var peakScript []byte

// peakSearch holds the flags of the command peak.
type peakSearch struct {
	tasks                               []string
	firstRate, maxRate, refinementCount int
	duration, latencyLimit              time.Duration
}

// NewPeakCommand returns the command "peak".
func NewPeakCommand(systems []system.System) *cobra.Command {
	m, s := &matrix{systems: systems}, &peakSearch{}
	command := &cobra.Command{
		Use: "peak", Short: "Find the highest write and read rates whose p99 stays under a limit", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, task := range s.tasks {
				if task != "overwrite" && task != "read" {
					return fmt.Errorf("unknown task %q: expected overwrite or read", task)
				}
			}
			if s.firstRate < minPeakRate || s.firstRate > s.maxRate {
				return fmt.Errorf("--first-rate is %d, expected %d to %d", s.firstRate, minPeakRate, s.maxRate)
			}
			return m.run(command, s.buildDrill("read", s.firstRate, m.warmup), s.runTrial)
		},
	}
	m.registerFlags(command, etcdThroughputVariant)
	flags := command.Flags()
	flags.StringSliceVar(&s.tasks, "tasks", []string{"overwrite", "read"}, "tasks whose peak to find")
	flags.IntVar(&s.firstRate, "first-rate", 20_000, "operations per second of the first step")
	flags.IntVar(&s.maxRate, "max-rate", maxPeakRate, "highest rate to try")
	flags.IntVar(&s.refinementCount, "refinements", 3, "bisections once the peak is known within a factor of 2")
	flags.DurationVar(&s.duration, "duration", 5*time.Second, "measured time of each step")
	flags.DurationVar(&s.latencyLimit, "p99-limit", 50*time.Millisecond, "highest p99 of a sustained rate")
	return command
}

func (s *peakSearch) buildDrill(task string, rate int, warmup time.Duration) drill {
	const overheadTimeout = 5 * time.Minute
	return drill{script: peakScript, timeout: warmup + s.duration + overheadTimeout, assignments: []string{
		"task=" + task, fmt.Sprint("rate=", rate), fmt.Sprint("warmup=", warmup.Milliseconds()),
		fmt.Sprint("duration=", s.duration.Milliseconds()),
	}}
}

// runTrial runs each step on a new cluster, so that an overloaded step does not affect the next.
func (s *peakSearch) runTrial(ctx context.Context, t *trial) error {
	for _, task := range s.tasks {
		err := s.searchRates(func(rate int) (bool, error) {
			result, err := t.runDrill(ctx, s.buildDrill(task, rate, t.warmup))
			if err != nil {
				return false, err
			}
			r := t.newRow("peak "+task, result, "peak")
			r.OfferedRate = rate
			r.IsSustained = result.report.Passed && r.Phase.Operations.Failed+r.Phase.Operations.Unfinished == 0 &&
				r.Phase.WorstClassP99Ms < s.latencyLimit.Seconds()*1000
			return r.IsSustained, t.saveRow(r)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// searchRates doubles or halves the rate until it has a sustained and an excessive one, and then bisects.
func (s *peakSearch) searchRates(tryRate func(rate int) (isSustained bool, err error)) error {
	sustained, excessive, refinementCount := 0, 0, 0
	for rate := s.firstRate; rate >= minPeakRate && rate <= s.maxRate && refinementCount <= s.refinementCount; {
		isSustained, err := tryRate(rate)
		if err != nil {
			return err
		}
		if isSustained {
			sustained, rate = rate, rate*2
		} else {
			excessive, rate = rate, rate/2
		}
		if sustained != 0 && excessive != 0 {
			rate = int(math.Sqrt(float64(sustained) * float64(excessive)))
			refinementCount++
		}
	}
	return nil
}
