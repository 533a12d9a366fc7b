package durable

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// ErrLocked reports that another process holds a directory's lock.
var ErrLocked = errors.New("in use by another process")

// Lock is an exclusive lock on a directory. The kernel releases it when the
// process exits.
type Lock struct{ file *os.File }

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
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return &Lock{file: file}, nil
}

// Close releases the lock.
func (l *Lock) Close() error {
	// An explicit unlock also covers descriptors inherited by a child between fork and exec.
	return errors.Join(syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}
