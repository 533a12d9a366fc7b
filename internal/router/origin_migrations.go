package router

import (
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/view"
)

// maxOriginMigrationCount bounds the migrations that RTR serials start. Each one slows the shared pass over the table,
// so without a bound none ends while serials arrive faster than one pass.
const maxOriginMigrationCount = 4

// originMigrations runs the migrations of RTR serials.
type originMigrations struct {
	activeCount atomic.Int32
	// ended is signalled after each migration, because selectOrigins may then have another result.
	ended chan struct{}
}

// selectOrigins returns latest if another migration may start, and otherwise current. That merges the serials in between.
func (m *originMigrations) selectOrigins(current, latest *view.Origins) *view.Origins {
	if m.activeCount.Load() >= maxOriginMigrationCount {
		return current
	}
	return latest
}

// startFinish calls finish in a goroutine, and closes the result when it has returned.
func (m *originMigrations) startFinish(finish func()) <-chan struct{} {
	finished := make(chan struct{})
	m.activeCount.Add(1)
	go func() {
		finish()
		m.activeCount.Add(-1)
		notify.Send(m.ended)
		close(finished)
	}()
	return finished
}
