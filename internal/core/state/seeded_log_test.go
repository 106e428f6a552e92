package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Any change to the draws of this file invalidates testdata/golden_checksums.

// seededOperationCount counts the 18 mutations and the 18 reads.
const seededOperationCount = 36

var (
	seededFilePaths  = []string{"/a", "/a/b", "/a/b/c", "/a/d", "/e", "/e/f", "/" + strings.Repeat("z", 200)}
	seededLockPaths  = []string{"/a", "/a/b", "/e", "/g/shards/1"}
	seededGroupPaths = []string{"/g", "/a/g"}
	seededPrincipals = []string{"", "alice", "bob"}
	seededNames      = []string{"", "w1", "w2", "host:1", "host:2"}
)

type seededSession struct {
	id     uint64
	caller *logwire.Caller
	secret []byte
}

// seededLog draws a log with every command and every field of an entry. Most requests refer to what exists.
type seededLog struct {
	harness  *harness
	random   *rand.Rand
	sessions []seededSession
	// requests is indexed by token.
	requests []*logwire.Command
	// session is that of the request being drawn.
	session      seededSession
	diskPressure logwire.DiskPressure
	timeUnixUs   int64
}

func newSeededLog(h *harness, seed uint64) *seededLog {
	return &seededLog{harness: h, random: rand.New(rand.NewPCG(seed, 0)), timeUnixUs: 1 << 50}
}

func drawOne[Value any](l *seededLog, values ...Value) (value Value) {
	if len(values) == 0 {
		return value
	}
	return values[l.random.IntN(len(values))]
}

func (l *seededLog) drawOneIn(count int) bool { return l.random.IntN(count) == 0 }

func (l *seededLog) drawCaller() *logwire.Caller {
	if principal := drawOne(l, seededPrincipals...); principal != "" {
		return &logwire.Caller{Principal: principal, Operator: l.drawOneIn(3)}
	}
	return nil
}

// drawEntry may also reopen the machine, or restore it.
func (l *seededLog) drawEntry(format uint32) *logwire.Entry {
	h := l.harness
	l.timeUnixUs += 100_000
	isRestore := h.Position().Index > 0 && l.drawOneIn(1000)
	if isRestore {
		require.NoError(h.t, PrepareRestore(h.store))
	}
	if isRestore || l.drawOneIn(40) {
		h.reopen()
	}
	if h.Position().Index == 0 {
		return &logwire.Entry{TimeUnixUs: l.timeUnixUs, Initialize: &logwire.Initialize{
			Floor: drawOne(l, uint64(l.timeUnixUs), 1<<52), StateFormat: format, TimeUnixUs: uint64(l.timeUnixUs),
		}}
	}
	if l.drawOneIn(30) {
		l.diskPressure = drawOne[logwire.DiskPressure](l, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3)
	}
	entry := &logwire.Entry{
		TimeUnixUs: l.timeUnixUs, StateFormat: format, DiskPressure: l.diskPressure,
		ClockAdvanceNs: int64(drawOne(l, 0, 0, 10, 100, 1000) * int(time.Millisecond)),
		ExtendLeases:   l.drawOneIn(40), OutageMs: drawOne[uint32](l, 0, 500, 3000),
		DefersDueWork: l.drawOneIn(3), DropsHistories: l.drawOneIn(300),
		Batches: []*logwire.CommandBatch{{GatewayNonce: testGatewayNonce}},
	}
	if l.drawOneIn(400) {
		entry.ColdStartFloor = uint64(l.timeUnixUs)
	}
	if l.drawOneIn(300) {
		entry.ClockAdvanceNs = int64(11 * time.Minute)
	}
	for range l.random.IntN(10) {
		command := l.drawCommand()
		if !isAdmitted(command.Request, format) {
			continue
		}
		command.Token, l.requests = uint64(len(l.requests)), append(l.requests, command)
		if isDelayed := l.drawOneIn(20); !isDelayed {
			entry.Batches[0].Commands = append(entry.Batches[0].Commands, command)
		}
	}
	return entry
}

// isAdmitted validates request as a gateway does, before it assigns an ID of its own.
func isAdmitted(request *wire.Request, format uint32) bool {
	received := proto.CloneOf(request)
	if received.Id.GetGatewayNonce() != 0 {
		received.Id = nil
	}
	return wire.ValidateRequest(received) == nil && received.CheckStateFormat(format) == nil
}

func (l *seededLog) recordOutput(output Output) {
	l.harness.events = nil
	for _, result := range output.Results {
		if info, command := result.Response.GetSession(), l.requests[result.Token]; info != nil {
			l.sessions = append(l.sessions, seededSession{info.Id, command.Caller, command.Request.SessionSecret})
		}
	}
	l.sessions = slices.DeleteFunc(l.sessions, func(s seededSession) bool {
		return l.drawOneIn(3) && l.read(&wire.GetSession{SessionId: s.id}).Error != nil
	})
}

func (l *seededLog) read(operation proto.Message) *wire.Response {
	return l.harness.Read(newRequest(operation), nil)
}

func (l *seededLog) readGroupView(path string) (GroupView, []ShardView) {
	view, shards := GroupView{GroupVersion: GroupVersion{Path: path}}, make([]ShardView, 8)
	l.harness.UpdateGroupView(&view, func(index uint32, shard ShardView) {
		if int(index) < len(shards) {
			shards[index] = shard
		}
	})
	return view, shards
}

func (l *seededLog) drawRecentCommand() *logwire.Command {
	return cmp.Or(drawOne(l, l.requests[max(len(l.requests)-30, 0):]...), &logwire.Command{Request: new(wire.Request)})
}

func (l *seededLog) drawCommand() *logwire.Command {
	if l.drawOneIn(10) {
		repeated := l.drawRecentCommand()
		return &logwire.Command{Caller: repeated.Caller, Request: repeated.Request}
	}
	l.session = drawOne(l, l.sessions...)
	request := newRequest(l.drawOperation())
	command := &logwire.Command{Caller: l.session.caller, Request: request}
	request.SessionSecret = l.session.secret
	if request.GetCreateSession() != nil || l.drawOneIn(30) {
		command.Caller = l.drawCaller()
		request.SessionSecret = drawOne(l, nil, []byte(strings.Repeat("s", wire.SecretDigestBytes)))
	}
	if request.GetAssignShards() != nil {
		return &logwire.Command{Request: newRequest(request.GetAssignShards())}
	}
	if request.GetRenewSessions() == nil {
		request.Id = l.drawRequestID()
	}
	if request.GetTransaction() != nil && l.drawOneIn(5) {
		request.FileGuard = &wire.FileGuard{
			Path: "/a", UnchangedAfterRevision: drawOne(l, 0, l.harness.Position().Revision-l.random.Uint64N(20)),
			CoversPermanentFiles: l.drawOneIn(2), OnlyReplays: l.drawOneIn(10),
		}
	}
	return command
}

func (l *seededLog) drawRequestID() *wire.RequestId {
	number := uint64(len(l.requests) + 1000)
	expiresAt := l.harness.Position().LeaseClock + 3*time.Second
	bySession := &wire.RequestId{
		SessionId: l.session.id, Number: number, LowestOutstanding: number - drawOne[uint64](l, 0, 0, 20, 900),
	}
	if l.drawOneIn(30) {
		return l.drawRecentCommand().Request.Id
	}
	return drawOne(l, nil, bySession, bySession, &wire.RequestId{Key: fmt.Sprint("key-", number)},
		&wire.RequestId{GatewayNonce: 3, Number: number, ExpiresAtNs: int64(expiresAt)})
}

func (l *seededLog) drawOperation() proto.Message {
	switch choice := l.random.IntN(100); {
	case choice < 2 || len(l.sessions) < 6 && choice < 40:
		return &wire.CreateSession{
			Name: drawOne(l, seededNames...), LeaseMs: drawOne[uint32](l, 0, 0, 30000, 2000),
			Nonce: drawOne(l, nil, fmt.Appendf(nil, "%016d", len(l.requests)/5)),
		}
	case choice < 3:
		return drawOne[proto.Message](l,
			&wire.CloseSession{SessionId: l.session.id}, &wire.RevokeSession{SessionId: l.session.id})
	case choice < 13:
		return &wire.RenewSessions{
			SessionIds: []uint64{l.session.id, drawOne(l, l.session, drawOne(l, l.sessions...)).id},
			Number:     drawOne(l, 0, uint64(len(l.requests))),
		}
	case choice < 18:
		return l.drawSetting()
	case choice < 33:
		return l.drawTransaction()
	case choice < 55:
		return l.drawLockOperation()
	default:
		return l.drawGroupOperation(drawOne(l, seededGroupPaths...))
	}
}

func (l *seededLog) drawSetting() proto.Message {
	rule := &wire.SetAcl{Rule: &wire.AclRule{
		Path: drawOne(l, "/", "/", "/a", "/g"), Principal: drawOne(l, "alice", "bob", "*"),
		Permissions: drawOne[uint32](l, 0, 1, 7, 7, 15, 15),
	}}
	return drawOne[proto.Message](l, rule, rule,
		&wire.SetLimits{Limits: &wire.Limits{
			MaxStoredBytes: drawOne[uint64](l, 0, 1<<30, 1<<30, 8000), MaxSessions: drawOne[uint64](l, 0, 100, 8),
			MaxLockClaims:          drawOne[uint64](l, 0, 1000, 1000, 12),
			ResultRetentionSeconds: drawOne[uint64](l, 0, 600, 900),
		}},
		&wire.SetQuota{Path: drawOne(l, "/a", "/a/b"), MaxStoredBytes: new(drawOne[uint64](l, 0, 300, 9000))},
		&wire.SetQuota{
			Principal:   drawOne(l, "alice", "bob"),
			MaxSessions: new(drawOne[uint64](l, 0, 0, 3)), MaxLockClaims: new(drawOne[uint64](l, 0, 0, 4, 50)),
		})
}

func (l *seededLog) drawHolder(path string) *wire.LockClaim {
	holder := drawOne(l, l.read(&wire.GetLock{Path: path}).GetLock().Holders...)
	return cmp.Or(holder, &wire.LockClaim{SessionId: l.session.id, Sequencer: 1})
}

func (l *seededLog) selectSession(id uint64) {
	if index := slices.IndexFunc(l.sessions, func(s seededSession) bool { return s.id == id }); index >= 0 {
		l.session = l.sessions[index]
	}
}

func (l *seededLog) drawTransaction() *wire.Transaction {
	transaction := new(wire.Transaction)
	if path, lockPath := drawOne(l, seededFilePaths...), drawOne(l, seededLockPaths...); l.drawOneIn(3) {
		revision := l.read(&wire.GetFile{Path: path}).GetFile().GetInfo().GetModifyRevision()
		transaction.Conditions = append(transaction.Conditions, drawOne(l,
			&wire.Condition{Kind: wire.Condition_SEQUENCER, Path: lockPath, Value: l.drawHolder(lockPath).Sequencer},
			&wire.Condition{Kind: wire.Condition_MODIFY_REVISION, Path: path, Value: max(revision, 1)},
			&wire.Condition{Kind: wire.Condition_ABSENT, Path: path},
			&wire.Condition{Kind: wire.Condition_EXISTS, Path: path}))
	}
	for _, index := range l.random.Perm(len(seededFilePaths))[:drawOne(l, 1, 1, 3)] {
		path, content := seededFilePaths[index], fmt.Appendf(nil, "%*d", drawOne(l, 1, 20, 400), len(l.requests))
		transaction.Operations = append(transaction.Operations, drawOne(l,
			&wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: content},
			&wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, EphemeralSessionId: l.session.id},
			&wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path}))
	}
	return transaction
}

func (l *seededLog) drawLockOperation() proto.Message {
	path := drawOne(l, seededLockPaths...)
	switch choice, recent := l.random.IntN(10), l.drawRecentCommand().Request; {
	case choice < 5:
		return &wire.Acquire{
			Path: path, SessionId: l.session.id, Wait: !l.drawOneIn(3), Value: drawOne(l, nil, []byte("value")),
			Mode: drawOne(l, wire.LockMode_EXCLUSIVE, wire.LockMode_SHARED), LockDelayMs: drawOne[uint32](l, 0, 3000),
		}
	case choice < 8 && recent.GetAcquire() != nil:
		l.selectSession(recent.GetAcquire().SessionId)
		path = recent.GetAcquire().Path
		return drawOne(l, &wire.CancelAcquire{
			Path: path, SessionId: l.session.id, WaiterId: recent.Id, KeepGrant: true,
		},
			&wire.CancelAcquire{Path: path, SessionId: l.session.id, AcquireId: recent.Id, KeepGrant: l.drawOneIn(2)})
	default:
		holder := l.drawHolder(path)
		l.selectSession(holder.SessionId)
		return &wire.Release{Path: path, SessionId: holder.SessionId, Sequencer: holder.Sequencer}
	}
}

func (l *seededLog) drawGroupOperation(path string) proto.Message {
	view, shards := l.readGroupView(path)
	index := l.random.IntN(len(shards))
	shard := shards[index]
	switch choice := l.random.IntN(100); {
	case choice < 10:
		return l.drawGroupChange(path, uint32(index))
	case choice < 22:
		return &wire.JoinGroup{
			Path: path, SessionId: l.session.id, Name: drawOne(l, seededNames...), Weight: drawOne[uint32](l, 0, 2),
			Settings: drawOne(l, nil, &wire.GroupSettings{ShardCount: new(uint32(6))}), Value: []byte("address"),
			Labels: drawOne(l, nil, nil, []string{"zone=a"}), Prepares: l.drawOneIn(2),
		}
	case choice < 24:
		return &wire.LeaveGroup{Path: path, SessionId: l.session.id}
	case choice < 36:
		l.selectSession(shard.Owner)
		grant := &wire.ShardGrant{Index: uint32(index), Sequencer: shard.Sequencer}
		return &wire.ReleaseShards{Path: path, SessionId: l.session.id, Grants: []*wire.ShardGrant{grant}}
	case choice < 52:
		l.selectSession(shard.Owner)
		return &wire.ReportShardFailure{
			Path: path, SessionId: l.session.id, Index: uint32(index), Sequencer: shard.Sequencer, Message: "failed",
		}
	case choice < 62:
		l.selectSession(shard.Successor)
		return &wire.ReportPreparations{Path: path, SessionId: l.session.id, Preparations: []*wire.ShardPreparation{
			{Index: uint32(index), Revision: shard.Preparation.Revision, Failure: drawOne(l, "", "", "failed")},
		}}
	default:
		return l.drawAssignments(&view, shards)
	}
}

func (l *seededLog) drawAssignments(view *GroupView, shards []ShardView) *wire.AssignShards {
	request := &wire.AssignShards{Path: view.Path, Epoch: view.Epoch}
	for _, index := range l.random.Perm(len(shards))[:3] {
		assignment := &wire.ShardAssignment{
			Index: uint32(index), SessionId: drawOne(l, view.Workers...).SessionID, Sequencer: shards[index].Sequencer,
		}
		if view.ShardCount > 0 && l.harness.Position().Format >= wire.StateFormat4 {
			assignment.Action = drawOne[wire.ShardAssignment_Action](l, 0, 0, 0, 1, 1, 1, 2, 3, 4, 5)
			if assignment.Action <= wire.ShardAssignment_PREPARE {
				assignment.Reason = drawOne(l, wire.Event_REBALANCE, wire.Event_SHARD_UNOWNED)
			} else {
				assignment.SessionId = cmp.Or(shards[index].Successor, assignment.SessionId)
			}
		}
		request.Assignments = append(request.Assignments, assignment)
	}
	return request
}

func (l *seededLog) drawGroupChange(path string, index uint32) *wire.ChangeGroup {
	name := drawOne(l, seededNames[1:]...)
	settings := &wire.GroupSettings{
		ShardCount: new(drawOne[uint32](l, 3, 6, 6, 8, 70)), MaxShardsPerWorker: new(drawOne[uint32](l, 0, 0, 3)),
		StartDelayMs: new(drawOne[uint32](l, 500, 3000)), PrepareTimeoutMs: drawOne(l, nil, new(uint32(1000))),
	}
	change := drawOne(l,
		&wire.ChangeGroup{Action: wire.ChangeGroup_CREATE, Settings: settings},
		&wire.ChangeGroup{Action: wire.ChangeGroup_CONFIGURE, Settings: settings},
		&wire.ChangeGroup{Action: wire.ChangeGroup_DELETE},
		&wire.ChangeGroup{Action: drawOne[wire.ChangeGroup_Action](l, 4, 5, 5), WorkerName: name},
		&wire.ChangeGroup{Action: drawOne[wire.ChangeGroup_Action](l, 4, 5, 5), Label: "zone=a"},
		&wire.ChangeGroup{Action: wire.ChangeGroup_PIN, Index: index, WorkerName: name},
		&wire.ChangeGroup{Action: wire.ChangeGroup_UNPIN, Index: index},
		&wire.ChangeGroup{Action: drawOne(l, wire.ChangeGroup_DISABLE, wire.ChangeGroup_ENABLE), Index: index},
		&wire.ChangeGroup{Action: wire.ChangeGroup_ENABLE, Index: index},
		&wire.ChangeGroup{
			Action: wire.ChangeGroup_SET_COSTS,
			Costs:  []*wire.ShardCost{{Index: index, Cost: drawOne[uint32](l, 1, 5)}},
		})
	change.Path = path
	return change
}

func (l *seededLog) drawReads() (reads []*wire.Request) {
	file, lock, group := drawOne(l, seededFilePaths...), drawOne(l, seededLockPaths...), drawOne(l, seededGroupPaths...)
	sessionID, pageSize := drawOne(l, l.sessions...).id, drawOne[uint32](l, 0, 2)
	cursor := &wire.TreeCursor{Revision: l.harness.Position().Revision - l.random.Uint64N(20)}
	listShards := &wire.ListShards{
		Path: group, PageSize: pageSize, PageToken: drawOne(l, "", "2"),
		Filter: wire.ListShards_Filter(l.random.IntN(3)),
	}
	operations := []proto.Message{
		&wire.GetFile{Path: file, MetadataOnly: l.drawOneIn(2)}, &wire.GetFiles{Paths: seededFilePaths[:3]},
		&wire.ListDirectory{Path: "/", PageSize: pageSize, Recursive: l.drawOneIn(2)},
		&wire.ReadTree{Path: "/a", Cursor: drawOne(l, nil, cursor)},
		&wire.GetLock{Path: lock}, &wire.CheckSequencer{Path: lock, Sequencer: l.drawHolder(lock).Sequencer},
		&wire.WaitLock{Path: lock, SessionId: sessionID}, &wire.ListLocks{Path: "/", PageSize: pageSize},
		&wire.GetLockHistory{Path: lock, PageSize: pageSize}, &wire.ListSessions{PageSize: pageSize},
		&wire.GetSession{SessionId: sessionID}, &wire.ListAcls{}, &wire.GetUsage{}, &wire.ListQuotas{},
		&wire.ListGroups{Path: "/"}, &wire.GetGroup{Path: group, PageSize: pageSize}, listShards,
		&wire.GetWorkerShards{Path: group, SessionId: sessionID},
	}
	for range 4 {
		reads = append(reads, newRequest(drawOne(l, operations...)))
	}
	return append(reads, newRequest(listShards))
}
