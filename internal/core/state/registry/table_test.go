package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

func TestListingNamesTheSubscriberWithTheOldestFormat(t *testing.T) {
	listing := newListing(&txn.Header{}, []Subscriber{
		{Registration: &logwire.Registration{Name: "g1", SupportedStateFormat: 7}},
		{Registration: &logwire.Registration{Name: "s1", SupportedStateFormat: 6, IsStandby: true}},
		{Registration: &logwire.Registration{Name: "s2", SupportedStateFormat: 7, IsStandby: true}},
	})
	expected := txn.SubscriberSummary{StandbyCount: 2, OldestSubscriber: "s1", SubscriberFormat: 6}
	require.Equal(t, expected, listing.SubscriberSummary)
}
