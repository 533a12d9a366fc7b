package member

import (
	"cmp"
	"crypto/rand"
	"maps"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/report"
)

const (
	alarmRouterASNDiffers     = "router_asn_differs"
	alarmRouterAddressDiffers = "router_address_differs"
	alarmRouterNotConfigured  = "router_not_configured"
	alarmRouterDecommissioned = "router_decommissioned"
)

// listEnrolledRouters returns the configured routers, and then the unlisted ones, unless the ledger has decommissioned them.
// It omits the unlisted routers of an earlier enrolment, which an intruder may have added.
func (m *member) listEnrolledRouters() []ca.RouterConfig {
	unlisted := slices.DeleteFunc(m.listUnlistedRouters(), m.isUnconfirmed)
	routers := slices.DeleteFunc(slices.Concat(m.loaded.Routers, unlisted), m.isDecommissioned)
	for index, router := range routers {
		if m.hasOtherASN(m.inheritedASNs, router) {
			routers[index].ASN = m.inheritedASNs[router.Name]
		}
	}
	return routers
}

// listRecordedASNs returns the ASN of each router. After a takeover, an outdated configuration must not roll it to its former one.
func (m *member) listRecordedASNs(record memberState) map[string]uint32 {
	asns := map[string]uint32{}
	for name, state := range record.Routers {
		// A new enrolment may have other ASNs.
		if !state.Enrolment.StartedAt.IsZero() && record.IssuerSKI == m.GetEnrolmentSKI() {
			asns[name] = cmp.Or(state.Enrolment.ASN, m.loaded.ASN)
		}
	}
	return asns
}

// inheritAddresses lets a CA with an outdated configuration reach a router that has moved.
func (m *member) inheritAddresses(record memberState) {
	m.inheritedAddresses = map[string]string{}
	for _, router := range m.loaded.Routers {
		if state := record.Routers[router.Name]; state != nil && !state.Enrolment.IsUnconfirmed && state.Enrolment.Address != router.Address {
			m.inheritedAddresses[router.Name] = state.Enrolment.Address
		}
	}
}

func (m *member) hasOtherASN(asns map[string]uint32, router ca.RouterConfig) bool {
	asn, isFound := asns[router.Name]
	return isFound && asn != cmp.Or(router.ASN, m.loaded.ASN)
}

func (m *member) isDecommissioned(router ca.RouterConfig) bool {
	return m.ledger.GetRouter(m.ledger.Member, router.Name).Decommission.IsSet()
}

// isUnconfirmed takes a result of listUnlistedRouters.
func (m *member) isUnconfirmed(router ca.RouterConfig) bool {
	return m.routers[router.Name].machine.Enrolment.IsUnconfirmed
}

// listUnlistedRouters returns the enrolled routers that the configuration neither lists nor has removed.
func (m *member) listUnlistedRouters() (routers []ca.RouterConfig) {
	unlisted := maps.Clone(m.routers)
	for _, settings := range m.loaded.Routers {
		delete(unlisted, settings.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		if stored := unlisted[name].machine.Enrolment; !stored.StartedAt.IsZero() && !m.loaded.IsRemovedSince(name, stored.StartedAt) {
			routers = append(routers, ca.RouterConfig{
				Name: name, Address: stored.Address, ASN: stored.ASN, StandardRTR: stored.StandardRTR, External: stored.External,
			})
		}
	}
	return routers
}

func (m *member) isRemovalUnrecorded(router *managedRouter) bool {
	return router.machine.Policy.Decommissioned && !router.isOrphan() && !router.awaitsConfiguration &&
		!m.isDecommissioned(ca.RouterConfig{Name: router.name})
}

// findRemoval returns the position of the ledger.KindDecommissioned entry with the given ID, or 0.
func (m *member) findRemoval(id string) uint64 {
	return m.ledger.FindRequest(m.ledger.Member, ledger.KindDecommissioned, id)
}

// assignRemovalIDs gives each unrecorded removal an ID, so that delayed copies of its entry take effect only once.
func (m *member) assignRemovalIDs() {
	for _, router := range m.routers {
		if m.isRemovalUnrecorded(router) && (router.removalID == "" || m.findRemoval(router.removalID) != 0) {
			router.removalID = rand.Text()
		}
	}
}

// applyReload replaces the configuration. The entry for the removal of a router that reloaded lists again
// may still be in transit, and then gets a later position than the reload's basis.
func (m *member) applyReload(reloaded *ca.LoadedConfig) {
	m.loaded = reloaded
	m.inheritedASNs, m.inheritedAddresses, m.isFreezeIgnored = nil, nil, false
	for _, settings := range reloaded.Routers {
		if router := m.routers[settings.Name]; router != nil && router.removalID != "" {
			m.cancelRemovals(router.removalID)
			router.removalID = ""
		}
	}
}

func (m *member) cancelRemovals(ids ...string) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(m.cancelledRemovalIDs, id) })
	ids = slices.Concat(m.cancelledRemovalIDs, ids)
	m.cancelledRemovalIDs = ids[max(0, len(ids)-report.MaxRoutersPerNetwork):]
}

// listEnrolmentEntries returns the ledger entries for the routers that were removed, and for those that a reload has added again.
func (m *member) listEnrolmentEntries() (entries []ledger.Entry) {
	if !m.recovered {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(m.routers)) {
		if router := m.routers[name]; m.isRemovalUnrecorded(router) {
			entries = append(entries, ledger.Entry{
				Kind: ledger.KindDecommissioned, Member: m.ledger.Member, Router: name, ID: router.removalID, Actor: actorConfiguration,
			})
		}
	}
	for _, router := range m.loaded.Routers {
		basis := m.loaded.ReloadAdditions[router.Name]
		decision := m.ledger.GetRouter(m.ledger.Member, router.Name).Decommission
		isDecision := func(id string) bool { return m.findRemoval(id) == decision.Position }
		if decision.IsSet() && slices.ContainsFunc(m.cancelledRemovalIDs, isDecision) {
			basis = decision.Position
		}
		if decision.IsSet() && basis >= decision.Position {
			entries = append(entries, ledger.Entry{
				Kind: ledger.KindRecommissioned, Member: m.ledger.Member, Router: router.Name, Actor: actorConfiguration, Basis: basis,
			})
		}
	}
	return entries
}

// recommissionRouter enrols a decommissioned router again if the configuration lists it and the request is later than its removal.
func (m *member) recommissionRouter(request *http.Request, input api.RolloverRequest) error {
	isWithheld := readLocked(m, func() bool {
		return slices.ContainsFunc(m.loaded.Routers, func(router ca.RouterConfig) bool {
			return router.Name == input.Router && m.isDecommissioned(router)
		})
	})
	if !isWithheld || input.Emergency {
		return nil
	}
	return m.CommitRequest(request.Context(), ledger.Entry{
		Kind: ledger.KindRecommissioned, Member: m.Settings.ASN, Router: input.Router,
		Actor: httpapi.GetCaller(request).String(), Reason: input.Reason, Basis: *input.Position,
	})
}

// updateEnrolment stores the router's settings in its state. It omits the commands of an external
// router: the member record must not let a replica choose what the CA executes.
func (r *managedRouter) updateEnrolment(now time.Time) {
	if r.awaitsConfiguration {
		return
	}
	if r.machine.Policy.Decommissioned {
		r.machine.Enrolment = rollover.Enrolment{}
		return
	}
	r.machine.Enrolment = rollover.Enrolment{
		StartedAt: clock.SelectEarlier(cmp.Or(r.machine.Enrolment.StartedAt, now), now),
		Address:   r.settings.Address, ASN: r.settings.ASN, StandardRTR: r.settings.StandardRTR, External: r.settings.External,
	}
	if r.isAtInheritedAddress() {
		r.machine.Enrolment.Address = r.link.inheritedAddress
	}
}

func (r *managedRouter) isAtInheritedAddress() bool {
	return r.link != nil && r.link.settings == r.settings && r.link.usesInheritedAddress
}

// reconcileRouterList publishes the enrolled routers, and raises an alarm for each difference from the configuration.
func (m *member) reconcileRouterList() {
	m.SetRouterList(m.listEnrolledRouters())
	var withheld, inherited, moved, unlisted []string
	for _, router := range m.loaded.Routers {
		if m.isDecommissioned(router) {
			withheld = append(withheld, router.Name)
		} else if m.hasOtherASN(m.inheritedASNs, router) {
			inherited = append(inherited, router.Name)
		}
		if managed := m.routers[router.Name]; managed.isAtInheritedAddress() {
			moved = append(moved, router.Name+" ("+managed.link.inheritedAddress+")")
		}
	}
	m.SetListAlarm(alarmRouterAddressDiffers,
		"routers have answered only at the previous CA's address for them, which is used until the configured one answers or a reload", moved)
	m.SetListAlarm(alarmRouterASNDiffers, "the previous CA had another asn for routers, which they keep until a reload", inherited)
	m.SetListAlarm(alarmRouterDecommissioned, "the configuration lists decommissioned routers, which get no key; "+
		"remove each with 'pathseal ca decommission-router', or enrol it again with 'pathseal rollover start'", withheld)
	for _, router := range m.listUnlistedRouters() {
		details := cmp.Or(router.Address, "external")
		if m.isUnconfirmed(router) {
			details += "; no key since the member's new enrolment"
		}
		unlisted = append(unlisted, router.Name+" ("+details+")")
	}
	m.SetListAlarm(alarmRouterNotConfigured, "the configuration lacks enrolled routers, which keep their keys; "+
		"add each with 'pathseal ca enrol-router', followed by 'pathseal ca decommission-router' to remove it", unlisted)
}
