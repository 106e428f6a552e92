package celltest

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	unknownOutcomePattern = regexp.MustCompile(`exit status 7`)
	healthRefusalPattern  = regexp.MustCompile(`would lose (the|its) majority|reachable, caught-up voter`)
)

// RepeatWhileMatching calls run until it succeeds, or fails with an error that pattern does not match.
func RepeatWhileMatching(t testing.TB, pattern *regexp.Regexp, run func() (string, error)) (output string, err error) {
	t.Helper()
	WaitUntil(t, func() error {
		if output, err = run(); err != nil && pattern.MatchString(err.Error()) {
			t.Log("repeating: ", err)
			return err
		}
		return nil
	})
	return output, err
}

// RunMemberCommand runs "lockcell member" until its outcome is known, because an election can interrupt it. The
// scripts in internal/testing/sim/procedures_test.go require each result at the first attempt.
func RunMemberCommand(t testing.TB, cell *Cell, arguments ...string) (string, error) {
	t.Helper()
	attemptCount := 0
	output, err := RepeatWhileMatching(t, unknownOutcomePattern, func() (string, error) {
		if attemptCount++; attemptCount == 2 { // The first attempt may have removed the replica that --endpoints selects.
			arguments = append(slices.Clip(arguments), "--endpoints="+strings.Join(cell.Endpoints(), ","))
		}
		return RunCommand(t, cell, append([]string{"member"}, arguments...)...)
	})
	if attemptCount > 1 && arguments[0] == "remove" && strings.Contains(output, "has no member") {
		return RunMemberCommand(t, cell, "list")
	}
	return output, err
}

// RequireMemberCommand is like RunMemberCommand, but requires success. It also repeats a command that is refused
// for the health of a member, which a stall of that member's process explains.
func RequireMemberCommand(t testing.TB, cell *Cell, arguments ...string) string {
	t.Helper()
	output, err := RepeatWhileMatching(t, healthRefusalPattern, func() (string, error) { return RunMemberCommand(t, cell, arguments...) })
	require.NoError(t, err)
	return output
}
