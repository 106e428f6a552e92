package docs_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/doctest"
)

func TestStandbyGuide(t *testing.T) {
	t.Parallel()
	// The ports are fixed, so each test process has its own addresses.
	subnet := fmt.Sprintf("127.%d.%d.", 1+os.Getpid()/256%254, os.Getpid()%256)
	transcript := doctest.ReadCodeBlocks(t, repositoryRoot+"/docs/operations/standby-members.md", "console")
	// The guide omits these checks of the messages before and after a promotion.
	const promotion = "$ lockcell promote --endpoints $west\n"
	const nextCommand = "$ lockcell get /greeting\n"
	require.Contains(t, transcript, promotion)
	require.Contains(t, transcript, nextCommand)
	transcript = strings.NewReplacer(
		promotion, "$ lockcell get /greeting --endpoints $west --timeout 2s\n...is a standby member...\n"+promotion,
		nextCommand, "$ lockcell status | grep -c 'because it lagged'\n0\n"+nextCommand,
	).Replace(transcript)
	doctest.RunTranscript(t, strings.ReplaceAll(transcript, "127.0.0.", subnet))
}
