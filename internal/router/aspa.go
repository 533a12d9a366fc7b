package router

import (
	"fmt"
	"sync"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// GetASPAs implements ingress.Validator.
func (s *validationSnapshot) GetASPAs() *aspa.Table { return s.origins.GetASPAs() }

// newASPAMatcher returns the ingress.GenerationChange.AffectsPath of a change of the ASPAs, or nil if there is none.
func newASPAMatcher(previous, next *aspa.Table) func(*ingress.Receiver, *rib.ReadTx, rib.PathID) bool {
	if previous == next {
		return nil
	}
	getFilter := sync.OnceValue(func() *aspa.ChangeFilter { return aspa.NewChangeFilter(previous, next) })
	var received policy.Attributes
	return func(receiver *ingress.Receiver, tx *rib.ReadTx, path rib.PathID) bool {
		tx.LoadReceived(path, &received)
		return receiver.GetImport().IsAffectedByASPAs(&received, previous, next, getFilter())
	}
}

// checkOwnASPA compares the ASPA of the router's own AS with its sessions.
func (a *routingAlarms) checkOwnASPA() {
	var items []string
	if record, isFound := a.router.views.getSnapshot().GetASPAs().FindRecord(a.router.config.ASN); isFound {
		for _, p := range a.router.peers.listPeers() {
			if p.config.Role == RoleProvider && !record.HasProvider(p.config.ASN) {
				items = append(items, fmt.Sprintf("%s (AS%d)", p.config.Name, p.config.ASN))
			}
		}
	}
	a.setAlarm(alarmOwnASPAIncomplete, daemon.SeverityCritical,
		"other networks reject the routes that these providers pass on, because the ASPA of this AS omits them", items)
}
