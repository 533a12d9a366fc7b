package tlsauthority

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// alarmAuthorityOutdated (warning) means that this host's `tls-authority.json` is from an earlier TLS root than the CA's credentials, and
// cannot be updated. Action: Copy their `ca.pem` to `ca_file`, or that file from the host that issued them.
const alarmAuthorityOutdated = "tls_authority_outdated"

// FollowRoot moves the member's authority in directory to the TLS root of process's credentials, until ctx ends.
// An operator has installed those, so a leaked root cannot cause the move.
func FollowRoot(ctx context.Context, process *daemon.Daemon, directory string) {
	for ctx.Err() == nil {
		changed := process.Credentials.WatchTrust()
		err := installLaterCertificate(ctx, process.Credentials, directory)
		process.Alarms.Set(err != nil && ctx.Err() == nil, alarmAuthorityOutdated, daemon.SeverityWarning,
			fmt.Sprintf("the TLS authority in %s has a replaced root; its update needs the new one in ca_file, and a writable disk: %v",
				directory, err))
		select {
		case <-changed:
		case <-time.After(time.Minute):
		case <-ctx.Done():
		}
	}
}

func installLaterCertificate(ctx context.Context, credentials *identity.Credentials, directory string) error {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return nil //nolint:nilerr // Nothing is known to be outdated, and tls_revocation_pending reports a damaged file.
	}
	if certificatePEM, _ := authority.FindLaterCertificate(credentials); certificatePEM == nil {
		return nil
	}
	return Update(ctx, directory, func(authority *identity.Authority) error {
		if certificatePEM, rootPEM := authority.FindLaterCertificate(credentials); certificatePEM != nil {
			return authority.InstallCertificate(certificatePEM, rootPEM)
		}
		return nil
	})
}
