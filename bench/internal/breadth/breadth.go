// Package breadth times every operation of lockcell through the Go client, the HTTP API and the CLI.
package breadth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/bench/internal/timing"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
)

const localReplicaCount = 5

type settings struct {
	lockcellBinary string
	endpoints      []string
	httpAddress    string
	tls            pki.Files
	coldFileCount  int
	concurrency    int
	duration       time.Duration
	filter         string
}

// NewCommand returns the command "breadth".
func NewCommand(lockcellBinary string) *cobra.Command {
	s := &settings{lockcellBinary: lockcellBinary}
	command := &cobra.Command{
		Use: "breadth", Short: "Time every operation through the Go client, HTTP and the CLI", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return s.run(command.Context(), command.OutOrStdout()) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&s.endpoints, "endpoints", nil,
		"client addresses of a cell, which keeps the files written (default: a temporary local cell)")
	flags.StringVar(&s.httpAddress, "http", "", "HTTP `address` of a backup of that cell")
	flags.StringVar(&s.tls.CA, "tls-ca", "", "CA `file` of that cell")
	flags.StringVar(&s.tls.Certificate, "tls-cert", "", "operator certificate `file`")
	flags.StringVar(&s.tls.Key, "tls-key", "", "operator key `file`")
	flags.IntVar(&s.coldFileCount, "cold-files", 200_000,
		"small files among which cold keys are drawn; there are a hundredth as many large ones")
	flags.IntVar(&s.concurrency, "concurrency", 1, "operations in flight")
	flags.DurationVar(&s.duration, "duration", 500*time.Millisecond, "duration of each measurement")
	flags.StringVar(&s.filter, "filter", "", "run only the operations whose name contains this `text`")
	return command
}

func (s *settings) run(ctx context.Context, output io.Writer) error {
	if (len(s.endpoints) == 0) != (s.httpAddress == "") {
		return errors.New("--endpoints and --http must be given together")
	}
	if s.coldFileCount < 1 || s.concurrency < 1 {
		return errors.New("--cold-files and --concurrency must be at least 1")
	}
	if len(s.endpoints) > 0 {
		return s.measureAll(ctx, output)
	}

	directory, err := os.MkdirTemp("", "lockcell-breadth")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	cell, err := localcell.Start(ctx, localcell.Config{
		Executable: s.lockcellBinary, Directory: directory, ReplicaCount: localReplicaCount,
		// An HTTP request is sent once, so an election after a stall of the machine would end the run.
		GetArguments: func(string) []string { return []string{"--silence-timeout=5s"} },
	})
	if err != nil {
		return err
	}
	defer cell.Close()
	primary, err := cell.WaitForPrimary(ctx)
	if err != nil {
		return err
	}
	// The Go client prefers a backup, so HTTP uses one too.
	s.endpoints = cell.Endpoints()
	for _, replica := range cell.Replicas {
		if replica != primary {
			s.httpAddress = replica.HTTPAddress
		}
	}
	return s.measureAll(ctx, output)
}

func (s *settings) measureAll(ctx context.Context, output io.Writer) error {
	f, err := newFixture(ctx, s)
	if err != nil {
		return err
	}
	defer func() { _ = f.cell.Close(ctx) }()
	if err := f.populateCell(ctx); err != nil {
		return err
	}
	fmt.Fprintf(output, "%-34s%27s%27s%27s\n%-34s", "", "Go client", "HTTP", "CLI", "operation")
	fmt.Fprintln(output, strings.Repeat(fmt.Sprintf("%10s%8s%9s", "p50 ms", "p99 ms", "ops/s"), 3))
	for _, op := range listOperations() {
		for _, variant := range op.listVariants() {
			if name := op.formatName(variant); strings.Contains(name, s.filter) {
				if err := f.measureRow(ctx, output, &op, variant); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return nil
}

func (f *fixture) measureRow(ctx context.Context, output io.Writer, op *operation, v variant) error {
	fmt.Fprintf(output, "%-34s", op.formatName(v))
	defer fmt.Fprintln(output)
	for _, timed := range []step{op.goClient, op.http, op.cli} {
		if timed == nil {
			fmt.Fprintf(output, "%10s%8s%9s", "-", "-", "-")
			continue
		}
		summary, err := timing.Measure(ctx, f.concurrency, f.duration,
			func(ctx context.Context) (time.Duration, error) {
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				return op.runOnce(f.newCall(ctx, op, v), timed)
			})
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%10.2f%8.2f%9.0f", history.ConvertToMs(summary.P50), history.ConvertToMs(summary.P99),
			summary.RatePerSecond)
	}
	return nil
}
