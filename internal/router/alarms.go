package router

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const (
	alarmInterval = 500 * time.Millisecond
	// firstSessionTimeout is how long a peer that has never had a session raises no alarm.
	firstSessionTimeout = time.Minute
	maxAlarmItems       = 5
)

// routingAlarms raises the alarms about sessions, rejected routes, own prefixes and the kernel.
type routingAlarms struct {
	router    *router
	downSince map[*peer]time.Time
	// checkedOrigins and checkedOriginationCount are the inputs of the last check of the router's own prefixes.
	checkedOrigins          *view.Origins
	checkedOriginationCount uint64
}

func (r *router) monitorRouting(ctx context.Context) error {
	alarms := routingAlarms{router: r, checkedOrigins: &view.Origins{}}
	for ticks := time.Tick(alarmInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case now := <-ticks:
			alarms.checkSessions(now)
			alarms.checkReleases()
			alarms.checkBFD()
			alarms.checkRejections()
			alarms.checkFormats()
			alarms.checkOwnOrigins()
			alarms.checkOwnASPA()
			alarms.checkKernel()
		}
	}
}

// setAlarm raises an alarm that names the first items, or clears it if there are none.
func (a *routingAlarms) setAlarm(code string, severity daemon.Severity, subject string, items []string) {
	if len(items) == 0 {
		a.router.daemon.Alarms.Clear(code)
		return
	}
	text := subject + ": " + strings.Join(items[:min(len(items), maxAlarmItems)], "; ")
	if len(items) > maxAlarmItems {
		text += fmt.Sprintf("; and %d more", len(items)-maxAlarmItems)
	}
	a.router.daemon.Alarms.Raise(code, severity, text)
}

func (a *routingAlarms) checkSessions(now time.Time) {
	r := a.router
	downSince := map[*peer]time.Time{}
	var downPeers []*peer
	severity := daemon.SeverityCritical // unless a session is established
	for _, p := range r.peers.listPeers() {
		history := p.sessions.Load()
		if history.link != nil {
			severity = daemon.SeverityWarning
		}
		if history.link != nil || r.peerStates.getState(p.config.Name).IsShutDown {
			continue
		}
		since, wasDown := a.downSince[p]
		if !wasDown {
			since = now
		}
		downSince[p] = since
		var delay time.Duration
		if history.establishedCount == 0 {
			delay = firstSessionTimeout
		} else if p.receiver.IsRetaining() { // No route is lost yet, and the session may only be renegotiating.
			delay = 2 * r.config.ConnectRetry.Duration()
		}
		if now.Sub(since) >= delay {
			downPeers = append(downPeers, p)
		}
	}
	var items []string
	for _, p := range downPeers {
		item := fmt.Sprintf("%q (AS%d)", p.config.Name, p.config.ASN)
		if connector := p.connector.Load(); connector != nil {
			status := connector.Status()
			item += ", " + cmp.Or(status.LastSessionError, status.LastError, "never established")
		}
		items = append(items, item)
	}
	a.downSince = downSince
	a.setAlarm(alarmPeerDown, severity, "BGP sessions are down", items)
}

// checkReleases reports the Pathseal peers that lack bgp.FeatureMissingKeys, which every release since v0.3.0 offers.
func (a *routingAlarms) checkReleases() {
	var items []string
	for _, p := range a.router.peers.listPeers() {
		current := p.getLink()
		if current != nil && current.session.Remote.Markers && !current.session.Remote.Features.Has(bgp.FeatureMissingKeys) {
			items = append(items, fmt.Sprintf("%q (AS%d)", p.config.Name, p.config.ASN))
		}
	}
	a.setAlarm(alarmPeerReleaseUnsupported, daemon.SeverityWarning, model.UpgradeAdvice, items)
}

func (a *routingAlarms) checkBFD() {
	var items []string
	for _, p := range a.router.peers.listPeers() {
		if connector := p.connector.Load(); connector != nil && connector.Status().IsBFDOverdue {
			items = append(items, fmt.Sprintf("%q (%s)", p.config.Name, connector.Status().BFDState))
		}
	}
	a.setAlarm(alarmBFDDown, daemon.SeverityWarning, "BFD is not up, so only hold_time detects a failure of these peers", items)
}

// checkRejections reports a peer that sends mostly paths which only a route server may send. Single
// forged paths raise no alarm.
func (a *routingAlarms) checkRejections() {
	var items []string
	a.router.table.Read(func(tx *rib.ReadTx) {
		for _, p := range a.router.peers.listPeers() {
			counts := tx.GetRejectCounts(p.receiver.Source())
			count := counts[policy.ReasonFirstASN] + counts[policy.ReasonZeroPCount]
			if 2*count > tx.GetCounts(p.receiver.Source()).PrefixCount {
				items = append(items, fmt.Sprintf("%d from %q", count, p.config.Name))
			}
		}
	})
	a.setAlarm(alarmPeerRoutesRejected, daemon.SeverityWarning,
		"routes are rejected because their paths lack the peer's ASN, which needs route_server = true", items)
}

// checkFormats reports the BGPsec peers that get packed routes unsigned.
func (a *routingAlarms) checkFormats() {
	var items []string
	a.router.table.Read(func(tx *rib.ReadTx) {
		for _, p := range a.router.peers.listPeers() {
			if current := p.getLink(); current != nil {
				if count := current.sender.GetStatus(tx).UnconvertibleCount; count > 0 {
					items = append(items, fmt.Sprintf("%d to %q", count, p.config.Name))
				}
			}
		}
	})
	a.setAlarm(alarmPeerLacksPackedFormat, daemon.SeverityWarning,
		"packed routes are sent unsigned, because these BGPsec peers lack that format or its batch signatures", items)
}

// checkOwnOrigins validates the router's own prefixes (RFC 8481 section 4). They stay advertised (section 5).
func (a *routingAlarms) checkOwnOrigins() {
	r := a.router
	validator := a.router.views.getSnapshot()
	previous := a.checkedOrigins
	originationCount := r.originationCount.Load()
	hasChanged := originationCount != a.checkedOriginationCount ||
		previous != validator.origins && previous.NewChangeMatcher(validator.origins) != nil
	a.checkedOrigins, a.checkedOriginationCount = validator.origins, originationCount
	if !hasChanged || previous.IsEmpty() && validator.origins.IsEmpty() {
		return
	}
	var scope rib.Scope
	var items []string
	r.table.Read(func(tx *rib.ReadTx) { scope = tx.GetSourceScope(r.local) })
	_ = r.table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // It fails only once the router stops.
		if tx.GetBest(index).Source == r.local && validator.ValidateOrigin(tx.GetPrefix(index), r.config.ASN) == roa.Invalid {
			items = append(items, tx.GetPrefix(index).String())
		}
	}, nil)
	a.setAlarm(alarmOwnOriginInvalid, daemon.SeverityWarning,
		"other networks reject these originated prefixes, because a ROA contradicts them", items)
}

func (a *routingAlarms) checkKernel() {
	if a.router.kernel.writer == nil {
		return
	}
	status := a.router.kernel.writer.GetStatus()
	a.router.daemon.Alarms.Set(status.RefusedCount > 0, alarmKernelRoutesRefused, daemon.SeverityCritical,
		fmt.Sprintf("%d routes are not in the kernel: %v", status.RefusedCount, status.LastErr))
	a.router.daemon.Alarms.Set(status.LastingDifference != nil, alarmKernelRoutesDiffer, daemon.SeverityCritical,
		fmt.Sprint(status.LastingDifference))
	var items []string
	for _, address := range status.UnresolvableNextHops {
		items = append(items, address.String())
	}
	a.setAlarm(alarmNextHopUnresolvable, daemon.SeverityWarning,
		"routes are excluded from selection, because no route leads to their next hops", items)
}
