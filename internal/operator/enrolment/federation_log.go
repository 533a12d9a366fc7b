package enrolment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// connectTimeout is the longest that an unreachable repository delays a command.
	connectTimeout = 3 * time.Second
	// commitTimeout limits the wait for the repository, and that for the commit of the outbox.
	commitTimeout = 25 * time.Second
)

func (f *Federation) listReplicas() (replicas []string, err error) {
	if replicas = loadAnchorSettings(f.directory).Repository; len(replicas) == 0 {
		if replicas, err = f.anchor.ListReplicas(); err != nil {
			return nil, fmt.Errorf("the trust anchor has not run on %s: %w", f.directory, err)
		}
	}
	return replicas, nil
}

// prepareRepositoryAccess returns operator credentials that exist only in memory. Its error is fs.ErrNotExist
// if the directory does not name the replicas.
func (f *Federation) prepareRepositoryAccess() (replicas []string, credentials *identity.Credentials, err error) {
	if replicas, err = f.listReplicas(); err != nil {
		return nil, nil, err
	}
	root, err := identity.LoadAuthority(f.directory)
	if err != nil {
		return nil, nil, err
	}
	credentials, err = root.IssueCredentials(identity.RoleOperator, "federation-command")
	return replicas, credentials, err
}

// connectToLog sets connectError.
func (f *Federation) connectToLog(ctx context.Context) {
	if f.repository == nil {
		replicas, credentials, err := f.prepareRepositoryAccess()
		if f.connectError = err; err != nil {
			return
		}
		f.repository = publication.NewClient(credentials, replicas, connectTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	f.connectError = f.anchor.Connect(ctx, f.repository)
}

// submitRequests commits the outbox if the log has been reached, and sets connectError if that fails.
func (f *Federation) submitRequests(ctx context.Context) {
	if f.connectError == nil {
		ctx, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		f.connectError = f.anchor.SubmitRequests(ctx)
	}
}

// IsFounding reports whether the directory names no replica. CertifyMember then only queues its request.
func (f *Federation) IsFounding() bool {
	return f.repository == nil && errors.Is(f.connectError, fs.ErrNotExist)
}

// checkNoReplicaExists fails if the directory has issued a replica's credentials, without which no repository can exist.
func (f *Federation) checkNoReplicaExists() error {
	root, err := identity.LoadAuthority(f.directory)
	if err != nil {
		return err
	}
	isReplica := func(record identity.CertificateRecord) bool { return record.Identity.Role == identity.RoleRepo }
	if slices.ContainsFunc(root.ListLeafRecords(), isReplica) {
		return config.InputErrorf("nothing has changed, because the federation has replicas and %s does not name them: "+
			"add the trust anchor's %s, or start the trust anchor on this directory", f.directory, configBackupName)
	}
	return nil
}

// hasUnreadLog reports whether the last read of the log has failed, unless the repository has answered that there is none yet.
func (f *Federation) hasUnreadLog() bool {
	return f.connectError != nil && !errors.Is(f.connectError, anchor.ErrNotSeeded) && !errors.Is(f.connectError, publication.ErrNoLogs)
}

// waitForRepository fails if the log may have decisions that the directory lacks, and cannot be read.
func (f *Federation) waitForRepository(ctx context.Context) error {
	if f.IsFounding() {
		return f.checkNoReplicaExists()
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for cause := f.connectError; f.hasUnreadLog(); cause = f.connectError {
		if clock.Sleep(ctx, confirmationPollInterval) {
			f.connectToLog(ctx)
		}
		if f.connectError != nil && ctx.Err() != nil {
			return fmt.Errorf("nothing has changed, because the federation's log cannot be read: %w", cause)
		}
	}
	return nil
}

// waitForCommit returns the state once it has the request id for member asn. Before the log has started, only an active trust anchor
// on this directory can commit it.
func (f *Federation) waitForCommit(ctx context.Context, asn uint32, id string) (anchor.Projection, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for {
		f.submitRequests(ctx)
		known, err := f.anchor.ProjectState()
		if err != nil || f.IsFounding() || known.IsCommitted(asn, id) {
			return known, err
		} else if f.connectError == nil {
			return known, fmt.Errorf("the change has had no effect, because another decision about AS%d preceded it or the ledger refused it; "+
				"repeat the command", asn)
		}
		cause := f.connectError
		if !clock.Sleep(ctx, confirmationPollInterval) {
			return known, fmt.Errorf("the change of AS%d is not confirmed after %s, and may still take effect; repeat the command: %w",
				asn, commitTimeout, cmp.Or(cause, ctx.Err()))
		}
		f.connectToLog(ctx)
	}
}

// GetConnectError returns why the last change is only queued, or the last result may be outdated. Otherwise it returns nil.
func (f *Federation) GetConnectError() error { return f.connectError }

// Close releases the connections to the repository.
func (f *Federation) Close() {
	if f.repository != nil {
		f.repository.Close()
	}
}
