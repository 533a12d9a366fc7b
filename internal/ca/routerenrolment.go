package ca

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
)

const alarmRouterNotConfigured = "router_not_configured"

// RouterRemoval ends an enrolment that began before Time. The absence of a [[router]] table does not,
// because the configuration may be older than the enrolment.
type RouterRemoval struct {
	Name string    `toml:"name"`
	Time time.Time `toml:"time"`
}

// inheritRemovals records the routers that a reload from previous removes, and those that earlier reloads removed.
func (s *memberSettings) inheritRemovals(previous *memberSettings, now time.Time) {
	s.reloadRemovals = map[string]time.Time{}
	maps.Copy(s.reloadRemovals, previous.reloadRemovals)
	for _, router := range previous.Routers {
		s.reloadRemovals[router.Name] = now
	}
	for _, router := range s.Routers {
		delete(s.reloadRemovals, router.Name)
	}
}

func (s *memberSettings) isRemovedSince(routerName string, enrolledAt time.Time) bool {
	return !s.reloadRemovals[routerName].Before(enrolledAt) ||
		slices.ContainsFunc(s.RemovedRouters, func(removal RouterRemoval) bool {
			return removal.Name == routerName && !removal.Time.Before(enrolledAt)
		})
}

// listEnrolledRouters returns the configured routers, and then the enrolled ones that are neither configured nor removed.
func (m *member) listEnrolledRouters() []RouterConfig {
	unlisted := maps.Clone(m.routers)
	for _, settings := range m.loaded.Routers {
		delete(unlisted, settings.Name)
	}
	routers := slices.Clip(m.loaded.Routers)
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		if stored := unlisted[name].machine.Enrolment; !stored.StartedAt.IsZero() && !m.loaded.isRemovedSince(name, stored.StartedAt) {
			routers = append(routers, RouterConfig{Name: name, Address: stored.Address, ASN: stored.ASN, StandardRTR: stored.StandardRTR, External: stored.External})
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
	m.setRoster(routers)
	var unlisted []string
	for _, router := range routers[len(m.loaded.Routers):] {
		unlisted = append(unlisted, router.Name+" ("+cmp.Or(router.Address, "external")+")")
	}
	m.setListAlarm(alarmRouterNotConfigured, "the configuration lacks enrolled routers, which keep their keys; "+
		"add each with 'pathseal ca enrol-router', followed by 'pathseal ca decommission-router' to remove it", unlisted)
}

func (n *node) setRoster(routers []RouterConfig) {
	if n.settings.TrustAnchor {
		return
	}
	var roster []api.EnrolledRouter
	for _, router := range routers {
		roster = append(roster, api.EnrolledRouter{ASN: n.settings.ASN, Name: router.Name, Reporting: router.IsReporting()})
	}
	n.publisher.SetRoster(roster)
}
