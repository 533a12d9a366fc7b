// Package tlsauthority owns the TLS authority in an authority directory, which commands and the running CA share:
// its locked updates, and the certificates that a CA issues with it.
package tlsauthority

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cenkalti/backoff/v5"

	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

// lockTimeout limits the wait for a command or a CA to release an authority directory.
const lockTimeout = 30 * time.Second

// ErrInterrupted means that the context ended before the lock was acquired.
var ErrInterrupted = errors.New("interrupted: nothing was changed")

// GetTrustFile returns the file in an authority directory that holds the
// current content of its nodes' ca_file.
func GetTrustFile(directory string) string { return identity.NewFiles(directory).CAFile.String() }

// Update applies update to the TLS authority in directory under a lock,
// so that concurrent processes lose no record, and saves it if update succeeds.
func Update(ctx context.Context, directory string, update func(*identity.Authority) error) error {
	return updateLocked(ctx, directory, func(authority *identity.Authority) error {
		if err := VisitTrustFiles(directory, authority.ImportRevocations); err != nil {
			return err
		}
		if err := update(authority); err != nil {
			return err
		}
		return Save(directory, authority)
	})
}

// ErrDiskTimeout means that an update has not ended in time. It keeps the lock, and may still take effect.
var ErrDiskTimeout = errors.New("the authority directory was not written in time")

// UpdateWithTimeout is Update that returns ErrDiskTimeout after timeout, as on a hung disk. update may then still be running.
func UpdateWithTimeout(ctx context.Context, directory string, timeout time.Duration, update func(*identity.Authority) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- Update(ctx, directory, update) }()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("%w: %s, timeout %s", ErrDiskTimeout, directory, timeout)
	}
}

// updateFile is Update for a change that leaves the trust file alone, which an operator may just have replaced.
func updateFile(ctx context.Context, directory string, update func(*identity.Authority) error) error {
	return updateLocked(ctx, directory, func(authority *identity.Authority) error {
		if err := update(authority); err != nil {
			return err
		}
		return authority.Save(directory)
	})
}

func updateLocked(ctx context.Context, directory string, update func(*identity.Authority) error) error {
	if _, err := os.Stat(directory); err != nil {
		return config.NewFileError(directory, err)
	}
	lock, err := WaitForLock(ctx, durable.LockDirectory, directory)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := durable.RemoveTemporaryCopies(filepath.Join(directory, identity.AuthorityFileName)); err != nil {
		return err
	}
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return err
	}
	return update(authority)
}

// loadAuthority returns the certified authority in directory, with the revocations of its files and of the trust update.
func loadAuthority(directory string, update []byte) (*identity.Authority, error) {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return nil, err
	} else if !authority.IsCertified() {
		return nil, fmt.Errorf("the TLS authority in %s has no certificate from the federation yet", directory)
	}
	return authority, errors.Join(VisitTrustFiles(directory, authority.ImportRevocations), authority.ImportRevocations(update))
}

// WaitForLock repeats acquire for up to lockTimeout while another process holds the lock on path.
// It fails with ErrInterrupted once ctx has ended, so that an interrupted command does not start to write.
func WaitForLock(ctx context.Context, acquire func(string) (*durable.Lock, error), path string) (*durable.Lock, error) {
	return backoff.Retry(context.WithoutCancel(ctx), func() (*durable.Lock, error) {
		if ctx.Err() != nil {
			return nil, backoff.Permanent(ErrInterrupted)
		}
		lock, err := acquire(path)
		if !errors.Is(err, durable.ErrLocked) {
			err = backoff.Permanent(err)
		}
		return lock, err
	}, backoff.WithBackOff(retry.NewBackOff(lockTimeout/100)), backoff.WithMaxElapsedTime(lockTimeout))
}

// Save writes authority and its trust file to directory.
func Save(directory string, authority *identity.Authority) error {
	if err := authority.Save(directory); err != nil {
		return err
	}
	return durable.WriteFile(GetTrustFile(directory), authority.RootPEM(), 0o644)
}

// VisitTrustFiles calls visit with each file of roots and revocations that the running CA or an operator has put into directory.
func VisitTrustFiles(directory string, visit func(text []byte) error) error {
	for _, path := range []string{GetTrustFile(directory), filepath.Join(directory, identity.PublishedFileName)} {
		text, err := config.ReadText(path, identity.MaxTrustUpdateBytes)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := visit(text); err != nil {
			return config.NewFileError(path, err)
		}
	}
	return nil
}
