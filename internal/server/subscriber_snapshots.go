package server

import (
	"context"
	"errors"
	"net"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// A subscriber dials the source of its snapshot, and sends the header itself. The stream then continues like one that
// a primary has dialed. A source refuses by closing it.

// FetchSnapshot implements node.SubscriberWorkers.
func (e *engine) FetchSnapshot(source string, request *peerwire.SnapshotRequest) {
	e.workers.Go(func() {
		err := e.fetchSnapshot(source, request)
		if err == nil {
			wakeup.Notify(e.snapshots.fetched)
			return
		}
		e.server.logger.Info("got no snapshot", "source", source, "cause", err)
		e.server.inbox.Put(node.ReplicaFunc{Replica: e.replica, Run: e.replica.Subscriber.FailSnapshot})
	})
}

func (e *engine) fetchSnapshot(source string, request *peerwire.SnapshotRequest) error {
	connection, err := e.dialStream(source)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := framing.Write(connection, &peerwire.PeerMessage{SnapshotRequest: request}); err != nil {
		return err
	}
	return e.receiveSnapshot(connection, nil, func(_ context.Context, snapshot *datadir.Snapshot) error {
		position, err := state.ReadPosition(snapshot.Reader())
		if err != nil {
			return err
		}
		isAccepted, _ := callReplica(e, func() bool { return e.replica.Subscriber.OfferSnapshot(position) })
		if !isAccepted {
			return errSnapshotRefused
		}
		return nil
	})
}

// serveSnapshot sends the state to one subscriber at a time, so that the others turn to other sources.
func (e *engine) serveSnapshot(connection net.Conn, request *peerwire.SnapshotRequest) error {
	if !e.snapshots.serving.TryLock() {
		return nil
	}
	defer e.snapshots.serving.Unlock()
	if e.ctx.Err() != nil || !callNode(e.server, func(n *node.Node) bool { return n.CanSendSnapshot(request) }) {
		return nil
	}
	err := streamState(e.ctx, connection, e.directory.WriteSnapshot)
	if errors.Is(err, datadir.ErrSenderCorrupt) {
		wakeup.Notify(e.scrubs.wakeups)
	}
	return err
}
