package clientpool

import (
	"context"
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	backupTag = 1
	// backupReadTimeout exceeds the time for which a gateway waits for a primary.
	backupReadTimeout = 30 * time.Second
)

// SaveBackup passes the chunks of one backup to consume. It uses a connection of its own, so that TCP
// flow control paces the gateway and no renewal waits behind a chunk. It retries only before the first
// chunk, because another attempt reads another state.
func (p *Pool) SaveBackup(ctx context.Context, consume func(*wire.BackupChunk) error) *Failure {
	hasStarted := false
	for failureCount := 1; ; failureCount++ {
		if failure := p.WaitUntilConnected(ctx, false); failure != nil {
			return failure
		}
		reply, cause := p.transferBackup(ctx, func(chunk *wire.BackupChunk) error {
			hasStarted = true
			return consume(chunk)
		})
		if reply == nil && cause == nil {
			return nil
		}
		if reply != nil && !reply.GetCode().IsRetryable() {
			return &Failure{Outcome: clientcore.Rejected, Reply: reply}
		}
		if cause == nil {
			cause = getStopCause(ctx, p.lifetime)
		}
		if hasStarted || cause != nil {
			return &Failure{Outcome: clientcore.NotExecuted, Reply: reply, Cause: cause}
		}
		_ = clock.Sleep(ctx, getBackoff(initialDialBackoff, failureCount))
	}
}

// transferBackup makes one attempt at the active gateway. It returns the error of the gateway or the
// connection, or else the error of consume.
func (p *Pool) transferBackup(ctx context.Context, consume func(*wire.BackupChunk) error) (*wire.Error, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	frames, _, err := p.connect(ctx, p.getActiveAddress())
	if rejection, isRejection := errors.AsType[*rejectionError](err); isRejection {
		return rejection.reply, nil
	}
	if err == nil {
		context.AfterFunc(ctx, func() { _ = frames.Close() })
		err = frames.Send(&wire.Request{Tag: backupTag, Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}})
	}
	for err == nil {
		var response *wire.Response
		response, err = readBackupResponse(frames)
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

func readBackupResponse(frames *transport.Conn) (*wire.Response, error) {
	timer := time.AfterFunc(backupReadTimeout, func() { _ = frames.Close() })
	defer timer.Stop()
	return readResponse(frames)
}

// getActiveAddress returns the address of the active connection or, without one, of the first endpoint.
func (p *Pool) getActiveAddress() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.active == nil {
		return p.endpoints[0].address
	}
	return p.active.endpoint.address
}
