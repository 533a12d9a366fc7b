// Package tlsrevocation owns the exchange between a CA's authority directory and the repository: it publishes
// the directory's TLS revocations, and stores those of other hosts and of the federation there. Each
// revocation carries its own signature, so a standby CA does this too.
package tlsrevocation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// alarmPending (warning) means that the repository lacks a `tls revoke` of the authority directory, or the CA cannot write
	// `tls-published.pem` there. Action: Fix the cause in the text.
	alarmPending = "tls_revocation_pending"
	// pollInterval bounds the delay until a change of the authority file is noticed, or a pending revocation is sent again.
	pollInterval = 500 * time.Millisecond
	// checkInterval bounds the delay until the repository is read again without a known change.
	checkInterval = time.Minute
)

// errNotRead raises no alarm, because no revocation is known to be pending and the lease loop reports an unreachable repository.
var errNotRead = errors.New("the repository's TLS revocations cannot be read")

// Repository is the part of publication.Client that Run uses.
type Repository interface {
	ReadTrust(context.Context) (api.Trust, error)
	AddTrust(context.Context, api.Trust) error
}

// Run keeps the authority in directory and repository in agreement until ctx ends.
// getEpoch returns the repository's latest known epoch. A new one may have lost revocations.
// writer must outlive the call, since a write to a hung disk can.
func Run(
	ctx context.Context, process *daemon.Daemon, repository Repository, getEpoch func() uint64, directory string,
	writer *durable.TimeoutWriter,
) error {
	var synchronizedEpoch uint64
	var synchronizedFile fs.FileInfo
	var synchronizedAt time.Time
	var trustChanged <-chan struct{}
	for ctx.Err() == nil {
		file, err := os.Stat(filepath.Join(directory, identity.AuthorityFileName))
		epoch := getEpoch()
		isCheckDue := epoch != synchronizedEpoch || time.Since(synchronizedAt) > checkInterval
		if err == nil && (isCheckDue || !isSameVersion(file, synchronizedFile)) {
			trustChanged = process.Credentials.WatchTrust()
			err = synchronizeDirectory(ctx, repository, directory, writer)
			isPending := err != nil && !errors.Is(err, errNotRead) && ctx.Err() == nil
			process.Alarms.Set(isPending, alarmPending, daemon.SeverityWarning, fmt.Sprint(err))
			if err == nil {
				synchronizedEpoch = epoch
				synchronizedFile = file
				synchronizedAt = time.Now()
			}
		}
		select {
		case <-trustChanged:
			synchronizedFile = nil
			trustChanged = nil
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

func isSameVersion(file, previous fs.FileInfo) bool {
	return previous != nil && os.SameFile(file, previous) && file.ModTime().Equal(previous.ModTime())
}

func synchronizeDirectory(ctx context.Context, repository Repository, directory string, writer *durable.TimeoutWriter) error {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, identity.PublishedFileName)
	stored, _ := os.ReadFile(path) // A missing or unreadable file is written again.
	trust, err := repository.ReadTrust(ctx)
	if err != nil && authority.IsPublishedIn(stored) {
		return errNotRead
	}
	if err == nil && !authority.IsPublishedIn(trust.TLSUpdate) {
		trust, err = publishRevocations(ctx, repository, authority)
	}
	if err != nil {
		return fmt.Errorf("the repository lacks TLS revocations of %s: %w", directory, err)
	}
	if bytes.Equal(stored, trust.TLSUpdate) {
		return nil
	}
	return writer.RunWrite(path, func() error { return durable.WriteFile(path, trust.TLSUpdate, 0o644) })
}

func publishRevocations(ctx context.Context, repository Repository, authority *identity.Authority) (api.Trust, error) {
	if err := repository.AddTrust(ctx, api.Trust{TLSUpdate: authority.ExportTrustUpdate()}); err != nil {
		return api.Trust{}, err
	}
	trust, err := repository.ReadTrust(ctx)
	if err == nil && !authority.IsPublishedIn(trust.TLSUpdate) {
		err = errors.New("it has skipped them: the TLS authority is outdated or revoked, or its CRL exceeds the size limit")
	}
	return trust, err
}
