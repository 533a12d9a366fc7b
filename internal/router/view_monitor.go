package router

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// monitorView acts on the passing of time: staleness and the approaching expiry of keys.
func (r *router) monitorView(ctx context.Context) error {
	saveRequests := make(chan struct{}, 1)
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() { r.saveKeyStore(ctx, saveRequests) })
	interval := r.cycle.PollInterval()
	for {
		var trustChanged <-chan struct{}
		if r.daemon.Credentials != nil {
			trustChanged = r.daemon.Credentials.WatchTrust()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.signals.monitor:
		case <-trustChanged:
		case <-time.After(interval):
		}
		r.signing.updateMembership()
		logKeyChange := func() {}
		r.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
			current := r.views.getSnapshot().view
			r.views.recordStaleness(tx)
			logKeyChange = r.signing.selectKey(tx, current)
			r.signing.updateOffer(&tx.ReadTx, current)
		})
		logKeyChange()
		signing := r.signing.getState()
		if signing.NeedsRefresh && r.config.BGPsec && !signing.isMemberRevoked {
			r.viewClient.RequestRefresh()
		}
		notify.Send(saveRequests)
		freshTime := r.views.getAppliedSnapshot().getFreshTime()
		r.updateViewAlarms(freshTime > 0, signing)
		interval = r.cycle.PollInterval()
		if freshTime > 0 {
			interval = min(interval, freshTime)
		}
		if signing.Deadline != 0 {
			interval = min(interval, signing.Deadline-clock.Now())
		}
	}
}

// expectsView is false for a legacy router that has only ROA-only sources, or none.
func (r *router) expectsView() bool {
	return r.config.BGPsec || r.views.getSnapshot().origins.ExpectsView
}

func (r *router) updateViewAlarms(isFresh bool, signing signingState) {
	if r.awaitsView() && r.config.BGPsec && r.views.getSnapshot().view == nil {
		return // A router that is still waiting for its first view has not failed yet.
	}
	alarms := r.daemon.Alarms
	origins := r.views.getSnapshot().origins
	alarms.Set(!isFresh && r.expectsView(), alarmViewStale, daemon.SeverityCritical,
		"no cache has provided a view younger than two cycles and than the router's start")
	alarms.Set(origins.FailedSourceCount > 0, alarmROASourceFailed, daemon.SeverityWarning,
		fmt.Sprintf(`%d ROA-only sources do not answer; their payloads are used until they expire; "view show" gives the errors`,
			origins.FailedSourceCount))
	alarms.Set(origins.LoweredVersionCount > 0, alarmRTRVersionLowered, daemon.SeverityWarning,
		fmt.Sprintf(`%d caches or ROA sources are read in an RTR version without their ASPAs or router keys; "view show" gives the errors`,
			origins.LoweredVersionCount))
	alarms.Set(r.config.BGPsec && signing.Key == nil, alarmNotSigning, daemon.SeverityCritical,
		"no signing key of this router is in its view and far from expiry: routes are advertised unsigned")
	alarms.Set(r.config.BGPsec && !signing.offersBGPsec, alarmBGPsecDisabled, daemon.SeverityCritical,
		"the view is missing or about to expire: sessions run without BGPsec")
}
