package durable

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// ErrLocked reports that another process holds a directory's lock.
var ErrLocked = errors.New("in use by another process")

// Lock is an exclusive lock on a directory or a lock file. The kernel releases it when the
// process exits.
type Lock struct {
	file *os.File
	// isTemporary makes Close remove the file.
	isTemporary bool
}

// LockDirectory creates directory (mode 0700) if needed and locks it without
// blocking. The lock is on the directory itself, so an empty one stays empty.
func LockDirectory(directory string) (*Lock, error) {
	if err := CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	return lockOpenFile(file, "directory")
}

// CreateLockFile creates path if needed and locks it without blocking. Close removes it.
func CreateLockFile(path string) (*Lock, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o644)
	if err != nil {
		return nil, err
	}
	lock, err := lockOpenFile(file, "file")
	if err != nil {
		return nil, err
	}
	locked, lockedErr := file.Stat()
	current, currentErr := os.Stat(path)
	if lockedErr != nil || currentErr != nil || !os.SameFile(locked, current) { // The previous holder has removed it.
		return nil, errors.Join(fmt.Errorf("lock file %s: %w", path, ErrLocked), lock.Close())
	}
	lock.isTemporary = true
	return lock, nil
}

func lockOpenFile(file *os.File, kind string) (*Lock, error) {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s %s: %w", kind, file.Name(), err)
	}
	return &Lock{file: file}, nil
}

// Close releases the lock.
func (l *Lock) Close() error {
	if l.isTemporary {
		_ = os.Remove(l.file.Name()) // The next holder reuses a file that remains.
	}
	// An explicit unlock also covers descriptors inherited by a child between fork and exec.
	return errors.Join(syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}
