package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/config"
)

// hostedSeedInterval selects the seeds with hosted CAs.
const hostedSeedInterval = 4

var anchorIDs = []string{"ca:ta", StandbyAnchorID}

// commandGroups lists the commands by subject. A scenario has one or two groups, so that its commands meet.
var commandGroups = [][]Action{
	{ActionRollover, ActionRollover, ActionQuarantine, ActionRevoke, ActionOrder},
	{ActionToggleROA, ActionToggleROA, ActionChangeROA, ActionChangeROA, ActionReload, ActionFreeze},
	{ActionCertify, ActionCertify, ActionCARollover, ActionCARollover, ActionRevokeMember},
}

// drawRestores draws each command and fault independently of the earlier ones. The topology is small, because routes are not the subject.
func (g *generator) drawRestores() {
	g.cycle, g.Cycle, g.HasStandbyAnchor = shortCycle, config.Duration(shortCycle), true
	g.LabFlags = []string{"--standby-cas", "--push=true"}
	g.signers = []Router{{"a1", firstASN, true}, {"b1", firstASN + 1, true}}
	g.Topology = Topology{
		Routers: g.signers, Relationships: []string{fmt.Sprintf("%d|%d|-1", firstASN, firstASN+1)}, Links: []string{"a1,b1"},
		PrefixesPerNetwork: 2,
	}
	g.unreliableReplicas = g.drawReplicas(ReplicaCount / 2)
	g.commands = []Action{ActionTakeover}
	for range 1 + g.IntN(2) {
		g.commands = append(g.commands, choose(g, commandGroups...)...)
	}
	at := config.Duration(time.Second)
	for index := range 8 + g.IntN(8) {
		switch draw := g.IntN(10); {
		case draw < 6 || index == 0:
			g.Steps = append(g.Steps, g.drawDecision(at))
		case draw < 8:
			g.addNodeFaults(at, g.drawBackupTime(at))
		default:
			g.addRepositoryFault(at)
		}
		at += choose(g, g.drawDuration(100*time.Millisecond, g.cycle/2), g.drawDuration(g.cycle/2, 2*g.cycle), g.drawDuration(g.cycle, 2*g.cycle))
	}
	subject := choose(g, ActionChangeEnrolment, ActionChangeASPA, ActionRevokeCredentials)
	for range 2 + g.IntN(5) {
		g.Steps = append(g.Steps, Step{At: g.drawBackupTime(at), Action: subject})
	}
	if g.Seed%hostedSeedInterval == 0 {
		g.hostCAs()
	}
	slices.SortStableFunc(g.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
}

// hostCAs moves the members' CAs into two hosting processes, which get the faults of the first network's. They reload no file.
func (g *generator) hostCAs() {
	g.LabFlags = append(g.LabFlags, "--hosted-cas")
	g.Steps = slices.DeleteFunc(g.Steps, func(step Step) bool {
		return step.Action == ActionReload || len(step.Nodes) > 0 && slices.Contains(listCAs(firstASN+1), step.Nodes[0])
	})
	for index, step := range g.Steps {
		if step.Action == ActionToggleROA {
			g.Steps[index].Action, g.Steps[index].Nodes = ActionChangeROA, nil
		} else if len(step.Nodes) > 0 && slices.Contains(listCAs(firstASN), step.Nodes[0]) {
			g.Steps[index].Nodes = []string{strings.Replace(step.Nodes[0], fmt.Sprint(firstASN), "hosted", 1)}
		}
	}
}

func (g *generator) drawDecision(at config.Duration) Step {
	step := g.drawCommand(choose(g, g.commands...), choose(g, g.signers[0], g.signers[0], g.signers[1]), at)
	switch step.Action {
	case ActionFreeze, ActionResume:
		step.Router = g.signers[0].Name
	case ActionToggleROA, ActionReload:
		step.Router, step.Nodes = "", []string{choose(g, listCAs(firstASN)...)}
	case ActionChangeROA, ActionOrder:
		step.Router = ""
	case ActionRevokeMember:
		step.Router, step.Nodes = g.signers[1].Name, []string{choose(g, anchorIDs...)} // The first network stays for the other steps.
	case ActionCertify:
		step.Nodes = []string{choose(g, anchorIDs...)}
	}
	return step
}

// drawBackupTime returns any time before at.
func (g *generator) drawBackupTime(at config.Duration) config.Duration {
	return config.Duration(time.Duration(g.Int64N(int64(at))).Truncate(time.Millisecond))
}

func (g *generator) drawOutage(at config.Duration, nodes []string) Step {
	return Step{
		At: at, Action: choose(g, ActionStop, ActionCrash, ActionPowerLoss), Nodes: nodes,
		Duration: choose(g, config.Duration(time.Second), g.drawDuration(g.cycle, 5*g.cycle)),
	}
}

// listNodeGroups returns the nodes that fail together, other than the replicas.
func listNodeGroups() [][]string {
	groups := [][]string{
		{"cache:backup-0", "cache:backup-1"}, {fmt.Sprint("cache:", firstASN), fmt.Sprint("cache:", firstASN+1)}, {"router:a1"}, {"router:b1"},
	}
	for _, id := range slices.Concat(anchorIDs, listCAs(firstASN), listCAs(firstASN+1)) {
		groups = append(groups, []string{id})
	}
	return groups
}

// addCommonRestore returns all but a few groups of nodes to the backup of backupAt, so that a write has about one holder left.
func (g *generator) addCommonRestore(at, backupAt config.Duration) {
	groups := listNodeGroups()
	keptCount := 1 + g.IntN(3)
	for rank, index := range g.Perm(len(groups)) {
		fault := g.drawOutage(at, groups[index])
		if rank >= keptCount {
			fault.Disk, fault.BackupAt = choose(g, DiskRestored, DiskRolledBack), backupAt
			fault.Duration = choose(g, fault.Duration, config.Duration(time.Second))
		}
		g.Steps = append(g.Steps, fault)
	}
}

// addNodeFaults gives some groups of nodes a fault each. About half of the restored ones use the backup of commonBackupAt.
func (g *generator) addNodeFaults(at, commonBackupAt config.Duration) {
	share := choose(g, 0.25, 0.5, 0.8)
	for _, nodes := range listNodeGroups() {
		if !g.drawBool(share) {
			continue
		}
		fault := g.drawOutage(at, nodes)
		fault.Disk = choose(g, "", "", "", DiskWiped, DiskRestored, DiskRolledBack, DiskDataRestored)
		if fault.HasBackup() {
			fault.BackupAt = choose(g, commonBackupAt, g.drawBackupTime(at))
		} else if fault.Disk == "" && strings.HasPrefix(nodes[0], "ca:") && g.drawBool(0.3) {
			fault.Action = ActionPause // A CA that is superseded meanwhile returns with its old state in memory.
		}
		g.Steps = append(g.Steps, fault)
	}
}

func (g *generator) addRepositoryFault(at config.Duration) {
	backupAt := g.drawBackupTime(at)
	fault := g.drawOutage(at, g.drawReplicas(1+g.IntN(ReplicaCount)))
	switch g.IntN(8) {
	case 0: // The disks stay intact.
	case 1:
		fault.Nodes, fault.Disk = g.unreliableReplicas, choose(g, DiskWiped, DiskRestored, DiskRolledBack)
	case 2, 3:
		fault.Nodes, fault.Disk, fault.Duration = g.drawReplicas(ReplicaCount), DiskRolledBack, config.Duration(time.Second)
	default:
		fault.Action, fault.Nodes = ActionRecover, g.drawReplicas(choose(g, 0, 0, 2))
		fault.Disk = choose(g, "", DiskRestored, DiskRestored, DiskRestored)
	}
	if fault.HasBackup() {
		fault.BackupAt = backupAt
	}
	g.Steps = append(g.Steps, fault)
	if fault.HasBackup() && g.drawBool(0.5) {
		g.addCommonRestore(at, backupAt)
	} else if g.drawBool(0.75) {
		g.addNodeFaults(at, backupAt)
	}
}
