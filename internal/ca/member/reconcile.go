package member

import (
	"bytes"
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

const (
	// publicationDelay is how long decisions wait for the publication that they belong to, so that both are one Raft entry.
	publicationDelay = 250 * time.Millisecond
	// progressDelay is how long the progress of other rollovers waits for an emergency's revocation, for the same reason.
	progressDelay = time.Second
)

// reconcileOutputs passes the machines' outputs to the I/O goroutines, waking only those whose input has changed.
func (m *member) reconcileOutputs(events []api.KeyEvent, now time.Time) {
	routers := m.listRouters()
	m.reconcileRevocations(routers, now)
	if !m.recovered {
		return
	}
	for _, router := range routers {
		machine := router.machine
		request := routerRequest{switchPending: machine.HasPendingSwitch(), stoppedSKIs: machine.ListStoppedKeys(),
			suspectedSKIs: machine.ListSuspectedKeys(), needsRequest: machine.NeedsKey()}
		if key := machine.GetDelivery(); key != nil {
			request.delivery = key.Material
		}
		if router.link != nil && !reflect.DeepEqual(router.link.requests.loadValue(), request) {
			router.link.requests.storeValue(request)
		}
	}
	if m.roas == nil || !m.roas.IsIdentical(m.state.ROAs) {
		m.roas = new(m.state.ROAs)
		m.Publisher.SetROAs(m.state.ROAs)
	}
	m.log.setMovedRouters(m.listMovedRouters(routers))
	m.updateASPAAlarm()
	m.reconcileGates(routers, now)
	m.reconcilePublication(routers, m.selectCommitDelay(events))
}

func (m *member) reconcileGates(routers []*managedRouter, now time.Time) {
	var gates []api.GateQuery
	hasEmergency := false
	for _, router := range routers {
		routerGates := router.machine.ListGates(now)
		gates, hasEmergency = append(gates, routerGates...), hasEmergency || len(routerGates) > 0 && router.machine.HasExpeditedEmergency()
	}
	request := gateRequest{
		gates: selectGates(gates), hasEmergency: hasEmergency,
		silenceTimeout: m.loaded.SilenceTimeout.Duration(), externalRouters: []report.ExternalRouter{},
	}
	for _, router := range routers {
		if router.settings.External {
			address := router.settings.RTRAddress.Unmap().WithZone("")
			request.externalRouters = append(request.externalRouters, report.ExternalRouter{Name: router.name, Address: address})
		}
	}
	if !reflect.DeepEqual(m.gates.requests.loadValue(), request) {
		m.gates.requests.storeValue(request)
	}
}

// selectGates returns at most report.MaxGateCount distinct gates, in the order in which the repository admits their probes.
// Those of emergencies come first, and within each class the purges last, because no switch or revocation waits for them.
func selectGates(gates []api.GateQuery) []api.GateQuery {
	var byPriority [4][]api.GateQuery
	listedPurges := map[api.GateQuery]bool{}
	for _, gate := range gates {
		priority := 0
		if !gate.IsEmergency() {
			priority = 2
		}
		if gate.FreshOnly {
			if listedPurges[gate] {
				continue
			}
			listedPurges[gate] = true
			priority++
		}
		byPriority[priority] = append(byPriority[priority], gate)
	}
	gates = slices.Concat(byPriority[:]...)
	return gates[:min(len(gates), report.MaxGateCount)]
}

func (m *member) applyEvidence(ctx context.Context, gates []api.GateQuery, evidence []api.GateEvidence) {
	_ = m.submitInput(ctx, func(now time.Time) {
		for _, router := range m.routers {
			for index, gate := range gates {
				router.machine.ApplyEvidence(gate, evidence[index], now)
			}
		}
	})
}

func (m *member) reconcilePublication(routers []*managedRouter, commitDelay time.Duration) {
	desired := &publisher.Desired{Certificates: map[string][]byte{}, RevokedSerials: map[string]time.Time{}}
	desired.ASPAs = m.state.ASPAs.ListRecords()
	revokedBySKI := map[model.SKI]bool{}
	hasEmergency := false
	for _, router := range routers {
		hasEmergency = hasEmergency || router.machine.HasEmergency()
		for _, key := range router.machine.Keys {
			hasEmergency = hasEmergency || key.RevokedBy.Emergency && !key.IsAcknowledged()
			revokedBySKI[key.SKI] = key.State == api.KeyRevoked
			if revokedBySKI[key.SKI] {
				desired.RevokedSerials[key.Serial] = key.ExpiresAt
			} else {
				desired.Certificates[rpki.FormatFileName(key.SKI, rpki.CertificateExtension)] = key.Certificate
			}
		}
	}
	m.log.hasEmergency.Store(hasEmergency)
	defer m.Publisher.SetEmergency(hasEmergency) // After SetDesired, so that the first publication has the revocation.
	if previous := m.Publisher.GetDesired(); previous != nil &&
		maps.EqualFunc(previous.Certificates, desired.Certificates, bytes.Equal) &&
		maps.Equal(previous.RevokedSerials, desired.RevokedSerials) && slices.EqualFunc(previous.ASPAs, desired.ASPAs, aspa.Record.Equal) {
		m.log.setDecisions(m.listDecisions(), commitDelay)
		return
	}
	m.log.setDecisions(m.listDecisions(), publicationDelay)
	desired.AcknowledgePartial = func(ctx context.Context, position model.Position, refusedNames []string) {
		m.queueInput(ctx, func(now time.Time) {
			m.acknowledgeKeys(revokedBySKI, refusedNames, position, now)
			m.Daemon.SetReady(true)
		})
	}
	desired.Acknowledge = func(ctx context.Context, position model.Position) { desired.AcknowledgePartial(ctx, position, nil) }
	m.Publisher.SetDesired(desired)
}

func (m *member) listDecisions() *decisions {
	listed := &decisions{entries: m.listEntries(), record: m.encodedRecord, routers: m.listReportingRouters()}
	for _, name := range slices.Sorted(maps.Keys(m.routers)) {
		for _, key := range m.routers[name].machine.Keys {
			if key.State == api.KeyRevoked {
				listed.revokedSKIs = append(listed.revokedSKIs, key.SKI)
			} else if !m.routers[name].isOrphan() {
				listed.certificates = append(listed.certificates, memberlog.Certificate{Router: name, SKI: key.SKI, Content: key.Certificate})
			}
		}
	}
	return listed
}

// selectCommitDelay returns the delay of the decisions that events have led to, if they change no object.
func (m *member) selectCommitDelay(events []api.KeyEvent) time.Duration {
	hasEvent := func(eventType string) bool {
		return slices.ContainsFunc(events, func(event api.KeyEvent) bool { return event.Type == eventType })
	}
	switch {
	case !m.hasUrgentRevocation() || hasEvent(api.EventRolloverStarted):
		return 0
	case len(m.awaitedRecordCounts) > 0 || hasEvent(api.EventRolloverFinished) || m.hasOtherRollover():
		return progressDelay
	}
	return m.Settings.Cycle.Duration() // The emergency's next standby or its revocation is published first, and takes them along.
}

// hasOtherRollover reports whether an unfinished rollover is anything but a started emergency outside an order, or is
// that of an external router, which cannot tell a successor of its progress.
func (m *member) hasOtherRollover() bool {
	for _, router := range m.routers {
		isOther := func(r *rollover.Rollover) bool {
			return !r.IsFinished() && (!r.Emergency || r.Order != "" || r.Phase == api.PhaseQueued || router.settings.External)
		}
		if slices.ContainsFunc(router.machine.Rollovers, isOther) {
			return true
		}
	}
	return false
}

func (m *member) acknowledgeKeys(revokedBySKI map[model.SKI]bool, refusedNames []string, position model.Position, now time.Time) {
	for _, router := range m.routers {
		for _, key := range router.machine.Keys {
			isRefused := len(refusedNames) > 0 && slices.Contains(refusedNames, rpki.FormatFileName(key.SKI, rpki.CertificateExtension))
			if revoked, found := revokedBySKI[key.SKI]; found && !isRefused {
				router.machine.AcknowledgeKey(key.SKI, revoked, position, now)
			}
		}
	}
}
