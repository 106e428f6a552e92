package client

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// GroupInfo holds the settings and the counts of a shard group. Package shards runs the group's workers.
type GroupInfo struct {
	Path string
	// The settings are described at their options, such as [WithStartDelay].
	ShardCount, MaxShardsPerWorker, MaxConcurrentMoves         int
	StartDelay, RebalanceDelay, ReleaseTimeout, PrepareTimeout time.Duration

	WorkerCount, FailingWorkerCount int
	// UnservedCount shards are in the states [ShardUnowned], [ShardFailing] and [ShardUnresponsive]. The next three
	// count one state each.
	UnservedCount, UnownedCount, FailingShardCount, DisabledCount int
	// PreparingCount shards have a next owner, and an owner that is not yet revoked.
	PreparingCount int
	// MovingCount shards are revoked and not yet released, StuckCount of them for longer than ReleaseTimeout.
	MovingCount, StuckCount int
	// ExternalCount shards are held or awaited by a session that is not a worker.
	ExternalCount int
	// IsStarting says that StartDelay may be withholding the unowned shards.
	IsStarting bool
	// MoveCount and FailureCount are the revocations and the reported failures since the group was created.
	MoveCount, FailureCount uint64
}

// Group is a shard group with its workers.
type Group struct {
	GroupInfo
	// Workers is in order of session ID.
	Workers       []WorkerInfo
	CordonedNames []string
	// CordonedLabels have the form KEY=VALUE.
	CordonedLabels []string
	// Pins has a worker name by shard index.
	Pins map[int]string
}

// WorkerInfo is the cell's record of a worker.
type WorkerInfo struct {
	SessionID  SessionID
	Name, Host string
	Labels     map[string]string
	Weight     int
	Value      []byte
	// ShardCount includes MovingCount, which includes StuckCount.
	ShardCount, MovingCount, StuckCount int
	// Cost is the sum over the shards of ShardCount. The worker is the next owner of PreparingCount others.
	Cost, PreparingCount int
	// IsUnresponsive says that half of the lease has passed without a renewal.
	IsUnresponsive bool
	// IsCordoned is also true if the worker's principal has lost the lock permission.
	IsCordoned, IsLeaving, IsFailing bool
	FailureCount                     uint64
	LastFailure                      string
	JoinedAt                         time.Time
}

// ShardState says whether a shard is served.
type ShardState int32

// A shard has the last of these states that applies.
const (
	ShardServed  = ShardState(wire.ShardOwner_SERVED)
	ShardUnowned = ShardState(wire.ShardOwner_UNOWNED)
	// ShardFailing means that the owner has reported a failure in the last minute, or the shard has failed on several workers.
	ShardFailing = ShardState(wire.ShardOwner_FAILING)
	// ShardUnresponsive means that half of the owner's lease has passed without a renewal.
	ShardUnresponsive = ShardState(wire.ShardOwner_UNRESPONSIVE)
	ShardDisabled     = ShardState(wire.ShardOwner_DISABLED)
)

func (s ShardState) String() string { return strings.ToLower(wire.ShardOwner_State(s).String()) }

// ShardOwner is a shard with the holder of its lock. Without one, SessionID and Sequencer are 0.
type ShardOwner struct {
	Index     int
	SessionID SessionID
	// WorkerName is the session's name if the holder is not a worker.
	WorkerName string
	Value      []byte
	Sequencer  Sequencer

	// A [ShardTable] does not update the remaining fields.
	IsRevoked, IsStuck bool
	State              ShardState
	Cost               int
	// MoveReason is [CauseRequested] and NextWorkerName is empty unless the shard is moving.
	MoveReason     EventCause
	NextWorkerName string
	// LastFailure has the form "WORKER: MESSAGE", for about five minutes after a failure.
	LastFailure string
}

// GroupOption is a setting of a shard group.
type GroupOption func(*groupOptions)

type groupOptions struct{ settings *wire.GroupSettings }

// WithShardCount sets the number of shards, from 1 to 1,000,000.
func WithShardCount(shardCount int) GroupOption {
	return func(options *groupOptions) { options.settings.ShardCount = new(convertCount(shardCount)) }
}

// WithMaxShardsPerWorker leaves shards without an owner rather than give a worker more. The default, 0, selects 32,768.
func WithMaxShardsPerWorker(shardCount int) GroupOption {
	return func(options *groupOptions) { options.settings.MaxShardsPerWorker = new(convertCount(shardCount)) }
}

// WithMaxConcurrentMoves limits the moves for balance, pins, cordons and failures.
// The default is 2% of the shards, and at least 256.
func WithMaxConcurrentMoves(moveCount int) GroupOption {
	return func(options *groupOptions) { options.settings.MaxConcurrentMoves = new(convertCount(moveCount)) }
}

// WithStartDelay sets how long a group that was empty waits for a further worker before it grants shards.
// The default is 3 s.
func WithStartDelay(delay time.Duration) GroupOption {
	return func(options *groupOptions) { options.settings.StartDelayMs = new(convertToMilliseconds(delay)) }
}

// WithRebalanceDelay sets how long the membership must be unchanged before shards move for balance. A worker that
// leaves within it hands its shards to the one that has joined. The default is 5 s.
func WithRebalanceDelay(delay time.Duration) GroupOption {
	return func(options *groupOptions) { options.settings.RebalanceDelayMs = new(convertToMilliseconds(delay)) }
}

// WithReleaseTimeout sets after how long the cell reports a move as stuck. The default is 30 s.
func WithReleaseTimeout(timeout time.Duration) GroupOption {
	return func(options *groupOptions) { options.settings.ReleaseTimeoutMs = new(convertToMilliseconds(timeout)) }
}

// WithPrepareTimeout sets how long the next owner of a shard may take to prepare. The default is 30 s.
func WithPrepareTimeout(timeout time.Duration) GroupOption {
	return func(options *groupOptions) { options.settings.PrepareTimeoutMs = new(convertToMilliseconds(timeout)) }
}

func newGroupSettings(options []GroupOption) *wire.GroupSettings {
	selected := groupOptions{new(wire.GroupSettings)}
	for _, option := range options {
		option(&selected)
	}
	return selected.settings
}

// convertCount maps a count out of range to a value that validation rejects.
func convertCount(count int) uint32 { return uint32(min(uint64(count), math.MaxUint32)) }

// CreateGroup creates a shard group. It fails with [ErrFailedPrecondition] if the group exists.
func (c *Client) CreateGroup(ctx context.Context, path string, shardCount int, options ...GroupOption) error {
	settings := newGroupSettings(append([]GroupOption{WithShardCount(shardCount)}, options...))
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_CREATE, Path: path, Settings: settings})
}

// ConfigureGroup changes the settings that options name, while the workers run.
func (c *Client) ConfigureGroup(ctx context.Context, path string, options ...GroupOption) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_CONFIGURE, Path: path, Settings: newGroupSettings(options)})
}

// ResizeGroup adds shards, or revokes those from index shardCount on, while the workers run.
func (c *Client) ResizeGroup(ctx context.Context, path string, shardCount int) error {
	return c.ConfigureGroup(ctx, path, WithShardCount(shardCount))
}

// DeleteGroup deletes a group with its cordons and pins. It fails with [ErrFailedPrecondition] while the group has a worker.
func (c *Client) DeleteGroup(ctx context.Context, path string) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_DELETE, Path: path})
}

// CordonWorker revokes the shards of all workers with workerName, present or future, and gives them no others.
func (c *Client) CordonWorker(ctx context.Context, path, workerName string) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_CORDON, Path: path, WorkerName: workerName})
}

// UncordonWorker removes the cordon of workerName, if there is one.
func (c *Client) UncordonWorker(ctx context.Context, path, workerName string) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_UNCORDON, Path: path, WorkerName: workerName})
}

// CordonLabel is CordonWorker for all workers that have a label, such as those of a zone.
func (c *Client) CordonLabel(ctx context.Context, path, key, value string) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_CORDON, Path: path, Label: key + "=" + value})
}

// UncordonLabel removes the cordon of a label, if there is one.
func (c *Client) UncordonLabel(ctx context.Context, path, key, value string) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_UNCORDON, Path: path, Label: key + "=" + value})
}

// SetShardCosts sets the work of shards relative to the others, by index: from 1, the default, to 1,000,000. The
// workers' shares are sums of costs. Each 1,024 costs are a separate request.
func (c *Client) SetShardCosts(ctx context.Context, path string, costs map[int]int) error {
	for indexes := range slices.Chunk(slices.Sorted(maps.Keys(costs)), wire.MaxCostsPerCommand) {
		change := &wire.ChangeGroup{Action: wire.ChangeGroup_SET_COSTS, Path: path}
		for _, index := range indexes {
			change.Costs = append(change.Costs, &wire.ShardCost{Index: convertCount(index), Cost: convertCount(costs[index])})
		}
		if err := c.changeGroup(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// DisableShard revokes a shard and leaves it without an owner. It does not count as unserved.
func (c *Client) DisableShard(ctx context.Context, path string, index int) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_DISABLE, Path: path, Index: convertCount(index)})
}

// EnableShard undoes DisableShard.
func (c *Client) EnableShard(ctx context.Context, path string, index int) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_ENABLE, Path: path, Index: convertCount(index)})
}

// PinShard gives a shard to the newest worker with workerName, whenever one is present and is neither cordoned nor leaving.
func (c *Client) PinShard(ctx context.Context, path string, index int, workerName string) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_PIN, Path: path, Index: convertCount(index), WorkerName: workerName})
}

// UnpinShard removes the pin of a shard, if there is one.
func (c *Client) UnpinShard(ctx context.Context, path string, index int) error {
	return c.changeGroup(ctx, &wire.ChangeGroup{Action: wire.ChangeGroup_UNPIN, Path: path, Index: convertCount(index)})
}

func (c *Client) changeGroup(ctx context.Context, change *wire.ChangeGroup) error {
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ChangeGroup{ChangeGroup: change}})
	return err
}

// ListGroups yields the readable groups at and below path, in order of path. It stops after yielding an error.
func (c *Client) ListGroups(ctx context.Context, path string) iter.Seq2[GroupInfo, error] {
	return iteratePages(func(pageToken string) (Page[GroupInfo], error) {
		response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListGroups{
			ListGroups: &wire.ListGroups{Path: path, PageToken: pageToken},
		}})
		page := response.GetGroups()
		return Page[GroupInfo]{Entries: convertSlice(page.GetGroups(), convertGroupInfo), NextPageToken: page.GetNextPageToken()}, err
	})
}

// GetGroup reads a group. Each 1,000 of its workers are a separate read.
func (c *Client) GetGroup(ctx context.Context, path string) (Group, error) {
	group := Group{Pins: map[int]string{}}
	for pageToken := ""; ; {
		response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetGroup{GetGroup: &wire.GetGroup{Path: path, PageToken: pageToken}}})
		if err != nil {
			return Group{}, err
		}
		page := response.GetGroup()
		if pageToken == "" {
			group.GroupInfo, group.CordonedNames = convertGroupInfo(page.GetInfo()), page.GetCordonedNames()
			group.CordonedLabels = page.GetCordonedLabels()
		}
		for _, pin := range page.GetPins() {
			group.Pins[int(pin.GetIndex())] = pin.GetWorkerName()
		}
		group.Workers = append(group.Workers, convertSlice(page.GetWorkers(), convertWorkerInfo)...)
		if pageToken = page.GetNextPageToken(); pageToken == "" {
			return group, nil
		}
	}
}

// ListShards yields the owned shards of a group, in order of index. It stops after yielding an error.
func (c *Client) ListShards(ctx context.Context, path string) iter.Seq2[ShardOwner, error] {
	return c.listShards(ctx, path, wire.ListShards_OWNED)
}

// ListUnservedShards is ListShards for the shards of GroupInfo.UnservedCount, with or without an owner.
func (c *Client) ListUnservedShards(ctx context.Context, path string) iter.Seq2[ShardOwner, error] {
	return c.listShards(ctx, path, wire.ListShards_UNSERVED)
}

func (c *Client) listShards(ctx context.Context, path string, filter wire.ListShards_Filter) iter.Seq2[ShardOwner, error] {
	return iteratePages(func(pageToken string) (Page[ShardOwner], error) {
		page, _, err := c.readShardPage(ctx, &wire.ListShards{Path: path, PageToken: pageToken, Filter: filter})
		return page, err
	})
}

func (c *Client) readShardPage(ctx context.Context, request *wire.ListShards) (page Page[ShardOwner], shardCount int, err error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListShards{ListShards: request}})
	list := response.GetShards()
	return Page[ShardOwner]{
		Entries: convertSlice(list.GetOwners(), convertShardOwner), NextPageToken: list.GetNextPageToken(), Revision: Revision(response.GetRevision()),
	}, int(list.GetShardCount()), err
}

func convertGroupInfo(info *wire.GroupInfo) GroupInfo {
	settings := info.GetSettings()
	return GroupInfo{
		Path:               info.GetPath(),
		ShardCount:         int(settings.GetShardCount()),
		MaxShardsPerWorker: int(settings.GetMaxShardsPerWorker()),
		MaxConcurrentMoves: int(settings.GetMaxConcurrentMoves()),
		StartDelay:         time.Duration(settings.GetStartDelayMs()) * time.Millisecond,
		RebalanceDelay:     time.Duration(settings.GetRebalanceDelayMs()) * time.Millisecond,
		ReleaseTimeout:     time.Duration(settings.GetReleaseTimeoutMs()) * time.Millisecond,
		PrepareTimeout:     time.Duration(settings.GetPrepareTimeoutMs()) * time.Millisecond,
		UnservedCount:      int(info.GetUnservedCount()),
		FailingShardCount:  int(info.GetFailingShardCount()),
		DisabledCount:      int(info.GetDisabledCount()),
		PreparingCount:     int(info.GetPreparingCount()),
		WorkerCount:        int(info.GetWorkerCount()),
		FailingWorkerCount: int(info.GetFailingWorkerCount()),
		UnownedCount:       int(info.GetUnownedCount()),
		MovingCount:        int(info.GetMovingCount()),
		StuckCount:         int(info.GetStuckCount()),
		ExternalCount:      int(info.GetExternalCount()),
		IsStarting:         info.GetStarting(),
		MoveCount:          info.GetMoveCount(),
		FailureCount:       info.GetFailureCount(),
	}
}

func convertWorkerInfo(info *wire.WorkerInfo) WorkerInfo {
	return WorkerInfo{
		SessionID: SessionID(info.GetSessionId()), Name: info.GetName(), Weight: int(info.GetWeight()), Value: info.GetValue(),
		ShardCount: int(info.GetShardCount()), MovingCount: int(info.GetMovingCount()), StuckCount: int(info.GetStuckCount()),
		Host: info.GetHost(), Labels: wire.ParseLabels(info.GetLabels()),
		Cost: int(info.GetCost()), PreparingCount: int(info.GetPreparingCount()), IsUnresponsive: info.GetUnresponsive(),
		IsCordoned: info.GetCordoned(), IsLeaving: info.GetLeaving(), IsFailing: info.GetFailing(),
		FailureCount: info.GetFailureCount(), LastFailure: info.GetLastFailure(), JoinedAt: convertUnixMicroseconds(info.GetJoinedAtUnixUs()),
	}
}

func convertShardOwner(owner *wire.ShardOwner) ShardOwner {
	return ShardOwner{
		Index: int(owner.GetIndex()), SessionID: SessionID(owner.GetSessionId()), WorkerName: owner.GetWorkerName(), Value: owner.GetValue(),
		Sequencer: Sequencer(owner.GetSequencer()), IsRevoked: owner.GetRevoked(), IsStuck: owner.GetStuck(),
		State: ShardState(owner.GetState()), Cost: int(owner.GetCost()), LastFailure: owner.GetLastFailure(),
		MoveReason: EventCause(owner.GetMoveReason()), NextWorkerName: owner.GetNextWorkerName(),
	}
}
