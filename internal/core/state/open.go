package state

import (
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/filehistory"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/core/state/lockhistory"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/core/state/results"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Open rebuilds the in-memory state from store. It reads no file, retained result or history, except the journal of
// the lock history and for the digest of a state in format 2. If the loaded records differ from the digest,
// Damage says so.
func Open(store kv.Store) (*Machine, error) {
	tx, err := txn.Open(store)
	if err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	m := newMachine(store, tx)
	if err := m.loadTables(); err != nil {
		return nil, fmt.Errorf("open state at index %d: %w", tx.Header.Index, err)
	}
	m.newestRevision.Store(tx.Header.Revision)
	m.newestIndex.Store(tx.Header.Index)
	m.publishPosition()
	return m, nil
}

// newMachine connects empty tables. Each table knows only tables that precede it here.
func newMachine(store kv.Store, tx *txn.Txn) *Machine {
	m := &Machine{store: store, tx: tx, deferredRemovals: map[uint64]*removal{}}
	m.acl, m.quotas = access.NewRuleTable(tx), access.NewQuotaTable(tx)
	m.sessions, m.registry = sessions.NewTable(tx, m.quotas), registry.NewTable(tx)
	m.history = lockhistory.NewTable(tx)
	m.locks = locks.NewTable(tx, m.acl, m.quotas, m.sessions, m.history)
	m.groups = groups.NewTable(tx, m.acl, m.quotas, m.sessions, m.locks)
	m.locks.SetObserver(m.groups)
	m.fileHistory = filehistory.NewTable(tx, m.acl)
	m.files = files.NewTable(tx, m.acl, m.quotas, m.sessions, m.locks.CheckSequencer, m.fileHistory)
	m.filePrefetcher = files.NewPrefetcher(store)
	m.trees = files.NewTreeReader(store, m.acl)
	m.results = results.NewTable(tx, m.acl, m.quotas, m.sessions, results.Executor{
		Execute: m.execute, CheckDiskPressure: m.checkDiskPressure, IsRemoval: m.isRemoval,
		ReadChargedBytes: m.files.ReadChargedBytes, ResumeWait: m.locks.ResumeWait,
	})
	m.locks.SetResultStore(m.results)
	return m
}

// loadTables first scans all kinds of keys at once, and then joins the records. The tasks of each
// step write disjoint fields.
func (m *Machine) loadTables() error {
	sessionLoad, lockLoad, resultLoad := sessions.NewLoader(m.sessions), locks.NewLoader(m.locks),
		results.NewLoader(m.results)
	err := codec.RunInParallel(
		sessionLoad.LoadLeases, lockLoad.LoadLocks, sessionLoad.LoadSessions, resultLoad.LoadResults, m.acl.Load,
		m.registry.Load, m.fileHistory.Load, func() error { return m.history.Load(m.store) })
	if err != nil {
		return err
	}
	if err := sessionLoad.CheckCounts(); err != nil {
		return err
	}
	endedIDs, err := sessionLoad.LoadEndedSessions()
	if err != nil {
		return err
	}
	for _, id := range endedIDs {
		m.deferredRemovals[id] = new(removal)
	}
	buildIndexes := func() error {
		sessionLoad.IndexNonces()
		lockLoad.IndexLocks()
		return nil
	}
	err = codec.RunInParallel(m.results.LoadResultRuns, m.quotas.Load,
		lockLoad.LinkClaims, resultLoad.LinkResults, sessionLoad.ScheduleExpiries, buildIndexes)
	if err != nil {
		return err
	}
	m.locks.CountPrincipalClaims()
	return m.groups.Load()
}
