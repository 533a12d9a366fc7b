package recorder

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestBlockedWriteDelaysOneFlushAndLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, file := io.Pipe()
		w := startLogWriter(file, nil, nil, func(err error) { t.Error(err) })
		defer w.closeFile()
		for range 2 { // A writer that has caught up is awaited again.
			startedAt := time.Now()
			for _, chunk := range []string{"a", "b", "c"} {
				require.True(t, w.queueChunks([]byte(chunk)))
				w.flushChunks()
			}
			require.Equal(t, flushTimeout, time.Since(startedAt))
			require.Equal(t, "abc", string(testutil.Must(io.ReadAll(io.LimitReader(reader, 3)))))
			synctest.Wait()
		}
	})
}

func TestWriteErrorOrFullQueueEndsTheRecording(t *testing.T) {
	for expected, causeFailure := range map[string]func(*logWriter){
		"closed pipe":        func(w *logWriter) { _ = w.file.Close() },
		"a write is blocked": func(w *logWriter) { w.queued = make([]byte, maxQueuedSize) },
	} {
		synctest.Test(t, func(t *testing.T) {
			_, file := io.Pipe()
			failures := make(chan error, 2)
			w := startLogWriter(file, nil, nil, func(err error) { failures <- err })
			defer w.closeFile()
			causeFailure(w)
			require.True(t, w.queueChunks([]byte("a")))
			w.flushChunks()
			require.Len(t, failures, 1)
			require.ErrorContains(t, <-failures, expected)
			require.False(t, w.queueChunks([]byte("b")))
		})
	}
}

// slowFile takes delay for each write.
type slowFile struct {
	bytes.Buffer
	delay time.Duration
}

func (f *slowFile) Write(data []byte) (int, error) {
	time.Sleep(f.delay)
	return f.Buffer.Write(data)
}

func (*slowFile) Close() error { return nil }

func TestFlushesDoNotWaitForEachWriteOfASlowDisk(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, 240 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			file := &slowFile{delay: delay}
			w := startLogWriter(file, nil, nil, func(err error) { t.Error(err) })
			defer w.closeFile()
			startedAt := time.Now()
			for range 500 {
				require.True(t, w.queueChunks([]byte("a")))
				w.flushChunks()
				time.Sleep(2 * time.Millisecond)
			}
			require.Less(t, time.Since(startedAt), 2*time.Second)

			time.Sleep(2 * time.Second)
			require.True(t, w.queueChunks([]byte("a")))
			w.flushChunks()
			require.Equal(t, 501, file.Len(), "a flush waits again after an idle period")
		})
	}
}

func TestHeldChunksNeedNoFlushAndOutliveAHungWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := testutil.Must(transition.OpenLog(path))
	startWriter := func(file io.WriteCloser) *logWriter {
		tail, unwritten, err := transition.OpenTail(log)
		require.NoError(t, err)
		return startLogWriter(file, tail, unwritten, func(error) {})
	}
	synctest.Test(t, func(t *testing.T) {
		_, hungFile := io.Pipe()
		w := startWriter(hungFile)
		require.False(t, w.queueChunks([]byte("a")))
		time.Sleep(2 * writeDelay)
		require.False(t, w.queueChunks([]byte("b")))
		require.True(t, w.queueChunks(make([]byte, transition.TailCapacity)))
		require.True(t, w.queueChunks([]byte("lost")), "the tail must have no gap")
		w.closeFile()

		w = startWriter(log)
		defer w.closeFile()
		for _, expected := range []string{"abc", "abcc"} {
			require.False(t, w.queueChunks([]byte("c")))
			time.Sleep(writeDelay)
			synctest.Wait()
			require.Equal(t, expected, string(testutil.Must(os.ReadFile(path))))
		}
	})
}
