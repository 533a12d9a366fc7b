package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/view"
)

func TestROAChangesBeyondTheMigrationLimitWaitForTheEndOfOne(t *testing.T) {
	migrations := originMigrations{ended: make(chan struct{}, 1)}
	current, latest := &view.Origins{}, &view.Origins{}
	release := make(chan struct{})
	defer close(release)
	for range maxOriginMigrationCount {
		require.Same(t, latest, migrations.selectOrigins(current, latest))
		migrations.startFinish(func() { <-release })
	}
	require.Same(t, current, migrations.selectOrigins(current, latest))
	release <- struct{}{}
	<-migrations.ended
	require.Same(t, latest, migrations.selectOrigins(current, latest))
}
