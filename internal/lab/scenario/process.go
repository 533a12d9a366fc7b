package scenario

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// processState counts the faults in effect on one node, which may overlap. The
// node runs again when the last one ends.
type processState struct {
	mutex        sync.Mutex
	countsByType map[string]int
}

// forEachNode calls visit concurrently and returns the first error.
func forEachNode(nodes []*inventory.Node, visit func(*inventory.Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return visit(node) })
	}
	return group.Wait()
}

func (r *runner) planProcessFault(e *eventRun) error {
	affected, err := r.lab.SelectNodes(e.Node)
	nodes := slices.DeleteFunc(slices.Clone(affected), func(node *inventory.Node) bool { return node.HostedBy != "" })
	for _, node := range nodes {
		r.processes[node] = &processState{countsByType: map[string]int{}}
	}
	if e.Type == TypeCrash && e.Disk == DiskRestored {
		e.prepareAt = e.BackupAt
		e.prepare = func(ctx context.Context) error { return r.supervisor.BackUpData(ctx, r.getUniqueID(e), nodes...) }
	}
	changeCounts := func(delta int) func(context.Context) error {
		return func(ctx context.Context) error {
			// A cancelled request could take effect after the one that undoes it.
			ctx = context.WithoutCancel(ctx)
			return forEachNode(nodes, func(node *inventory.Node) error { return r.changeFaultCount(ctx, e, node, delta) })
		}
	}
	e.execute = func(ctx context.Context) error {
		err := r.runFault(ctx, e, fault{nodes: affected, apply: changeCounts(1), undo: changeCounts(-1)})
		if e.Type == TypeCrash {
			err = errors.Join(err, forEachNode(nodes, r.repeatOriginations))
		}
		return err
	}
	return err
}

// changeFaultCount starts (delta 1) or ends (delta -1) the fault e on node.
func (r *runner) changeFaultCount(ctx context.Context, e *eventRun, node *inventory.Node, delta int) error {
	state := r.processes[node]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.countsByType[e.Type] += delta
	switch {
	case e.Type == TypeCrash && delta > 0:
		return r.crashNode(ctx, e, node)
	case state.countsByType[TypeCrash] > 0:
		return nil
	case e.Type == TypeCrash:
		if err := r.supervisor.StartNodes(ctx, node); err != nil {
			return err
		}
	}
	if state.countsByType[TypePause] > 0 {
		return r.supervisor.PauseNodes(ctx, node)
	}
	return r.supervisor.ResumeNodes(ctx, node)
}

func (r *runner) crashNode(ctx context.Context, e *eventRun, node *inventory.Node) error {
	if err := r.supervisor.KillNodes(ctx, node); err != nil {
		return err
	}
	switch e.Disk {
	case DiskWiped:
		return r.supervisor.WipeData(ctx, node)
	case DiskRestored:
		return r.supervisor.RestoreData(ctx, r.getUniqueID(e), node)
	}
	return nil
}
