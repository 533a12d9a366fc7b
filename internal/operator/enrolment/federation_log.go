package enrolment

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// connectTimeout is the longest that an unreachable repository delays a command.
	connectTimeout = 3 * time.Second
	// commitTimeout limits the wait for the commit of the outbox.
	commitTimeout = 25 * time.Second
)

// prepareRepositoryAccess returns operator credentials that exist only in memory. Its error is fs.ErrNotExist
// if the directory does not name the replicas.
func (f *Federation) prepareRepositoryAccess() (replicas []string, credentials *identity.Credentials, err error) {
	if replicas = loadAnchorSettings(f.directory).Repository; len(replicas) == 0 {
		if replicas, err = f.anchor.ListReplicas(); err != nil {
			return nil, nil, fmt.Errorf("the trust anchor has not run on %s: %w", f.directory, err)
		}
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

// GetConnectError returns why the last change is only queued, or the last result may be outdated. Otherwise it returns nil.
func (f *Federation) GetConnectError() error { return f.connectError }

// Close releases the connections to the repository.
func (f *Federation) Close() {
	if f.repository != nil {
		f.repository.Close()
	}
}
