package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func TestJointQuorumNeedsAMajorityOfEachSet(t *testing.T) {
	voters := newVoterSets([]uint64{1, 4, 5}, []uint64{1, 2, 3, 4})
	require.Equal(t, uint64(2), voters.getMajorityValue(func(raftID uint64) uint64 { return raftID }))
	require.Equal(t, -1, voters.getSurplus(func(raftID uint64) bool { return raftID >= 3 }))
	require.Equal(t, 0, voters.getSurplus(func(raftID uint64) bool { return raftID >= 2 }))
	require.Equal(t, 2, voters.countAbsent(func(raftID uint64) bool { return raftID >= 3 }))
}

func TestTrustedQuorumOutvotesOneOldDisk(t *testing.T) {
	// Each letter is a voter: verified, confirmed by an operator, unverified, copied, or outdated or absent.
	const trustLetters = "vouc-"
	hasQuorum := func(voters voterSets, letters string) bool {
		return voters.hasTrustedQuorum(func(raftID uint64) peerwire.DiskTrust {
			return peerwire.DiskTrust(strings.IndexByte(trustLetters, letters[raftID]))
		})
	}
	raftIDs := []uint64{0, 1, 2, 3, 4, 5, 6}
	for letters, expected := range map[string]bool{
		"u": true, "c": true, "-": false, "uu": true, "v-": false,
		"vv-": true, "vo-": true, "vu-": false, "uuu": true, "ccc": true, "uuu-": true, "uuc-": false,
		"vvv--": true, "ooo--": true, "vvu--": false, "uuuu-": true, "vvuc-": false, "vvvc-": true, "vvucc": true, "vv---": false,
		"vvvu---": false, "uuuuu--": true,
	} {
		require.Equal(t, expected, hasQuorum(voterSets{raftIDs[:len(letters)]}, letters), letters)
	}
	for letters, expected := range map[string]bool{"uuuu": true, "uuu-": false, "-uuu": false, "-vv-": true, "-vuv": false, "uvuv": true} {
		require.Equal(t, expected, hasQuorum(voterSets{{1, 2, 3}, {0, 1, 2}}, letters), "joint %s", letters)
	}
}

func TestElectableCandidatesRankByLagThenConnectionsThenRaftID(t *testing.T) {
	ranked := electorate{
		{raftID: 3, last: logPosition{2, 20}},
		{raftID: 2, last: logPosition{2, 20}},
		{raftID: 4, last: logPosition{2, 20}, load: candidateLoad{connectionCount: 1}},
		{raftID: 1, last: logPosition{3, 10}, load: candidateLoad{lagging: true}},
		{raftID: 5, last: logPosition{2, 19}},
	}
	electors := append(electorate{{raftID: 6, last: logPosition{9, 99}, declines: true}}, ranked...)
	floor := electors.getElectableFloor(voterSets{{1, 2, 3, 4, 5, 6}})
	require.Equal(t, logPosition{2, 20}, floor)
	for expected, candidate := range ranked {
		require.Equal(t, expected, electors.getRank(candidate, func(last logPosition) bool { return last.compare(floor) >= 0 }), "%+v", candidate)
	}
}
