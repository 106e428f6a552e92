package conformance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
)

// goAdapter executes the commands of a scenario with the Go client.
type goAdapter struct {
	t           *testing.T
	environment map[string]string
	cell        *client.Client
	timeout     time.Duration
	// objects holds the sessions, locks, watches and so on, by their names in the script.
	objects map[string]any
	// running has the sequencer of each shard whose handler is running, by index.
	running sync.Map
}

// command holds the positional arguments, and those that are NAME=VALUE or flags.
type command struct {
	ctx       context.Context
	arguments []string
	options   map[string]string
}

// eventQueue turns the batches of a watch into single events.
type eventQueue struct {
	watcher *client.Watcher
	events  []client.Event
}

func newGoAdapter(t *testing.T, environment map[string]string) *goAdapter {
	t.Helper()
	return &goAdapter{t: t, environment: environment, objects: map[string]any{}}
}

func parseNumber(text string) uint64 {
	number, _ := strconv.ParseUint(text, 10, 64) // An absent option is 0.
	return number
}

func parseMilliseconds(text string) time.Duration {
	return time.Duration(parseNumber(text)) * time.Millisecond
}

func getObject[Object any](a *goAdapter, name string) Object { return a.objects[name].(Object) }

func (a *goAdapter) execute(words []string) string {
	if words[0] == "connect" { // TIMEOUT_MS
		a.timeout = parseMilliseconds(words[1])
	}
	ctx, cancel := context.WithTimeout(a.t.Context(), a.timeout)
	defer cancel()
	c := command{ctx, words[1:], map[string]string{}}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		c.options[name] = value
	}
	for _, run := range []func(string, command) ([]any, error){
		a.runFile, a.runHistory, a.runLock, a.runWatch, a.runShard,
	} {
		values, err := run(words[0], c)
		var failure *client.Error
		switch {
		case errors.Is(err, errors.ErrUnsupported):
			continue
		case errors.As(err, &failure):
			return "error\t" + failure.Code
		case err != nil:
			return "error\t" + err.Error()
		}
		reply := []string{"ok"}
		for _, value := range values {
			reply = append(reply, fmt.Sprint(value))
		}
		return strings.Join(reply, "\t")
	}
	return "unknown command"
}

func (a *goAdapter) connect() (err error) {
	config := client.Config{Endpoints: strings.Split(a.environment["LOCKCELL_ENDPOINTS"], ",")}
	if ca := a.environment["LOCKCELL_TLS_CA"]; ca != "" {
		config.Credentials, err = client.LoadCredentials(ca, a.environment["LOCKCELL_TLS_CERT"],
			a.environment["LOCKCELL_TLS_KEY"])
	}
	if err == nil {
		a.cell, err = client.New(a.t.Context(), config)
	}
	if err == nil {
		a.t.Cleanup(a.cell.Abort)
	}
	return err
}

func (a *goAdapter) buildWriteOptions(c command) (options []client.WriteOption) {
	for name, value := range c.options {
		switch name {
		case "if_absent":
			options = append(options, client.IfAbsent())
		case "if_revision":
			options = append(options, client.IfRevision(client.Revision(parseNumber(value))))
		case "fence":
			lock := getObject[*client.Lock](a, value)
			options = append(options, client.IfSequencer(lock.Path(), lock.Sequencer()))
		case "ephemeral":
			options = append(options, client.Ephemeral(getObject[*client.Session](a, value)))
		case "request_id":
			options = append(options, client.WithRequestID(value))
		}
	}
	return options
}

func describeSnapshot(snapshot *client.Snapshot) (values []any) {
	files := maps.Collect(snapshot.All())
	for _, path := range slices.Sorted(maps.Keys(files)) {
		values = append(values, path+"="+string(files[path].Content))
	}
	return values
}

func (a *goAdapter) listDirectory(c command, at client.Point) (values []any, err error) {
	page, err := a.cell.List(c.ctx, c.arguments[0], client.ListOptions{At: at})
	for _, entry := range page.Entries {
		values = append(values, entry.Name+map[bool]string{true: "/"}[entry.IsDirectory])
	}
	return values, err
}

func (a *goAdapter) runFile(name string, c command) (values []any, err error) {
	switch name {
	case "connect":
		return nil, a.connect()
	case "put": // PATH CONTENT [OPTION...] => REVISION
		info, err := a.cell.Put(c.ctx, c.arguments[0], []byte(c.arguments[1]), a.buildWriteOptions(c)...)
		return []any{info.ModifyRevision}, err
	case "get": // PATH => CONTENT REVISION
		file, err := a.cell.Get(c.ctx, c.arguments[0])
		return []any{string(file.Content), file.ModifyRevision}, err
	case "delete": // PATH [OPTION...] => REVISION
		revision, err := a.cell.Delete(c.ctx, c.arguments[0], a.buildWriteOptions(c)...)
		return []any{revision}, err
	case "list": // PATH => NAME...
		return a.listDirectory(c, client.Point{})
	case "get_files": // PATH... => PATH=CONTENT...
		snapshot, err := a.cell.GetFiles(c.ctx, c.arguments...)
		if err != nil {
			return nil, err
		}
		return describeSnapshot(snapshot), nil
	case "move": // FROM TO CONTENT => REVISION. It is one transaction, in which FROM must exist and TO must not.
		from, to := c.arguments[0], c.arguments[1]
		result, err := a.cell.Commit(c.ctx,
			new(client.Transaction).RequireExists(from).RequireAbsent(to).Delete(from).Put(to, []byte(c.arguments[2])))
		return []any{result.Revision}, err
	}
	return nil, errors.ErrUnsupported
}

// acquire takes LOCK SESSION PATH [timeout=MS] [shared] [value=TEXT].
func (a *goAdapter) acquire(ctx context.Context, session *client.Session, c command) (*client.Lock, error) {
	options := []client.AcquireOption{client.WithValue([]byte(c.options["value"]))}
	if _, isShared := c.options["shared"]; isShared {
		options = append(options, client.Shared())
	}
	timeout, hasTimeout := c.options["timeout"]
	if !hasTimeout {
		return session.Acquire(ctx, c.arguments[2], options...)
	}
	if timeout == "0" {
		return session.TryAcquire(ctx, c.arguments[2], options...)
	}
	ctx, cancel := context.WithTimeout(ctx, parseMilliseconds(timeout))
	defer cancel()
	lock, err := session.Acquire(ctx, c.arguments[2], options...)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, &client.Error{Code: "lock_held"}
	}
	return lock, err
}

func (a *goAdapter) runLock(name string, c command) (values []any, err error) {
	switch name {
	case "create_session": // SESSION LEASE_MS => ID
		session, err := a.cell.NewSession(c.ctx, client.WithLease(parseMilliseconds(c.arguments[1])))
		if err != nil {
			return nil, err
		}
		a.objects[c.arguments[0]] = session
		return []any{session.ID()}, nil
	case "get_state": // SESSION => STATE
		return []any{getObject[*client.Session](a, c.arguments[0]).State()}, nil
	case "close_session": // SESSION
		return nil, getObject[*client.Session](a, c.arguments[0]).Close(c.ctx)
	case "start_acquire", "acquire": // The second continues with finish_acquire.
		session := getObject[*client.Session](a, c.arguments[1])
		finish := sync.OnceValues(func() (*client.Lock, error) { return a.acquire(a.t.Context(), session, c) })
		a.objects["pending "+c.arguments[0]] = finish
		if name == "acquire" {
			return a.runLock("finish_acquire", c)
		}
		go func() { _, _ = finish() }() // finish_acquire gets the same result.
		return nil, nil
	case "finish_acquire": // LOCK => SEQUENCER
		lock, err := getObject[func() (*client.Lock, error)](a, "pending "+c.arguments[0])()
		if err != nil {
			return nil, err
		}
		a.objects[c.arguments[0]] = lock
		return []any{lock.Sequencer()}, nil
	case "is_valid": // LOCK => BOOLEAN
		return []any{getObject[*client.Lock](a, c.arguments[0]).IsValid()}, nil
	case "release": // LOCK
		return nil, getObject[*client.Lock](a, c.arguments[0]).Release(c.ctx)
	case "check_sequencer": // PATH SEQUENCER => BOOLEAN
		err := a.cell.CheckSequencer(c.ctx, c.arguments[0], client.Sequencer(parseNumber(c.arguments[1])))
		if errors.Is(err, client.ErrStaleSequencer) {
			return []any{false}, nil
		}
		return []any{true}, err
	case "get_lock": // PATH => WAITER_COUNT HOLDER_VALUE...
		lock, err := a.cell.GetLock(c.ctx, c.arguments[0])
		values = []any{lock.WaiterCount}
		for _, holder := range lock.Holders {
			values = append(values, string(holder.Value))
		}
		return values, err
	}
	return nil, errors.ErrUnsupported
}

func (a *goAdapter) runWatch(name string, c command) (values []any, err error) {
	switch name {
	case "watch": // WATCH PATH [after=REVISION] [locks]. It is recursive.
		_, locks := c.options["locks"]
		watcher, err := a.cell.Watch(c.ctx, c.arguments[1], client.WatchOptions{
			Recursive: true, Locks: locks, AfterRevision: client.Revision(parseNumber(c.options["after"])),
		})
		a.objects[c.arguments[0]] = &eventQueue{watcher: watcher}
		return nil, err
	case "next_event": // WATCH => TYPE PATH REVISION
		queue := getObject[*eventQueue](a, c.arguments[0])
		for len(queue.events) == 0 && err == nil {
			queue.events, err = queue.watcher.Next(c.ctx)
		}
		if err != nil {
			return nil, err
		}
		event := queue.events[0]
		queue.events = queue.events[1:]
		return []any{event.Type, event.Path, event.Revision}, nil
	case "mirror": // MIRROR PATH
		a.objects[c.arguments[0]], err = a.cell.Mirror(c.ctx, c.arguments[1])
		return nil, err
	case "read_mirror": // MIRROR => PATH=CONTENT...
		snapshot, err := getObject[*client.Mirror](a, c.arguments[0]).Read(c.ctx)
		if err != nil {
			return nil, err
		}
		return describeSnapshot(snapshot), nil
	case "read_cached": // MIRROR => PATH=CONTENT...
		return describeSnapshot(getObject[*client.Mirror](a, c.arguments[0]).ReadCached()), nil
	}
	return nil, errors.ErrUnsupported
}

// serveShard makes list_running show a second handler of one shard, which leaves "overlap" for good.
func (a *goAdapter) serveShard(ctx context.Context, shard shards.Shard) {
	if _, isRunning := a.running.LoadOrStore(shard.Index, shard.Sequencer); isRunning {
		a.running.Store(-1, "overlap")
	}
	defer a.running.Delete(shard.Index)
	<-ctx.Done()
}

func (a *goAdapter) runShard(name string, c command) (values []any, err error) {
	switch name {
	case "create_group": // PATH SHARD_COUNT. It has no delays.
		return nil, a.cell.CreateGroup(c.ctx, c.arguments[0], int(parseNumber(c.arguments[1])),
			client.WithStartDelay(0), client.WithRebalanceDelay(0))
	case "resize_group": // PATH SHARD_COUNT
		return nil, a.cell.ResizeGroup(c.ctx, c.arguments[0], int(parseNumber(c.arguments[1])))
	case "join_group": // WORKER PATH LEASE_MS
		a.objects[c.arguments[0]], err = shards.Join(c.ctx, a.cell, shards.Config{
			Path: c.arguments[1], Name: c.arguments[0],
			SessionOptions: []client.SessionOption{client.WithLease(parseMilliseconds(c.arguments[2]))},
		}, a.serveShard)
		return nil, err
	case "drain": // WORKER
		return nil, getObject[*shards.Worker](a, c.arguments[0]).Drain(c.ctx)
	case "list_running": // => SEQUENCER..., of the handlers of all workers in the order of their shards
		byIndex := map[int]any{}
		for index, sequencer := range a.running.Range {
			byIndex[index.(int)] = sequencer
		}
		for _, index := range slices.Sorted(maps.Keys(byIndex)) {
			values = append(values, byIndex[index])
		}
		return values, nil
	case "open_table": // TABLE PATH
		a.objects[c.arguments[0]], err = a.cell.OpenShardTable(c.ctx, c.arguments[1])
		return nil, err
	case "get_owner": // TABLE INDEX => [WORKER SEQUENCER SESSION_ID]
		table := getObject[*client.ShardTable](a, c.arguments[0])
		if owner, exists := table.GetOwner(int(parseNumber(c.arguments[1]))); exists {
			values = []any{owner.WorkerName, owner.Sequencer, owner.SessionID}
		}
		return values, nil
	}
	return nil, errors.ErrUnsupported
}
