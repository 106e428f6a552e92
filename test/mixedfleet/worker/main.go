// Command worker joins a shard group until its standard input ends. It prints "start INDEX SEQUENCER" and
// "stop INDEX SEQUENCER" around each call of its handler. It uses only the API that every release has.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
)

// stopDelay exposes a handover that does not wait for the handler.
const stopDelay = 50 * time.Millisecond

func main() {
	var config shards.Config
	flag.StringVar(&config.Path, "group", "", "path of the group")
	flag.IntVar(&config.ShardCount, "shards", 1, "number of shards")
	flag.IntVar(&config.MaxShardsPerWorker, "max-shards", 0, "limit of shards per worker")
	flag.Parse()
	if err := runWorker(context.Background(), flag.Args(), config); err != nil {
		log.Fatal(err)
	}
}

func runWorker(ctx context.Context, endpoints []string, config shards.Config) error {
	cell, err := client.New(ctx, client.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	worker, err := shards.Join(ctx, cell, config, func(ctx context.Context, shard shards.Shard) {
		fmt.Println("start", shard.Index, shard.Sequencer)
		<-ctx.Done()
		time.Sleep(stopDelay)
		fmt.Println("stop", shard.Index, shard.Sequencer)
	})
	if err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	if err := worker.Drain(ctx); err != nil {
		return err
	}
	return cell.Close(ctx)
}
