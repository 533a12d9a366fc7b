package daemon

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputDropsAndCountsLinesWithoutBlocking(t *testing.T) {
	const lineSize, lineCount = 1024, 3 * maxQueuedLogBytes / 1024
	reader, writer := io.Pipe()
	queue := newLogQueue(writer)
	reported := make(chan uint64, 1)
	go queue.run(func(count uint64) { reported <- count })
	for number := range lineCount {
		_, err := fmt.Fprintf(queue, "%0*d\n", lineSize-1, number)
		require.NoError(t, err)
	}
	droppedCount := queue.droppedCount.Load()
	require.GreaterOrEqual(t, droppedCount, uint64(lineCount/3))

	lines := bufio.NewScanner(reader)
	previous := ""
	for range lineCount - droppedCount {
		require.True(t, lines.Scan())
		require.Len(t, lines.Text(), lineSize-1)
		require.Greater(t, lines.Text(), previous)
		previous = lines.Text()
	}
	require.Equal(t, droppedCount, <-reported)

	_, err := queue.Write([]byte("last\n"))
	require.NoError(t, err)
	queue.close(time.Millisecond)
	require.True(t, lines.Scan())
	require.Equal(t, "last", lines.Text())
}
