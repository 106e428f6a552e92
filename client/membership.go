package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// JoinOptions configures JoinGroup.
type JoinOptions struct {
	// Name identifies the worker in cordons and pins. The default is the session's name.
	Name string
	// Weight is the worker's relative share, at most 10,000. 0 selects 1.
	Weight int
	// Value is attached to the worker's shard locks.
	Value []byte
	// Labels, such as a zone, let one cordon apply to many workers. A worker has at most 16.
	Labels map[string]string
	// Host names the worker's machine. After a crash, the cell avoids the new workers with the same name or host.
	Host string
	// Prepare, unless it is nil, is called by [Membership.Follow] before a shard moves to the worker. It must not block,
	// and must arrange for a call of [ShardPreparation.Finish]. A grant can also come without a preparation.
	Prepare func(*ShardPreparation)
	// GroupOptions create an absent group, if they include [WithShardCount]. An existing group must have,
	// or have had, the shard count and the maximum per worker that they name.
	GroupOptions []GroupOption
}

// Membership makes a session a worker of a shard group. Most programs use package shards, which also
// runs the handlers, releases the shards and replaces an expired session.
type Membership struct {
	session *Session
	path    string
	prepare func(*ShardPreparation)

	releases           shardBatcher[*wire.ShardGrant]
	preparationReports shardBatcher[*wire.ShardPreparation]
	prepareTimeoutMs   atomic.Uint32

	// Only Follow uses the remaining fields. grants holds those that are not revoked, by index.
	grants          map[uint32]*ShardGrant
	newestSequencer uint64
	// preparations holds those that have not ended, by index.
	preparations map[uint32]*ShardPreparation
	// watcher is nil, or reports the worker's events until closeWatcher is called or the session ends.
	watcher      *Watcher
	closeWatcher context.CancelFunc
}

// ShardGrant is one period of ownership of a shard. It lasts until its Lock is released.
type ShardGrant struct {
	Index int
	Lock  *Lock
	// Preparation is the one that the grant ends, finished or not, or nil.
	Preparation *ShardPreparation

	membership *Membership
	// revocation ends when revoke is called.
	revocation context.Context
	revoke     context.CancelFunc
}

// Revoked returns a channel that is closed when the cell asks for the release of the shard. A grant that is
// revoked from its start must be released without being served, because a resize may have removed its index.
func (g *ShardGrant) Revoked() <-chan struct{} { return g.revocation.Done() }

// AfterRevocation calls f on a goroutine of its own once the channel of Revoked is closed. Until then it needs none.
func (g *ShardGrant) AfterRevocation(f func()) { context.AfterFunc(g.revocation, f) }

// ReportFailure tells the cell and its operators that the worker cannot serve the shard. The cell revokes the shard
// once another worker has prepared it. message is shortened to 256 bytes.
func (g *ShardGrant) ReportFailure(ctx context.Context, message string) error {
	m := g.membership
	return m.mutate(ctx, &wire.Request{Operation: &wire.Request_ReportShardFailure{ReportShardFailure: &wire.ReportShardFailure{
		Path: m.path, SessionId: m.session.id, Index: uint32(g.Index), Sequencer: uint64(g.Lock.Sequencer()),
		Message: sanitizeFailure(message),
	}}})
}

func sanitizeFailure(message string) string {
	message = strings.Join(strings.FieldsFunc(message, unicode.IsControl), " ")
	return strings.ToValidUTF8(message[:min(len(message), wire.MaxNameBytes)], "")
}

func (m *Membership) releaseShard(ctx context.Context, grant *ShardGrant) error {
	released := &wire.ShardGrant{Index: uint32(grant.Index), Sequencer: uint64(grant.Lock.Sequencer())}
	return m.releases.submitItem(released, func(grants []*wire.ShardGrant) error {
		return m.mutate(ctx, &wire.Request{Operation: &wire.Request_ReleaseShards{
			ReleaseShards: &wire.ReleaseShards{Path: m.path, SessionId: m.session.id, Grants: grants},
		}})
	})
}

// PrepareTimeout returns the group's setting as Follow has read it, or 0 if the cell has none.
func (m *Membership) PrepareTimeout() time.Duration {
	return time.Duration(m.prepareTimeoutMs.Load()) * time.Millisecond
}

// JoinGroup makes the session a worker of the group at path. The caller must call [Membership.Follow], or
// after an error of unknown outcome close the session, because the cell may grant it shards.
func (s *Session) JoinGroup(ctx context.Context, path string, options JoinOptions) (*Membership, error) {
	m := &Membership{
		session: s, path: path, prepare: options.Prepare,
		grants: map[uint32]*ShardGrant{}, preparations: map[uint32]*ShardPreparation{},
	}
	// A shard that the cell granted before the watch is open would be unserved until then. The join or Follow
	// reports the cause of an error.
	_ = m.openWatcher(ctx)
	if err := m.sendJoin(ctx, options); err != nil {
		m.closeWatcher()
		return nil, err
	}
	return m, nil
}

func (m *Membership) sendJoin(ctx context.Context, options JoinOptions) error {
	labels, invalid := wire.FormatLabels(options.Labels)
	if invalid != nil {
		return newRejection(invalid)
	}
	return m.mutate(ctx, &wire.Request{Operation: &wire.Request_JoinGroup{JoinGroup: &wire.JoinGroup{
		Path: m.path, SessionId: m.session.id, Name: options.Name, Weight: convertCount(options.Weight), Value: options.Value,
		Labels: labels, Host: options.Host, Prepares: options.Prepare != nil, Settings: newGroupSettings(options.GroupOptions),
	}}})
}

func (m *Membership) openWatcher(ctx context.Context) (err error) {
	var lifetime context.Context
	lifetime, m.closeWatcher = context.WithCancel(m.session.lifetime)
	m.watcher, err = m.session.client.Watch(ctx, wire.GetWorkerPath(m.path, m.session.id), WatchOptions{Locks: true})
	if err == nil {
		context.AfterFunc(lifetime, m.watcher.Close)
	}
	return err
}

// Leave makes the cell revoke each of the worker's shards, after it has queued the shard's next owner.
// The membership ends when all are released.
func (m *Membership) Leave(ctx context.Context) error {
	return m.mutate(ctx, &wire.Request{Operation: &wire.Request_LeaveGroup{LeaveGroup: &wire.LeaveGroup{Path: m.path, SessionId: m.session.id}}})
}

func (m *Membership) mutate(ctx context.Context, request *wire.Request) error {
	if invalid := wire.ValidateRequest(request); invalid != nil {
		return newRejection(invalid)
	}
	_, err := m.session.mutate(ctx, request)
	return err
}

// Follow calls accept once for each grant, on the calling goroutine. It returns nil when the worker has left the
// group, and an error when ctx or the session ends. Only one call may run at a time.
func (m *Membership) Follow(ctx context.Context, accept func(*ShardGrant)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.session.lifetime, cancel)()
	for {
		err := m.followFromRead(ctx, accept)
		if errors.Is(err, ErrSessionExpired) {
			m.session.client.endSession(m.session, ErrSessionExpired)
		}
		if cause := m.session.Err(); cause != nil {
			return newStopError(cause)
		}
		if !errors.Is(err, ErrHistoryCompacted) {
			return err
		}
	}
}

// followFromRead reads the worker's shards, and then applies the events that follow the read.
func (m *Membership) followFromRead(ctx context.Context, accept func(*ShardGrant)) error {
	defer func() {
		m.closeWatcher()
		m.watcher = nil
	}()
	if m.watcher == nil {
		if err := m.openWatcher(ctx); err != nil {
			return err
		}
	}
	response, err := m.session.client.execute(ctx, &wire.Request{Operation: &wire.Request_GetWorkerShards{
		GetWorkerShards: &wire.GetWorkerShards{Path: m.path, SessionId: m.session.id},
	}})
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	m.prepareTimeoutMs.Store(response.GetWorkerShards().GetPrepareTimeoutMs())
	grants := response.GetWorkerShards().GetGrants()
	slices.SortFunc(grants, func(a, b *wire.ShardGrant) int { return cmp.Compare(a.GetSequencer(), b.GetSequencer()) })
	for _, grant := range grants {
		if err := m.applyGrant(ctx, grant, accept); err != nil {
			return err
		}
	}
	m.replacePreparations(response.GetWorkerShards().GetPreparations())
	return m.applyEvents(ctx, Revision(response.GetRevision()), accept)
}

func (m *Membership) applyEvents(ctx context.Context, afterRevision Revision, accept func(*ShardGrant)) error {
	for {
		events, err := m.watcher.Next(ctx)
		for ; err == nil && len(events) > 0; events = events[1:] {
			switch event := events[0]; {
			case event.Revision <= afterRevision:
			case event.Type == ShardGranted || event.Type == ShardRevoked:
				grant := &wire.ShardGrant{Index: uint32(event.ShardIndex), Sequencer: uint64(event.Sequencer), Revoked: event.Type == ShardRevoked}
				err = m.applyGrant(ctx, grant, accept)
			case event.Type == ShardPrepare:
				m.applyPreparation(uint32(event.ShardIndex), uint64(event.Revision))
			case event.Type == ShardPrepareCancelled:
				m.cancelPreparation(uint32(event.ShardIndex))
			case event.Type != WorkerLeft:
			case event.Cause == CauseRequested || event.Cause == CauseAcquireCancelled:
				return nil
			default:
				err = ErrSessionExpired
			}
		}
		if err != nil {
			return err
		}
	}
}

// applyGrant takes new grants in order of sequencer, and known ones at any time.
func (m *Membership) applyGrant(ctx context.Context, grant *wire.ShardGrant, accept func(*ShardGrant)) error {
	index := grant.GetIndex()
	if grant.GetSequencer() > m.newestSequencer {
		lock, err := m.session.registerLock(ctx, wire.GetShardPath(m.path, index))
		if err != nil {
			return err
		}
		m.newestSequencer = grant.GetSequencer()
		lock.sequencer.Store(m.newestSequencer)
		lock.shard = &ShardGrant{Index: int(index), Lock: lock, Preparation: m.preparations[index], membership: m}
		lock.shard.revocation, lock.shard.revoke = context.WithCancel(context.Background())
		delete(m.preparations, index)
		m.grants[index] = lock.shard
		defer accept(lock.shard)
	}
	if current := m.grants[index]; current != nil && grant.GetRevoked() {
		current.revoke()
		delete(m.grants, index)
	}
	return nil
}
