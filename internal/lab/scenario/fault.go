package scenario

import (
	"context"
	"errors"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// fault describes how an event changes the lab.
type fault struct {
	nodes []*inventory.Node
	// undo runs even if apply has failed, and after an interrupt.
	apply, undo func(context.Context) error
	// maintain, if set, runs while the fault is in effect.
	maintain func(context.Context) error
}

// runFault keeps f in effect for the duration of e or until ctx ends, between a
// start and an end record in the fault log.
func (r *runner) runFault(ctx context.Context, e *eventRun, f fault) error {
	record := inventory.FaultRecord{
		ID: r.getUniqueID(e), Type: e.Type, Scope: e.Scope, Disk: e.Disk,
		Sender: e.Sender, Receiver: e.Receiver, Prefix: e.Prefix, Mutation: e.Mutation, Expected: e.Expected,
	}
	for _, node := range f.nodes {
		record.Nodes = append(record.Nodes, node.ID)
	}
	return r.recordFault(record, func() error {
		err := f.apply(ctx)
		if err == nil {
			r.markPhase(e, PhaseStarted)
			err = r.maintainFault(ctx, e, f)
		}
		cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		return errors.Join(err, f.undo(cleanup))
	})
}

func (r *runner) maintainFault(ctx context.Context, e *eventRun, f fault) error {
	if e.Duration != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.convertCycles(*e.Duration))
		defer cancel()
	}
	if f.maintain != nil {
		return f.maintain(ctx)
	}
	<-ctx.Done()
	return nil
}

func (r *runner) recordFault(record inventory.FaultRecord, run func() error) error {
	record.Phase = inventory.FaultStart
	if err := r.lab.AppendFault(record); err != nil {
		return err
	}
	r.activeFaultCount.Add(1)
	defer r.activeFaultCount.Add(-1)
	err := run()
	record.Phase = inventory.FaultEnd
	record.Time = time.Now()
	return errors.Join(err, r.lab.AppendFault(record))
}
