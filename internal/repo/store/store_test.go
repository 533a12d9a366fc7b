package store

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/repo/consensus"
)

func newEntries(term uint64, indexes ...uint64) (entries []raftpb.Entry) {
	for _, index := range indexes {
		entries = append(entries, raftpb.Entry{Term: term, Index: index, Data: bytes.Repeat([]byte("entry-data"), 1000)})
	}
	return entries
}

// createStore returns a store with entries 2 to 5 of term 1.
func createStore(t *testing.T) (*Store, consensus.DiskState) {
	store, _, err := Open(t.TempDir())
	require.NoError(t, err)
	disk := consensus.NewGenesis(consensus.Lineage{Epoch: 1}, 5, []byte("snapshot-data"))
	disk.Entries = newEntries(1, 2, 3, 4, 5)
	require.NoError(t, store.SaveWrite(&consensus.Write{DiskState: disk}))
	return store, disk
}

func readDirectory(t *testing.T, directory string) consensus.DiskState {
	t.Helper()
	store, disk, err := Open(directory)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return disk
}

// The file size limit moves the failure through the snapshot file, the database's growth and its pages.
func TestFailedWriteLeavesPreviousStateAndCanBeRepeated(t *testing.T) {
	// The limit would also apply to the test framework's files, so a child process runs the steps.
	const childVariable = "PATHSEAL_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		if output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name()).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	for step := uint64(0); ; step++ {
		store, expected := createStore(t)
		write := consensus.Write{DiskState: expected}
		write.Snapshot.Metadata.Index = 2
		write.Snapshot.Data = make([]byte, 10_000)
		write.Entries = newEntries(2, 4)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: step / 2 * 3000, Max: original.Max}))
		err := store.SaveWrite(&write)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original))
		isRepeated := step%2 == 1
		if isRepeated {
			require.NoError(t, store.SaveWrite(&write))
		}
		if err == nil || isRepeated {
			expected.Snapshot = write.Snapshot
			expected.Entries = append(newEntries(1, 3), write.Entries...)
		}
		require.NoError(t, store.Close())
		if !reflect.DeepEqual(readDirectory(t, store.directory), expected) || step == 0 && err == nil {
			t.Fatalf("step %d with error %v has left an unexpected state", step, err)
		}
		if err == nil {
			return
		}
	}
}

func TestCopiedDirectoryIsNotIntact(t *testing.T) {
	store, expected := createStore(t)
	require.NoError(t, store.Close())
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(store.directory)))
	expected.Intact = false
	if !reflect.DeepEqual(readDirectory(t, copyDirectory), expected) {
		t.Error("the copy is intact or has other content")
	}
}

func TestDirectoryThatIsRestoredInPlaceIsNotIntact(t *testing.T) {
	store, disk := createStore(t)
	require.NoError(t, store.Close())
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(store.directory)))
	require.NoError(t, os.Chmod(store.stamp.path, 0o640))
	require.True(t, readDirectory(t, store.directory).Intact)

	store, _, err := Open(store.directory)
	require.NoError(t, err)
	disk.Entries = newEntries(1, 6)
	require.NoError(t, store.SaveWrite(&consensus.Write{DiskState: disk}))
	require.NoError(t, store.Close())
	require.True(t, readDirectory(t, store.directory).Intact)
	for _, file := range testutil.Must(os.ReadDir(backupDirectory)) {
		content := testutil.Must(os.ReadFile(filepath.Join(backupDirectory, file.Name())))
		require.NoError(t, os.WriteFile(filepath.Join(store.directory, file.Name()), content, 0o600))
	}
	require.False(t, readDirectory(t, store.directory).Intact)
}

func TestStartInvalidatesTheBackupsOfEveryRelease(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		store, disk := createStore(t)
		if isEarlierRelease { // It follows a downgrade, so a stamp remains.
			require.NoError(t, store.commitWrite(&consensus.Write{DiskState: disk}, store.fileID))
		}
		require.NoError(t, store.Close())
		directory, backupDirectory := store.directory, t.TempDir()
		require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))
		startReplica := func() consensus.DiskState {
			store, loaded, err := Open(directory)
			require.NoError(t, err)
			require.NoError(t, store.InvalidateBackups(loaded))
			require.NoError(t, store.Close())
			return readDirectory(t, directory)
		}
		require.Equal(t, disk, startReplica())

		for _, path := range store.listStampPaths() {
			if _, err := os.Stat(filepath.Join(backupDirectory, filepath.Base(path))); err != nil {
				require.NoError(t, os.Remove(path))
			}
		}
		for _, file := range testutil.Must(os.ReadDir(backupDirectory)) {
			content := testutil.Must(os.ReadFile(filepath.Join(backupDirectory, file.Name())))
			require.NoError(t, os.WriteFile(filepath.Join(directory, file.Name()), content, 0o600))
		}
		disk.Intact = false
		require.Equal(t, disk, startReplica())
	}
}

func TestWriteAfterTheStampLifetimeTakesTheSpareStamp(t *testing.T) {
	store, disk := createStore(t)
	testutil.WaitUntil(t, time.Minute, "the spare stamp exists", func() bool { return len(store.spareStamp) > 0 })
	earlierPaths, earlierPath := store.listStampPaths(), store.stamp.path
	store.stamp.selectedAt = time.Now().Add(-stampLifetime)
	require.NoError(t, store.SaveWrite(&consensus.Write{DiskState: disk}))
	require.NoError(t, store.Close())
	require.Contains(t, earlierPaths, store.stamp.path)
	require.NoFileExists(t, earlierPath)
	require.Equal(t, disk, readDirectory(t, store.directory))
}

func TestCorruptionAndUnknownVersionAreRefused(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"entry-data", "entry-DATA", "log entry 2"},
		{"snapshot-data", "snapshot-DATA", "is corrupt"},
		{`"Version":1`, `"Version":2`, "format version is 2"},
	} {
		store, _ := createStore(t)
		require.NoError(t, store.Close())
		for _, name := range []string{databaseName, store.saved.SnapshotName} {
			path := filepath.Join(store.directory, name)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(test.original), []byte(test.replacement)), 0o600))
		}
		if _, _, err := Open(store.directory); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

func TestInvertedBitInMetadataIsRefusedOrHarmless(t *testing.T) {
	store, expected := createStore(t)
	require.NoError(t, store.Close())
	path := filepath.Join(store.directory, databaseName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	record, err := json.Marshal(store.saved)
	require.NoError(t, err)
	for _, original := range [][]byte{record, []byte(metadataBucket)} {
		for index := range original {
			damaged := bytes.Clone(original)
			damaged[index] ^= 1
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, original, damaged), 0o600))
			reopened, actual, err := Open(store.directory)
			if err != nil {
				require.ErrorContains(t, err, databaseName)
				continue
			}
			require.NoError(t, reopened.Close())
			require.True(t, reflect.DeepEqual(expected, actual), "%s opens with other content", damaged)
		}
	}
}

func TestCopyFromBeforeTheFirstStartIsNotIntact(t *testing.T) {
	store, _, err := Open(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, store.SaveGenesis(consensus.NewGenesis(consensus.Lineage{Epoch: 1}, 5, []byte("snapshot-data"))))
	require.NoError(t, store.Close())
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(store.directory)))
	require.False(t, readDirectory(t, copyDirectory).Intact)
}
