package server

import (
	"math/bits"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// maxFlushWait bounds one wait of the log writer for a flush. The unflushed entries may need its next write in order
	// to commit, and a primary resigns when a write takes a second.
	maxFlushWait = 500 * time.Millisecond
	// Compactions for space are maintenanceInterval plus compactionPauseFactor times their duration apart.
	compactionPauseFactor = 3
	// fileHistoryLimitBitCount is the number of significant bits in the limit of the file history.
	fileHistoryLimitBitCount = 4
)

// spaceMonitor belongs to the log writer, except for latest.
type spaceMonitor struct {
	latest atomic.Pointer[datadir.Space]
	// unmeasuredBytes is the growth of the log since latest and, while space is low, that of the unflushed state.
	unmeasuredBytes uint64
	// bufferedBytes is the size of the unflushed state when its growth was last counted.
	bufferedBytes uint64
	pressure      logwire.DiskPressure
	// maxFileHistoryBytes is the last limit that the core was given, or 0.
	maxFileHistoryBytes uint64
}

// startSpaceMonitor must run before the log writer.
func (e *engine) startSpaceMonitor() {
	e.publishSpace(e.directory.MeasureSpace())
	e.workers.Go(e.runCompactor)
}

func (e *engine) publishSpace(space datadir.Space) {
	e.space.latest.Store(&space)
	e.space.unmeasuredBytes, e.space.bufferedBytes = 0, e.directory.GetBufferedBytes()
	if pressure := space.ComputePressure(e.space.pressure); pressure != e.space.pressure {
		e.space.pressure = pressure
		e.postToCore(func(core *replica.Core) { core.Proposer().SetDiskPressure(pressure) })
	}
	// The limit is rounded, so that it changes rarely.
	maxBytes := max(space.MaxFileHistoryBytes(), 1)
	maxBytes &^= 1<<max(bits.Len64(maxBytes)-fileHistoryLimitBitCount, 0) - 1
	if maxBytes != e.space.maxFileHistoryBytes {
		e.space.maxFileHistoryBytes = maxBytes
		e.postToCore(func(core *replica.Core) { core.Proposer().SetMaxFileHistoryBytes(maxBytes) })
	}
	if e.space.pressure != logwire.DiskPressure_DISK_PRESSURE_NONE && space.IsFilledBy(e.directory.EstimateRequiredBytes(state.HistoryKinds)) {
		e.postToCore(func(core *replica.Core) { core.Proposer().ReportOversizedHistories() })
	}
}

// persistWithinSpace passes messages to persistMessages, in several calls if the log grows so much that manageSpace is due.
func (e *engine) persistWithinSpace(messages []*raftpb.Message) error {
	if e.space.latest.Load().IsLow() { // Short entries can continue the grants to thousands of waiters.
		bufferedBytes := e.directory.GetBufferedBytes()
		e.space.unmeasuredBytes += bufferedBytes - min(bufferedBytes, e.space.bufferedBytes)
		e.space.bufferedBytes = bufferedBytes
	}
	for len(messages) > 0 {
		count, maxBytes := 0, e.space.latest.Load().MaxUnmeasuredBytes()
		for ; count == 0 || count < len(messages) && e.space.unmeasuredBytes <= maxBytes; count++ {
			for _, entry := range messages[count].Entries {
				e.space.unmeasuredBytes += uint64(len(entry.Data))
			}
		}
		err := e.persistMessages(messages[:count])
		if err == nil && e.space.unmeasuredBytes > maxBytes {
			err = e.manageSpace(e.getTruncationLimits())
		}
		if err != nil || e.ctx.Err() != nil {
			return err
		}
		messages = messages[count:]
	}
	return nil
}

// manageSpace truncates the log and publishes a measurement. While space is low, it keeps the log from outrunning the flushes.
func (e *engine) manageSpace(limits consensus.TruncationLimits) error {
	for deadline := time.Now().Add(maxFlushWait); ; time.Sleep(pollInterval) {
		if err := e.truncateLog(limits); err != nil {
			return err
		}
		space := e.directory.MeasureSpace()
		if space.NeedsFlush() || space.UnflushedBytes > e.server.config.LogRetentionBytes {
			e.directory.RequestFlush()
		}
		if !space.MustWaitForFlush() || !time.Now().Before(deadline) || e.ctx.Err() != nil {
			e.publishSpace(space)
			return nil
		}
		limits = e.getTruncationLimits()
	}
}

func (e *engine) truncateLog(limits consensus.TruncationLimits) error {
	space := e.directory.MeasureSpace()
	retention := replica.Retention{
		MinBytes: e.server.config.LogRetentionBytes, StateBytes: e.server.machine.Load().EstimateSizeBytes(), MaxBytes: space.MaxLogBytes(),
	}
	if err := replica.TruncateLog(e.directory, limits, retention); err != nil || !space.IsLow() {
		return err
	}
	return e.directory.Log().ReleaseSpace()
}

// runCompactor cleans the state beyond what its flushes do: while the cell is idle, or space is low.
func (e *engine) runCompactor() {
	for delay := maintenanceInterval; clock.Sleep(e.ctx, delay) == nil; {
		startedAt, space := time.Now(), *e.space.latest.Load()
		if e.directory.HasUnreleasedFiles() && space.ComputePressure(logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES) != logwire.DiskPressure_DISK_PRESSURE_NONE {
			e.server.machine.Load().ReleasePinnedViews()
		}
		e.directory.CompactState(e.ctx, space)
		delay = maintenanceInterval + compactionPauseFactor*time.Since(startedAt)
	}
}

func readAppliedIndex(reader kv.Reader) (uint64, error) {
	position, err := state.ReadPosition(reader)
	return position.Index, err
}

// reclaimSpace runs between two engines, after the disk was full. position is zero if the state is unreadable.
func (s *server) reclaimSpace(options datadir.Options) (position state.Position) {
	err := datadir.ReclaimSpace(s.config.DataDirectory, options, func(reader kv.Reader) (_ uint64, err error) {
		position, err = state.ReadPosition(reader)
		return position.Index, err
	})
	if err != nil {
		s.logger.Warn("reclaiming disk space failed", "cause", err)
	}
	return position
}

// startRelaying stands in for the first engine while that cannot start.
func (s *server) startRelaying(options datadir.Options, position state.Position) {
	identity, readErr := datadir.ReadStoredIdentity(s.config.DataDirectory, options)
	if cell, err := replica.DecodeStoredCell(s.config.Name, s.config.Peers, identity, position); readErr == nil && err == nil {
		s.inbox.Put(node.StoredCell{StoredCell: cell})
	}
}

func (s *server) addDiskCondition(status *wire.ReplicaStatus) {
	var space datadir.Space
	var stateBytes uint64
	if current := s.engine.Load(); current != nil {
		space, stateBytes = *current.space.latest.Load(), s.machine.Load().EstimateSizeBytes()
	} else {
		space = datadir.MeasureFileSystem(s.config.DataDirectory, s.config.Storage)
	}
	if expectedBytes := space.RecommendedFreeBytes(stateBytes); space.FreeBytes < expectedBytes {
		status.AddCondition(wire.ConditionSeverity_WARNING, "disk_space_low",
			"the disk has %d MiB free, expected at least %d MiB; delete files, or free or add space", space.FreeBytes>>20, expectedBytes>>20)
	}
}

func (s *server) collectDiskMetrics(sink metricSink) {
	if space := datadir.MeasureFileSystem(s.config.DataDirectory, s.config.Storage); space.IsKnown() {
		sink.addGauge("disk_free_bytes", "Free space of the data directory's file system.", float64(space.FreeBytes))
		sink.addGauge("disk_size_bytes", "Size of the data directory's file system.", float64(space.TotalBytes))
	}
}
