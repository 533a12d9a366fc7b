package enrolment

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cenkalti/backoff/v5"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// lockTimeout limits the wait for another command, or for the trust anchor, to release an authority directory.
	lockTimeout              = 30 * time.Second
	confirmationPollInterval = 50 * time.Millisecond
)

var errInterrupted = errors.New("interrupted: nothing was changed")

// GetTrustFile returns the file in an authority directory that holds the
// current content of its nodes' ca_file.
func GetTrustFile(directory string) string { return identity.NewFiles(directory).CAFile.String() }

// updateAuthority applies update to the TLS authority in directory under a lock,
// so that concurrent commands lose no record, and saves it if update succeeds.
func updateAuthority(ctx context.Context, directory string, update func(*identity.Authority) error) error {
	if _, err := os.Stat(directory); err != nil {
		return config.NewFileError(directory, err)
	}
	lock, err := waitForLock(ctx, durable.LockDirectory, directory)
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
	if err := visitTrustFiles(directory, authority.ImportRevocations); err != nil {
		return err
	}
	if err := update(authority); err != nil {
		return err
	}
	return saveAuthority(directory, authority)
}

// waitForLock repeats acquire for up to lockTimeout while another process holds the lock on path.
// It fails with errInterrupted once ctx has ended, so that an interrupted command does not start to write.
func waitForLock(ctx context.Context, acquire func(string) (*durable.Lock, error), path string) (*durable.Lock, error) {
	return backoff.Retry(context.WithoutCancel(ctx), func() (*durable.Lock, error) {
		if ctx.Err() != nil {
			return nil, backoff.Permanent(errInterrupted)
		}
		lock, err := acquire(path)
		if !errors.Is(err, durable.ErrLocked) {
			err = backoff.Permanent(err)
		}
		return lock, err
	}, backoff.WithBackOff(retry.NewBackOff(lockTimeout/100)), backoff.WithMaxElapsedTime(lockTimeout))
}

func saveAuthority(directory string, authority *identity.Authority) error {
	if err := authority.Save(directory); err != nil {
		return err
	}
	return durable.WriteFile(GetTrustFile(directory), authority.RootPEM(), 0o644)
}

// visitTrustFiles calls visit with each file of roots and revocations that the running CA or an operator has put into directory.
func visitTrustFiles(directory string, visit func(text []byte) error) error {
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

// IssueCredentials writes a new TLS key and certificate to outputDirectory. It replaces earlier credentials of the
// same identity and refuses to replace others. Without hosts, it keeps those of the identity's previous certificate.
func IssueCredentials(directory, outputDirectory string, role identity.Role, name string, hosts []string) (identity.Files, error) {
	var leaf identity.Leaf
	files := identity.NewFiles(outputDirectory)
	err := updateAuthority(context.Background(), directory, func(authority *identity.Authority) error {
		holder := identity.Identity{ASN: authority.ASN(), Role: role, Name: name}
		if len(hosts) > 0 && !holder.IsFederation() {
			return config.InputErrorf("only the federation can certify host names and addresses")
		}
		if err := visitTrustFiles(directory, authority.CheckRootNotRetired); err != nil {
			return err
		}
		existing, replacedHosts, _ := files.ReadHolder()
		if _, err := os.Stat(files.KeyFile.String()); err == nil && existing != holder {
			return config.InputErrorf("%s exists and is not the key of %s", files.KeyFile, holder)
		}
		if len(hosts) == 0 && existing == holder {
			hosts = replacedHosts
		}
		if len(hosts) == 0 {
			hosts, _ = authority.FindLeafRecord(holder)
		}
		err := authority.CheckIssuanceQuota(holder)
		if err != nil {
			return &config.InputError{Err: err}
		}
		leaf, err = authority.IssueLeaf(role, name, hosts...)
		if err != nil {
			return &config.InputError{Err: err}
		}
		return authority.RecordCertificate(leaf.CertificatePEM)
	})
	if err != nil {
		return files, err
	}
	return leaf.Save(outputDirectory)
}

// RevokeCredentials revokes every TLS certificate that any host has issued so far for one identity.
// It reports whether directory has a record of one.
func RevokeCredentials(ctx context.Context, directory string, role identity.Role, name string) (isRecorded bool, err error) {
	err = updateAuthority(ctx, directory, func(authority *identity.Authority) error {
		_, isRecorded = authority.FindLeafRecord(identity.Identity{ASN: authority.ASN(), Role: role, Name: name})
		if err := authority.RevokeLeaves(role, name); err != nil {
			return config.NewFileError(directory, err)
		}
		return nil
	})
	return isRecorded, err
}

// WaitForPublication returns once the CA that runs on directory has read its TLS revocations back from the repository.
func WaitForPublication(ctx context.Context, directory string) error {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return err
	}
	for {
		published, _ := os.ReadFile(filepath.Join(directory, identity.PublishedFileName)) // A missing file confirms nothing.
		if authority.IsPublishedIn(published) {
			return nil
		}
		if !clock.Sleep(ctx, confirmationPollInterval) {
			return ctx.Err()
		}
	}
}
