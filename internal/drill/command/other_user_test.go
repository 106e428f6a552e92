package command_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestProxyRefusesOtherLocalUsers(t *testing.T) {
	celltest.SkipUnlessRoot(t)
	t.Parallel()
	runner := startRunner(t, "startnodes 3; partition backup; heal; wait 600000")
	runner.waitForOutput("> wait")
	commandLines := strings.Join(slices.Collect(maps.Keys(runner.listDescendants())), "\n")
	require.Contains(t, commandLines, "drill proxy")
	proxyAddress := regexp.MustCompile(`r1=(127\.0\.0\.1:\d+)`).FindStringSubmatch(commandLines)[1]
	require.False(t, celltest.IsPeerOfOtherUserAccepted(t, proxyAddress))
}
