package logqueue

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrdinaryLinesDoNotEvictPriorityLines(t *testing.T) {
	reader, destination := io.Pipe()
	queue := New(destination)
	const lineCount = 100
	for range lineCount {
		_, err := io.WriteString(queue.PriorityWriter(), "priority\n")
		require.NoError(t, err)
		_, err = queue.Write(make([]byte, maxQueuedBytes/10))
		require.NoError(t, err)
	}
	go func() {
		defer destination.Close()
		queue.Flush(t.Context())
	}()
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, lineCount, strings.Count(string(output), "priority\n"))
	require.EqualValues(t, lineCount-10, queue.DroppedCount())
}
