package cache

import (
	"context"
	"fmt"
	"path/filepath"

	"pathseal.example/pathseal/internal/cache/archive"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	archiveDirectoryName = "archive"
	// alarmArchiveFailed (warning) means that a federation cache cannot save its copy of the repository. Action: Free space, or repair the
	// disk.
	alarmArchiveFailed = "cache_archive_failed"
)

// archivedMirror passes each update of a mirror to an archive.
type archivedMirror struct {
	repository
	archive *archive.Archive
}

// Sync implements repository.
func (m archivedMirror) Sync(ctx context.Context) (*rrdp.Update, error) {
	update, err := m.repository.Sync(ctx)
	if err == nil {
		m.archive.ObserveMirror(update.Changes, update.Trust)
	}
	return update, err
}

// addArchive returns the mirror to read and a task to run. Only the federation's own caches keep an archive.
func addArchive(node *daemon.Daemon, settings *Config, mirror repository) (repository, func(context.Context)) {
	if !node.Credentials.Identity().IsFederation() {
		return mirror, func(context.Context) {}
	}
	cycle := settings.Cycle.Duration()
	client := publication.NewClient(node.Credentials, settings.Repository, cycle)
	held := archive.New(archive.Options{
		Directory: filepath.Join(settings.DataDirectory.String(), archiveDirectoryName), Repository: client, Cycle: model.Cycle(cycle),
		MergeTLSUpdates: node.Credentials.MergeTrustUpdates, WatchTrust: node.Credentials.WatchTrust, Logger: node.Logger,
		ObserveFailure: func(err error) {
			node.Alarms.Set(err != nil, alarmArchiveFailed, daemon.SeverityWarning,
				fmt.Sprintf("the copy of the repository is not saved, or what the repository has lost is not returned: %v", err))
		},
	})
	return archivedMirror{mirror, held}, func(ctx context.Context) {
		defer client.Close()
		held.Run(ctx)
	}
}
