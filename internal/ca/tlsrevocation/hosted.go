package tlsrevocation

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// RunHosted is Run for a hosted CA, whose directory no command changes or reads. It publishes the authority's revocations
// once in each epoch, and downloads none.
func RunHosted(ctx context.Context, process *daemon.Daemon, repository *publication.Client, getEpoch func() uint64, directory string) {
	var publishedEpoch uint64
	for ctx.Err() == nil {
		changed := repository.Watch.WatchChanges()
		var timeout <-chan time.Time
		if epoch := getEpoch(); epoch != publishedEpoch {
			authority, err := identity.LoadAuthority(directory)
			if err == nil && !authority.IsPublishedIn(nil) {
				err = repository.AddTrust(ctx, api.Trust{TLSUpdate: authority.ExportTrustUpdate()})
			}
			process.Alarms.Set(err != nil && ctx.Err() == nil, alarmPending, daemon.SeverityWarning, fmt.Sprint(err))
			if err == nil {
				publishedEpoch = epoch
			} else {
				timeout = time.After(checkInterval)
			}
		}
		select {
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
		}
	}
}
