package durable

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const testFormat = "test frames 1"

// changeFile opens path, applies change and returns once that is saved.
func changeFile(t *testing.T, path string, change func(*AppendFile)) {
	file, _, _ := OpenAppendFile(path, testFormat)
	change(file)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	file.Run(ctx, func(err error) { require.NoError(t, err) })
	require.NoError(t, file.WaitUntilSaved(ctx))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, info.Size(), file.GetSize())
}

func TestAppendFileKeepsTheFramesBeforeATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frames")
	changeFile(t, path, func(file *AppendFile) { file.AppendFrame([]byte("first")) })
	changeFile(t, path, func(file *AppendFile) { file.AppendFrame([]byte("a longer second")) })
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for lostBytes := 1; lostBytes < frameHeaderBytes+len("a longer second"); lostBytes++ {
		for _, tail := range [][]byte{nil, make([]byte, lostBytes+16)} {
			require.NoError(t, os.WriteFile(path, append(content[:len(content)-lostBytes:len(content)-lostBytes], tail...), 0o600))
			_, frames, err := OpenAppendFile(path, testFormat)
			require.ErrorIs(t, err, ErrDamaged)
			require.Equal(t, [][]byte{[]byte("first")}, frames)
		}
	}
	changeFile(t, path, func(file *AppendFile) { file.AppendFrame([]byte("third")) })
	_, frames, err := OpenAppendFile(path, testFormat)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("first"), []byte("third")}, frames)
}

func TestReplacementDiscardsSavedAndQueuedFrames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frames")
	changeFile(t, path, func(file *AppendFile) { file.AppendFrame([]byte("saved")) })
	changeFile(t, path, func(file *AppendFile) {
		file.AppendFrame([]byte("queued"))
		file.ReplaceFrames([]byte("replacement"))
		file.AppendFrame([]byte("later"))
	})
	_, frames, err := OpenAppendFile(path, testFormat)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("replacement"), []byte("later")}, frames)
	_, _, err = OpenAppendFile(path, "test frames 2")
	require.ErrorContains(t, err, `expected "test frames 2\n"`)
}

func TestAppendFileRepeatsAFailedWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	file, _, err := OpenAppendFile(filepath.Join(directory, "frames"), testFormat)
	require.NoError(t, err)
	file.AppendFrame([]byte("first"))
	ctx, cancel := context.WithCancel(t.Context())
	failureCount := 0
	file.Run(ctx, func(err error) {
		if err == nil {
			cancel()
			return
		}
		failureCount++
		require.NoError(t, os.Mkdir(directory, 0o700))
	})
	require.Equal(t, 1, failureCount)
	frames, err := file.ReadSavedFrames()
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("first")}, frames)
}

func FuzzParseFrames(f *testing.F) {
	f.Add(appendFrames(nil, [][]byte{[]byte("first"), nil}))
	f.Fuzz(func(t *testing.T, content []byte) {
		frames, rest := parseFrames(content)
		require.Equal(t, string(content), string(append(appendFrames(nil, frames), rest...)))
	})
}
