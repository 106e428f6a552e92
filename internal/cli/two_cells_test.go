package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestEndpointsOfTwoCellsAreRefused(t *testing.T) {
	first, firstRunner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	second, secondRunner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner := commandRunner{t: t, flags: []string{"--endpoints=" + first.Endpoints()[0] + "," + second.Endpoints()[0]}}
	for range 10 {
		runner.runWithInput("content", "put", "/a").requireExit(exitFailure, "the endpoints belong to different cells")
	}
	require.Empty(t, firstRunner.getOutput("ls", "/")+secondRunner.getOutput("ls", "/"))
}
