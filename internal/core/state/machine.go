package state

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/core/state/filehistory"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/core/state/lockhistory"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/core/state/results"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	// Body may be nil. Its requests have passed wire.ValidateRequest. Apply neither modifies nor
	// retains any part of it.
	Body *logwire.Entry
	// EncodedBody, if not nil, replaces Body.
	EncodedBody []byte
	// Metadata, if not nil, replaces Position.Metadata.
	Metadata []byte
}

// Result is the response to the command with Token.
type Result struct {
	Token    uint64
	Response *wire.Response
	// EntryIndex is that of the command's entry.
	EntryIndex uint64
}

// Output is what one Apply call produced. The caller owns it.
type Output struct {
	// Results covers only the batches of the caller's gateway. That of a close comes with the entry that
	// completes the session's removal.
	Results []Result
	Events  eventrecord.List
	// OmitsEvents says that Events is empty, because the events exceed Bounds.MaxOutputEventBytes.
	OmitsEvents bool
	eventBytes  int
	// Checksums holds Position.Checksum after each entry.
	Checksums []uint64
	Position  Position
	// StampTerm is the term of the last entry that advanced the lease clock or extended the leases, or 0.
	StampTerm uint64
	// Rules are those at Position.
	Rules *Rules
}

// Machine is the state of one replica. One goroutine calls Apply; all other methods are safe for
// concurrent use with it.
type Machine struct {
	store kv.Store

	// committed is replaced after each commit to the store, and newestRevision is set before it. The
	// store's revision therefore lies between the two. They are equal while commitMutex is free.
	commitMutex    sync.RWMutex
	committed      atomic.Pointer[committedState]
	newestRevision atomic.Uint64
	failure        atomic.Pointer[error]
	newestIndex    atomic.Uint64

	// Only ReadEvents uses revisionGaps.
	revisionGaps revisionGaps
	trees        *files.TreeReader
	getWallTime  atomic.Pointer[func() time.Time]

	// mutex guards tx.header and the tables. Apply holds it for one entry at a time.
	mutex    sync.RWMutex
	tx       *txn.Txn
	acl      *access.RuleTable
	quotas   *access.QuotaTable
	sessions *sessions.Table
	files    *files.Table
	history  *lockhistory.Table
	locks    *locks.Table
	groups   *groups.Table
	results  *results.Table
	registry *registry.Table
	// fileHistory has its own mutex against reads.
	fileHistory *filehistory.Table

	// The remaining fields belong to the goroutine that calls Apply.
	decoders          [entriesPerPrefetch]logwire.EntryDecoder
	filePrefetcher    *files.Prefetcher
	commandPrefetcher commandPrefetcher
	// defersLargeSteps is set in an entry without an expiry batch.
	defersLargeSteps bool
	// deferredRemovals is keyed by session ID.
	deferredRemovals map[uint64]*removal
	// releasedResults are the heldResults of the sessions that the current entry has removed.
	releasedResults []Result
}

type committedState struct {
	header   txn.Header
	position Position
}

// Apply applies entries and commits their effects to the store, in one batch each. After
// an error the machine is unusable: every further Apply returns that error and reads return
// UNAVAILABLE.
func (m *Machine) Apply(entries []Entry, gatewayNonce uint64) (Output, error) {
	output := Output{Checksums: make([]uint64, 0, len(entries))}
	for group := range slices.Chunk(entries, entriesPerPrefetch) {
		m.applyEntries(group, gatewayNonce, &output)
	}
	if err := m.getFailure(); err != nil {
		return Output{}, err
	}
	output.Position, output.Rules = m.Position(), m.GetRules()
	return output, nil
}

// Position describes the state that Apply last committed. No later read observes an older state.
func (m *Machine) Position() Position { return m.committed.Load().position }

// GetSubscribers returns the registered subscribers.
func (m *Machine) GetSubscribers() *registry.Listing { return m.registry.GetListing() }

// NewestIndex returns the last entry that Apply has begun. No earlier read has observed a later one.
func (m *Machine) NewestIndex() uint64 { return m.newestIndex.Load() }

// applyEntries decodes up to entriesPerPrefetch entries, and starts all their reads from the disk before it applies
// the first.
func (m *Machine) applyEntries(entries []Entry, gatewayNonce uint64, output *Output) {
	defer func() {
		for index := range entries {
			m.decoders[index].Reset()
		}
	}()
	var bodies [entriesPerPrefetch]*logwire.Entry
	var decodeErrors [entriesPerPrefetch]error
	for index := range entries {
		bodies[index] = entries[index].Body
		if encoded := entries[index].EncodedBody; encoded != nil {
			bodies[index], decodeErrors[index] = m.decoders[index].Decode(encoded)
		}
		if decodeErrors[index] == nil {
			m.filePrefetcher.AddEntry(bodies[index])
		}
	}
	m.filePrefetcher.Flush()
	for index := 0; index < len(entries) && m.getFailure() == nil; index++ {
		if err := decodeErrors[index]; err != nil {
			m.recordFailure(fmt.Errorf("decode entry %d: %w", entries[index].Index, err))
			return
		}
		m.applyEntry(&entries[index], bodies[index], gatewayNonce, output)
		if m.getFailure() == nil {
			output.Checksums = append(output.Checksums, m.tx.Header.Checksum)
			m.commit()
		}
	}
}

func (m *Machine) applyEntry(entry *Entry, body *logwire.Entry, gatewayNonce uint64, output *Output) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if entry.Index <= m.tx.Header.Index {
		m.recordFailure(fmt.Errorf("entry index %d does not exceed applied index %d", entry.Index, m.tx.Header.Index))
		return
	}
	m.newestIndex.Store(entry.Index)
	m.tx.BeginEntry(entry.Index, entry.Term, entry.Metadata)
	if body != nil {
		m.applyBody(body, gatewayNonce, output)
		m.acl.Publish()
		m.sessions.FlushRenewals()
		m.history.FlushEntry()
		m.fileHistory.EndEntry()
		m.collectEvents(output)
	}
	if err := m.tx.EndEntry(); err != nil {
		m.recordFailure(fmt.Errorf("apply entry %d: %w", entry.Index, err))
	}
}

func (m *Machine) applyBody(body *logwire.Entry, gatewayNonce uint64, output *Output) {
	m.tx.TimeUnixUs, m.tx.DiskPressure = body.TimeUnixUs, body.DiskPressure
	previousRevision, wasIdle := m.tx.Header.Revision, !m.tx.Header.NeedsClock()
	isFirstEntry := body.Initialize != nil && !m.tx.Header.IsInitialized
	if body.Initialize != nil {
		m.initialize(body.Initialize)
	}
	m.tx.UpgradeFormat(body.StateFormat)
	if body.ColdStartFloor != 0 {
		m.tx.RaiseCounters(body.ColdStartFloor)
	}
	m.fileHistory.BeginEntry(body, previousRevision, wasIdle)
	if isFirstEntry {
		m.recordInitialization(body.Initialize)
	}
	m.recordMemberChanges(body.MemberChanges)
	if body.DropsHistories && m.tx.HasFormat5() {
		m.tx.DropWatchHistory()
		m.history.DropAll()
	}
	if body.ExtendLeases {
		m.sessions.ExtendLeases(time.Duration(body.OutageMs) * time.Millisecond)
	}
	if body.ExtendLeases || body.ClockAdvanceNs > 0 {
		output.StampTerm = m.tx.Header.Term
	}
	m.tx.Header.LeaseClock += time.Duration(max(body.ClockAdvanceNs, 0))
	m.tx.Work.BeginPhase()
	m.defersLargeSteps = body.DefersDueWork && m.tx.HasFormat3()
	m.commandPrefetcher.reset(body)
	defer m.commandPrefetcher.reset(nil)
	commandCount := 0
	for _, batch := range body.Batches {
		commandCount += len(batch.Commands)
		if batch.Registration != nil {
			m.applyRegistration(batch.Registration)
		}
		if !m.isSealed() {
			m.applyCommands(batch.Commands, batch.GatewayNonce == gatewayNonce, output)
		} else if batch.GatewayNonce == gatewayNonce {
			m.refuseCommands(batch.Commands, output)
		}
	}
	if !m.isSealed() {
		m.performDueWork(commandCount, body)
	}
	m.registry.RemoveExpired()
	if !m.tx.IsRefusingGrowth() {
		m.tx.ResetGrowthAllowances()
	}
	output.Results, m.releasedResults = append(output.Results, m.releasedResults...), nil
}

func (m *Machine) performDueWork(commandCount int, body *logwire.Entry) {
	if !m.tx.HasFormat3() {
		m.performFormat2Expiries(commandCount)
	} else {
		m.performExpiryBatch(commandCount, body)
	}
	m.groups.ScanNewShards()
}

func (m *Machine) applyCommands(commands []*logwire.Command, needsResults bool, output *Output) {
	if needsResults {
		output.Results = slices.Grow(output.Results, len(commands))
	}
	for _, command := range commands {
		m.prefetchNextCommand()
		m.tx.BeginCommand(command.Request)
		m.results.ApplyRequest(command.Request, command.Caller)
		if needsResults {
			response, err := m.tx.Reply.NewResponse()
			if err != nil { // The request is a repeat, so the entry's effects do not depend on its stored result.
				m.RecordDamage(err)
				response = wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
					"the stored result of the request is damaged")
			}
			result := Result{Token: command.Token, Response: response, EntryIndex: m.tx.Header.Index}
			isHeld := m.holdResult(command.Request, result)
			if !isHeld {
				output.Results = append(output.Results, result)
			}
		}
	}
}

// collectEvents bounds the events of output, because a replica that catches up can apply thousands of expiry batches
// in one call.
func (m *Machine) collectEvents(output *Output) {
	output.eventBytes += m.tx.GetEventBytes()
	output.Events = m.tx.FlushEvents(output.Events)
	if output.eventBytes > m.tx.Bounds.MaxOutputEventBytes {
		output.Events, output.OmitsEvents = nil, true
	}
}

func (m *Machine) commit() {
	batch := m.tx.PrepareCommit()
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.newestRevision.Store(m.tx.Header.Revision)
	if err := batch.Commit(m.tx.Header.Index); err != nil {
		m.recordFailure(fmt.Errorf("commit entry %d: %w", m.tx.Header.Index, err))
		return
	}
	m.publishPosition()
}

func (m *Machine) publishPosition() {
	committed := &committedState{header: m.tx.Header, position: m.tx.GetPosition()}
	committed.position.HasDueWork = m.hasDueExpiry() && !m.isSealed()
	if committed.position.HasDueWork {
		m.describeRemovals(&committed.position)
	}
	committed.position.SubscriberSummary = m.GetSubscribers().SubscriberSummary
	m.committed.Store(committed)
}

func (m *Machine) recordFailure(err error) { m.failure.CompareAndSwap(nil, &err) }

func (m *Machine) getFailure() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}
