package cache

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// DiscardingSync wraps mirror.Sync, and may let caches share the memory of their objects. It replaces the stored mirror.
type DiscardingSync func(ctx context.Context, mirror *rrdp.Client) (*rrdp.Update, error)

// RunLightweight runs a member's cache for a benchmark, which has thousands in one process. It exchanges with the
// repository exactly what Run does, but validates no object and serves no key and no ROA.
func RunLightweight(ctx context.Context, configPath string, sync DiscardingSync) error {
	return runCache(ctx, configPath, sync)
}

type discardingMirror struct {
	*rrdp.Client
	sync DiscardingSync
}

// Sync implements repository.
func (m discardingMirror) Sync(ctx context.Context) (*rrdp.Update, error) {
	update, err := m.sync(ctx, m.Client)
	if err == nil {
		update.Changes = nil
	}
	return update, err
}

func acceptEmptyView(time.Time) *rpki.Result { return &rpki.Result{TrustAnchorValid: true} }
