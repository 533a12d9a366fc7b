package repo

import (
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func (r *replica) registerOrderRoutes(mux *httpapi.Mux, readRule httpapi.Rule) {
	httpapi.HandleJSON(mux, "POST "+api.PathOrderProgress, readRule, r.readOrderProgress)
	httpapi.HandleQuery(mux, "GET "+api.PathCAPresence, httpapi.AllowFederation(identity.RoleRepo), r.describePresence)
}

func (r *replica) readOrderProgress(request *http.Request, query api.OrderQuery) (api.OrderProgress, error) {
	caller := httpapi.GetCaller(request).ASN
	presence := r.collectPresence(request.Context())
	current, err := r.readLedger(request.Context())
	if err != nil {
		return api.OrderProgress{}, err
	} else if !current.hasAuthorityLogs() {
		return api.OrderProgress{}, errNoLogs
	}
	return current.describeOrders(query, caller, presence, r.cycle, r.clock.GetTime().Round(0).UTC()), nil
}

// describeOrders answers query for the network caller, which is 0 for the federation.
func (s *state) describeOrders(
	query api.OrderQuery, caller uint32, presence federationPresence, cycle model.Cycle, now time.Time,
) api.OrderProgress {
	describeOrder := func(order ledger.Order) api.OrderProgress {
		progress := api.OrderProgress{Order: order, Time: now, Progress: []api.MemberProgress{}}
		if order.ID != "" {
			progress.SigningStopsAt = cycle.ComputeSigningStop(order.Deadline)
		}
		s.addMemberProgress(&progress, caller, presence)
		return progress
	}
	if query.IsDraft {
		return describeOrder(ledger.Order{
			Request: ledger.Decision{Position: s.Ledger.GetPosition() + 1, At: now},
			Members: slices.Compact(slices.Sorted(slices.Values(query.Members))),
		})
	}
	var selected ledger.Order
	for _, order := range s.Ledger.ListOrders() {
		if (query.ID == "" || query.ID == order.ID) && (caller == 0 || order.IncludesMember(caller)) {
			selected = order
		}
	}
	progress := describeOrder(selected)
	for _, order := range s.Ledger.ListOrders() {
		if query.ID != "" || order.ID == selected.ID || !s.mayBeUnfinished(order, caller) {
			continue
		}
		if earlier := describeOrder(order); !earlier.AreMembersDone() {
			progress.EarlierUnfinished = append(progress.EarlierUnfinished, earlier)
		}
	}
	return progress
}

// mayBeUnfinished reports whether order has a key left, or an emergency that its CA can still finish, of caller unless that is 0.
func (s *state) mayBeUnfinished(order ledger.Order, caller uint32) bool {
	isOpen := func(emergency ledger.Emergency) bool {
		return order.HasEmergency(emergency.ID) && (caller == 0 || caller == emergency.Member) && s.isEmergencyOpen(emergency)
	}
	return len(s.Ledger.ListEmergencies(isOpen)) > 0 ||
		len(s.Ledger.ListPendingOrders(caller, func(other *ledger.Order) bool { return other.ID == order.ID })) > 0
}

// isEmergencyOpen reports whether emergency is unfinished, and the enrolment that has requested it has not ended.
func (s *state) isEmergencyOpen(emergency ledger.Emergency) bool {
	if emergency.Finish.IsSet() {
		return false
	}
	member := s.Ledger.GetMember(emergency.Member)
	return !member.IsRevoked() && member.Certification.Position < emergency.Request.Position
}

func (s *state) addMemberProgress(progress *api.OrderProgress, caller uint32, presence federationPresence) {
	for _, member := range s.Ledger.ListMembers() {
		if !progress.Request.IsSet() || caller != 0 && caller != member.ASN {
			continue
		}
		if row := s.describeMemberProgress(&progress.Order, member.ASN, presence); row.KeyCount > 0 {
			progress.Progress = append(progress.Progress, row)
			progress.KeyCount += row.KeyCount
			progress.RemainingKeyCount += row.RemainingKeyCount
			progress.OverdueKeyCount += row.OverdueKeyCount
		}
	}
}

func (s *state) describeMemberProgress(order *ledger.Order, asn uint32, presence federationPresence) api.MemberProgress {
	row := api.MemberProgress{ASN: asn}
	hasKeyLeft := map[string]bool{}
	var revokedAt time.Time
	var revocationPosition uint64
	for _, key := range s.Ledger.ListOrderedKeys(order, asn) {
		row.KeyCount++
		revocationPosition = max(revocationPosition, key.Revocation.Position)
		hasKeyLeft[key.Router] = hasKeyLeft[key.Router] || !key.IsRevoked()
		switch endedAt := s.Ledger.GetRevocationTime(&key); {
		case !key.IsRevoked():
			row.RemainingKeyCount++
		case !endedAt.Before(order.Deadline):
			row.OverdueKeyCount++
			fallthrough
		default:
			revokedAt = clock.SelectLater(revokedAt, endedAt)
		}
	}
	var hasStarted, isUnfinished bool
	for router := range hasKeyLeft {
		emergency, isRequested := s.Ledger.GetEmergency(asn, order.FormatEmergencyID(router))
		// A CA that was cut off records its emergencies only after the deadline, at which the member was done.
		isRequested = isRequested && (row.RemainingKeyCount > 0 || emergency.Request.Position < revocationPosition)
		hasStarted, isUnfinished = hasStarted || isRequested, isUnfinished || isRequested && s.isEmergencyOpen(emergency)
	}
	row.RouterCount = len(hasKeyLeft)
	isCAMissing := !presence.isRunning[asn] && (row.RemainingKeyCount > 0 || isUnfinished)
	isCAStopped := isCAMissing && presence.isComplete
	row.IsCAUnknown = isCAMissing && !isCAStopped
	if row.RemainingKeyCount == 0 {
		row.State, row.RevokedSeconds = api.MemberDone, max(revokedAt.Sub(order.Request.At), 0).Seconds()
		if isUnfinished {
			row.State = api.MemberPurging
			if isCAStopped {
				row.ManualCause = api.ManualStoppedCA
			}
		}
		return row
	}
	if row.State = api.MemberWaiting; hasStarted {
		row.State = api.MemberReplacing
	}
	// Until its CA has told the leader, any router that cannot report may be external.
	externalNames, isDeclared := presence.externalRouters[asn]
	for _, router := range s.getPublisher(asn).Roster.Routers {
		if !router.Reporting && hasKeyLeft[router.Name] && (!isDeclared || slices.Contains(externalNames, router.Name)) {
			row.ExternalRouters = append(row.ExternalRouters, router.Name)
		}
	}
	switch {
	case !s.hasCurrentLog(asn):
		row.ManualCause = api.ManualPreviousCA
	case isCAStopped:
		row.ManualCause = api.ManualStoppedCA
	case len(row.ExternalRouters) > 0:
		row.ManualCause = api.ManualExternalRouter
	}
	return row
}
