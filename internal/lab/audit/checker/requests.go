package checker

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

type originationKey struct {
	router *inventory.Node
	class  int32
}

// requestIndex indexes the lab's request logs. Each interval is the instant of a request, except that a slow one to originate lasts longer.
type requestIndex struct {
	originations map[originationKey]Intervals
	// commands holds the other requests to each router, such as reloads.
	commands map[*inventory.Node]Intervals
	// caReloads can change ROAs.
	caReloads Intervals
	// rolloverRequests is keyed by router name.
	rolloverRequests map[string][]*inventory.RequestRecord
	// requestedRevocations holds the keys of each `key revoke`.
	requestedRevocations map[model.SKI]bool
}

func addKeyedPeriod[Key comparable](index map[Key]Intervals, key Key, start, end time.Time) {
	periods := index[key]
	periods.addPeriod(start, end)
	index[key] = periods
}

// listNamedPrefixes returns the prefixes of the announcements, withdrawals and injected UPDATEs.
func listNamedPrefixes(evidence []*Evidence) (prefixes []netip.Prefix) {
	for _, host := range evidence {
		for _, request := range host.Requests {
			for _, origination := range request.Originations {
				prefixes = append(prefixes, origination.Prefix)
			}
		}
		for _, record := range host.Faults {
			if record.Prefix.IsValid() {
				prefixes = append(prefixes, record.Prefix)
			}
		}
	}
	return prefixes
}

// listRequestedRevocations returns, for each `key revoke` of a key in events, the event that its CA logs once it learns of it.
func listRequestedRevocations(evidence []*Evidence, events []api.KeyEvent) (requested []api.KeyEvent) {
	for _, host := range evidence {
		for _, request := range host.Requests {
			if request.RevokedSKI.IsZero() {
				continue
			}
			if index := slices.IndexFunc(events, func(event api.KeyEvent) bool { return event.SKI == request.RevokedSKI }); index >= 0 {
				requested = append(requested, api.KeyEvent{
					Time: request.Time, Type: api.EventRevocationRequested, KeyID: events[index].KeyID, Router: events[index].Router, Emergency: true,
				})
			}
		}
	}
	return requested
}

func (h *History) addRequest(request *inventory.RequestRecord) {
	switch node := h.inventory.FindNode(request.Node); {
	case !request.RevokedSKI.IsZero():
		h.requestedRevocations[request.RevokedSKI] = true
	case node == nil:
	case request.Path == api.PathOriginate:
		// A change has the settle time after the period, so that of a slow request must precede the answer.
		end := clock.SelectLater(request.Time, request.EndedAt.Add(h.processingTime-h.settleTime))
		for _, origination := range request.Originations {
			addKeyedPeriod(h.originations, originationKey{node, h.getClass(origination.Prefix)}, request.Time, end)
		}
	case node.Role == identity.RoleRouter:
		addKeyedPeriod(h.commands, node, request.Time, request.Time)
	case request.Rollover != nil:
		h.rolloverRequests[request.Rollover.Router] = append(h.rolloverRequests[request.Rollover.Router], request)
	case node.Role == identity.RoleCA && request.Path == api.PathReload:
		h.caReloads.addPeriod(request.Time, request.Time)
	}
}

// hadEmergency reports whether an emergency rollover of router was requested or started from start to end.
func (h *History) hadEmergency(router string, start, end time.Time) bool {
	period := Interval{start, end.Add(h.clockSkew)}
	return slices.ContainsFunc(h.rolloverRequests[router], func(request *inventory.RequestRecord) bool {
		return request.Rollover.Emergency && period.overlapsPeriod(request.Time, request.Time)
	}) || slices.ContainsFunc(h.rolloversByRouter[router], func(r *rollover) bool {
		return r.Emergency && period.overlapsPeriod(r.StartedAt, r.StartedAt)
	})
}
