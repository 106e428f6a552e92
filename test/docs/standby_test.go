package docs_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/rookline/lockcell/internal/testing/doctest"
)

func TestStandbyGuide(t *testing.T) {
	t.Parallel()
	// The ports are fixed, so each test process has its own addresses.
	subnet := fmt.Sprintf("127.%d.%d.", 1+os.Getpid()/256%254, os.Getpid()%256)
	transcript := doctest.ReadCodeBlocks(t, repositoryRoot+"/docs/operations/standby-members.md", "console")
	doctest.RunTranscript(t, strings.ReplaceAll(transcript, "127.0.0.", subnet))
}
