package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const backupRetryDelay = 250 * time.Millisecond

// SaveBackup passes the chunks of one backup to consume. It uses a connection of its own, so that TCP
// flow control paces the gateway and no renewal waits behind a chunk. It retries only before the first
// chunk, because another attempt reads another state.
func (d *Driver) SaveBackup(ctx context.Context, consume func(*wire.BackupChunk) error) *clientcore.Failure {
	cell, hasStarted := d.CellContext(), false
	for {
		address, failure := d.WaitUntilConnected(ctx, false)
		if failure != nil {
			return failure
		}
		if cause := context.Cause(cell); cause != nil {
			return &clientcore.Failure{Outcome: clientcore.NotExecuted, Cause: cause}
		}
		reply, cause := d.transferBackup(ctx, address, func(chunk *wire.BackupChunk) error {
			hasStarted = true
			return consume(chunk)
		})
		if reply == nil && cause == nil {
			return nil
		}
		if reply != nil && !reply.GetCode().IsRetryable() {
			return &clientcore.Failure{Outcome: clientcore.Rejected, Reply: reply}
		}
		if cause == nil {
			cause = getStopCause(ctx, d.lifetime)
		}
		if hasStarted || cause != nil {
			return &clientcore.Failure{Outcome: clientcore.NotExecuted, Reply: reply, Cause: cause}
		}
		_ = clock.Sleep(ctx, clock.AddJitter(backupRetryDelay))
	}
}

// transferBackup makes one attempt at address. It returns the error of the gateway or the
// connection, or else the error of consume.
func (d *Driver) transferBackup(ctx context.Context, address string, consume func(*wire.BackupChunk) error) (*wire.Error, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.lifetime, cancel)()
	s, hello, err := d.connect(ctx, address, d.config.TLS, func(net.Conn) {})
	if err == nil {
		context.AfterFunc(ctx, s.close)
		err = clientcore.CheckHello(address, hello)
	}
	if err == nil {
		err = d.checkCellID(address, hello.GetStatus().GetCellId())
	}
	if rejection, isRejection := errors.AsType[clientcore.RejectionError](err); isRejection {
		return rejection.Reply, nil
	}
	if err == nil {
		s.appendFrame(&wire.Request{Tag: 1, Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}})
		s.write(s.encrypt(s.takeFrames()))
	}
	for err == nil {
		var response *wire.Response
		response, err = readBackupResponse(s)
		if response.GetError() != nil {
			return response.GetError(), nil
		}
		if chunk := response.GetBackup(); chunk != nil {
			if err := consume(chunk); err != nil || chunk.GetLast() {
				return nil, err
			}
		}
	}
	return wire.NewError(wire.Code_UNAVAILABLE, "receive backup: %v", err), nil
}

// checkCellID returns an error unless cellID, which the gateway at address reports, is that of the pool.
func (d *Driver) checkCellID(address string, cellID uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if cellID != d.cellID {
		return fmt.Errorf("%s belongs to cell %016x, expected cell %016x", address, cellID, d.cellID)
	}
	return nil
}

func readBackupResponse(s *socket) (*wire.Response, error) {
	timer := time.AfterFunc(clientcore.MaxSilenceTimeout, s.close)
	defer timer.Stop()
	response := &wire.Response{}
	if err := s.readMessage(response); err != nil {
		return nil, err
	}
	return response, nil
}
