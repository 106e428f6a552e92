package server

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/consensus"
	"github.com/rookline/lockcell/internal/replica"
	"github.com/rookline/lockcell/internal/state"
	"github.com/rookline/lockcell/internal/storage"
	"github.com/rookline/lockcell/internal/wire"
)

const (
	// snapshotIdleTimeout ends a transfer that moves no byte. A transfer as a whole has no time limit.
	snapshotIdleTimeout    = 10 * time.Second
	snapshotRetryDelay     = 250 * time.Millisecond
	maxSnapshotHeaderBytes = 1024
)

// The receiver's one-byte answers.
const (
	answerAccepted byte = iota + 1
	answerSenderCorrupt
)

var errSnapshotRefused = errors.New("the replica does not accept this snapshot now")

// snapshotTransfers passes one received snapshot at a time from its stream to the applier.
//
// A stream carries a header, one byte back that accepts it, the state, and one byte back that confirms it.
type snapshotTransfers struct {
	// slot is full from the start of a transfer until its snapshot is installed or discarded.
	slot chan struct{}
	// staged holds the snapshot that the core has accepted.
	staged chan *storage.Snapshot
	// installations carries the log writer's request to install it, and takes the result.
	installations chan chan error
}

func newSnapshotTransfers() snapshotTransfers {
	return snapshotTransfers{make(chan struct{}, 1), make(chan *storage.Snapshot, 1), make(chan chan error)}
}

// close waits for a transfer in progress and refuses further ones.
func (t *snapshotTransfers) close() {
	select {
	case t.slot <- struct{}{}:
	case snapshot := <-t.staged:
		snapshot.Discard()
	}
}

// idleTimeoutConn renews its deadline at each read and write.
type idleTimeoutConn struct{ net.Conn }

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(snapshotIdleTimeout)) // On a closed connection the read fails too.
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(snapshotIdleTimeout))
	return c.Conn.Write(buffer)
}

// SendSnapshot implements replica.Effects.
func (e *engine) SendSnapshot(peer string, header *wire.PeerMessage) {
	e.workers.Go(func() {
		err := e.sendSnapshot(peer, header)
		if replica.IsDataLoss(err) {
			e.stop(err)
		} else if err != nil {
			e.server.logger.Warn("sending a snapshot failed", "peer", peer, "cause", err)
			_ = clock.Sleep(e.ctx, snapshotRetryDelay)
		}
		e.coreInbox.put(func(core *replica.Core) { core.FinishSnapshot(header, err == nil) })
	})
}

func (e *engine) sendSnapshot(peer string, header *wire.PeerMessage) error {
	dialContext, cancel := context.WithTimeout(e.ctx, snapshotIdleTimeout)
	defer cancel()
	connection, err := e.server.mesh.DialStream(dialContext, peer)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(e.ctx, func() { _ = connection.Close() })()
	stream, answer := idleTimeoutConn{connection}, make([]byte, 1)
	if _, err := protodelim.MarshalTo(stream, header); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, answer); err != nil {
		return fmt.Errorf("%w: %w", errSnapshotRefused, err)
	}
	if err := e.directory.WriteSnapshot(e.ctx, stream); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, answer); err != nil || answer[0] == answerAccepted {
		return err
	}
	return errors.Join(storage.ErrSenderCorrupt, e.directory.VerifyState(e.ctx))
}

func (e *engine) receiveSnapshot(connection net.Conn) error {
	defer context.AfterFunc(e.ctx, func() { _ = connection.Close() })()
	stream := idleTimeoutConn{connection}
	reader, header := bufio.NewReader(stream), &wire.PeerMessage{}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxSnapshotHeaderBytes}).UnmarshalFrom(reader, header); err != nil {
		return err
	}
	if accepts, _ := callCore(e, func(core *replica.Core) bool { return core.AcceptsSnapshot(header) }); !accepts {
		return errSnapshotRefused
	}
	select {
	case e.snapshots.slot <- struct{}{}:
	default:
		return errSnapshotRefused
	}
	snapshot, err := e.stageSnapshot(header, reader, stream)
	if snapshot == nil {
		<-e.snapshots.slot
	} else {
		e.snapshots.staged <- snapshot
	}
	if err == nil {
		_, err = stream.Write([]byte{answerAccepted})
	} else if errors.Is(err, storage.ErrSenderCorrupt) {
		_, _ = stream.Write([]byte{answerSenderCorrupt}) // The next transfer reports it again.
	}
	return err
}

// stageSnapshot receives the state and offers it to the core. It returns errSnapshotRefused if the
// core no longer needs it.
func (e *engine) stageSnapshot(header *wire.PeerMessage, reader io.Reader, writer io.Writer) (*storage.Snapshot, error) {
	if _, err := writer.Write([]byte{answerAccepted}); err != nil {
		return nil, err
	}
	snapshot, err := e.directory.ReceiveSnapshot(e.ctx, reader)
	if err != nil {
		return nil, err
	}
	position, err := state.ReadPosition(snapshot.Reader())
	if err == nil {
		last := consensus.CommittedEntry{Index: position.Index, Term: position.Term, Configuration: position.Metadata}
		if accepted, _ := callCore(e, func(core *replica.Core) bool { return core.StepSnapshot(header, last) }); accepted {
			return snapshot, nil
		}
		err = errSnapshotRefused
	}
	snapshot.Discard()
	return nil, err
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
	var snapshot *storage.Snapshot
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
	e.machine = machine
	e.server.publishMachine(machine)
	e.server.metrics.snapshotsInstalled.Inc()
	position := machine.Position()
	e.coreInbox.put(func(core *replica.Core) { core.ResetState(position) })
	return nil
}
