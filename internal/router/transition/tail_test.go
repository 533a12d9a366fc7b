package transition

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func createLog(t *testing.T) (*os.File, *Tail) {
	file := testutil.Must(OpenLog(filepath.Join(t.TempDir(), "log")))
	tail, unwritten, err := OpenTail(file)
	require.NoError(t, err)
	require.Empty(t, unwritten)
	t.Cleanup(func() { _, _ = file.Close(), os.Remove(tail.file.Name()) })
	return file, tail
}

func readSource(file *os.File) string {
	return string(testutil.Must(io.ReadAll(testutil.Must(NewLogSource(file)))))
}

func TestHeldChunksSurviveACrashAtAnyStep(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	file, tail := createLog(t)
	var stream []byte
	var writtenSize, heldSize, heldCount, recoveredCount int
	for range 400 {
		switch step := random.IntN(8); {
		case step < 5:
			chunks := make([]byte, 1+random.IntN(TailCapacity/(1+8*step)))
			testutil.Must(source.Read(chunks))
			if stream = append(stream, chunks...); tail.AppendChunks(chunks) {
				heldSize = len(stream)
				heldCount++
			}
		default:
			byteCount := testutil.Must(file.Write(stream[writtenSize:max(writtenSize, len(stream)-random.IntN(2)*1000)]))
			writtenSize += byteCount
			heldSize = max(heldSize, writtenSize)
			if step < 7 {
				tail.ReleaseBytes(byteCount)
				break
			}
			require.NoError(t, tail.unmapFile())
			reopened, unwritten, err := OpenTail(file)
			require.NoError(t, err)
			require.Equal(t, string(stream[writtenSize:heldSize]), string(unwritten))
			recoveredCount += min(len(unwritten), 1)
			tail, stream = reopened, stream[:heldSize]
		}
		require.True(t, string(stream[:heldSize]) == readSource(file), "the source lacks held bytes, or has others")
	}
	require.Greater(t, heldCount, 100)
	require.Greater(t, recoveredCount, 5)
}

func TestTailDoesNotContinueAChangedLog(t *testing.T) {
	file, tail := createLog(t)
	require.True(t, tail.AppendChunks([]byte("abcd")))
	tail.ReleaseBytes(testutil.Must(file.WriteString("ab")))
	require.NoError(t, tail.Close())
	require.Equal(t, "abcd", readSource(file))

	testutil.Must(file.WriteString("x"))
	require.Equal(t, "abx", readSource(file))
	require.NoError(t, file.Truncate(1))
	require.Equal(t, "a", readSource(file))
	tail, unwritten, err := OpenTail(file)
	require.NoError(t, err)
	require.Empty(t, unwritten)
	require.NoError(t, tail.Close())
	require.NoFileExists(t, tail.file.Name())
}

func TestTailIsRemovedOnceItHasNeitherProcessNorLog(t *testing.T) {
	running, runningTail := createLog(t)
	crashed, crashedTail := createLog(t)
	require.NoError(t, crashedTail.unmapFile())
	require.NoError(t, os.Remove(running.Name()))
	removeOrphanedTails()
	require.FileExists(t, runningTail.file.Name())
	require.FileExists(t, crashedTail.file.Name())

	require.NoError(t, os.Remove(crashed.Name()))
	require.NoError(t, runningTail.unmapFile())
	testutil.WaitUntil(t, time.Minute, "both tails are removed", func() bool { // Another process may hold a tail's lock.
		removeOrphanedTails()
		_, runningErr := os.Stat(runningTail.file.Name())
		_, crashedErr := os.Stat(crashedTail.file.Name())
		return runningErr != nil && crashedErr != nil
	})
}
