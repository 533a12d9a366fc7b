package member

import (
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
)

// listEnrolledRouters returns the routers of the state. One that this host's file lists with the same kind has that file's commands,
// rtr_address and address: hosts may reach a router in different ways, and its TLS identity authenticates it at any address.
func (m *member) listEnrolledRouters() (routers []ca.RouterConfig) {
	configured := map[string]ca.RouterConfig{}
	for _, settings := range m.loaded.Routers {
		configured[settings.Name] = settings
	}
	for _, router := range m.state.Routers {
		settings, isListed := configured[router.Name]
		if !isListed || settings.External != router.External {
			settings = ca.RouterConfig{Name: router.Name, Address: router.Address, External: router.External}
		}
		if settings.DialsCA = !settings.External && settings.Address == ""; settings.DialsCA {
			settings.Address = dialledAddress
		}
		settings.ASN, settings.StandardRTR = router.ASN, router.StandardRTR
		routers = append(routers, settings)
	}
	return routers
}

// findOtherAddress returns the enrolled address of router if the file has another, or "".
func (m *member) findOtherAddress(router *managedRouter) string {
	if enrolled, _ := m.state.Routers.FindRouter(router.name); getCallAddress(enrolled) != router.settings.Address {
		return getCallAddress(enrolled)
	}
	return ""
}

// listMovedRouters returns the routers that answer only at their enrolled address.
func (m *member) listMovedRouters(routers []*managedRouter) (names []string) {
	for _, router := range routers {
		if router.link != nil && router.link.usesEnrolledAddress {
			names = append(names, router.name)
		}
	}
	return names
}

// listReportingRouters returns the routers as the gates need them, in a slice that is not nil.
func (m *member) listReportingRouters() []api.EnrolledRouter {
	routers := []api.EnrolledRouter{}
	for _, router := range m.listEnrolledRouters() {
		routers = append(routers, api.EnrolledRouter{ASN: m.Settings.ASN, Name: router.Name, Reporting: router.IsReporting()})
	}
	return routers
}

// recommissionRouter enrols a router again if the configuration lists it and the request is later than its removal.
func (m *member) recommissionRouter(request *http.Request, input api.RolloverRequest) error {
	m.mutex.Lock()
	router, isListed := m.loaded.Version.Routers.FindRouter(input.Router)
	isEnrolled := m.state.Routers.HasRouter(input.Router)
	m.mutex.Unlock()
	if !isListed || isEnrolled || input.Emergency {
		return nil
	}
	events := m.newAuthor(request).EnrolRouter(router)
	events[0].Reason, events[0].Basis = input.Reason, *input.Position
	return m.log.commitRequest(request.Context(), events...)
}

// enrolUnknownRouters enrols the routers of an adopted file that the member has never decommissioned. That undoes no decision,
// and keeps the keys of a router whose enrolment every copy of the log has lost.
func (m *member) enrolUnknownRouters(ctx context.Context) error {
	state, decisions := m.log.predictState(), m.Ledger.GetView()
	var events []authority.Event
	for _, router := range m.log.file.Load().Routers {
		if !state.Routers.HasRouter(router.Name) && !decisions.GetRouter(m.Settings.ASN, router.Name).Decommission.IsSet() {
			events = append(events, m.log.author.EnrolRouter(router)...)
		}
	}
	if len(events) == 0 {
		return nil
	}
	for index := range events {
		events[index].Version = authority.AssumedVersion // A holder may still return the router's removal.
	}
	events[0].Basis = decisions.Position
	return m.log.commitRequest(ctx, events...)
}
