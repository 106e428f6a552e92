package main

import (
	"context"
	"log/slog"

	"github.com/rookline/lockcell/client/shards"
)

const trucksPerRegion = 5

// dispatcher books the trucks of the regions that one worker owns.
type dispatcher struct {
	name     string
	bookings store
	// planRoute is the work between choosing a truck and booking it.
	planRoute func()
}

// serveRegion is a shards.Handler. If it returns early, the worker calls it again.
func (d dispatcher) serveRegion(ctx context.Context, region shards.Shard) {
	logger := slog.With("region", region.Index, "sequencer", region.Sequencer)
	// The owner keeps the next free truck in memory, which is right only while no other worker books.
	bookingCount, err := d.bookings.claimRegion(region)
	if err != nil {
		logger.Warn("claim rejected", "error", err)
		return
	}
	logger.Info("ownership started")
	for ; ctx.Err() == nil; bookingCount++ {
		next := booking{truck: bookingCount % trucksPerRegion, timeSlot: bookingCount / trucksPerRegion, worker: d.name}
		d.planRoute()
		// The process may have been paused since it checked ctx, so the database checks the sequencer.
		if err := d.bookings.insertBooking(region, next); err != nil {
			logger.Warn("booking rejected", "truck", next.truck, "time_slot", next.timeSlot, "error", err)
			return
		}
		logger.Info("booked", "truck", next.truck, "time_slot", next.timeSlot)
	}
	logger.Info("ownership ended", "cause", context.Cause(ctx))
}
