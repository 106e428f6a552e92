package apijson

import (
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// GroupSettings has every field in a result. In a request, an absent field keeps its value or default.
type GroupSettings struct {
	ShardCount         *uint32 `json:"shard_count"`
	MaxShardsPerWorker *uint32 `json:"max_shards_per_worker"`
	MaxConcurrentMoves *uint32 `json:"max_concurrent_moves"`
	StartDelayMs       *uint32 `json:"start_delay_ms"`
	RebalanceDelayMs   *uint32 `json:"rebalance_delay_ms"`
	ReleaseTimeoutMs   *uint32 `json:"release_timeout_ms"`
	PrepareTimeoutMs   *uint32 `json:"prepare_timeout_ms"`
}

// BuildMessage returns nil if no field is set.
func (s GroupSettings) BuildMessage() *wire.GroupSettings {
	if s == (GroupSettings{}) {
		return nil
	}
	return &wire.GroupSettings{
		ShardCount: s.ShardCount, MaxShardsPerWorker: s.MaxShardsPerWorker, MaxConcurrentMoves: s.MaxConcurrentMoves,
		StartDelayMs: s.StartDelayMs, RebalanceDelayMs: s.RebalanceDelayMs, ReleaseTimeoutMs: s.ReleaseTimeoutMs,
		PrepareTimeoutMs: s.PrepareTimeoutMs,
	}
}

// GroupSummary has the settings and the counters of a shard group.
type GroupSummary struct {
	Path string `json:"path"`
	GroupSettings
	WorkerCount        uint32 `json:"worker_count"`
	UnservedCount      uint32 `json:"unserved_count"`
	UnownedCount       uint32 `json:"unowned_count"`
	FailingShardCount  uint32 `json:"failing_shard_count"`
	DisabledCount      uint32 `json:"disabled_count"`
	PreparingCount     uint32 `json:"preparing_count"`
	MovingCount        uint32 `json:"moving_count"`
	StuckCount         uint32 `json:"stuck_count"`
	FailingWorkerCount uint32 `json:"failing_worker_count"`
	ExternalCount      uint32 `json:"external_count"`
	Starting           bool   `json:"starting"`
	MoveCount          uint64 `json:"move_count"`
	FailureCount       uint64 `json:"failure_count"`
}

func newGroupSummary(info *wire.GroupInfo) GroupSummary {
	settings := info.GetSettings()
	return GroupSummary{
		Path: info.GetPath(),
		GroupSettings: GroupSettings{
			ShardCount:         new(settings.GetShardCount()),
			MaxShardsPerWorker: new(settings.GetMaxShardsPerWorker()),
			MaxConcurrentMoves: new(settings.GetMaxConcurrentMoves()),
			StartDelayMs:       new(settings.GetStartDelayMs()),
			RebalanceDelayMs:   new(settings.GetRebalanceDelayMs()),
			ReleaseTimeoutMs:   new(settings.GetReleaseTimeoutMs()),
			PrepareTimeoutMs:   new(settings.GetPrepareTimeoutMs()),
		},
		WorkerCount:        info.GetWorkerCount(),
		UnservedCount:      info.GetUnservedCount(),
		UnownedCount:       info.GetUnownedCount(),
		FailingShardCount:  info.GetFailingShardCount(),
		DisabledCount:      info.GetDisabledCount(),
		PreparingCount:     info.GetPreparingCount(),
		MovingCount:        info.GetMovingCount(),
		StuckCount:         info.GetStuckCount(),
		FailingWorkerCount: info.GetFailingWorkerCount(),
		ExternalCount:      info.GetExternalCount(),
		Starting:           info.GetStarting(),
		MoveCount:          info.GetMoveCount(),
		FailureCount:       info.GetFailureCount(),
	}
}

// GroupList is one page of groups.
type GroupList struct {
	Groups        []GroupSummary `json:"groups"`
	NextPageToken string         `json:"next_page_token"`
}

// NewGroupList converts the response to ListGroups.
func NewGroupList(response *wire.Response) GroupList {
	list := response.GetGroups()
	return GroupList{Groups: convertAll(list.GetGroups(), newGroupSummary), NextPageToken: encodePageToken(list.GetNextPageToken())}
}

// Worker is a member of a group.
type Worker struct {
	Name      string            `json:"name"`
	SessionID Uint64            `json:"session_id"`
	Host      string            `json:"host"`
	Labels    map[string]string `json:"labels"`
	Weight    uint32            `json:"weight"`
	LockValue
	ShardCount     uint32 `json:"shard_count"`
	Cost           uint64 `json:"cost"`
	PreparingCount uint32 `json:"preparing_count"`
	MovingCount    uint32 `json:"moving_count"`
	StuckCount     uint32 `json:"stuck_count"`
	Cordoned       bool   `json:"cordoned"`
	Leaving        bool   `json:"leaving"`
	Unresponsive   bool   `json:"unresponsive"`
	Failing        bool   `json:"failing"`
	FailureCount   uint64 `json:"failure_count"`
	LastFailure    string `json:"last_failure"`
	JoinedAt       string `json:"joined_at"`
}

func newWorker(worker *wire.WorkerInfo) Worker {
	return Worker{
		Name:           worker.GetName(),
		SessionID:      Uint64(worker.GetSessionId()),
		Host:           worker.GetHost(),
		Labels:         wire.ParseLabels(worker.GetLabels()),
		Weight:         worker.GetWeight(),
		LockValue:      newLockValue(worker.GetValue()),
		ShardCount:     worker.GetShardCount(),
		Cost:           worker.GetCost(),
		PreparingCount: worker.GetPreparingCount(),
		MovingCount:    worker.GetMovingCount(),
		StuckCount:     worker.GetStuckCount(),
		Cordoned:       worker.GetCordoned(),
		Leaving:        worker.GetLeaving(),
		Unresponsive:   worker.GetUnresponsive(),
		Failing:        worker.GetFailing(),
		FailureCount:   worker.GetFailureCount(),
		LastFailure:    worker.GetLastFailure(),
		JoinedAt:       formatTime(worker.GetJoinedAtUnixUs()),
	}
}

// ShardPin assigns a shard to the workers with one name.
type ShardPin struct {
	Index      uint32 `json:"index"`
	WorkerName string `json:"worker_name"`
}

// Group is a group with its workers.
type Group struct {
	GroupSummary
	Workers        []Worker   `json:"workers"`
	CordonedNames  []string   `json:"cordoned_names"`
	CordonedLabels []string   `json:"cordoned_labels"`
	Pins           []ShardPin `json:"pins"`
}

// GroupPage has one page of a group's workers. Only the first has its cordons and pins.
type GroupPage struct {
	Group
	NextPageToken string `json:"next_page_token"`
}

// NewGroupPage converts the response to GetGroup.
func NewGroupPage(response *wire.Response) GroupPage {
	detail := response.GetGroup()
	return GroupPage{NextPageToken: encodePageToken(detail.GetNextPageToken()), Group: Group{
		GroupSummary:   newGroupSummary(detail.GetInfo()),
		Workers:        convertAll(detail.GetWorkers(), newWorker),
		CordonedNames:  append([]string{}, detail.GetCordonedNames()...),
		CordonedLabels: append([]string{}, detail.GetCordonedLabels()...),
		Pins:           convertAll(detail.GetPins(), func(pin *wire.ShardPin) ShardPin { return ShardPin{pin.GetIndex(), pin.GetWorkerName()} }),
	}}
}

// ShardGrant is one ownership of a shard. Revoked says that the owner was asked to release it.
type ShardGrant struct {
	Index     uint32 `json:"index"`
	Sequencer Uint64 `json:"sequencer"`
	Revoked   bool   `json:"revoked"`
}

// ShardOwner is a shard with the holder of its lock. Without one, SessionID and Sequencer are 0.
type ShardOwner struct {
	ShardGrant
	Stuck      bool   `json:"stuck"`
	SessionID  Uint64 `json:"session_id"`
	WorkerName string `json:"worker_name"`
	LockValue
	State          string `json:"state"`
	Cost           uint32 `json:"cost"`
	MoveReason     string `json:"move_reason,omitempty"`
	NextWorkerName string `json:"next_worker_name,omitempty"`
	LastFailure    string `json:"last_failure,omitempty"`
}

func newShardOwner(owner *wire.ShardOwner) ShardOwner {
	converted := ShardOwner{
		ShardGrant:     ShardGrant{owner.GetIndex(), Uint64(owner.GetSequencer()), owner.GetRevoked()},
		Stuck:          owner.GetStuck(),
		SessionID:      Uint64(owner.GetSessionId()),
		WorkerName:     owner.GetWorkerName(),
		LockValue:      newLockValue(owner.GetValue()),
		State:          strings.ToLower(owner.GetState().String()),
		Cost:           owner.GetCost(),
		NextWorkerName: owner.GetNextWorkerName(),
		LastFailure:    owner.GetLastFailure(),
	}
	if owner.GetMoveReason().IsMoveReason() {
		converted.MoveReason = strings.ToLower(owner.GetMoveReason().String())
	}
	return converted
}

// ShardList is one page of shards.
type ShardList struct {
	Revision      Uint64       `json:"revision"`
	ShardCount    uint32       `json:"shard_count"`
	Owners        []ShardOwner `json:"owners"`
	NextPageToken string       `json:"next_page_token"`
}

// NewShardList converts the response to ListShards.
func NewShardList(response *wire.Response) ShardList {
	list := response.GetShards()
	owners := convertAll(list.GetOwners(), newShardOwner)
	return ShardList{Uint64(response.GetRevision()), list.GetShardCount(), owners, encodePageToken(list.GetNextPageToken())}
}

// ShardPreparation is a shard of which a worker is to be the next owner. Revision is that of its shard_prepare event.
type ShardPreparation struct {
	Index    uint32 `json:"index"`
	Revision Uint64 `json:"revision"`
}

// WorkerShards has all shards of one worker.
type WorkerShards struct {
	Revision         Uint64             `json:"revision"`
	ShardCount       uint32             `json:"shard_count"`
	Leaving          bool               `json:"leaving"`
	Grants           []ShardGrant       `json:"grants"`
	Preparations     []ShardPreparation `json:"preparations"`
	PrepareTimeoutMs uint32             `json:"prepare_timeout_ms"`
}

// NewWorkerShards converts the response to GetWorkerShards.
func NewWorkerShards(response *wire.Response) WorkerShards {
	shards := response.GetWorkerShards()
	grants := convertAll(shards.GetGrants(), func(grant *wire.ShardGrant) ShardGrant {
		return ShardGrant{grant.GetIndex(), Uint64(grant.GetSequencer()), grant.GetRevoked()}
	})
	preparations := convertAll(shards.GetPreparations(), func(preparation *wire.ShardPreparation) ShardPreparation {
		return ShardPreparation{preparation.GetIndex(), Uint64(preparation.GetRevision())}
	})
	return WorkerShards{
		Revision: Uint64(response.GetRevision()), ShardCount: shards.GetShardCount(), Leaving: shards.GetLeaving(),
		Grants: grants, Preparations: preparations, PrepareTimeoutMs: shards.GetPrepareTimeoutMs(),
	}
}

// GroupEvent has the fields that an Event has if it concerns a group.
type GroupEvent struct {
	// ShardIndex is nil unless the event concerns one shard.
	ShardIndex *uint32 `json:"shard_index,omitempty"`
	ShardCount uint32  `json:"shard_count"`
	// The next two describe a new owner or worker.
	WorkerName *string `json:"worker_name,omitempty"`
	*LockValue
}

func newGroupEvent(event *wire.Event) *GroupEvent {
	group := event.GetGroup()
	if group == nil {
		return nil
	}
	converted, eventType := &GroupEvent{ShardCount: group.GetShardCount()}, event.GetType()
	if eventType != wire.Event_WORKER_JOINED && eventType != wire.Event_WORKER_LEFT && eventType != wire.Event_GROUP_CHANGED {
		converted.ShardIndex = new(group.GetIndex())
	}
	if eventType == wire.Event_WORKER_JOINED || eventType == wire.Event_LOCK_ACQUIRED {
		converted.WorkerName, converted.LockValue = new(group.GetWorkerName()), new(newLockValue(group.GetValue()))
	}
	return converted
}
