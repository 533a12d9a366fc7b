package member

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
)

const alarmRouterNotConfigured = "router_not_configured"

// listEnrolledRouters returns the configured routers, and then the enrolled ones that are neither configured nor removed.
func (m *member) listEnrolledRouters() []ca.RouterConfig {
	unlisted := maps.Clone(m.routers)
	for _, settings := range m.loaded.Routers {
		delete(unlisted, settings.Name)
	}
	routers := slices.Clip(m.loaded.Routers)
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		if stored := unlisted[name].machine.Enrolment; !stored.StartedAt.IsZero() && !m.loaded.IsRemovedSince(name, stored.StartedAt) {
			routers = append(routers, ca.RouterConfig{Name: name, Address: stored.Address, ASN: stored.ASN, StandardRTR: stored.StandardRTR, External: stored.External})
		}
	}
	return routers
}

// updateEnrolment stores the router's settings in its state. It omits the commands of an external
// router: the member record must not let a replica choose what the CA executes.
func (r *managedRouter) updateEnrolment(now time.Time) {
	if r.machine.Policy.Decommissioned {
		r.machine.Enrolment = rollover.Enrolment{}
		return
	}
	r.machine.Enrolment = rollover.Enrolment{
		StartedAt: clock.SelectEarlier(cmp.Or(r.machine.Enrolment.StartedAt, now), now),
		Address:   r.settings.Address, ASN: r.settings.ASN, StandardRTR: r.settings.StandardRTR, External: r.settings.External,
	}
}

// issueRosterOrder publishes the enrolled routers, and raises an alarm for those that the configuration lacks.
func (m *member) issueRosterOrder() {
	routers := m.listEnrolledRouters()
	m.SetRouterList(routers)
	var unlisted []string
	for _, router := range routers[len(m.loaded.Routers):] {
		unlisted = append(unlisted, router.Name+" ("+cmp.Or(router.Address, "external")+")")
	}
	m.SetListAlarm(alarmRouterNotConfigured, "the configuration lacks enrolled routers, which keep their keys; "+
		"add each with 'pathseal ca enrol-router', followed by 'pathseal ca decommission-router' to remove it", unlisted)
}
