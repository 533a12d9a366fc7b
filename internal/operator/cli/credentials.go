package cli

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// renewalWait is the longest that a renewal delays the end of a command, or the start of one whose credentials have expired.
const renewalWait = 2 * time.Second

// startRenewal renews an operator's credentials at a CA among endpoints, beside the command, so that no emergency waits for it.
// Call finish when the command has its result.
func startRenewal(
	command *cobra.Command, credentials *identity.Credentials, directory string, endpoints []*fleet.Endpoint,
) (finish func(), _ error) {
	var servers []string
	for _, endpoint := range endpoints {
		servers = append(servers, endpoint.Address)
	}
	ctx, cancel := context.WithCancel(command.Context())
	var lastError atomic.Pointer[error]
	attempted, endAttempt := context.WithCancel(ctx)
	if !credentials.GetSchedule().IsDue() {
		endAttempt()
	}
	go renewal.Run(ctx, credentials, renewal.CheckInterval, renewal.SendToServers(credentials, servers), func(err error) {
		if err == nil {
			err = credentials.ReplaceCertificateFile()
		}
		lastError.Store(&err)
		endAttempt()
	})
	waitForAttempt := func() error {
		select {
		case <-attempted.Done():
		case <-time.After(renewalWait):
			return fmt.Errorf("no CA in --server has answered within %s", renewalWait)
		}
		if err := lastError.Load(); err != nil {
			return *err
		}
		return nil
	}
	stored := credentials.GetSchedule()
	if stored.IsExpired() { // The CA may have renewed them for a command that could not store the result.
		if err := waitForAttempt(); credentials.GetSchedule().IsExpired() {
			cancel()
			return nil, config.InputErrorf("the credentials in %s expired at %s: renew them with 'tls issue'%s", directory,
				stored.ExpiresAt.Format(time.RFC3339), formatRenewalError(err))
		}
	}
	return func() {
		defer cancel()
		if err := waitForAttempt(); stored.IsExpiring() && (err != nil || stored.NoRenewal) {
			printWarnings(command, fmt.Sprintf("the credentials in %s expire at %s%s", directory, stored.ExpiresAt.Format(time.RFC3339),
				formatRenewalError(err)))
		}
	}, nil
}

func formatRenewalError(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf(" (not renewed: %v)", err)
}
