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
		_, err := io.WriteString(queue.NewSourceWriter(HighPriority, ""), "priority\n")
		require.NoError(t, err)
		_, err = queue.Write(make([]byte, maxQueuedBytes/10))
		require.NoError(t, err)
	}
	require.Equal(t, lineCount, strings.Count(readQueuedLines(t, queue, reader, destination), "priority\n"))
	require.EqualValues(t, lineCount-10, queue.DroppedCount())
}

func TestSourceDoesNotEvictTheLinesOfAnother(t *testing.T) {
	reader, destination := io.Pipe()
	queue := New(destination)
	const lineCount = 100
	for range lineCount {
		_, err := io.WriteString(queue.NewSourceWriter(HighPriority, "operator"), "operator\n")
		require.NoError(t, err)
		_, err = queue.NewSourceWriter(HighPriority, "worker").Write(make([]byte, maxQueuedBytes/10))
		require.NoError(t, err)
	}
	output := readQueuedLines(t, queue, reader, destination)
	require.Equal(t, lineCount, strings.Count(output, "operator\n"))
	require.LessOrEqual(t, len(output), maxQueuedBytes)
}

// readQueuedLines flushes queue, which writes to destination, and closes that.
func readQueuedLines(t *testing.T, queue *Writer, reader io.Reader, destination io.Closer) string {
	t.Helper()
	go func() {
		defer destination.Close()
		queue.Flush(t.Context())
	}()
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	return string(output)
}
