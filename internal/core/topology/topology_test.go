package topology

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func listMembers(gatewayCount, zoneCount int) (members []Member) {
	for index := range 5 {
		members = append(
			members,
			Member{Name: fmt.Sprint("v", index), Zone: fmt.Sprint(index % zoneCount), IsVoter: true},
		)
	}
	for index := range gatewayCount {
		members = append(members, Member{Name: fmt.Sprint("g", index), Zone: fmt.Sprint(index % zoneCount)})
	}
	return members
}

func TestRelaysAreUsedOnlyWhereTheVotersWouldHaveManyChildren(t *testing.T) {
	for _, test := range []struct{ gatewayCount, zoneCount, expectedVoterChildCount int }{
		{4, 1, 4}, {12, 1, 12}, {13, 1, 4}, {20, 1, 5}, {64, 1, 12}, {6, 3, 6}, {24, 3, 6}, {48, 3, 8},
	} {
		members, voterChildCount := listMembers(test.gatewayCount, test.zoneCount), 0
		isVoterChild := map[string]bool{}
		for _, gateway := range members[5:] {
			if ListParents(gateway, members)[0].IsVoter {
				isVoterChild[gateway.Name] = true
				voterChildCount++
			}
		}
		require.Equal(t, test.expectedVoterChildCount, voterChildCount, "%+v", test)
		for _, gateway := range members[5:] {
			for _, candidate := range ListParents(gateway, members) {
				require.Equal(t, !candidate.IsVoter, isVoterChild[candidate.Name],
					"%s of %s", candidate.Name, gateway.Name)
			}
		}
	}
}

func TestSnapshotsComeFromRelaysAndVotersLast(t *testing.T) {
	members := listMembers(24, 3)
	var names []string
	sources := ListSnapshotSources(Member{Name: "new", Zone: "0"}, members)
	for _, source := range sources {
		names = append(names, source.Name)
	}
	require.Len(t, sources, 8+5)
	require.ElementsMatch(t, listRelays("0", members), names[6:8])
	require.ElementsMatch(t, []string{"v0", "v3"}, names[8:10])
}

// selectorFixture has the candidates a, b and c, whose statuses the test can change between two heartbeats.
type selectorFixture struct {
	Selector
	now             time.Duration
	index, sequence uint64
	cutOffNames     []string
	silentName      string
	delayByName     map[string]uint64
	roundTripByName map[string]time.Duration
	changeCount     int
	parent          Parent
	// missingIndex is the first entry that the subscriber lacks, or 0 if it is current.
	missingIndex uint64
}

const heartbeatInterval = 10 * time.Millisecond

func newSelectorFixture() *selectorFixture {
	f := &selectorFixture{index: 1000, delayByName: map[string]uint64{}}
	f.roundTripByName = map[string]time.Duration{}
	f.Selector = Selector{
		Zone: "own", HeartbeatInterval: heartbeatInterval, Random: rand.New(rand.NewPCG(1, 1)),
		SilenceTimeout: 6 * heartbeatInterval, MaxDelay: 3 * heartbeatInterval,
	}
	f.SetCandidates([]Member{{"a", "own", true}, {"b", "own", true}, {"c", "other", true}, {"p", "own", true}})
	f.run(time.Second)
	f.changeCount = 0
	return f
}

// run commits one entry in each heartbeat interval. A candidate with a delay has confirmed that many fewer.
func (f *selectorFixture) run(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += heartbeatInterval {
		f.index++
		f.sequence++
		f.VisitContacts(func(name string) {
			confirmed := &peerwire.ConfirmedState{Index: f.index - f.delayByName[name]}
			status := &peerwire.ParentStatus{
				Sequence:        f.sequence,
				AcceptsChildren: true,
				Primary:         "p",
				Confirmed:       confirmed,

				SubscriptionSentAtNs: int64(f.now - f.roundTripByName[name]),
			}
			if slices.Contains(f.cutOffNames, name) {
				status.Primary = ""
			}
			if name != f.silentName {
				f.RecordStatus(name, status, f.now)
			}
		})
		previous := f.parent.Name
		f.parent = f.Select(f.now, cmp.Or(f.missingIndex, f.index))
		if f.parent.Name != previous {
			f.changeCount++
		}
	}
}

func (f *selectorFixture) listContacts() (names []string) {
	f.VisitContacts(func(name string) { names = append(names, name) })
	return names
}

func TestSubscriberContactsTheBackupsAndLeavesALateParentForGood(t *testing.T) {
	f := newSelectorFixture()
	require.Equal(t, []string{"a", "b", "c"}, f.listContacts())
	f.delayByName["a"] = 10
	f.run(60 * time.Millisecond)
	require.Equal(t, "b", f.parent.Name)
	clear(f.delayByName)
	f.run(time.Minute)
	require.Equal(t, 1, f.changeCount)
}

// On a slow link of the subscriber, the statuses of every parent wait behind its entries.
func TestSubscriberKeepsTheSecondParentWhileItsBacklogArrives(t *testing.T) {
	f := newSelectorFixture()
	f.missingIndex = f.index
	for range time.Minute / heartbeatInterval {
		f.silentName = f.parent.Name
		f.RecordPartialPage(f.parent.Name, f.now)
		f.run(heartbeatInterval)
	}
	require.Equal(t, 1, f.changeCount)

	f.run(maxHoldTime + heartbeatInterval)
	require.Equal(t, 2, f.changeCount, "the subscriber must leave a silent parent whose entries no longer arrive")
}

func TestSubscriberLeavesContactsThatAreCutOffTogether(t *testing.T) {
	f := newSelectorFixture()
	f.cutOffNames = []string{"a", "b", "c"}
	f.run(50 * time.Millisecond)
	require.Equal(t, []string{"a", "b", "c"}, f.listContacts(), "an election must add no contacts")
	f.run(100 * time.Millisecond)
	require.Equal(t, "p", f.parent.Name)
}

func TestSubscriberReturnsToItsZoneAfterARecovery(t *testing.T) {
	f := newSelectorFixture()
	f.delayByName["a"] = 10
	f.run(100 * time.Millisecond)
	f.delayByName["b"] = 10
	f.run(100 * time.Millisecond)
	require.Equal(t, "c", f.parent.Name)
	clear(f.delayByName)
	f.run(recoveryTime / 2)
	require.Equal(t, "c", f.parent.Name)
	f.run(recoveryTime + reviewInterval)
	require.Contains(t, []string{"a", "b"}, f.parent.Name)
}

func TestSlowBackupsMoveNoChildToThePrimaryAndCauseFewChanges(t *testing.T) {
	f := newSelectorFixture()
	for step := range 100 {
		for index, name := range []string{"a", "b", "c"} {
			f.delayByName[name] = uint64(50 + 10*((index+step)%3))
		}
		f.run(100 * time.Millisecond)
		require.NotEqual(t, "p", f.parent.Name)
	}
	require.LessOrEqual(t, f.changeCount, 10)
}

// The link of whichever member has the child is full.
func TestChangesOfParentBackOffWhileEachParentFallsSilent(t *testing.T) {
	const duration = 20 * time.Second
	f := newSelectorFixture()
	for range duration / heartbeatInterval {
		f.silentName = f.parent.Name
		f.run(heartbeatInterval)
	}
	require.Less(t, f.changeCount, 2*int(duration/maxHoldTime))

	f.silentName = ""
	f.run(3 * maxHoldTime)
	f.silentName = f.parent.Name
	f.run(f.SilenceTimeout + 2*heartbeatInterval)
	require.NotEqual(t, f.silentName, f.parent.Name, "the backoff has ended")
}

func TestMeasuredRoundTripsOverrideZoneLabels(t *testing.T) {
	f := newSelectorFixture()
	f.roundTripByName = map[string]time.Duration{"a": 70 * time.Millisecond, "b": 30 * time.Millisecond}
	f.run(5 * time.Second)
	require.Equal(t, "a", f.parent.Name, "a queue is no distance")
	f.run(8 * roundTripInterval)
	require.Equal(t, "c", f.parent.Name)
}

// The delay does not exceed MaxDelay.
func TestReturnsToAParentThatIsSlowOnlyWithChildrenBackOff(t *testing.T) {
	f := newSelectorFixture()
	f.SetCandidates([]Member{{"a", "own", true}, {"c", "other", true}})
	for range 10 * time.Minute / heartbeatInterval {
		f.delayByName["a"] = 0
		if f.parent.Name == "a" {
			f.delayByName["a"] = 3
		}
		f.run(heartbeatInterval)
	}
	require.InDelta(t, 2*6, f.changeCount, 1, "the waits are 10, 20, 40, 80, 160 and 300 s")
}

// The child's own link delays the statuses of whichever member sends it the entries.
func TestReviewsBackOffWhileEachParentSeemsSlow(t *testing.T) {
	const duration = 10 * time.Minute
	f := newSelectorFixture()
	for range duration / heartbeatInterval {
		clear(f.delayByName)
		f.delayByName[f.parent.Name] = 3
		f.run(heartbeatInterval)
	}
	require.InDelta(t, int(duration/improvementLimits.maxRepeated), f.changeCount, 15)
}
