package state

import (
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/core/state/filehistory"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// SetWallClock gives reads the clock that resolves ages and recognizes future times. Without one, the time of the last
// entry is the present. No entry uses it.
func (m *Machine) SetWallClock(getWallTime func() time.Time) { m.getWallTime.Store(&getWallTime) }

// GetFileHistoryUsage describes the history of all files.
func (m *Machine) GetFileHistoryUsage() filehistory.Usage { return m.fileHistory.GetUsage() }

// EstimateSizeBytes returns the size of the files, their history and the retained results.
func (m *Machine) EstimateSizeBytes() uint64 {
	return m.committed.Load().header.StoredBytes + m.fileHistory.GetSizeBytes()
}

// HasLongFileHistory reports whether request, a past read, can take as long as a listing.
func (m *Machine) HasLongFileHistory(request *wire.GetFile) bool {
	return m.fileHistory.HasManySegments(request.Path, request.At)
}

func (m *Machine) readFileHistory(r *wire.Request, caller *logwire.Caller) (response *wire.Response, err error) {
	if damage := m.Damage(); errors.Is(damage, filehistory.ErrDamaged) {
		return nil, damage
	}
	var nowUnixUs int64
	if getWallTime := m.getWallTime.Load(); getWallTime != nil {
		nowUnixUs = (*getWallTime)().UnixMicro()
	}
	err = m.readView(func(view kv.Reader, h *txn.Header) (err error) {
		response, err = m.fileHistory.Read(view, h, r, caller, nowUnixUs)
		return err
	})
	return response, err
}

// isAdministrativeMutation reports whether the administrative history records request.
func isAdministrativeMutation(request *wire.Request) bool {
	switch request.GetOperation().(type) {
	case *wire.Request_SetAcl, *wire.Request_SetLimits, *wire.Request_SetQuota, *wire.Request_ChangeGroup,
		*wire.Request_RevokeSession, *wire.Request_SetHistoryRetention, *wire.Request_PurgeHistory:
		return true
	default:
		return false
	}
}

func (m *Machine) recordInitialization(entry *logwire.Initialize) {
	m.tx.Header.FileHistory.RecordedMembershipVersion = 0 // A restored cell counts its memberships anew.
	operation := &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{Floor: entry.Floor}}
	m.fileHistory.RecordAdministration(&wire.Request{Operation: operation}, "")
}

// recordMemberChanges skips the changes that an earlier entry has had.
func (m *Machine) recordMemberChanges(changes []*logwire.MemberChange) {
	for _, change := range changes {
		if h := &m.tx.Header.FileHistory; change.MembershipVersion > h.RecordedMembershipVersion && m.tx.HasFormat6() {
			h.RecordedMembershipVersion = change.MembershipVersion
			m.recordMemberChange(change.Request, change.Principal)
		}
	}
}

// applyRegistration records the removal of a standby member, which is not in the membership.
func (m *Machine) applyRegistration(encoded []byte) {
	previousCount := m.tx.Header.SubscriberCount
	m.registry.Register(encoded)
	if m.tx.Header.SubscriberCount < previousCount {
		removal := new(logwire.Registration)
		m.tx.Writes.RecordError(removal.UnmarshalVT(encoded))
		request := &wire.Administer{Action: wire.Administer_REMOVE_MEMBER, Name: removal.Name}
		m.recordMemberChange(request, removal.RemovedBy)
	}
}

func (m *Machine) recordMemberChange(request *wire.Administer, principal string) {
	operation := &wire.Request_Administer{Administer: request}
	m.fileHistory.RecordAdministration(&wire.Request{Operation: operation}, principal)
}
