package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// A transfer as a whole has no time limit.
const (
	// snapshotIdleTimeout ends a transfer whose other side sends no byte.
	snapshotIdleTimeout = 10 * time.Second
	// snapshotCheckpointTimeout replaces it before the first byte of the state, while the sender flushes.
	snapshotCheckpointTimeout = 30 * time.Second
	// The receiver sends keepalives while it writes, verifies or waits for a confirmation, until it has
	// read nothing for snapshotStallTimeout.
	snapshotKeepaliveInterval = time.Second
	snapshotStallTimeout      = 2 * time.Minute
	snapshotRetryDelay        = 250 * time.Millisecond
)

var (
	errSnapshotRefused  = errors.New("the replica does not accept this snapshot now")
	errSnapshotObsolete = errors.New("the replica is catching up from the log instead")
	errSnapshotStalled  = fmt.Errorf("the transfer made no progress for %v", snapshotStallTimeout)
)

// snapshotTransfers passes one received snapshot at a time from its stream to the applier.
//
// A stream carries a header, one byte back that accepts it, the state, and one byte back that confirms it.
// In between, the receiver reports its progress.
type snapshotTransfers struct {
	// slot is full from the start of a transfer until its snapshot is installed or discarded.
	slot chan struct{}
	// staged holds the snapshot that the core has accepted.
	staged chan *datadir.Snapshot
	// installations carries the log writer's request to install it, and takes the result.
	installations chan chan error
	// fetched tells a subscriber's log writer of a staged snapshot.
	fetched chan struct{}
	// serving is held while a subscriber gets this member's state.
	serving sync.Mutex
}

func newSnapshotTransfers() snapshotTransfers {
	return snapshotTransfers{
		slot: make(chan struct{}, 1), staged: make(chan *datadir.Snapshot, 1), installations: make(chan chan error),
		fetched: make(chan struct{}, 1),
	}
}

// close waits for a transfer in progress and refuses further ones.
func (t *snapshotTransfers) close() {
	t.serving.Lock()
	select {
	case t.slot <- struct{}{}:
	case snapshot := <-t.staged:
		snapshot.Discard()
	}
}

// SendSnapshot implements node.Workers.
func (e *engine) SendSnapshot(peer string, header *peerwire.PeerMessage) {
	e.workers.Go(func() {
		err := e.sendSnapshot(peer, header)
		if err != nil {
			e.server.logger.Warn("sending a snapshot failed", "peer", peer, "cause", err)
			_ = clock.Sleep(e.ctx, snapshotRetryDelay)
		}
		e.postToCore(func(core *replica.Core) { core.FinishSnapshot(header, err == nil) })
	})
}

func (e *engine) dialStream(peer string) (net.Conn, error) {
	mesh := e.server.mesh
	address := callNode(e.server, func(*node.Node) string { return mesh.GetPeerAddress(peer) })
	return mesh.DialStream(e.ctx, peer, address)
}

func (e *engine) sendSnapshot(peer string, header *peerwire.PeerMessage) error {
	connection, err := e.dialStream(peer)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := framing.Write(connection, header); err != nil {
		return err
	}
	err = streamState(e.ctx, connection, e.writeSnapshot)
	if errors.Is(err, datadir.ErrSenderCorrupt) {
		wakeup.Notify(e.scrubs.wakeups)
	}
	return err
}

// writeSnapshot writes the state that the core selects.
func (e *engine) writeSnapshot(ctx context.Context, w io.Writer) error {
	appliedIndex := e.server.machine.Load().Position().Index
	for {
		if isDeferred, _ := callCore(e, func(core *replica.Core) bool { return core.DefersSending(appliedIndex) }); !isDeferred {
			break
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	view := e.directory.NewFlushedView()
	flushed, err := state.ReadPosition(view)
	if err := errors.Join(err, view.Close()); err != nil {
		return err
	}
	if sendsFlushed, _ := callCore(e, func(core *replica.Core) bool { return core.SendsFlushedState(appliedIndex, flushed) }); sendsFlushed {
		return e.directory.WriteFlushedSnapshot(ctx, w)
	}
	return e.directory.WriteSnapshot(ctx, w)
}

// serveStream serves a stream that a primary or a subscriber has dialed.
func (e *engine) serveStream(connection net.Conn, isRestricted bool) error {
	defer context.AfterFunc(e.ctx, func() { _ = connection.Close() })()
	_ = connection.SetReadDeadline(time.Now().Add(snapshotIdleTimeout))
	header := &peerwire.PeerMessage{}
	if err := framing.ReadMessage(connection, new(bytes.Buffer), snapshotUnitBytes, header); err != nil {
		return err
	}
	if header.SnapshotRequest != nil {
		return e.serveSnapshot(connection, header.SnapshotRequest)
	}
	if isRestricted {
		return errors.New("a member with a gateway certificate cannot push a snapshot or announce a successor")
	}
	if header.Successor != nil {
		e.receiveSuccessor(header.Successor)
		return nil
	}
	return e.receiveSnapshot(connection, header, e.offerSnapshot)
}

// snapshotOffer returns nil if the core accepts the verified snapshot.
type snapshotOffer func(ctx context.Context, snapshot *datadir.Snapshot) error

// receiveSnapshot stages the state that follows on connection. header is nil if this member has sent it.
func (e *engine) receiveSnapshot(connection net.Conn, header *peerwire.PeerMessage, offer snapshotOffer) error {
	ctx, cancel := context.WithCancelCause(e.ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	select {
	case e.snapshots.slot <- struct{}{}:
	default:
		return errSnapshotRefused
	}
	reader := &acknowledgingReader{connection: connection}
	monitor.Go(func() { cancel(e.monitorTransfer(ctx, reader)) })
	snapshot, err := e.stageSnapshot(ctx, header, reader, offer)
	if err == nil {
		e.snapshots.staged <- snapshot
		reader.sendAnswer(answerAccepted)
		return nil
	}
	<-e.snapshots.slot
	if errors.Is(err, datadir.ErrSenderCorrupt) {
		reader.sendAnswer(answerSenderCorrupt) // If it is lost, the next transfer reports it again.
	}
	return errors.Join(context.Cause(ctx), err)
}

// monitorTransfer sends keepalives until ctx ends or the transfer should end, and returns the reason.
func (e *engine) monitorTransfer(ctx context.Context, reader *acknowledgingReader) error {
	initialCommitIndex, _ := callCore(e, (*replica.Core).CommitIndex)
	processedBytes, progressAt := int64(0), time.Now()
	for clock.Sleep(ctx, snapshotKeepaliveInterval) == nil {
		if current := reader.receivedBytes.Load() + reader.verifiedBytes.Load() + e.directory.GetProcessedBytes(); current != processedBytes {
			processedBytes, progressAt = current, time.Now()
		} else if time.Since(progressAt) > snapshotStallTimeout {
			return errSnapshotStalled
		}
		if commitIndex, _ := callCore(e, (*replica.Core).CommitIndex); commitIndex > initialCommitIndex {
			return errSnapshotObsolete
		}
		reader.sendAnswer(answerKeepalive)
	}
	return ctx.Err()
}

// stageSnapshot receives the state and returns it once the core has accepted it.
func (e *engine) stageSnapshot(
	ctx context.Context, header *peerwire.PeerMessage, reader *acknowledgingReader, offer snapshotOffer,
) (*datadir.Snapshot, error) {
	if header != nil {
		if accepts, _ := callCore(e, func(core *replica.Core) bool { return core.BeginSnapshot(header) }); !accepts {
			return nil, errSnapshotRefused
		}
	}
	reader.sendAnswer(answerAcknowledgement)
	startedAt := time.Now()
	snapshot, err := e.directory.ReceiveSnapshot(ctx, reader)
	if err != nil {
		return nil, err
	}
	e.server.logger.Info("received a snapshot", "bytes", reader.receivedBytes.Load(), "duration", time.Since(startedAt))
	err = snapshot.Verify(func(records kv.Reader) error {
		return state.VerifyRecords(records, func(key, value []byte) error {
			reader.verifiedBytes.Add(int64(len(key) + len(value)))
			return ctx.Err()
		})
	})
	if err == nil {
		err = offer(ctx, snapshot)
	}
	if err != nil {
		snapshot.Discard()
		return nil, err
	}
	return snapshot, nil
}

// offerSnapshot is the snapshotOffer of a voter.
func (e *engine) offerSnapshot(ctx context.Context, snapshot *datadir.Snapshot) error {
	position, err := state.ReadPosition(snapshot.Reader())
	for err == nil {
		switch decision, _ := callCore(e, func(core *replica.Core) replica.SnapshotDecision { return core.OfferSnapshot(position) }); decision {
		case replica.SnapshotAccepted:
			return nil
		case replica.SnapshotRefused:
			return errSnapshotRefused
		case replica.SnapshotDeferred:
			err = clock.Sleep(ctx, pollInterval)
		}
	}
	return err
}

// awaitInstallation runs on the log writer, and has the applier install the staged snapshot.
func (e *engine) awaitInstallation() error {
	installed := make(chan error, 1)
	select {
	case e.snapshots.installations <- installed:
		return <-installed
	case <-e.ctx.Done():
		return e.ctx.Err()
	}
}

func (e *engine) installSnapshot() error {
	var snapshot *datadir.Snapshot
	select {
	case snapshot = <-e.snapshots.staged:
	case <-e.ctx.Done():
		return e.ctx.Err()
	}
	defer func() { <-e.snapshots.slot }()
	if err := snapshot.Install(); err != nil {
		return err
	}
	machine, err := state.Open(e.directory.Store())
	if err != nil {
		return err
	}
	e.machine.ClosePinnedViews()
	e.machine = machine
	e.server.metrics.snapshotsInstalled.Inc()
	e.stepNode(node.Installed{Replica: e.replica, Machine: machine})
	return nil
}
