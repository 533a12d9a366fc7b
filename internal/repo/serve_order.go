package repo

import (
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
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
	progress := api.OrderProgress{Time: r.clock.GetTime().Round(0).UTC(), Progress: []api.MemberProgress{}}
	for _, order := range current.Ledger.ListOrders() {
		if (query.ID == "" || query.ID == order.ID) && (caller == 0 || order.IncludesMember(caller)) && !query.IsDraft {
			progress.Order, progress.SigningStopsAt = order, r.cycle.ComputeSigningStop(order.Deadline)
		}
	}
	if query.IsDraft {
		progress.Request = ledger.Decision{Position: current.Ledger.GetPosition() + 1, At: progress.Time}
		progress.Members = slices.Compact(slices.Sorted(slices.Values(query.Members)))
	}
	for _, member := range current.Ledger.ListMembers() {
		if !progress.Request.IsSet() || caller != 0 && caller != member.ASN {
			continue
		}
		if row := current.describeMemberProgress(&progress.Order, member.ASN, presence); row.KeyCount > 0 {
			progress.Progress = append(progress.Progress, row)
			progress.KeyCount += row.KeyCount
			progress.RemainingKeyCount += row.RemainingKeyCount
			progress.OverdueKeyCount += row.OverdueKeyCount
		}
	}
	return progress, nil
}

func (s *state) describeMemberProgress(order *ledger.Order, asn uint32, presence federationPresence) api.MemberProgress {
	row := api.MemberProgress{ASN: asn}
	hasKeyLeft := map[string]bool{}
	var revokedAt time.Time
	for _, key := range s.Ledger.ListOrderedKeys(order, asn) {
		row.KeyCount++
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
		hasStarted, isUnfinished = hasStarted || isRequested, isUnfinished || isRequested && !emergency.Finish.IsSet()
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
