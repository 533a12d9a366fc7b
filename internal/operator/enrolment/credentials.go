package enrolment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	confirmationPollInterval = 50 * time.Millisecond
	// revocationTimeout exceeds the wait for the directory's lock.
	revocationTimeout = 35 * time.Second
)

// IssueCredentials writes a new TLS key and certificate to outputDirectory. It replaces earlier credentials of the
// same identity and refuses to replace others. Without request.Hosts, it keeps those of the identity's previous certificate.
func IssueCredentials(directory, outputDirectory string, request identity.LeafRequest) (identity.Files, error) {
	var leaf identity.Leaf
	files := identity.NewFiles(outputDirectory)
	err := tlsauthority.Update(context.Background(), directory, func(authority *identity.Authority) (err error) {
		holder := identity.Identity{ASN: authority.ASN(), Role: request.Role, Name: request.Name}
		existing, replacedHosts, _ := files.ReadHolder()
		if _, err := os.Stat(files.KeyFile.String()); err == nil && existing != holder {
			return config.InputErrorf("%s exists and is not the key of %s", files.KeyFile, holder)
		}
		if len(request.Hosts) == 0 && existing == holder {
			request.Hosts = replacedHosts
		}
		if request.PublicKey, leaf.KeyPEM, err = identity.GenerateLeafKey(); err != nil {
			return err
		}
		leaf.RootPEM = authority.RootPEM()
		leaf.CertificatePEM, err = tlsauthority.CertifyKey(directory, authority, request)
		return err
	})
	if err != nil {
		return files, err
	}
	return leaf.Save(outputDirectory)
}

// RevokeCredentials revokes every TLS certificate that any host has issued so far for one identity.
// It reports whether directory has a record of one.
func RevokeCredentials(ctx context.Context, directory string, role identity.Role, name string) (isRecorded bool, err error) {
	var hasRecord bool
	err = tlsauthority.UpdateWithTimeout(ctx, directory, revocationTimeout, func(authority *identity.Authority) error {
		_, hasRecord = authority.FindLeafRecord(identity.Identity{ASN: authority.ASN(), Role: role, Name: name})
		if err := authority.RevokeLeaves(role, name); err != nil {
			return config.NewFileError(directory, err)
		}
		return nil
	})
	if errors.Is(err, tlsauthority.ErrDiskTimeout) {
		return false, fmt.Errorf("%w; repeat the command on another host or, for a member, without DIR", err)
	}
	return hasRecord, err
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
