package gateway

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const backupChunkBytes = 128 << 10

// backupCall reads the next part of a backup whenever its client has room for it.
type backupCall struct {
	openState
	source io.ReadCloser
	usage  *wire.Response
}

func (b *backupCall) remove(*Gateway) {
	if b.source != nil {
		_ = b.source.Close() // It only stops the writer.
	}
}

func (b *backupCall) advance(g *Gateway) {
	if b.source == nil {
		g.synchronizeState(b, b.Client.Caller, func(usage *wire.Response) {
			b.usage, b.source = usage, g.effects.OpenBackup(b.Origin, usage.GetUsage().GetReadIndex())
			b.Annotation = nil // The driver has recorded the backup.
		})
		return
	}
	if g.maybeBlockStream(b, maxClientUnsentBytes) {
		return
	}
	b.isBusy = true
	var data bytes.Buffer
	var err error
	g.effects.RunTask(func() {
		data.Grow(maxClientUnsentBytes + bytes.MinRead)
		_, err = io.CopyN(&data, b.source, maxClientUnsentBytes)
	}, func() {
		if isLast := errors.Is(err, io.EOF); err != nil && !isLast {
			g.failOpenRead(b, wire.NewError(wire.Code_UNAVAILABLE, "save_backup interrupted: write backup: %v", err))
		} else if denial := b.checkPermission(g); denial != nil {
			g.failOpenRead(b, denial)
		} else if !b.isEnded {
			for chunk := range slices.Chunk(data.Bytes(), backupChunkBytes) {
				g.send(b.newPart(b.newResponse(chunk, false)))
			}
			if isLast {
				g.endOpenRead(b, b.newResponse(nil, true))
			}
		}
		g.finishWork(b, nil)
	})
}

// checkPermission precedes every part, so removing a rule ends the backups that relied on it.
func (b *backupCall) checkPermission(g *Gateway) *wire.Error {
	switch caller := b.Client.Caller; {
	case g.rules.IsPermitted(caller, "/", wire.PermissionAdmin):
		return nil
	case g.confirmedIndex < b.usage.GetUsage().GetReadIndex():
		return replacedError // The state that has replaced the backup's own can be too old to have the rule.
	default:
		return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q may no longer save a backup file", caller.Principal)
	}
}

func (b *backupCall) newResponse(data []byte, isLast bool) *wire.Response {
	chunk := &wire.BackupChunk{Data: data, Last: isLast, EstimatedTotalBytes: b.usage.GetUsage().GetStoredBytes()}
	return &wire.Response{Revision: b.usage.Revision, Result: &wire.Response_Backup{Backup: chunk}}
}
