// Command dispatch is an example worker. Workers divide regions among themselves with package shards
// and book each region's trucks in a shared SQLite database, which rejects a former owner by sequencer.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
)

const (
	// developmentEndpoints are those of `lockcell dev`.
	developmentEndpoints = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405"
	planningTime         = time.Second
	drainTimeout         = 10 * time.Second
)

type options struct {
	endpoints         string
	databasePath      string
	name              string
	regionCount       int
	lease             time.Duration
	ignoresSequencers bool
}

func parseOptions() (o options) {
	flag.StringVar(&o.endpoints, "endpoints", cmp.Or(os.Getenv("LOCKCELL_ENDPOINTS"), developmentEndpoints),
		"client addresses of the cell")
	flag.StringVar(&o.databasePath, "database", "dispatch.db", "SQLite file that all workers share")
	flag.StringVar(&o.name, "name", "worker"+os.Getenv("LOCKCELL_WORKER_INDEX"), "name of this worker")
	flag.IntVar(&o.regionCount, "regions", 4, "number of regions, the same in every worker")
	flag.DurationVar(&o.lease, "lease", 12*time.Second, "session lease")
	flag.BoolVar(&o.ignoresSequencers, "no-fencing", false,
		"accept the bookings of former owners, which double-books trucks")
	flag.Parse()
	return o
}

func main() {
	runUntilSignal(parseOptions(), func() { time.Sleep(planningTime) })
}

// runUntilSignal exits with status 1 if the worker fails.
func runUntilSignal(o options, planRoute func()) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runWorker(ctx, o, planRoute)
	stop()
	if err != nil {
		slog.Error("worker failed", "error", err)
		os.Exit(1)
	}
}

// runWorker serves its share of the regions until ctx ends, hands them over and verifies all bookings.
func runWorker(ctx context.Context, o options, planRoute func()) error {
	bookings, err := openStore(o.databasePath)
	if err != nil {
		return err
	}
	defer bookings.Close()
	bookings.ignoresSequencers = o.ignoresSequencers
	cell, err := connectToCell(ctx, o)
	if err != nil {
		return err
	}
	defer cell.Abort()

	d := dispatcher{name: o.name, bookings: bookings, planRoute: planRoute}
	config := shards.Config{
		Path: "/dispatch", ShardCount: o.regionCount, SessionOptions: []client.SessionOption{client.WithLease(o.lease)},
	}
	// A few workers start together, so they need not wait as long for their shards as a large fleet.
	config.GroupOptions = []client.GroupOption{
		client.WithStartDelay(o.lease / 6), client.WithRebalanceDelay(o.lease / 6),
	}
	worker, err := shards.Join(ctx, cell, config, d.serveRegion)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-worker.Done():
	}
	drainContext, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	return errors.Join(worker.Drain(drainContext), bookings.verifyBookings())
}

// connectToCell uses TLS if the environment names the files, as a drill with tls=true does.
func connectToCell(ctx context.Context, o options) (cell *client.Client, err error) {
	config := client.Config{Endpoints: strings.Split(o.endpoints, ","), Name: o.name, FailFast: true}
	if caFile := os.Getenv("LOCKCELL_TLS_CA"); caFile != "" {
		certificateFile, keyFile := os.Getenv("LOCKCELL_TLS_CERT"), os.Getenv("LOCKCELL_TLS_KEY")
		config.Credentials, err = client.LoadCredentials(caFile, certificateFile, keyFile)
		if err != nil {
			return nil, err
		}
	}
	return client.New(ctx, config)
}
