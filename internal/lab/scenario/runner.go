package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	// After the end of a run, rollovers and route changes have completionTimeout
	// plus completionCycleCount cycles to finish.
	completionTimeout    = time.Minute
	completionCycleCount = 20
	// cleanupTimeout bounds the undoing of one fault.
	cleanupTimeout = time.Minute
)

var errNotStarted = errors.New("never started")

// runner executes one scenario, with one goroutine per event.
type runner struct {
	lab        *inventory.Inventory
	supervisor *supervisor.Client
	scenario   *Scenario
	reporter   *progress.Reporter
	// id makes fault, block and rollover IDs unique across runs on one lab.
	id        string
	startedAt time.Time

	events     []*eventRun
	eventsByID map[string]*eventRun
	processes  map[*inventory.Node]*processState
	origins    map[*inventory.Node]*originState
	// activeFaultCount counts the faults in effect.
	activeFaultCount atomic.Int32
	// completion outlives the run, for work that must finish after the faults end.
	completion context.Context
}

// eventRun is the execution state of one event.
type eventRun struct {
	*Event
	// prepare, if set, takes a backup or captures a route at prepareAt.
	prepare    func(context.Context) error
	prepareAt  float64
	prepareErr error
	prepared   chan struct{}
	// execute returns when the event is over. Its context ends with the run.
	execute func(context.Context) error
	// reached has a channel per phase, which the event's goroutine closes.
	reached map[string]chan struct{}
	// ended is closed when the event can reach no further phase.
	ended chan struct{}
}

// Run executes s on a started lab. It waits for convergence, applies the
// prepending, runs the events, undoes every fault and waits for convergence
// again. It does not audit. A scenario that does not fit the lab is refused
// with a config.InputError before anything changes. Faults are also undone if
// ctx ends.
func Run(ctx context.Context, lab *inventory.Inventory, s *Scenario, reporter *progress.Reporter) error {
	r, err := newRunner(ctx, lab, s, reporter)
	if err != nil {
		return err
	}
	if err := r.waitForConvergence(ctx); err != nil {
		return err
	}
	if err := r.applyPrepending(ctx); err != nil {
		return err
	}
	supervision, stopSupervision := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return r.superviseRepository(supervision) })
	err = errors.Join(r.runEvents(ctx), r.waitForConvergence(ctx))
	stopSupervision()
	return errors.Join(group.Wait(), err)
}

// RunEvent executes one event and returns when it is over. It does not wait for
// convergence, so it can overlap other faults.
func RunEvent(ctx context.Context, lab *inventory.Inventory, event Event, reporter *progress.Reporter) error {
	r, err := newRunner(ctx, lab, &Scenario{CycleCount: MaxCycleCount, StopWhenIdle: true, Events: []Event{event}}, reporter)
	if err != nil {
		return err
	}
	return r.runEvents(ctx)
}

func newRunner(ctx context.Context, lab *inventory.Inventory, s *Scenario, reporter *progress.Reporter) (*runner, error) {
	r := &runner{
		lab: lab, supervisor: supervisor.NewClient(lab), scenario: s, reporter: reporter, id: rand.Text()[:8],
		eventsByID: map[string]*eventRun{}, processes: map[*inventory.Node]*processState{}, origins: map[*inventory.Node]*originState{},
	}
	if err := errors.Join(s.Validate(), r.checkPrepending()); err != nil {
		return nil, err
	}
	for index := range s.Events {
		e := &eventRun{Event: &s.Events[index], prepared: make(chan struct{}), ended: make(chan struct{}), reached: map[string]chan struct{}{}}
		for _, phase := range allPhases {
			e.reached[phase] = make(chan struct{})
		}
		r.events = append(r.events, e)
		r.eventsByID[e.ID] = e
		if err := r.planEvent(e); err != nil {
			return nil, s.newEventError(e.Event, err)
		}
	}
	return r, r.supervisor.CheckRunning(ctx)
}

// planEvent resolves the nodes of e and sets its functions.
func (r *runner) planEvent(e *eventRun) error {
	switch e.Type {
	case TypeScheduledRollover, TypeEmergencyRollover:
		return r.planRollover(e)
	case TypeFederationEmergency:
		return r.planOrder(e)
	case TypeRouteChurn:
		return r.planChurn(e)
	case TypeCacheStaleness:
		return r.planStaleness(e)
	case TypePartition:
		return r.planPartition(e)
	case TypeCrash, TypePause:
		return r.planProcessFault(e)
	default:
		return r.planInjection(e)
	}
}

func (r *runner) waitForConvergence(ctx context.Context) error {
	step := r.reporter.Start("Waiting for convergence", 0)
	defer step.Abort()
	if _, err := r.supervisor.WaitForConvergence(ctx); err != nil {
		return err
	}
	step.Done()
	return nil
}

func (r *runner) runEvents(ctx context.Context) error {
	r.startedAt = time.Now()
	completion, cancelCompletion := context.WithDeadline(ctx, r.getTime(r.scenario.CycleCount+completionCycleCount).Add(completionTimeout))
	defer cancelCompletion()
	r.completion = completion
	ctx, cancel := context.WithDeadline(ctx, r.getTime(r.scenario.CycleCount))
	defer cancel()

	stopSampling := r.startStatusSampling(ctx)
	var tasks sync.WaitGroup
	errs := make([]error, len(r.events))
	for index, e := range r.events {
		if e.prepare != nil {
			tasks.Go(func() {
				defer close(e.prepared)
				e.prepareErr = sleepUntil(ctx, r.getTime(e.prepareAt))
				if e.prepareErr == nil {
					e.prepareErr = e.prepare(ctx)
				}
			})
		}
		tasks.Go(func() {
			if err := r.runEvent(ctx, e); err != nil {
				errs[index] = fmt.Errorf("event %q (%s): %w", e.ID, e.Type, err)
				r.reportProgress(e, "failed: "+err.Error())
			}
		})
	}
	tasks.Wait()
	if !r.scenario.StopWhenIdle {
		<-ctx.Done()
	}
	return errors.Join(append(errs, stopSampling())...)
}

func (r *runner) runEvent(ctx context.Context, e *eventRun) error {
	defer close(e.ended)
	if err := r.waitForStart(ctx, e); err != nil {
		return fmt.Errorf("%w: %w", errNotStarted, err)
	}
	if err := e.execute(ctx); err != nil {
		if !e.hasReached(PhaseStarted) {
			return fmt.Errorf("%w: %w", errNotStarted, err)
		}
		return err
	}
	r.markPhase(e, PhaseFinished)
	return nil
}

func (r *runner) waitForStart(ctx context.Context, e *eventRun) error {
	if e.After != nil {
		other := r.eventsByID[e.After.Event]
		select {
		case <-other.reached[e.After.Phase]:
		case <-other.ended:
		case <-ctx.Done():
		}
		if isMet := other.hasReached(e.After.Phase) || e.After.OrFinished && other.hasReached(PhaseFinished); !isMet {
			return fmt.Errorf("event %q did not reach %s during the run", e.After.Event, e.After.Phase)
		}
		if r.sleepCycles(ctx, e.After.Delay) != nil {
			return errors.New("the run ended during after.delay")
		}
	}
	if sleepUntil(ctx, r.getTime(e.At)) != nil {
		return fmt.Errorf("the run ended before cycle %v", e.At)
	}
	// A backup or capture precedes the events of the same instant, unless it is
	// held up by a node that is down.
	for _, other := range r.events {
		if other.prepare != nil && other.prepareAt == e.At {
			select {
			case <-other.prepared:
			case <-time.After(time.Until(r.getTime(e.At).Add(time.Second))):
			}
		}
	}
	if e.prepare != nil {
		<-e.prepared
		return e.prepareErr
	}
	return nil
}

func (e *eventRun) hasReached(phase string) bool {
	select {
	case <-e.reached[phase]:
		return true
	default:
		return false
	}
}

// markPhase must be called from the goroutine of e.
func (r *runner) markPhase(e *eventRun, phase string) {
	if !e.hasReached(phase) {
		close(e.reached[phase])
		r.reportProgress(e, phase)
	}
}

func (r *runner) reportProgress(e *eventRun, text string) {
	r.reporter.Printf("cycle %.2f: %s %q %s", float64(time.Since(r.startedAt))/float64(r.lab.Cycle), e.Type, e.ID, text)
}

func (r *runner) getUniqueID(e *eventRun) string { return e.ID + "@" + r.id }
