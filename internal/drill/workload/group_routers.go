package workload

import (
	"errors"
	"fmt"
)

// router is a client that follows the shard table of a shardsTask.
type router struct {
	// loaded is closed after the remaining fields are set.
	loaded       chan struct{}
	getOwnerName func(shardIndex int) string
	err          error
}

// startRouters starts the slice's part of routerCount routers, which run until the task ends.
func (t *shardsTask) startRouters(routerCount int) {
	for index := t.Slice.Index; index < routerCount; index += t.Slice.Count {
		r, ctx := &router{loaded: make(chan struct{})}, t.backgroundContext
		t.routers.Store(r, nil)
		t.startBackground(func() {
			err := t.host.useClient(ctx, &t.Environment, t.Slice, 0, func(client Client) (err error) {
				r.getOwnerName, err = client.(GroupClient).FollowShardTable(ctx, t.getGroup())
				if err == nil {
					close(r.loaded)
					<-ctx.Done()
				}
				return err
			})
			if err != nil {
				r.err = err
				close(r.loaded)
			}
		})
	}
}

// checkRouters returns an error unless every router of the slice has the owner of each shard that the slice serves.
func (t *shardsTask) checkRouters() (err error) {
	t.routers.Range(func(r, _ any) bool {
		err = t.checkRouter(r.(*router))
		return err == nil
	})
	return err
}

func (t *shardsTask) checkRouter(r *router) error {
	select {
	case <-r.loaded:
	default:
		return errors.New("a router is still loading the shard table")
	}
	if r.err != nil {
		return fmt.Errorf("load the shard table: %w", r.err)
	}
	for _, w := range t.listLiveWorkers() {
		expectedName := t.describeWorker(w).Name
		for _, shard := range w.member.listShards() {
			if name := r.getOwnerName(shard.index); name != expectedName {
				return fmt.Errorf("a router has owner %q for shard %d, expected %q", name, shard.index, expectedName)
			}
		}
	}
	return nil
}
