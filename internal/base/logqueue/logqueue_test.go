package logqueue

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationGetsTheNewestLinesInOrder(t *testing.T) {
	const lineBytes, lineCount = 1024, 3 * maxQueuedBytes / 1024
	formatLine := func(number int) string { return fmt.Sprintf("%0*d\n", lineBytes-1, number) }
	reader, destination := io.Pipe()
	writer := New(destination)
	for number := range lineCount {
		_, err := io.WriteString(writer, formatLine(number))
		require.NoError(t, err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	writer.Flush(cancelled)

	go func() {
		writer.Flush(t.Context())
		_ = destination.Close()
	}()
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(string(output)))
	require.LessOrEqual(t, len(output), maxQueuedBytes+lineBytes)
	require.True(t, slices.IsSorted(lines))
	require.Equal(t, formatLine(lineCount-1), lines[len(lines)-1])
	require.EqualValues(t, lineCount-len(lines), writer.DroppedCount())
}
