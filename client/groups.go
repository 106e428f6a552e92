package client

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// GroupInfo holds the settings and the counts of a shard group. Package shards runs the group's workers.
type GroupInfo struct {
	Path string
	// The settings are described at their options, such as [WithStartDelay].
	ShardCount, MaxShardsPerWorker, MaxConcurrentMoves int
	StartDelay, RebalanceDelay, ReleaseTimeout         time.Duration

	WorkerCount, FailingWorkerCount int
	// MovingCount shards are revoked and not yet released, StuckCount of them for longer than ReleaseTimeout.
	UnownedCount, MovingCount, StuckCount int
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
	// Pins has a worker name by shard index.
	Pins map[int]string
}

// WorkerInfo is the cell's record of a worker.
type WorkerInfo struct {
	SessionID SessionID
	Name      string
	Weight    int
	Value     []byte
	// ShardCount includes MovingCount, which includes StuckCount.
	ShardCount, MovingCount, StuckCount int
	// IsCordoned is also true if the worker's principal has lost the lock permission.
	IsCordoned, IsLeaving, IsFailing bool
	FailureCount                     uint64
	LastFailure                      string
	JoinedAt                         time.Time
}

// ShardOwner is the holder of a shard's lock.
type ShardOwner struct {
	Index     int
	SessionID SessionID
	// WorkerName is the session's name if the holder is not a worker.
	WorkerName string
	Value      []byte
	Sequencer  Sequencer
	// Only ListShards sets IsRevoked and IsStuck.
	IsRevoked, IsStuck bool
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

// WithMaxConcurrentMoves limits the moves for balance, pins, cordons and failures. The default is 256.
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
	return iteratePages(func(pageToken string) (Page[ShardOwner], error) {
		page, _, err := c.readShardPage(ctx, path, pageToken)
		return page, err
	})
}

func (c *Client) readShardPage(ctx context.Context, path, pageToken string) (page Page[ShardOwner], shardCount int, err error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListShards{ListShards: &wire.ListShards{Path: path, PageToken: pageToken}}})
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
		IsCordoned: info.GetCordoned(), IsLeaving: info.GetLeaving(), IsFailing: info.GetFailing(),
		FailureCount: info.GetFailureCount(), LastFailure: info.GetLastFailure(), JoinedAt: convertUnixMicroseconds(info.GetJoinedAtUnixUs()),
	}
}

func convertShardOwner(owner *wire.ShardOwner) ShardOwner {
	return ShardOwner{
		Index: int(owner.GetIndex()), SessionID: SessionID(owner.GetSessionId()), WorkerName: owner.GetWorkerName(), Value: owner.GetValue(),
		Sequencer: Sequencer(owner.GetSequencer()), IsRevoked: owner.GetRevoked(), IsStuck: owner.GetStuck(),
	}
}
