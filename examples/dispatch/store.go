package main

import (
	"database/sql"
	"errors"
	"fmt"
	"net/url"

	_ "modernc.org/sqlite" // Registers the driver "sqlite".

	"github.com/rookline/lockcell/client/shards"
)

// The bookings table has no unique constraint, so only the sequencer prevents a double booking.
const schema = `
CREATE TABLE IF NOT EXISTS regions (region INTEGER PRIMARY KEY, sequencer INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS bookings (
	region INTEGER NOT NULL, truck INTEGER NOT NULL, time_slot INTEGER NOT NULL,
	worker TEXT NOT NULL, sequencer INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS bookings_by_region ON bookings (region);`

var errFormerOwner = errors.New("the region has an owner with a larger sequencer")

// store is the resource that the shard locks protect. It records the largest sequencer of each region
// and never calls the cell.
type store struct {
	*sql.DB
	// ignoresSequencers turns the fence off, to show the double bookings that it prevents.
	ignoresSequencers bool
}

type booking struct {
	truck, timeSlot int
	worker          string
}

func openStore(path string) (store, error) {
	database, err := sql.Open("sqlite", "file:"+url.PathEscape(path)+"?_pragma=busy_timeout(10000)")
	if err != nil {
		return store{}, err
	}
	database.SetMaxOpenConns(1)
	if _, err := database.Exec(schema); err != nil {
		return store{}, errors.Join(fmt.Errorf("open database %q: %w", path, err), database.Close())
	}
	return store{DB: database}, nil
}

// claimRegion excludes every former owner of region, and only then counts its bookings. In the other
// order, a former owner could book between the two steps.
func (s store) claimRegion(region shards.Shard) (bookingCount int, err error) {
	err = s.executeFenced(`
		INSERT INTO regions (region, sequencer) VALUES (?, ?)
		ON CONFLICT (region) DO UPDATE SET sequencer = excluded.sequencer WHERE sequencer <= excluded.sequencer`,
		region.Index, region.Sequencer)
	if err == nil {
		err = s.QueryRow(`SELECT count(*) FROM bookings WHERE region = ?`, region.Index).Scan(&bookingCount)
	}
	return bookingCount, err
}

// insertBooking checks the sequencer and inserts b in one atomic statement.
func (s store) insertBooking(region shards.Shard, b booking) error {
	return s.executeFenced(`
		INSERT INTO bookings (region, truck, time_slot, worker, sequencer)
		SELECT region, ?, ?, ?, sequencer FROM regions WHERE region = ? AND (sequencer = ? OR ?)`,
		b.truck, b.timeSlot, b.worker, region.Index, region.Sequencer, s.ignoresSequencers)
}

// verifyBookings returns an error if a truck has two bookings for one time slot, or if there is no booking to check.
func (s store) verifyBookings() error {
	var slotCount, doubleCount int
	err := s.QueryRow(`
		SELECT count(*), count(*) FILTER (WHERE booking_count > 1)
		FROM (SELECT count(*) AS booking_count FROM bookings GROUP BY region, truck, time_slot)`,
	).Scan(&slotCount, &doubleCount)
	switch {
	case err != nil:
		return err
	case slotCount == 0:
		return errors.New("no truck was booked")
	case doubleCount > 0:
		return fmt.Errorf("%d of %d time slots are double-booked", doubleCount, slotCount)
	}
	return nil
}

// executeFenced returns errFormerOwner if statement changes no row.
func (s store) executeFenced(statement string, arguments ...any) error {
	result, err := s.Exec(statement, arguments...)
	if err != nil {
		return err
	}
	rowCount, err := result.RowsAffected()
	if err == nil && rowCount == 0 {
		return errFormerOwner
	}
	return err
}
