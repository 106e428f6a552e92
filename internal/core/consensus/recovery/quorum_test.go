package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func TestTrustedQuorumOutvotesOneOldDisk(t *testing.T) {
	// Each letter is a voter: verified, confirmed by an operator, unverified, copied, or outdated or absent.
	const trustLetters = "vouc-"
	hasQuorum := func(voters raftconfig.VoterSets, letters string) bool {
		return HasTrustedQuorum(voters, func(raftID uint64) peerwire.DiskTrust {
			return peerwire.DiskTrust(strings.IndexByte(trustLetters, letters[raftID]))
		})
	}
	raftIDs := []uint64{0, 1, 2, 3, 4, 5, 6}
	for letters, expected := range map[string]bool{
		"u": true, "c": true, "-": false, "uu": true, "v-": false,
		"vv-": true, "vo-": true, "vu-": false, "uuu": true, "ccc": true, "uuu-": true, "uuc-": false,
		"vvv--": true, "ooo--": true, "vvu--": false, "uuuu-": true, "vvuc-": false, "vvvc-": true, "vvucc": true,
		"vv---": false, "vvvu---": false, "uuuuu--": true,
	} {
		require.Equal(t, expected, hasQuorum(raftconfig.VoterSets{raftIDs[:len(letters)]}, letters), letters)
	}
	for letters, expected := range map[string]bool{
		"uuuu": true, "uuu-": false, "-uuu": false, "-vv-": true, "-vuv": false, "uvuv": true,
	} {
		require.Equal(t, expected, hasQuorum(raftconfig.VoterSets{{1, 2, 3}, {0, 1, 2}}, letters), "joint %s", letters)
	}
}
