package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/disk"
)

// The wait before the engine starts again after a storage error doubles between these bounds.
const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 3 * time.Second
)

// superviseEngine keeps an engine running until ctx ends. Each new engine is a new start in the
// sense of consensus, and trusts only what it reads from the disk, so a failed fsync is never retried.
func (s *server) superviseEngine(ctx context.Context) error {
	options, confirmations := s.config.Storage, s.config.Confirmations
	options.Logger = s.logger
	delay, hasStarted := minRestartDelay, false
	var opener datadir.Opener
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := s.runEngine(ctx, &opener, options, confirmations, func() {
			hasStarted = true
			confirmations.DisputedState = false // The next engine may load a dispute that the operator has not seen.
			s.engineProblem.Store("the replica is restarting")
		})
		if time.Since(startedAt) > 2*maxRestartDelay {
			delay = minRestartDelay
		}
		if err == nil {
			continue
		}
		s.recordReplacement(err)
		err = datadir.ClassifyReadError(ctx, s.config.DataDirectory, options, err)
		if replica.IsDataLoss(err) && !errors.Is(err, datadir.ErrReplaced) {
			// The delay applies here too: a disk that corrupts every write loses each new directory at once.
			err = s.setDataAside(options, err)
		}
		if err != nil && ctx.Err() == nil {
			if !hasStarted && !isTransientStorageError(err) {
				return err // A mistake in the configuration, most likely.
			}
			s.logger.Error("storage failed; the replica starts again", "cause", err, "delay", delay)
			s.metrics.storageFailures.Inc()
			s.engineProblem.Store(wire.StorageFailedText + ": " + err.Error())
			if disk.IsFull(err) {
				if position := s.reclaimSpace(options); !hasStarted && !s.isSelfRegistered() {
					s.startRelaying(options, position)
				}
			}
		}
		_ = clock.Sleep(ctx, delay)
		delay = min(2*delay, maxRestartDelay)
	}
	return nil
}

func isTransientStorageError(err error) bool {
	return disk.IsFull(err) || disk.IsResourceShortage(err) || errors.Is(err, syscall.EIO) || errors.Is(err, datadir.ErrReplaced)
}

func (s *server) setDataAside(options datadir.Options, cause error) error {
	s.logger.Error("setting the data aside to rejoin the cell", "cause", cause)
	s.metrics.dataLosses.Inc()
	s.engineProblem.Store("setting the data aside: " + cause.Error())
	if errors.Is(cause, consensus.ErrLogConflict) {
		destination, err := datadir.SetAsidePermanently(s.config.DataDirectory, options)
		if err == nil {
			s.logger.Error("acknowledged writes that the cell has lost are kept for `lockcell backup extract`", "data_directory", destination)
		}
		return err
	}
	if err := datadir.SetAside(s.config.DataDirectory, options); err != nil {
		return fmt.Errorf("set the data aside: %w", err)
	}
	return nil
}

// runEngine opens the data directory and runs one engine on it. It returns nil if the engine only
// needs to start again.
func (s *server) runEngine(ctx context.Context, opener *datadir.Opener, options datadir.Options, confirmations replica.Confirmations, onStart func()) error {
	directory, err := opener.Open(s.config.DataDirectory, options)
	if err != nil {
		return err
	}
	switch identity := replica.ReadIdentity(directory); {
	case identity.GetName() != s.config.Name: // The engine reports that.
	case identity.Successor != nil:
		hasLostWrites := s.config.Role == RoleStandby && replica.HasLostWrites(directory, identity.Successor)
		if err := directory.Close(); err != nil {
			return err
		}
		return s.leaveReplacedCell(ctx, options, identity.Successor, hasLostWrites)
	case replica.AwaitsRestore(identity):
		return errors.Join(replica.RestoreInPlace(directory, directory.FlushState), directory.Close())
	}
	record := continuity.NewFile(s.config.RuntimeDirectory, s.config.DataDirectory, s.logger)
	current, err := openEngine(ctx, s, directory, record, confirmations)
	if err == nil {
		onStart()
		err = replica.SaveAdoption(directory, current.run())
	}
	return errors.Join(err, record.Close(), directory.Close())
}
