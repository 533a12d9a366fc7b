package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/view"
)

func TestRouteIsStaleUntilTheFreshViewIsApplied(t *testing.T) {
	const cycle = model.Cycle(time.Hour)
	r := &router{views: &viewApplier{}}
	r.views.appliedSnapshot.Store(&validationSnapshot{cycle: cycle, view: &view.View{ReadAt: clock.Now() - cycle.FreshnessLimit()}})
	r.views.snapshot.Store(&validationSnapshot{cycle: cycle, view: &view.View{ReadAt: clock.Now()}})
	assert.Equal(t, "stale", r.formatRouteState(model.RouteValid))
	r.views.appliedSnapshot.Store(r.views.getSnapshot())
	assert.Equal(t, "valid", r.formatRouteState(model.RouteValid))
}
