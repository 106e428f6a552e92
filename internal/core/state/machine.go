// Package state is the deterministic state machine that every replica applies the log to: files,
// sessions, locks, request results, histories, access rules and quotas.
//
// The store holds the complete state. Sessions, locks and the numbers of session results are also
// in memory, in structures without pointers, so that the garbage collector does not scan them.
// The stored keys and the checksum depend only on the log: not on how entries are grouped into
// Apply calls, on when the machine was opened, or on where a record lies in memory.
package state

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// EncodedBody, if not nil, takes the place of Body.
	EncodedBody []byte
	// Metadata, if not nil, replaces Position.Metadata.
	Metadata []byte
}

// Result is the response to the command with Token.
type Result struct {
	Token    uint64
	Response *wire.Response
}

// Output is what one Apply call produced. The caller owns it.
type Output struct {
	// Results covers only the batches of the caller's gateway. That of a close comes with the entry that
	// completes the session's removal.
	Results []Result
	Events  []*wire.Event
	// OmitsEvents says that Events is empty, because the events exceed bounds.maxOutputEventBytes.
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
	commitMutex     sync.RWMutex
	committed       atomic.Pointer[committedState]
	newestRevision  atomic.Uint64
	acl             atomic.Pointer[aclTable]
	failure, damage atomic.Pointer[error]
	newestIndex     atomic.Uint64
	// loadedDamage is damage in a record from which Open has built the in-memory state.
	loadedDamage atomic.Pointer[error]

	// Only ReadEvents uses revisionGaps.
	revisionGaps revisionGaps
	// Only ReadTree uses these.
	changes     changeIndex
	pinnedViews pinnedViews

	// mutex guards header, sessions, locks, groups and quotas. Apply holds it for one entry at a time.
	mutex    sync.RWMutex
	header   header
	sessions sessionTable
	locks    lockTable
	groups   groupTable
	quotas   quotaTable

	// The remaining fields belong to the goroutine that calls Apply.
	metadata   []byte
	bounds     bounds
	writes     writeBuffer
	decoder    logwire.EntryDecoder
	prefetcher prefetcher
	results    slab[sessionResult]
	renewals   renewalLog
	events     eventBuffer
	work       workCounter
	removals   removalTable
	resultRuns timerHeap
	reply      reply
	timeUnixUs int64
	// pendingACL becomes acl at the end of the entry.
	pendingACL *aclTable
	// diskPressure is that of the current entry.
	diskPressure logwire.DiskPressure
	// secret is that of the current command.
	secret secretDigest
	// chunkHashes has the hashes of recently written chunks of the lock history, by the hash of their key.
	chunkHashes map[uint64]recordHash
	// key, value and references are scratch space.
	key, value []byte
	references []reference
}

type committedState struct {
	header   header
	position Position
}

// Apply applies entries and commits their effects to the store, in one batch each. After
// an error the machine is unusable: every further Apply returns that error and reads return
// UNAVAILABLE.
func (m *Machine) Apply(entries []Entry, gatewayNonce uint64) (Output, error) {
	output := Output{Checksums: make([]uint64, 0, len(entries))}
	for index := 0; index < len(entries) && m.getFailure() == nil; index++ {
		m.writes.batch = m.store.NewBatch()
		if m.applyEntry(&entries[index], gatewayNonce, &output); m.getFailure() == nil {
			output.Checksums = append(output.Checksums, m.header.Checksum)
			m.commit()
		}
	}
	if err := m.getFailure(); err != nil {
		return Output{}, err
	}
	output.Position, output.Rules = m.Position(), m.GetRules()
	return output, nil
}

// Position describes the state that Apply last committed. No later read observes an older state.
func (m *Machine) Position() Position { return m.committed.Load().position }

// NewestIndex returns the last entry that Apply has begun. No earlier read has observed a later one.
func (m *Machine) NewestIndex() uint64 { return m.newestIndex.Load() }

func (m *Machine) applyEntry(entry *Entry, gatewayNonce uint64, output *Output) {
	body := entry.Body
	if entry.EncodedBody != nil {
		defer m.decoder.Reset()
		var err error
		body, err = m.decoder.Decode(entry.EncodedBody)
		if err != nil {
			m.recordFailure(fmt.Errorf("decode entry %d: %w", entry.Index, err))
			return
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if entry.Index <= m.header.Index {
		m.recordFailure(fmt.Errorf("entry index %d does not exceed applied index %d", entry.Index, m.header.Index))
		return
	}
	m.newestIndex.Store(entry.Index)
	m.header.Index, m.header.Term = entry.Index, entry.Term
	if entry.Metadata != nil {
		m.metadata = bytes.Clone(entry.Metadata)
	}
	if body != nil {
		m.applyBody(body, gatewayNonce, output)
		m.acl.Store(m.pendingACL)
		m.flushRenewals()
		m.flushEventsTo(output)
	}
	m.header.updateChecksum(m.writes.takeEffectHash())
	if m.writes.err != nil {
		m.recordFailure(fmt.Errorf("apply entry %d: %w", entry.Index, m.writes.err))
	}
}

func (m *Machine) applyBody(body *logwire.Entry, gatewayNonce uint64, output *Output) {
	m.timeUnixUs, m.diskPressure = body.TimeUnixUs, body.DiskPressure
	if body.Initialize != nil {
		m.initialize(body.Initialize)
	}
	m.upgradeFormat(body.StateFormat)
	if body.ColdStartFloor != 0 {
		m.raiseCounters(body.ColdStartFloor)
	}
	if body.DropsHistories && m.hasFormat5() {
		m.dropHistories()
	}
	if body.ExtendLeases {
		m.extendLeases(time.Duration(body.OutageMs) * time.Millisecond)
	}
	if body.ExtendLeases || body.ClockAdvanceNs > 0 {
		output.StampTerm = m.header.Term
	}
	m.header.LeaseClock += time.Duration(max(body.ClockAdvanceNs, 0))
	m.work.done, m.work.defersLargeSteps = 0, body.DefersDueWork && m.header.Format != oldestFormatVersion
	commandCount := 0
	for _, batch := range body.Batches {
		commandCount += len(batch.Commands)
		m.applyCommands(batch.Commands, batch.GatewayNonce == gatewayNonce, output)
	}
	if m.header.Format == oldestFormatVersion {
		m.performFormat2DueWork(commandCount)
	} else {
		m.performDueWork(commandCount, !body.DefersDueWork)
	}
	m.scanNewShards()
	if !m.isRefusingGrowth() {
		m.resetGrowthAllowances()
	}
	output.Results, m.removals.releasedResults = append(output.Results, m.removals.releasedResults...), nil
}

func (m *Machine) applyCommands(commands []*logwire.Command, needsResults bool, output *Output) {
	if needsResults {
		output.Results = slices.Grow(output.Results, len(commands))
	}
	prefetchedCount := 0
	for index, command := range commands {
		if index == prefetchedCount {
			prefetchedCount += m.prefetchSessions(commands[index:])
			m.prefetchLocks(commands[index:prefetchedCount])
		}
		m.applyCommand(command.Request, command.Caller)
		if needsResults {
			response, err := m.reply.newResponse()
			if err != nil { // The request is a repeat, so the entry's effects do not depend on its stored result.
				m.RecordDamage(err)
				response = wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "the stored result of the request is damaged")
			}
			if result := (Result{Token: command.Token, Response: response}); !m.holdResult(command.Request, result) {
				output.Results = append(output.Results, result)
			}
		}
	}
}

func (m *Machine) commit() {
	batch := m.writes.batch
	m.value = writeRoot(m.writes.beginWrite(), m.value, &m.header, m.metadata, &m.writes.digest)
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.newestRevision.Store(m.header.Revision)
	if err := batch.Commit(m.header.Index); err != nil {
		m.recordFailure(fmt.Errorf("commit entry %d: %w", m.header.Index, err))
		return
	}
	m.publishPosition()
}

func (m *Machine) publishPosition() {
	position := m.header.getPosition(m.metadata)
	position.HasDueWork = m.hasDueWork()
	m.committed.Store(&committedState{header: m.header, position: position})
}

func (m *Machine) recordFailure(err error) { m.failure.CompareAndSwap(nil, &err) }

func (m *Machine) getFailure() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}
