package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
)

func TestFailedWritesKeepPreviousContent(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	if err := errors.Join(CreateFile(path, []byte("first"), 0o644), WriteFile(path, []byte("second"), 0o600)); err != nil {
		t.Fatal(err)
	}
	truncated := io.MultiReader(strings.NewReader("third"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := WriteStream(path, truncated, 0o644); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("WriteStream: %v, expected the source's error", err)
	}
	if err := CreateFile(path, []byte("fourth"), 0o644); !errors.Is(err, fs.ErrExist) {
		t.Errorf("CreateFile: %v, expected fs.ErrExist", err)
	}
	content, _ := os.ReadFile(path)
	entries, _ := os.ReadDir(directory)
	if info, _ := os.Stat(path); string(content) != "second" || len(entries) != 1 || info.Mode() != 0o600 {
		t.Errorf("content %q, mode %v, entries %v; expected only the second write", content, info.Mode(), entries)
	}
}

func TestLockIsExclusiveUntilClosed(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "node", "data")
	for range 2 {
		lock, err := LockDirectory(directory)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := LockDirectory(directory); !errors.Is(err, ErrLocked) {
			t.Errorf("second lock: %v, expected ErrLocked", err)
		}
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFileThatRootReplacesKeepsItsOwner(t *testing.T) {
	const serviceID = 65534
	path := filepath.Join(t.TempDir(), "key.pem")
	if err := WriteFile(path, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(path, serviceID, serviceID); err != nil || os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	var status syscall.Stat_t
	if err := errors.Join(WriteFile(path, []byte("second"), 0o600), syscall.Stat(path, &status)); err != nil {
		t.Fatal(err)
	}
	if status.Uid != serviceID || status.Gid != serviceID {
		t.Fatalf("owner is %d:%d, expected %d:%[3]d", status.Uid, status.Gid, serviceID)
	}
}
