// Package registry holds the subscribers of the cell. Each one renews its own registration, which expires on the lease
// clock, so frequent failovers neither drop a running subscriber nor keep one that has vanished. The package touches
// only the records of codec.KindSubscriber and its fields of the header. It exists from state format 6 on.
//
// The registration of a standby member stays until an operator removes it, so that its absence raises an alert. It can
// also seal the cell for a planned move; see journal/decisions/standby-members.md.
package registry

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// Lease is how long a registration lasts without a renewal.
	Lease = 20 * time.Second
	// RenewalInterval is the longest time between two registrations of a running subscriber.
	RenewalInterval = Lease / 5
	// StandbyRenewalInterval replaces it for a standby member, so that its absence shows before it can be promoted.
	StandbyRenewalInterval = wire.PromotionSilence / 5
	// maxStandbyAge leaves the rest of wire.PromotionSilence to the lag of the member that reads the registrations.
	maxStandbyAge = 3 * StandbyRenewalInterval
	// MaxSubscriberCount bounds the registrations. A further subscriber follows the log, but no client learns of it.
	MaxSubscriberCount = 256
	// maxExtraStandbyCount keeps the gateways from using up the room of the standby members.
	maxExtraStandbyCount = 16
	maxRegistrationBytes = 4 << 10
)

// Subscriber is the latest registration under one name.
type Subscriber struct {
	*logwire.Registration
	expiresAt time.Duration
}

// HasMissedRenewal reports whether the subscriber has probably stopped, at the given time of the lease clock.
func (s Subscriber) HasMissedRenewal(leaseClock time.Duration) bool {
	return leaseClock > s.expiresAt-Lease+RenewalInterval*3/2
}

// GetLag returns the reported lag. That of a standby member that has missed a renewal includes the time since the last.
func (s Subscriber) GetLag(leaseClock time.Duration) time.Duration {
	lag := time.Duration(s.LagMs) * time.Millisecond
	if s.IsStandby && s.HasMissedRenewal(leaseClock) {
		lag += leaseClock - (s.expiresAt - Lease)
	}
	return lag
}

// Listing is an immutable list of the subscribers, in order of name.
type Listing struct {
	// Version rises whenever a subscriber is added or removed, or changes its zone, addresses or readiness.
	Version     uint64
	Subscribers []Subscriber
	txn.SubscriberSummary
	// StandbyRemovalCount counts the removals of standby members since the cell was formed. Such a member can still
	// have a state of the cell, and be promoted.
	StandbyRemovalCount uint64
	// standbyTimesUnixUs has the AppliedTimeUnixUs of each standby member, in ascending order.
	standbyTimesUnixUs []int64
}

func newListing(header *txn.Header, subscribers []Subscriber) *Listing {
	listing := &Listing{
		Version: header.RegistryVersion, Subscribers: subscribers, StandbyRemovalCount: header.StandbyRemovalCount,
	}
	for _, s := range subscribers {
		if s.IsStandby {
			listing.StandbyCount++
			listing.standbyTimesUnixUs = append(listing.standbyTimesUnixUs, s.AppliedTimeUnixUs)
		}
		if listing.OldestSubscriber == "" || s.SupportedStateFormat < listing.SubscriberFormat {
			listing.OldestSubscriber, listing.SubscriberFormat = s.Name, s.SupportedStateFormat
		}
		if s.SealsCell {
			listing.SealedBy = s.Name
		}
	}
	slices.Sort(listing.standbyTimesUnixUs)
	return listing
}

// ExcludesPromotion reports whether too few of the registered standby members are absent for a promotion.
// timeUnixUs is that of the latest entry. Unlike the lease clock, it also advances while the cell is stopped.
func (l *Listing) ExcludesPromotion(timeUnixUs int64) bool {
	absentCount, _ := slices.BinarySearch(l.standbyTimesUnixUs, timeUnixUs-maxStandbyAge.Microseconds())
	return l.SealedBy == "" && absentCount < wire.MinPromotionSize
}

// HasStandby reports whether name is that of a standby member.
func (l *Listing) HasStandby(name string) bool {
	return slices.ContainsFunc(l.Subscribers, func(s Subscriber) bool { return s.IsStandby && s.Name == name })
}

// Table holds the registrations.
type Table struct {
	tx      *txn.Txn
	current atomic.Pointer[Listing]
}

// NewTable returns a table that is ready for Load.
func NewTable(tx *txn.Txn) *Table { return &Table{tx: tx} }

// Load reads the stored registrations.
func (t *Table) Load() error {
	var loaded []Subscriber
	defer func() { t.current.Store(newListing(&t.tx.Header, loaded)) }()
	return t.tx.ScanKind(codec.KindSubscriber, func(key, value []byte, _ codec.RecordHash) error {
		record := codec.NewDecoder(value)
		stored := Subscriber{Registration: &logwire.Registration{}, expiresAt: time.Duration(record.ReadNumber())}
		if err := stored.UnmarshalVT(record.GetRest()); err != nil {
			return fmt.Errorf("%w: registration %q: %w", kv.ErrCorrupt, key[1:], err)
		}
		loaded = append(loaded, stored)
		return nil
	})
}

// GetListing is safe for concurrent use.
func (t *Table) GetListing() *Listing { return t.current.Load() }

// Register adds or renews an encoded logwire.Registration. It ignores an invalid one, whose sender expects no result.
func (t *Table) Register(encoded []byte) {
	registration := &logwire.Registration{}
	if t.tx.Header.Format < wire.StateFormat6 || len(encoded) > maxRegistrationBytes ||
		registration.UnmarshalVT(encoded) != nil || registration.Name == "" {
		return
	}
	if registration.IsRemoval {
		t.tx.Header.StandbyRemovalCount += codec.EncodeBool(t.GetListing().HasStandby(registration.Name))
		t.remove(func(s Subscriber) bool { return s.IsStandby && s.Name == registration.Name })
		return
	}
	subscribers := t.GetListing().Subscribers
	index, found := slices.BinarySearchFunc(subscribers, registration.Name, func(s Subscriber, name string) int {
		return strings.Compare(s.Name, name)
	})
	switch {
	case !found && !registration.IsStandby && len(subscribers) >= MaxSubscriberCount,
		!found && len(subscribers) == MaxSubscriberCount+maxExtraStandbyCount,
		found && subscribers[index].IsStandby && !registration.IsStandby:
		return
	case found && subscribers[index].SealsCell: // A promotion may already rely on the seal.
		registration.SealsCell = true
		encoded = wire.AppendMessage(nil, registration)
	case registration.SealsCell && t.GetListing().SealedBy != "": // Only one promotion may rely on it.
		return
	}
	next := Subscriber{registration, t.tx.Header.LeaseClock + Lease}
	isRenewal := found && registration.HasListingOf(subscribers[index].Registration)
	subscribers = slices.Clone(subscribers)
	if found {
		subscribers[index] = next
	} else {
		subscribers = slices.Insert(subscribers, index, next)
	}
	value := codec.AppendNumbers(nil, uint64(next.expiresAt))
	t.tx.Writes.Set(buildKey(registration.Name), append(value, encoded...))
	t.publish(subscribers, !isRenewal)
}

// RemoveExpired ends each entry.
func (t *Table) RemoveExpired() {
	now := t.tx.Header.LeaseClock
	t.remove(func(s Subscriber) bool { return s.expiresAt < now && !s.IsStandby })
}

// RemoveAll drops the subscribers of the cell from which this one is restored.
func (t *Table) RemoveAll() {
	t.tx.Header.StandbyRemovalCount = 0
	t.remove(func(Subscriber) bool { return true })
	t.current.Store(newListing(&t.tx.Header, nil))
}

func (t *Table) remove(isSelected func(Subscriber) bool) {
	subscribers := t.GetListing().Subscribers
	if !slices.ContainsFunc(subscribers, isSelected) {
		return
	}
	var remaining []Subscriber
	for _, subscriber := range subscribers {
		if isSelected(subscriber) {
			t.tx.Writes.Delete(buildKey(subscriber.Name))
		} else {
			remaining = append(remaining, subscriber)
		}
	}
	t.publish(remaining, true)
}

func (t *Table) publish(subscribers []Subscriber, hasNewVersion bool) {
	header := &t.tx.Header
	header.SubscriberCount = uint64(len(subscribers))
	header.RegistryVersion += codec.EncodeBool(hasNewVersion)
	t.current.Store(newListing(header, subscribers))
}

func buildKey(name string) []byte { return codec.BuildPathKey(nil, codec.KindSubscriber, name) }
