package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
)

// The values of workerConfig.GroupInterface. clients/python/tests/audit_worker.py is the Python worker.
const (
	interfaceGo      = "go"
	interfacePython  = "python"
	interfaceCommand = "command"
)

const (
	groupPath      = "/group"
	maxShardCount  = 40
	sampleInterval = 20 * time.Millisecond
	// maxStopDelay limits how long a worker keeps serving a shard after it was told to stop.
	maxStopDelay = 100 * time.Millisecond
)

// recordHold samples getValidity until ctx ends, and once more after a delay.
func (r *recorder) recordHold(ctx context.Context, grant request, getValidity func() time.Duration) {
	hold := &record{Kind: kindShardHold, request: grant}
	sampleValidity := func() {
		now := readClock()
		if validity := getValidity(); validity > 0 && now+validity > hold.ValidUntil+time.Millisecond {
			if hold.ValidUntil = now + validity; hold.Start == 0 {
				hold.Start = now
			}
			r.appendRecord(hold)
		}
	}
	for sampleValidity(); ctx.Err() == nil; sampleValidity() {
		sleepUntilDone(ctx, sampleInterval)
	}
	time.Sleep(rand.N(maxStopDelay))
	if sampleValidity(); hold.Start != 0 {
		hold.End = readClock()
		r.appendRecord(hold)
	}
}

// recordTables records each state of table that lasts while it is read.
func (r *recorder) recordTables(table *client.ShardTable) {
	for {
		revision, state := table.Revision(), &shardTable{ShardCount: table.ShardCount(), Owners: map[int]shardOwner{}}
		for index := range maxShardCount {
			if owner, isOwned := table.GetOwner(index); isOwned {
				state.Owners[index] = shardOwner{owner.WorkerName, string(owner.Value), uint64(owner.Sequencer)}
			}
		}
		if table.Revision() == revision {
			r.appendRecord(&record{Kind: kindShardTable, Start: readClock(), reply: reply{Revision: uint64(revision), Table: state}})
		}
		_, err := table.WaitForChange(context.Background(), revision)
		panicOnError(err)
	}
}

// runGroupWorker is a worker and a router until SIGTERM.
func runGroupWorker(config workerConfig) {
	ctx, output := context.Background(), newRecorder(config.Directory, config.Name)
	cell, err := client.New(ctx, client.Config{Endpoints: config.ClientAddresses})
	panicOnError(err)
	table, err := cell.OpenShardTable(ctx, groupPath)
	panicOnError(err)
	go output.recordTables(table)
	settings := shards.Config{
		Path: groupPath, Name: getSlotName(config.Name), Value: []byte(config.Name), SessionOptions: []client.SessionOption{client.WithLease(config.Lease)},
	}
	var worker *shards.Worker
	for worker == nil { // The session can expire during the call.
		worker, _ = shards.Join(ctx, cell, settings, func(ctx context.Context, shard shards.Shard) {
			output.recordHold(ctx, request{Path: shard.Path, ShardIndex: shard.Index, Sequencer: uint64(shard.Sequencer)}, shard.Session.ValidFor)
		})
	}
	terminated, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(terminated, func() { panicOnError(worker.Drain(ctx)) })
	<-worker.Done()
	panicOnError(worker.Err())
}

// runGroupCommand is the COMMAND of "lockcell shards run". It knows no lease, and ignores SIGTERM.
func runGroupCommand(config workerConfig) {
	signal.Ignore(syscall.SIGTERM)
	output, revocations := newRecorder(config.Directory, config.Name), map[int]context.CancelFunc{}
	var message struct {
		Type, Lock string
		Index      int
		Sequencer  uint64 `json:",string"`
	}
	for decoder := json.NewDecoder(os.Stdin); decoder.Decode(&message) == nil; {
		if message.Type == "revoke" {
			revocations[message.Index]()
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		revocations[message.Index] = cancel
		grant := request{Path: message.Lock, ShardIndex: message.Index, Sequencer: message.Sequencer}
		go func() {
			output.recordHold(ctx, grant, func() time.Duration { return time.Nanosecond })
			fmt.Printf("{\"type\": \"released\", \"index\": %d}\r\n", grant.ShardIndex)
		}()
	}
}
