package member

import (
	"cmp"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/reverse"
	"pathseal.example/pathseal/internal/report"
)

// dialledAddress is the address, in calls and their errors, of a router that dials its CA.
const dialledAddress = "dialling-router"

// getCallAddress returns the address at which the CA calls an enrolled router, or "" if that is external or zero.
func getCallAddress(router memberlog.Router) string {
	if router.External || router.Name == "" {
		return ""
	}
	return cmp.Or(router.Address, dialledAddress)
}

// acceptRouterConnections lets routers dial this CA. A standby holds their connections too, so that they do not poll it.
func acceptRouterConnections(n *ca.Node, onConnected func(routerName string)) *reverse.Registry {
	return reverse.NewRegistry(n.Daemon.Mux, reverse.RegistryOptions{
		Credentials: n.Daemon.Credentials, MaxRouterCount: report.MaxRoutersPerNetwork, OnConnected: onConnected,
	})
}

// wakeLink makes the next call to a router immediate.
func (m *member) wakeLink(routerName string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if router := m.routers[routerName]; router != nil && router.link != nil {
		router.link.requests.notifyConsumer()
	}
}
