package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	firstASN     = 64500
	shortCycle   = 30 * time.Second
	defaultCycle = 10 * time.Minute
	day          = 24 * time.Hour
	// RotationsDuration covers two key lifetimes.
	RotationsDuration = 60 * day
)

type generator struct {
	*rand.Rand
	Scenario
	cycle   time.Duration
	signers []Router
	// unreliableReplicas is the minority whose faults the repository must tolerate.
	unreliableReplicas []string
	// commands and faults are the actions of this scenario. A small random subset makes rare combinations likely.
	commands, faults []Action
}

// Generate returns the scenario of seed.
func Generate(profile Profile, seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, uint64(len(profile)))), Scenario: Scenario{Profile: profile, Seed: seed}}
	if profile == ProfileRestores {
		g.drawRestores()
		return g.Scenario
	}
	// An idle federation costs CPU per second, not per cycle. So most scenarios have a short cycle.
	switch draw := g.IntN(20); {
	case profile == ProfileUnrestricted:
		g.cycle = shortCycle
	case draw == 0 || profile == ProfileRotations:
		g.cycle = defaultCycle
	case draw < 3:
		g.cycle = defaultCycle / 4
	default:
		g.cycle = shortCycle
	}
	g.Cycle = config.Duration(g.cycle)
	g.LabFlags = []string{
		"--standby-cas", "--signature-format=" + choose(g, "packed", "bgpsec"), fmt.Sprint("--push=", g.drawBool(0.75)),
		"--prefer-signed=" + choose(g, "before-path-length", "after-path-length"),
	}
	g.drawTopology()
	g.unreliableReplicas = g.drawReplicas(ReplicaCount / 2)
	g.faults = []Action{ActionStop, ActionCrash, ActionPowerLoss, ActionPause, ActionPartition, ActionPartition, ActionThrottle, ActionClock}
	if profile == ProfileRotations {
		g.drawRotations()
	} else {
		g.drawEpisodes()
		g.drawOrder()
	}
	slices.SortStableFunc(g.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return g.Scenario
}

func choose[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

func (g *generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawDuration is uniform on a logarithmic scale.
func (g *generator) drawDuration(minimum, maximum time.Duration) config.Duration {
	duration := time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.Float64()))
	if duration > 10*time.Second {
		return config.Duration(duration.Round(time.Second))
	}
	return config.Duration(duration.Round(time.Millisecond))
}

func (g *generator) drawSubset(actions ...Action) (subset []Action) {
	for len(subset) == 0 {
		subset = slices.DeleteFunc(slices.Clone(actions), func(Action) bool { return g.drawBool(0.55) })
	}
	return subset
}

func (g *generator) drawReplicas(count int) (ids []string) {
	for _, index := range g.Perm(ReplicaCount)[:count] {
		ids = append(ids, fmt.Sprint("replica:", index))
	}
	slices.Sort(ids)
	return ids
}

func (g *generator) isUnrestricted() bool { return g.Profile == ProfileUnrestricted }

func (g *generator) drawTopology() {
	t := &g.Topology
	t.PrefixesPerNetwork = choose(g, 1, 20, 40)
	networkCount := 3 + g.IntN(3)
	if g.Profile == ProfileRotations {
		networkCount = 3
	}
	signingShare := 0.8
	if g.isUnrestricted() {
		signingShare = choose(g, 0.5, 0.9)
	}
	routersByNetwork := make([][]Router, networkCount)
	for network := range networkCount {
		for index := range choose(g, 1, 1, 1, 2) {
			isSigning := network < 2 && index == 0 || g.drawBool(signingShare)
			router := Router{fmt.Sprintf("%c%d", 'a'+network, index+1), uint32(firstASN + network), isSigning}
			routersByNetwork[network], t.Routers = append(routersByNetwork[network], router), append(t.Routers, router)
			if router.Signing {
				g.signers = append(g.signers, router)
			}
		}
		// Each network has a provider among the earlier ones, so that every prefix is reachable.
		provider := max(network-1-g.IntN(2), 0)
		for other := range network {
			if other == provider || g.drawBool(0.2) {
				kind := -1
				if other != provider {
					kind = choose(g, -1, 0)
				}
				t.Relationships = append(t.Relationships, fmt.Sprintf("%d|%d|%d", firstASN+other, firstASN+network, kind))
				t.Links = append(t.Links, choose(g, routersByNetwork[other]...).Name+","+choose(g, routersByNetwork[network]...).Name)
			}
		}
	}
}

// drawEpisodes adds a few commands, each with faults before, during and after it.
func (g *generator) drawEpisodes() {
	g.commands = g.drawSubset(ActionRollover, ActionRollover, ActionRollover, ActionQuarantine, ActionRevoke, ActionCARollover,
		ActionCARollover, ActionTakeover, ActionFreeze, ActionToggleROA)
	g.faults = g.drawSubset(g.faults...)
	if g.HasStandbyAnchor = g.isUnrestricted() && g.drawBool(0.4); g.HasStandbyAnchor {
		g.commands = append(g.commands, ActionRevokeMember, ActionCARollover, ActionTakeover)
	}
	addFaults := choose(g, g.addIndependentFaults, g.addIndependentFaults, g.addIsolation)
	if g.isUnrestricted() {
		addFaults = choose(g, g.addIndependentFaults, g.addReplicaOutages, g.addIsolation, g.addIsolation, g.addDisaster, g.addDisaster)
	}
	subject, at := choose(g, g.signers...), config.Duration(3*g.cycle)
	for range 1 + g.IntN(3) {
		if g.drawBool(0.3) {
			subject = choose(g, g.signers...)
		}
		command := g.drawCommand(choose(g, g.commands...), subject, at)
		g.Steps = append(g.Steps, command)
		addFaults(subject, command)
		addFaults = g.addIndependentFaults
		at += g.drawDuration(time.Second, 5*g.cycle)
	}
	// The run starts shortly before its first step or backup.
	earliest := at
	for _, step := range g.Steps {
		earliest = min(earliest, step.At, cmp.Or(step.BackupAt, step.At))
	}
	for index := range g.Steps {
		step := &g.Steps[index]
		step.At -= earliest - config.Duration(time.Second)
		step.BackupAt = max(step.BackupAt-earliest+config.Duration(time.Second), 0)
	}
}

// drawOrder adds a federation-wide emergency near another step of some scenarios, so that it meets that command or fault.
func (g *generator) drawOrder() {
	if !g.drawBool(0.3) {
		return
	}
	offset := choose(g, -1, 1, 1) * int(g.drawDuration(10*time.Millisecond, g.cycle))
	step := Step{Action: ActionOrder, At: max(choose(g, g.Steps...).At+config.Duration(offset), config.Duration(time.Second))}
	step.Flags = choose(g, nil, []string{"--wait"}, []string{"--deadline", (2 * g.cycle).String()})
	g.Steps = append(g.Steps, step)
}

func (g *generator) addIndependentFaults(subject Router, command Step) {
	for range g.IntN(5) {
		g.Steps = append(g.Steps, g.aimFault(g.drawFault(subject), command))
	}
}

// addReplicaOutages stops overlapping groups of replicas, and revokes the key of subject at some time after command.
func (g *generator) addReplicaOutages(subject Router, command Step) {
	g.Steps = append(g.Steps, g.drawCommand(ActionRevoke, subject, command.At+g.drawDuration(g.cycle/10, 3*g.cycle)))
	for range 2 + g.IntN(2) {
		fault := Step{Action: choose(g, ActionStop, ActionCrash, ActionPowerLoss, ActionPause), Nodes: g.drawReplicas(choose(g, 1, 1, 2, 3))}
		fault.Duration = choose(g, g.drawDuration(time.Second, g.cycle), g.drawDuration(3*g.cycle, 6*g.cycle))
		g.Steps = append(g.Steps, g.aimFault(fault, command))
	}
}

// addIsolation cuts routers from their caches, CAs or peers during a change of subject's key, for so long that gates time out.
func (g *generator) addIsolation(subject Router, command Step) {
	if !slices.Contains(KeyActions, command.Action) {
		command = g.drawCommand(choose(g, ActionRollover, ActionRevoke), subject, command.At)
		g.Steps = append(g.Steps, command)
	}
	// A router is cut off only if the peers that relay for it have no cache either.
	cutShare := choose(g, 0.45, 0.85)
	for _, router := range g.signers {
		for _, scope := range []string{ScopeCacheRouter, ScopeActivation, ScopeBGP} {
			probability := map[string]float64{ScopeCacheRouter: cutShare, ScopeBGP: 0.2}[scope]
			if scope != ScopeCacheRouter && router == subject {
				probability = 0.45
			}
			if !g.drawBool(probability) {
				continue
			}
			fault := Step{Action: ActionPartition, Nodes: []string{"router:" + router.Name}, Scope: scope}
			fault.At, fault.Duration = command.At-g.drawDuration(g.cycle/10, 5*g.cycle/2), g.drawDuration(4*g.cycle, 10*g.cycle)
			if scope == ScopeBGP {
				fault.Action, fault.Direction, fault.BytesPerSecond = ActionThrottle, DirectionOutbound, g.drawRate()
			}
			g.Steps = append(g.Steps, fault)
		}
	}
}

// addDisaster returns the repository to a backup from before command. Each other group of nodes is spared, misses
// the command, or fails with the repository, and returns in its own time.
func (g *generator) addDisaster(subject Router, command Step) {
	backupAt, at := command.At-config.Duration(g.cycle/10), command.At+g.drawDuration(g.cycle/2, 6*g.cycle)
	repository := Step{Action: ActionRecover, Nodes: g.drawReplicas(choose(g, 0, 0, 2)), Duration: g.drawDuration(g.cycle, 6*g.cycle)}
	if g.drawBool(0.3) {
		repository = Step{Action: ActionCrash, Nodes: g.drawReplicas(ReplicaCount), Duration: config.Duration(time.Second)}
	}
	repository.At, repository.BackupAt, repository.Disk = at, backupAt, DiskRestored
	if repository.Action == ActionCrash {
		repository.Disk = DiskRolledBack
	}
	g.Steps = append(g.Steps, repository)
	caches, cas := []string{"cache:backup-0", "cache:backup-1"}, listCAs(subject.ASN)
	for _, router := range g.signers {
		if id := fmt.Sprint("cache:", router.ASN); !slices.Contains(caches, id) {
			caches = append(caches, id)
		}
	}
	groups := [][]string{{"ca:ta"}, cas[:1], cas[1:], caches, {"router:" + choose(g, g.signers...).Name}}
	if g.HasStandbyAnchor {
		groups = append(groups, []string{StandbyAnchorID})
	}
	for _, nodes := range groups {
		fault := Step{At: at, Action: ActionCrash, Nodes: nodes, Disk: choose(g, "", "", DiskWiped, DiskRestored)}
		fault.Duration = choose(g, config.Duration(time.Second), g.drawDuration(2*g.cycle, 6*g.cycle))
		if fault.Disk == DiskRestored {
			fault.BackupAt = backupAt
		}
		switch g.IntN(5) {
		case 0:
			continue
		case 1:
			fault.At, fault.Duration, fault.Disk, fault.BackupAt = backupAt, fault.Duration+at-backupAt, "", 0
		}
		g.Steps = append(g.Steps, fault)
	}
}

// drawRate returns a rate at which a table takes from seconds to several cycles.
func (g *generator) drawRate() int { return choose(g, 2, 4, 10, 500) * int(defaultCycle/g.cycle) }

func (g *generator) drawCommand(action Action, subject Router, at config.Duration) Step {
	step := Step{At: at, Action: action, Router: subject.Name}
	switch step.Action {
	case ActionRollover:
		step.Flags = choose(g, []string{}, []string{"--wait"}, []string{"--wait"}, []string{"--allow-fallback"},
			[]string{"--emergency"}, []string{"--emergency", "--wait"}, []string{"--emergency", "--all-keys", "--wait"})
	case ActionQuarantine:
		step.Duration = g.drawDuration(g.cycle/2, 4*g.cycle)
	case ActionRevoke:
		step.Flags = choose(g, []string{}, []string{"--as-federation"})
	case ActionCARollover:
		if g.drawBool(0.25) {
			step.Router, step.Flags = "", choose(g, nil, []string{"--finish"})
		}
	case ActionTakeover:
		if g.HasStandbyAnchor && g.drawBool(0.5) {
			step.Router = ""
		}
	case ActionFreeze:
		step.Action, step.Router = choose(g, ActionFreeze, ActionResume), ""
	case ActionToggleROA:
		step.Router, step.Nodes = "", listCAs(firstASN)
		if g.isUnrestricted() && g.drawBool(0.5) {
			step.Nodes = step.Nodes[:1] // The operator forgets the standby.
		}
	}
	return step
}

func listCAs(asn uint32) []string {
	return []string{fmt.Sprint("ca:", asn), fmt.Sprintf("ca:%d-standby", asn)}
}

// aimFault starts fault before command, in one of its phases, or after it.
func (g *generator) aimFault(fault, command Step) Step {
	switch timing := g.IntN(3); {
	case timing == 0:
		lead := g.drawDuration(10*time.Millisecond, 5*g.cycle/2)
		fault.At, fault.Duration = command.At-lead, fault.Duration+lead
	case timing == 1 && command.Action == ActionRollover:
		fault.At, fault.Router, fault.Phase = command.At, command.Router, g.drawPhase()
	default:
		fault.At = command.At + choose(g, g.drawDuration(10*time.Millisecond, 5*time.Second), g.drawDuration(5*time.Second, 3*g.cycle))
	}
	if fault.HasBackup() {
		fault.BackupAt = min(fault.At, command.At) - g.drawDuration(time.Second, g.cycle/3)
	}
	return fault
}

func (g *generator) drawPhase() string {
	return choose(g, api.PhaseStage, api.PhaseSwitch, api.PhaseDrain, api.PhaseRevoke, api.PhasePurge)
}

// drawNodes prefers the nodes that take part in a command about subject.
func (g *generator) drawNodes(subject Router) []string {
	cas := listCAs(subject.ASN)
	replicas := g.unreliableReplicas
	if g.isUnrestricted() && g.drawBool(0.4) {
		replicas = g.drawReplicas(1 + g.IntN(ReplicaCount))
	}
	return choose(g,
		cas[:1], cas[:1], cas, []string{"ca:ta"}, replicas, []string{choose(g, replicas...)},
		[]string{"router:" + subject.Name}, []string{"router:" + choose(g, g.Topology.Routers...).Name},
		[]string{fmt.Sprint("cache:", choose(g, g.signers...).ASN)},
		[]string{fmt.Sprint("cache:", choose(g, g.signers...).ASN), "cache:backup-0", "cache:backup-1"},
	)
}

func (g *generator) drawFault(subject Router) Step {
	step := Step{Action: choose(g, g.faults...), Nodes: g.drawNodes(subject)}
	step.Duration = choose(g, g.drawDuration(100*time.Millisecond, g.cycle), g.drawDuration(g.cycle, 6*g.cycle))
	switch step.Action {
	case ActionCrash, ActionPowerLoss:
		step.Disk = choose(g, "", "", DiskWiped, DiskRestored, DiskRolledBack)
		isReliable := func(id string) bool { return !slices.Contains(g.unreliableReplicas, id) }
		if step.CountReplicas() > 0 && slices.ContainsFunc(step.Nodes, isReliable) {
			step.Disk = ""
		}
	case ActionPartition, ActionThrottle:
		step.Scope, step.Direction = ScopeAll, choose(g, "", "", DirectionInbound, DirectionOutbound)
		if step.Action == ActionThrottle {
			step.BytesPerSecond = g.drawRate()
		}
		if g.drawBool(0.5) && (step.Action == ActionPartition || g.drawBool(0.5)) {
			step.Scope, step.Nodes = ScopeCacheRouter, nil
			for _, index := range g.Perm(len(g.signers))[:1+g.IntN(2)] {
				step.Nodes = append(step.Nodes, "router:"+g.signers[index].Name)
			}
		}
	case ActionClock:
		step.OffsetSeconds = choose(g, -1, 1) * int(g.drawDuration(time.Minute, 2*day).Duration().Seconds())
		if !g.isUnrestricted() || step.CountReplicas() > 0 {
			step.Nodes = []string{choose(g, g.unreliableReplicas...)}
		}
	}
	return step
}

// drawRotations adds a fault to every second day, and aims others at each router's two scheduled rollovers.
func (g *generator) drawRotations() {
	g.MinDuration, g.PauseWhenIdle = config.Duration(RotationsDuration), true
	for at := day / 2; at < RotationsDuration; at += 2 * day {
		fault := g.drawFault(choose(g, g.signers...))
		fault.At = config.Duration(at)
		g.Steps = append(g.Steps, fault)
	}
	for _, router := range g.signers {
		// A key rolls 21 to 28 days after its activation, so each of these days precedes exactly one more rollover.
		for _, at := range []time.Duration{20 * day, 20 * day, 40 * day, 40 * day} {
			fault := g.drawFault(router)
			fault.At, fault.Router, fault.Phase = config.Duration(at), router.Name, g.drawPhase()
			g.Steps = append(g.Steps, fault)
		}
	}
	for index := range g.Steps {
		if step := &g.Steps[index]; step.HasBackup() {
			step.BackupAt = step.At - g.drawDuration(time.Hour, day/3)
		}
	}
}
