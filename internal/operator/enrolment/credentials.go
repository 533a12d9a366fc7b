package enrolment

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/cenkalti/backoff/v5"

	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

// lockTimeout limits the wait for another command, or for the trust anchor, to release an authority directory.
const lockTimeout = 30 * time.Second

// GetTrustFile returns the file in an authority directory that holds the
// current content of its nodes' ca_file.
func GetTrustFile(directory string) string { return identity.NewFiles(directory).CAFile.String() }

// updateAuthority applies update to the TLS authority in directory under a lock,
// so that concurrent commands lose no record, and saves it if update succeeds.
func updateAuthority(directory string, update func(*identity.Authority) error) error {
	if _, err := os.Stat(directory); err != nil {
		return config.NewFileError(directory, err)
	}
	lock, err := backoff.Retry(context.Background(), func() (*durable.Lock, error) {
		lock, err := durable.LockDirectory(directory)
		if !errors.Is(err, durable.ErrLocked) {
			err = backoff.Permanent(err)
		}
		return lock, err
	}, backoff.WithBackOff(retry.NewBackOff(lockTimeout/100)), backoff.WithMaxElapsedTime(lockTimeout))
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return err
	}
	if err := update(authority); err != nil {
		return err
	}
	return saveAuthority(directory, authority)
}

func saveAuthority(directory string, authority *identity.Authority) error {
	if err := authority.Save(directory); err != nil {
		return err
	}
	return durable.WriteFile(GetTrustFile(directory), authority.RootPEM(), 0o644)
}

// IssueCredentials writes a new TLS key and certificate to outputDirectory. It
// replaces earlier credentials of the same identity and refuses to replace others.
func IssueCredentials(directory, outputDirectory string, role identity.Role, name string, hosts []string) (identity.Files, error) {
	var leaf identity.Leaf
	files := identity.NewFiles(outputDirectory)
	err := updateAuthority(directory, func(authority *identity.Authority) (err error) {
		holder := identity.Identity{ASN: authority.ASN(), Role: role, Name: name}
		if len(hosts) > 0 && !holder.IsFederation() {
			return config.InputErrorf("only the federation can certify host names and addresses")
		}
		if _, err := os.Stat(files.KeyFile.String()); err == nil {
			if existing, _ := files.ReadHolder(); existing != holder {
				return config.InputErrorf("%s exists and is not the key of %s", files.KeyFile, holder)
			}
		}
		if leaf, err = authority.IssueLeaf(role, name, hosts...); err != nil {
			return &config.InputError{Err: err}
		}
		return authority.RecordCertificate(leaf.CertificatePEM)
	})
	if err != nil {
		return files, err
	}
	return leaf.Save(outputDirectory)
}

// RevokeCredentials adds every TLS certificate issued so far for one identity to the trust file's CRL.
func RevokeCredentials(directory string, role identity.Role, name string) error {
	return updateAuthority(directory, func(authority *identity.Authority) error {
		if err := authority.RevokeLeaves(role, name); err != nil {
			return config.NewFileError(directory, err)
		}
		return nil
	})
}
