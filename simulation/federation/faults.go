package federation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	labscenario "pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/virtual"
)

// phases lists a rollover's phases in order.
var phases = []string{
	api.PhaseQueued, api.PhasePublish, api.PhaseStage, api.PhaseSwitch, api.PhaseDrain, api.PhaseRevoke, api.PhasePurge, api.PhaseDone,
}

type backups map[*node]backup

func (f *federation) runStep(id string, step scenario.Step) (err error) {
	var nodes []*node
	for _, nodeID := range step.Nodes {
		if nodes = append(nodes, f.nodes[nodeID]); f.nodes[nodeID] == nil {
			return fmt.Errorf("%s: the lab has no node %q", id, nodeID)
		}
	}
	router := f.nodes["router:"+step.Router]
	if router == nil && (step.Router != "" || step.Phase != "") || router != nil && !router.Signing {
		return fmt.Errorf("%s: the lab has no signing router %q", id, step.Router)
	}
	copies := backups{}
	if step.HasBackup() {
		time.Sleep(step.BackupAt.Duration())
		for _, n := range append(f.listNodes(identity.RoleRepo), nodes...) {
			if copies[n], err = n.takeBackup(); err != nil {
				return err
			}
		}
	}
	startAt := f.startedAt.Add(step.At.Duration())
	if step.Phase != "" {
		startAt = f.findScheduledRollover(router, startAt)
	}
	time.Sleep(time.Until(startAt.Add(-f.cycle / 2)))
	f.activeStepCount++
	defer func() { time.AfterFunc(f.cycle, func() { f.activeStepCount-- }) }()
	time.Sleep(time.Until(startAt))
	if step.Phase != "" {
		f.waitForPhase(router, step.Phase)
	}
	f.logf("START %s %s", id, step)
	defer f.logf("END %s", id)
	if slices.Contains(scenario.FaultActions, step.Action) {
		for _, n := range nodes {
			n.faultCount++
			defer func() { n.faultCount, n.changedAt = n.faultCount-1, time.Now() }()
		}
	}
	record := inventory.FaultRecord{ID: id, Nodes: step.Nodes, Scope: step.Scope, Disk: step.Disk}
	switch step.Action {
	case scenario.ActionStop, scenario.ActionCrash, scenario.ActionPowerLoss:
		record.Type = labscenario.TypeCrash
		return f.recordFault(record, func() error { return f.keepDown(step, nodes, copies) })
	case scenario.ActionPause:
		record.Type = labscenario.TypePause
		return f.recordFault(record, func() error { return pauseNodes(nodes, func() { time.Sleep(step.Duration.Duration()) }) })
	case scenario.ActionClock:
		// The audit must not count on a node with a wrong clock either.
		record.Type = labscenario.TypePause
		return f.recordFault(record, func() error { return shiftClocks(step, nodes) })
	case scenario.ActionPartition, scenario.ActionThrottle:
		record.Type = labscenario.TypePartition
		if step.Scope == scenario.ScopeBGP || step.Scope == scenario.ScopeActivation {
			record.Scope = scenario.ScopeAll // The audit has no narrower scope for these.
		}
		return f.recordFault(record, func() error { return f.impairNetwork(step, nodes) })
	case scenario.ActionRecover:
		return f.recoverRepository(id, step, copies)
	}
	return f.runOperatorStep(step, router, nodes)
}

// findScheduledRollover returns when the schedule next rolls the key of router after earliest, or earliest if not during the run.
func (f *federation) findScheduledRollover(router *node, earliest time.Time) time.Time {
	end := f.startedAt.Add(f.scenario.MinDuration.Duration())
	for time.Sleep(time.Until(earliest.Add(-f.cycle))); time.Now().Before(end); time.Sleep(f.cycle / 2) {
		if status, err := f.fetchRolloverStatus(router); err == nil && status.DueAt.Before(end) {
			return status.DueAt
		} else if err == nil {
			break
		}
	}
	return earliest
}

// waitForPhase returns when a rollover of router is in phase or a later one, or after three cycles.
func (f *federation) waitForPhase(router *node, phase string) {
	for startedAt := time.Now(); time.Since(startedAt) < 3*f.cycle; time.Sleep(time.Since(startedAt) / 20) {
		switch status, err := f.fetchRolloverStatus(router); {
		case err != nil:
			time.Sleep(time.Second)
		case status.Current != nil && slices.Index(phases, status.Current.Phase) >= slices.Index(phases, phase),
			status.Last != nil && status.Last.FinishedAt.After(startedAt):
			return
		}
	}
}

// pauseWhenIdle pauses all nodes while no step is active.
func (f *federation) pauseWhenIdle() {
	record := inventory.FaultRecord{Type: labscenario.TypePause}
	var nodes []*node
	for _, description := range f.lab.Nodes {
		nodes, record.Nodes = append(nodes, f.nodes[description.ID]), append(record.Nodes, description.ID)
	}
	waitUntil := func(isIdle bool) {
		for f.activeStepCount == 0 != isIdle {
			time.Sleep(f.cycle / 20)
		}
	}
	for {
		waitUntil(true)
		record.ID = fmt.Sprint("idle at ", time.Since(f.startedAt))
		if err := f.recordFault(record, func() error { return pauseNodes(nodes, func() { waitUntil(false) }) }); err != nil {
			f.addFinding("simulator_error", "%v", err)
		}
	}
}

func (f *federation) fetchRolloverStatus(router *node) (api.RolloverStatus, error) {
	var statuses []api.RolloverStatus
	_, err := f.fetchFromActiveCA(router.ASN, api.PathRollovers, &statuses)
	for _, status := range statuses {
		if status.Router == router.Name {
			return status, nil
		}
	}
	return api.RolloverStatus{}, cmp.Or(err, fmt.Errorf("the CA does not list %s", router.Name))
}

func (f *federation) keepDown(step scenario.Step, nodes []*node, copies backups) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return errors.Join(n.stopNode(step.Action), n.replaceDisk(step.Disk, copies[n])) })
	}
	err := group.Wait()
	if step.Disk != "" && step.CountReplicas() > 0 {
		f.loseWrites(replicaMajority, f.listNodes(identity.RoleRepo)...)
	}
	time.Sleep(step.Duration.Duration())
	for _, n := range nodes {
		f.releaseNode(n)
	}
	return err
}

// pauseNodes keeps the nodes paused during wait.
func pauseNodes(nodes []*node, wait func()) error {
	for _, n := range nodes {
		if n.pauseCount++; n.process != nil {
			n.process.Pause()
		}
	}
	wait()
	for _, n := range nodes {
		if n.pauseCount--; n.isRunning() {
			n.process.Resume()
		}
	}
	return nil
}

func shiftClocks(step scenario.Step, nodes []*node) error {
	offset := time.Duration(step.OffsetSeconds) * time.Second
	for _, n := range nodes {
		n.machine.WallClockOffset += offset
		defer func() { n.machine.WallClockOffset -= offset }()
	}
	time.Sleep(step.Duration.Duration())
	return nil
}

func (f *federation) impairNetwork(step scenario.Step, nodes []*node) error {
	var isolated []*inventory.Node
	for _, n := range nodes {
		isolated = append(isolated, n.Node)
	}
	isCut := map[string]bool{}
	kind := map[string]inventory.ConnectionKind{
		scenario.ScopeCacheRouter: inventory.KindRTR, scenario.ScopeBGP: inventory.KindBGP, scenario.ScopeActivation: inventory.KindActivation,
	}[step.Scope]
	for _, connection := range labscenario.ListCutConnections(f.lab, labscenario.ScopeAll, isolated...) {
		isCut[connection.Listen] = kind == "" || connection.Kind == kind
	}
	defer f.world.AddImpairment(&virtual.Impairment{BytesPerSecond: step.BytesPerSecond, MatchesFlow: func(flow virtual.Flow) bool {
		return isCut[flow.DialledAddress] &&
			(step.Direction == "" || slices.Contains(step.Nodes, flow.Sender.Name) == (step.Direction == scenario.DirectionOutbound))
	}})()
	time.Sleep(step.Duration.Duration())
	return nil
}

// recoverRepository follows docs/recovery.md: it stops the replicas, and recovers from the longest log.
// If sourceNames are given, it selects among those replicas.
func (f *federation) recoverRepository(id string, step scenario.Step, copies backups, sourceNames ...string) error {
	f.recoveryMutex.Lock()
	defer f.recoveryMutex.Unlock()
	record := inventory.FaultRecord{ID: id, Type: labscenario.TypeCrash}
	var present, absent []*node
	var absentNames []string
	for _, n := range f.listNodes(identity.RoleRepo) {
		if record.Nodes = append(record.Nodes, n.ID); slices.Contains(step.Nodes, n.ID) {
			absent, absentNames = append(absent, n), append(absentNames, n.Name)
		} else {
			present = append(present, n)
		}
	}
	return f.recordFault(record, func() error {
		var group errgroup.Group
		if len(absent) > 0 {
			group.Go(func() error {
				return f.keepDown(scenario.Step{Action: scenario.ActionCrash, Duration: step.Duration}, absent, nil)
			})
		}
		var err error
		for _, n := range present {
			err = errors.Join(err, n.stopNode(scenario.ActionCrash), n.replaceDisk(step.Disk, copies[n]))
		}
		source := f.findLongestLog(slices.DeleteFunc(slices.Clone(present), func(n *node) bool {
			return len(sourceNames) > 0 && !slices.Contains(sourceNames, n.Name)
		}))
		f.loseWrites(1, source)
		arguments := []string{"repo", "recover", "--config", f.lab.ResolvePath(source.ConfigFile)}
		if len(absent) > 0 {
			arguments = append(arguments, "--without", strings.Join(absentNames, ","))
		}
		_ = f.runCommand(time.Hour, nil, arguments...) // The log has the reason for a refusal.
		err = errors.Join(err, source.machine.FlushDisk())
		for _, n := range present {
			f.releaseNode(n)
		}
		time.Sleep(time.Minute) // The new epoch serves after 30 seconds.
		return errors.Join(err, group.Wait())
	})
}

func (f *federation) findLongestLog(replicas []*node) *node {
	positions := map[*node][]uint64{}
	for _, n := range replicas {
		var statuses []api.RepoStatus
		if f.runCommand(time.Hour, &statuses, "repo", "status", "--config", f.lab.ResolvePath(n.ConfigFile)) == nil && len(statuses) > 0 {
			positions[n] = []uint64{statuses[0].Epoch, statuses[0].LastLogTerm, statuses[0].LastLogIndex}
		}
	}
	return slices.MaxFunc(replicas, func(a, b *node) int { return slices.Compare(positions[a], positions[b]) })
}
