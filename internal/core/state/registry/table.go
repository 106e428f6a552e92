// Package registry holds the subscribers of the cell. Each one renews its own registration, which expires on the lease
// clock, so frequent failovers neither drop a running subscriber nor keep one that has vanished. The package touches
// only the records of codec.KindSubscriber and its two fields of the header. It exists from state format 6 on.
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
	// MaxSubscriberCount bounds the registrations. A further subscriber follows the log, but no client learns of it.
	MaxSubscriberCount   = 256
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

// Listing is an immutable list of the subscribers, in order of name.
type Listing struct {
	// Version rises whenever a subscriber is added or removed, or changes its zone, addresses or readiness.
	Version     uint64
	Subscribers []Subscriber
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
	loaded := &Listing{Version: t.tx.Header.RegistryVersion}
	defer t.current.Store(loaded)
	return t.tx.ScanKind(codec.KindSubscriber, func(key, value []byte, _ codec.RecordHash) error {
		record := codec.NewDecoder(value)
		stored := Subscriber{Registration: &logwire.Registration{}, expiresAt: time.Duration(record.ReadNumber())}
		if err := stored.UnmarshalVT(record.GetRest()); err != nil {
			return fmt.Errorf("%w: registration %q: %w", kv.ErrCorrupt, key[1:], err)
		}
		loaded.Subscribers = append(loaded.Subscribers, stored)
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
	subscribers := t.GetListing().Subscribers
	index, found := slices.BinarySearchFunc(subscribers, registration.Name, func(s Subscriber, name string) int {
		return strings.Compare(s.Name, name)
	})
	if !found && len(subscribers) == MaxSubscriberCount {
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
	t.remove(func(s Subscriber) bool { return s.expiresAt < now })
}

// RemoveAll drops the subscribers of the cell from which this one is restored.
func (t *Table) RemoveAll() { t.remove(func(Subscriber) bool { return true }) }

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
	t.current.Store(&Listing{header.RegistryVersion, subscribers})
}

func buildKey(name string) []byte { return codec.BuildPathKey(nil, codec.KindSubscriber, name) }
