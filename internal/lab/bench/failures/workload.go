package failures

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

// The shares of the nodes that have failed at any time. They are estimates for a large federation.
const (
	failedRouterShare       = 0.01
	routerWithoutCacheShare = 0.003
	partitionedNetworkShare = 0.003
	failedCacheShare        = 0.02
	staleCacheShare         = 0.05
	failedCAShare           = 0.03
)

const (
	emergencyShare = 0.25
	// repeatedShare is that of the rollovers which follow their router's previous one at once.
	repeatedShare = 0.2
	churnInterval = 100 * time.Millisecond
	zipfExponent  = 1.1
)

// workload draws a scenario. All times are in cycles.
type workload struct {
	lab    *inventory.Inventory
	random *rand.Rand
	events []scenario.Event
	// Rollovers are requested until requestEnd. Faults last until faultEnd, so that their end frees no rollover before BGP's timers would.
	requestEnd, faultEnd float64
}

func drawScenario(m *inventory.Inventory, options Options) (drawn *scenario.Scenario, faultCount int, err error) {
	w := &workload{lab: m, random: rand.New(rand.NewPCG(options.Seed, 0))}
	w.requestEnd = w.convertDuration(options.Duration)
	w.faultEnd = w.requestEnd + w.convertDuration((m.HoldTime + m.RestartTime).Duration())
	authorities := m.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleCA && node.ASN != 0 && !node.Standby })
	if len(authorities) < 2 || m.PrefixCount == 0 {
		return nil, 0, config.InputErrorf("%s: the benchmark requires two networks with a signing router, and a prefix", m.Directory)
	}
	// The signer and its CA run, so half of the networks roll keys, and routers, CAs and networks fail in the others.
	isRolling := map[uint32]bool{}
	for _, index := range w.random.Perm(len(authorities))[:len(authorities)/2] {
		isRolling[authorities[index].ASN] = true
	}
	if !options.IsWithoutFaults {
		w.addFaults(isRolling)
	}
	faultCount = len(w.events)
	if options.IsFederationWide {
		w.addOrder()
	} else {
		w.addRollovers(m.FilterNodes(func(node *inventory.Node) bool { return node.Signing && isRolling[node.ASN] }), options.RolloverCount)
	}
	err = w.addChurn()
	return &scenario.Scenario{CycleCount: scenario.MaxCycleCount, StopWhenIdle: true, NoRecovery: true, Events: w.events}, faultCount, err
}

func (w *workload) convertDuration(duration time.Duration) float64 {
	return float64(duration) / float64(w.lab.Cycle)
}

func (w *workload) addFaults(isRolling map[uint32]bool) {
	m := w.lab
	listIDs := func(isSelected func(*inventory.Node) bool) (ids []string) {
		for _, node := range m.FilterNodes(isSelected) {
			ids = append(ids, node.ID)
		}
		return ids
	}
	listRole := func(role identity.Role, hasRolling bool) []string {
		return listIDs(func(node *inventory.Node) bool { return node.Role == role && (hasRolling || !isRolling[node.ASN]) })
	}
	countShare := func(share float64, totalCount int) int { return int(math.Ceil(share * float64(totalCount))) }
	crashNode := func(id string) scenario.Event { return scenario.Event{Type: scenario.TypeCrash, Node: id} }
	isolateNode := func(scope string) func(string) scenario.Event {
		return func(id string) scenario.Event {
			return scenario.Event{Type: scenario.TypePartition, Scope: scope, Isolated: []string{id}}
		}
	}

	// Each of the three kinds of router failure has its own third of the candidates.
	routers := listRole(identity.RoleRouter, false)
	w.random.Shuffle(len(routers), func(x, y int) { routers[x], routers[y] = routers[y], routers[x] })
	third, routerCount := len(routers)/3, countShare(failedRouterShare/3, len(m.ListNodes(identity.RoleRouter)))
	stopRouter, hangRouter := crashNode, func(id string) scenario.Event { return scenario.Event{Type: scenario.TypePause, Node: id} }
	if m.BFD { // It detects the failure of a host or link. That of a process is left to graceful restart and the hold timer.
		stopRouter, hangRouter = isolateNode(scenario.ScopeAll), isolateNode(scenario.ScopeAll)
	}
	w.addStandingFault(routers[:third], routerCount, false, stopRouter)
	w.addStandingFault(routers[third:2*third], routerCount, true, crashNode)
	w.addStandingFault(routers[2*third:], routerCount, false, hangRouter)

	signers := listIDs(func(node *inventory.Node) bool { return node.Signing })
	w.addStandingFault(signers, countShare(routerWithoutCacheShare, len(signers)), false, isolateNode(scenario.ScopeCacheRouter))
	var networks []string
	for _, network := range m.Networks {
		if !isRolling[network.ASN] {
			networks = append(networks, fmt.Sprint("as:", network.ASN))
		}
	}
	w.addStandingFault(networks, countShare(partitionedNetworkShare, len(m.Networks)), false, isolateNode(scenario.ScopeAll))
	caches := listRole(identity.RoleCache, true)
	w.addStandingFault(caches, countShare(failedCacheShare, len(caches)), false, crashNode)
	w.addStandingFault(caches, countShare(staleCacheShare, len(caches)), false, isolateNode(scenario.ScopeRepository))
	w.addStandingFault(listRole(identity.RoleCA, false), countShare(failedCAShare, len(m.ListNodes(identity.RoleCA))), false, crashNode)
	w.addStandingFault(listRole(identity.RoleRepo, true), 1, false, crashNode)
}

// addStandingFault keeps count of the candidates failed until faultEnd. Each recovers after 0.5 to 1.5 times a third of that
// period, and another fails. With isRestart, a candidate instead fails briefly, three times in its turn.
func (w *workload) addStandingFault(candidates []string, count int, isRestart bool, createEvent func(id string) scenario.Event) {
	const restartCount = 3
	count = min(count, len(candidates))
	order := w.random.Perm(len(candidates))
	for slot := range count {
		previousID := ""
		for at, turn := 0.0, 0; at < w.faultEnd; turn++ {
			// The slots share no candidate.
			target := candidates[order[slot+count*(turn%(len(candidates)/count))]]
			duration := min((0.5+w.random.Float64())*w.faultEnd/3, w.faultEnd-at)
			starts, length := []float64{at}, duration
			if isRestart {
				starts, length = []float64{at, at + duration/restartCount, at + 2*duration/restartCount}, duration/100
			}
			for _, start := range starts {
				event := createEvent(target)
				event.ID, event.At, event.Duration = fmt.Sprint("fault-", len(w.events)), start, new(length)
				if previousID != "" {
					event.After = &scenario.Dependency{Event: previousID, Phase: scenario.PhaseFinished}
				}
				w.events, previousID = append(w.events, event), event.ID
			}
			at += max(duration, w.faultEnd/1000)
		}
	}
}

// addRollovers chains those of one router, so that each replaces a key and is timed from its own request.
func (w *workload) addRollovers(signers []*inventory.Node, count int) {
	previousIDs := map[string]string{}
	order := w.random.Perm(len(signers))
	for index, signerIndex := 0, 0; index < count; index++ {
		if w.random.Float64() >= repeatedShare {
			signerIndex++
		}
		event := scenario.Event{
			ID: fmt.Sprint("rollover-", index), Type: scenario.TypeScheduledRollover, Router: signers[order[signerIndex%len(order)]].Name,
			At: w.requestEnd * float64(index+1) / float64(count),
		}
		if w.random.Float64() < emergencyShare {
			event.Type = scenario.TypeEmergencyRollover
		}
		if previous := previousIDs[event.Router]; previous != "" {
			event.After = &scenario.Dependency{Event: previous, Phase: scenario.PhaseRevocationAcknowledged, OrFinished: true}
		}
		previousIDs[event.Router] = event.ID
		w.events = append(w.events, event)
	}
}

// addChurn withdraws and announces prefixes, which it draws from a Zipf distribution, and ends with all announced.
func (w *workload) addChurn() error {
	var routes []scenario.RouteUpdate
	for _, network := range w.lab.Networks {
		originations, err := w.lab.ReadPrefixes(network)
		if err != nil {
			return err
		}
		for _, origination := range originations {
			routes = append(routes, scenario.RouteUpdate{Prefix: origination.Prefix, OriginASN: network.ASN, PrependCount: origination.PrependCount})
		}
	}
	w.random.Shuffle(len(routes), func(x, y int) { routes[x], routes[y] = routes[y], routes[x] })
	ranks := rand.NewZipf(w.random, zipfExponent, 1, uint64(len(routes)-1))
	event := scenario.Event{ID: "churn", Type: scenario.TypeRouteChurn}
	interval := w.convertDuration(churnInterval)
	for at := 0.0; at < w.requestEnd; at += interval {
		route := &routes[ranks.Uint64()]
		route.Time, route.Withdraw = at, !route.Withdraw
		event.Updates = append(event.Updates, *route)
	}
	for _, route := range routes {
		if route.Withdraw {
			route.Time, route.Withdraw = w.requestEnd, false
			event.Updates = append(event.Updates, route)
		}
	}
	w.events = append(w.events, event)
	return nil
}
