//go:build linux

package cli

import (
	"context"
	"errors"

	"github.com/rookline/lockcell/client/shards"
)

// prepareCall is one call of shardJob.prepareShard.
type prepareCall struct {
	shards.Preparation
	// joined receives the preparation in which the call takes part.
	joined chan *commandPreparation
}

// commandPreparation lasts from "prepare" until "acquired" or "cancel". Several calls can share it, because the cell can
// ask for a new preparation before the context of the previous one has ended.
type commandPreparation struct {
	calls map[*prepareCall]bool
	// answered is closed after isAnswered and failure are set.
	answered   chan struct{}
	isAnswered bool
	failure    error
}

// prepareShard is the shards.PrepareFunc. A shard that is already granted goes to COMMAND without waiting for "prepared".
func (j *shardJob) prepareShard(ctx context.Context, preparation shards.Preparation) (any, error) {
	call := &prepareCall{Preparation: preparation, joined: make(chan *commandPreparation, 1)}
	sendUnlessExited(j, j.startedPreparations, call)
	context.AfterFunc(ctx, func() { sendUnlessExited(j, j.endedPreparations, call) })
	var shared *commandPreparation
	var answered chan struct{}
	for {
		select {
		case shared = <-call.joined:
			answered = shared.answered
		case <-answered:
			return nil, shared.failure
		case <-preparation.Granted:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-j.exited:
			return nil, errors.New("the command has exited")
		}
	}
}

func (j *shardJob) startPreparation(call *prepareCall) {
	select {
	case <-call.Granted:
		return
	default:
	}
	preparation := j.preparations[call.Index]
	if preparation == nil {
		preparation = &commandPreparation{calls: map[*prepareCall]bool{}, answered: make(chan struct{})}
		j.preparations[call.Index] = preparation
		j.pipes.sendMessage(shardMessage{Type: messagePrepare, Index: call.Index})
	}
	preparation.calls[call] = true
	call.joined <- preparation
}

func (j *shardJob) endPreparation(call *prepareCall) {
	preparation := j.preparations[call.Index]
	if preparation == nil {
		return
	}
	delete(preparation.calls, call)
	if len(preparation.calls) == 0 {
		j.cancelPreparation(call.Index)
	}
}

func (j *shardJob) cancelPreparation(index int) {
	delete(j.preparations, index)
	j.pipes.sendMessage(shardMessage{Type: messageCancel, Index: index})
}

// answerPreparation ignores an answer that has crossed "cancel" or "acquired".
func (j *shardJob) answerPreparation(index int, failure error) {
	preparation := j.preparations[index]
	if preparation == nil || preparation.isAnswered {
		return
	}
	preparation.isAnswered, preparation.failure = true, failure
	close(preparation.answered)
	if failure != nil {
		j.cancelPreparation(index)
	}
}
