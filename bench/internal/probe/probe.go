// Package probe measures the two hardware limits of a commit: the round trip and the fsync.
package probe

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/bench/internal/echo"
	"github.com/rookline/lockcell/bench/internal/timing"
	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	payloadBytes = 128
	recordBytes  = 4 << 10
	segmentBytes = 16 << 20
)

type prober struct {
	duration time.Duration
	output   io.Writer
}

// NewCommand returns the command "probe".
func NewCommand() *cobra.Command {
	var p prober
	parent := &cobra.Command{Use: "probe", Short: "Measure the round trip or the fsync"}
	parent.PersistentFlags().DurationVar(&p.duration, "duration", 3*time.Second, "duration of each measurement")
	addProbe := func(use, short string, run func(context.Context, string) error) {
		parent.AddCommand(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				p.output = command.OutOrStdout()
				return run(command.Context(), arguments[0])
			}})
	}
	addProbe("round-trip HOST:PORT", "Time requests to a running "+echo.ServerCommand, p.measureRoundTrip)
	addProbe("fsync DIRECTORY", "Time synced 4 KiB writes to a temporary file", p.measureFsync)
	return parent
}

func (p *prober) measureOperation(ctx context.Context, name string, operation func() error) error {
	summary, err := timing.Measure(ctx, 1, p.duration, func(context.Context) (time.Duration, error) {
		start := time.Now()
		err := operation()
		return time.Since(start), err
	})
	if err == nil {
		fmt.Fprintf(p.output, "%s: p50 %.3f ms, p99 %.3f ms, max %.3f ms, %d samples\n", name,
			history.ConvertToMs(summary.P50), history.ConvertToMs(summary.P99), history.ConvertToMs(summary.Max),
			summary.Count)
	}
	return err
}

func (p *prober) measureRoundTrip(ctx context.Context, address string) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	connection := echo.NewConnection(socket)
	defer connection.Abort()
	return p.measureOperation(ctx, "round trip", func() error {
		return connection.Exchange(ctx, payloadBytes, payloadBytes)
	})
}

// measureFsync times an append, which also commits file system metadata, and then an overwrite of
// allocated blocks, which is the least that a log can cost.
func (p *prober) measureFsync(ctx context.Context, directory string) error {
	file, err := os.CreateTemp(directory, "fsync-probe")
	if err != nil {
		return err
	}
	defer file.Close()
	defer func() { _ = os.Remove(file.Name()) }()
	record := make([]byte, recordBytes)
	rand.Read(record)

	var offset int64
	writeRecord := func(position int64) error {
		offset += recordBytes
		if _, err := file.WriteAt(record, position); err != nil {
			return err
		}
		return unix.Fdatasync(int(file.Fd()))
	}
	if err := p.measureOperation(ctx, "append and fdatasync", func() error { return writeRecord(offset) }); err != nil {
		return err
	}
	if _, err := file.WriteAt(make([]byte, segmentBytes), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return p.measureOperation(ctx, "overwrite and fdatasync", func() error {
		return writeRecord(offset % segmentBytes)
	})
}
