package rollover

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/report"
)

// simulatedView is the repository's content at one position.
type simulatedView struct {
	position  model.Position
	published []Material
	revoked   map[string]bool
}

func (v *simulatedView) hasKey(ski model.SKI) bool {
	return slices.ContainsFunc(v.published, func(material Material) bool { return material.SKI == ski })
}

// simulatedLink is a BGP session that carries one prefix. A message is the SKI of the origin's
// signature, or zero for a withdrawal.
type simulatedLink struct {
	receiver       *simulatedRouter
	sent, received model.SKI
	inTransit      []model.SKI
	lastArrival    time.Time
}

// simulatedRouter is a signing router. Router 0 owns the keys and originates the prefix.
type simulatedRouter struct {
	name            string
	view            *simulatedView
	inputs, outputs []*simulatedLink
	probes          []api.Probe
	// seenCounts counts the updates received per key; seenAtZero holds that count at each probe round's first zero answer.
	seenCounts            map[model.SKI]int
	seenAtZero            map[uint64]int
	incarnation, sequence uint64
	cutOffUntil           time.Time
	details               *api.RouterDetails
}

func newSimulatedRouter(name string, view *simulatedView) *simulatedRouter {
	return &simulatedRouter{
		name: name, view: view, seenCounts: map[model.SKI]int{}, seenAtZero: map[uint64]int{}, details: &api.RouterDetails{},
	}
}

func (r *simulatedRouter) addPeer(peer *simulatedRouter) {
	r.details.PeerIDs = append(r.details.PeerIDs, api.ComputeReporterID(testASN, peer.name))
	r.details.RelayFlags = append(r.details.RelayFlags, 1)
}

func (s *simulation) createFabric() {
	for index := range 3 + s.random.IntN(4) {
		router := newSimulatedRouter(string(rune('a'+index)), s.repository)
		for senderIndex, sender := range s.routers {
			if senderIndex == index-1 || s.random.IntN(3) == 0 {
				link := &simulatedLink{receiver: router}
				sender.outputs, router.inputs = append(sender.outputs, link), append(router.inputs, link)
				sender.addPeer(router)
				router.addPeer(sender)
			}
		}
		s.routers = append(s.routers, router)
		// A fetch starts at least every 1.5 cycles, so the view stays fresh while the router is connected.
		s.repeatAction(testCycle/10+s.drawDuration(testCycle*14/10), func() { s.fetchView(router) })
		s.repeatAction(testCycle/10, func() { s.exchangeReport(router) })
	}
	s.resetAggregator()
}

func (s *simulation) resetAggregator() {
	var routerList []api.EnrolledRouter
	for _, router := range s.routers {
		routerList = append(routerList, api.EnrolledRouter{ASN: testASN, Name: router.name, Reporting: true})
	}
	s.aggregator = report.NewAggregator(testCycle)
	s.aggregator.SetRouterList(routerList, s.now)
}

func (s *simulation) fetchView(router *simulatedRouter) {
	if view := s.repository; !s.now.Before(router.cutOffUntil) && !s.now.Before(s.repositoryDownUntil) {
		s.sendMessage(func() {
			if view.position.Compare(router.view.position) > 0 {
				router.view = view
				s.updateSigningKey()
			}
		}, nil)
	}
}

// updateSigningKey makes the owner sign with its delivered key once that is in its view. If the
// key does not arrive in time, the owner leaves its old key regardless.
func (s *simulation) updateSigningKey() {
	owner := s.routers[0]
	status := &s.ownerStatus
	isUsable := func(ski model.SKI) bool { return owner.view.hasKey(ski) && !slices.Contains(status.StoppedSKIs, ski) }
	var selected model.SKI
	if isUsable(status.DeliveredSKI) {
		selected = status.DeliveredSKI
	} else if isUsable(status.SigningSKI) && s.now.Sub(status.ActivatedAt) < testPolicy.Cycle.RefreshTimeout() {
		selected = status.SigningSKI
	}
	if selected != status.SigningSKI {
		status.SigningSKI, status.SwitchedAt = selected, s.now
	}
	status.AwaitingView = selected.IsZero() && !status.DeliveredSKI.IsZero() && !slices.Contains(status.StoppedSKIs, status.DeliveredSKI)
	s.advertiseRoute(owner, status.SigningSKI)
}

func (s *simulation) advertiseRoute(router *simulatedRouter, ski model.SKI) {
	for _, link := range router.outputs {
		if link.sent == ski {
			continue
		}
		link.sent = ski
		link.inTransit = append(link.inTransit, ski)
		link.lastArrival = clock.SelectLater(link.lastArrival, s.now.Add(s.drawDuration(s.maxUpdateDelay)))
		s.scheduleAction(link.lastArrival.Sub(s.now), func() {
			link.received = link.inTransit[0]
			link.inTransit = link.inTransit[1:]
			link.receiver.seenCounts[link.received]++
			s.selectRoute(link.receiver)
		})
	}
}

// selectRoute advertises a random received route, which models every policy and any churn.
func (s *simulation) selectRoute(router *simulatedRouter) {
	if len(router.inputs) > 0 {
		s.advertiseRoute(router, router.inputs[s.random.IntN(len(router.inputs))].received)
	}
}

// countDependentRoutes counts received routes and unconsumed output. A router cannot see the
// updates that are in transit to it.
func (s *simulation) countDependentRoutes(router *simulatedRouter, ski model.SKI) int {
	count := 0
	if router == s.routers[0] && s.ownerStatus.SigningSKI == ski {
		count++
	}
	for _, link := range router.inputs {
		if link.received == ski {
			count++
		}
	}
	for _, link := range router.outputs {
		if slices.Contains(link.inTransit, ski) {
			count++
		}
	}
	return count
}

func (s *simulation) exchangeReport(router *simulatedRouter) {
	if s.now.Before(router.cutOffUntil) {
		return
	}
	router.sequence++
	message := api.RouterReport{
		ASN: testASN, Router: router.name, Incarnation: router.incarnation, Sequence: router.sequence,
		Position: router.view.position, Fresh: true, Details: router.details,
	}
	for _, probe := range router.probes {
		answer := api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: s.countDependentRoutes(router, probe.Key.SKI)}
		seenCount := router.seenCounts[probe.Key.SKI]
		if _, answered := router.seenAtZero[probe.ProbeRound]; !answered && answer.RouteCount == 0 {
			router.seenAtZero[probe.ProbeRound] = seenCount
		}
		previousCount, answered := router.seenAtZero[probe.PreviousProbeRound]
		answer.Quiescent = answered && previousCount == seenCount
		message.Answers = append(message.Answers, answer)
	}
	s.sendMessage(func() {
		s.aggregator.AddReport(message, s.now)
		s.aggregator.ExpireProbes(s.now)
		probes := s.aggregator.ListProbes(testASN, router.name, s.now)
		s.sendMessage(func() { router.probes = probes }, nil)
	}, nil)
}

// commitPublication replaces the publication point if it is still the one that the CA last read,
// as the hash preconditions of RFC 8181 require.
func (s *simulation) commitPublication(base *simulatedView, keys []*Key) bool {
	if base != s.repository || s.isRefusedByLedger(keys) {
		return false
	}
	view := &simulatedView{position: model.Position{Epoch: 1, Serial: base.position.Serial + 1}, revoked: maps.Clone(base.revoked)}
	for _, key := range keys {
		if key.State == api.KeyRevoked {
			view.revoked[key.Serial] = true
			if base.hasKey(key.SKI) && !key.RevokedBy.Emergency && !s.routerFaults {
				s.checkDrained(key.SKI)
			}
		} else {
			s.checkPublication(key)
			view.published = append(view.published, extractPublicMaterial(key))
		}
	}
	for _, material := range base.published {
		s.checkInvariant(view.hasKey(material.SKI) || view.revoked[material.Serial], "a key was withdrawn without a revocation")
	}
	s.observePublication(base, view)
	s.repository = view
	return true
}
