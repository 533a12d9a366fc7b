package router

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/drain"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// probeResponder turns the answers of a drain.Tracker into reports. The goroutine of answerProbes owns it.
type probeResponder struct {
	router   *router
	tracker  *drain.Tracker
	progress drain.Progress
	// probes holds the members of emergencyProbes and scheduledProbes.
	probes, emergencyProbes, scheduledProbes []api.Probe
	// These are the answers of the latest report. They are immutable.
	emergencyAnswers, scheduledAnswers, countAnswers []api.ProbeAnswer
	// slowestProbe is the drain.FindSlowestProbe of the last pass, whose pause ends at pauseEnd, a value of clock.Now.
	slowestProbe *api.Probe
	pauseEnd     time.Duration
}

// answerProbes reports a changed verdict at once, and changed counts at the progress interval. During the pause that follows each
// pass over all probes, it answers only those of emergencies. That pause ends early once the router may have passed them all.
func (r *router) answerProbes(ctx context.Context) error {
	probed := &probedRouter{router: r, startedAt: clock.Now(), drainedKeys: map[model.KeyID]drainedKey{}}
	p := &probeResponder{router: r, tracker: drain.NewTracker(probed, r.cycle, r.signals.drain)}
	defer p.tracker.WaitForBarriers()
	var progressTimer, pauseTimer <-chan time.Time
	var isPassDue, isProgressDue bool
	for {
		drainSignal := r.signals.drain
		if pauseTimer != nil && len(p.emergencyProbes) == 0 {
			drainSignal = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.viewClient.ProbesChanged():
			p.setProbes(r.viewClient.Probes())
			isPassDue = true
		case <-drainSignal:
			isPassDue = true
		case <-pauseTimer:
			pauseTimer = nil
		case <-progressTimer:
			isProgressDue = true
			progressTimer = nil
		}
		if pauseTimer != nil {
			p.answerEmergencies(ctx)
			continue
		}
		if !isPassDue && !isProgressDue || p.isIdle() {
			isPassDue, isProgressDue = false, false
			continue
		}
		pause, checkInterval := drain.ComputePause(len(p.scheduledProbes), r.cycle)
		if checkInterval > 0 && clock.Now() < p.pauseEnd && p.isSlowestProbePending(ctx) {
			p.answerEmergencies(ctx)
		} else {
			p.answerAll(ctx, isProgressDue)
			isPassDue, isProgressDue, p.pauseEnd = false, false, clock.Now()+pause
			if progressTimer == nil {
				progressTimer = time.After(r.cycle.DrainProgressInterval())
			}
		}
		if checkInterval > 0 {
			pauseTimer = time.After(checkInterval)
		}
	}
}

func (p *probeResponder) isSlowestProbePending(ctx context.Context) bool {
	if p.slowestProbe == nil {
		return false
	}
	if _, isCurrent := slices.BinarySearchFunc(p.scheduledProbes, *p.slowestProbe, rtr.CompareProbes); !isCurrent {
		return false
	}
	answers := p.tracker.AnswerProbes(ctx, []api.Probe{*p.slowestProbe}, time.Now())
	return len(answers) == 0 || answers[0].RouteCount > 0
}

func (p *probeResponder) setProbes(probes []api.Probe) {
	p.probes = probes
	p.emergencyProbes, p.scheduledProbes = drain.SplitProbes(probes)
	p.router.orderResigns(probes)
	// The end of a probe round needs no report of its own, so each probe round costs one.
	p.emergencyAnswers = selectCurrentAnswers(p.emergencyAnswers, probes)
	p.scheduledAnswers = selectCurrentAnswers(p.scheduledAnswers, probes)
	p.countAnswers = selectCurrentAnswers(p.countAnswers, p.router.viewClient.ListCountProbes())
	p.router.report.setAnswers(p.listAnswers())
}

// selectCurrentAnswers returns the answers to probes, in the order of rtr.CompareProbes that both have. It does not modify answers.
func selectCurrentAnswers(answers []api.ProbeAnswer, probes []api.Probe) (current []api.ProbeAnswer) {
	current = answers[:0:0]
	for index := range answers {
		answer := &answers[index]
		for len(probes) > 0 && cmp.Or(probes[0].Key.Compare(answer.Key), cmp.Compare(probes[0].ProbeRound, answer.ProbeRound)) < 0 {
			probes = probes[1:]
		}
		switch {
		case len(probes) == 0 || probes[0].ProbeRound != answer.ProbeRound || probes[0].Key != answer.Key:
		case len(current) == index:
			current = answers[: index+1 : index+1]
		default:
			current = append(slices.Grow(current, len(answers)-index), *answer)
		}
	}
	return current
}

func (p *probeResponder) listAnswers() []api.ProbeAnswer {
	if len(p.emergencyAnswers)+len(p.countAnswers) == 0 {
		return p.scheduledAnswers
	}
	return slices.Concat(p.scheduledAnswers, p.countAnswers, p.emergencyAnswers)
}

func (p *probeResponder) isIdle() bool {
	probeCount := len(p.probes) + len(p.router.viewClient.ListCountProbes())
	return probeCount+len(p.emergencyAnswers)+len(p.scheduledAnswers)+len(p.countAnswers) == 0 && p.tracker.IsIdle()
}

func (p *probeResponder) answerEmergencies(ctx context.Context) {
	if len(p.emergencyProbes) == 0 {
		return
	}
	answers := p.tracker.AnswerProbes(ctx, p.emergencyProbes, time.Now())
	if !drain.HaveSameVerdicts(answers, p.emergencyAnswers) {
		p.emergencyAnswers = answers
		p.reportAnswers()
	}
}

func (p *probeResponder) answerAll(ctx context.Context, isProgressDue bool) {
	r := p.router
	var emergencyAnswers []api.ProbeAnswer
	if len(p.emergencyProbes) > 0 {
		emergencyAnswers = p.tracker.AnswerProbes(ctx, p.emergencyProbes, time.Now())
	}
	answers := p.tracker.AnswerProbes(ctx, p.scheduledProbes, time.Now())
	p.slowestProbe = drain.FindSlowestProbe(p.scheduledProbes, answers)
	p.progress.SampleAnswers(p.probes, append(slices.Clip(answers), emergencyAnswers...), time.Now())
	countAnswers := p.tracker.AnswerCountProbes(ctx, r.viewClient.ListCountProbes(), r.countUsableRoutes)
	areSame, hasProgressed := drain.HaveSameVerdicts, false
	if isProgressDue {
		previous := describeProgress(&p.progress)
		p.progress.SampleOutput(r.listOutputs(), p.probes)
		areSame, hasProgressed = slices.Equal, !reflect.DeepEqual(describeProgress(&p.progress), previous)
	}
	if hasProgressed || !areSame(emergencyAnswers, p.emergencyAnswers) || !areSame(answers, p.scheduledAnswers) ||
		!areSame(countAnswers, p.countAnswers) {
		p.emergencyAnswers, p.scheduledAnswers, p.countAnswers = emergencyAnswers, answers, countAnswers
		p.reportAnswers()
	}
}

func (p *probeResponder) reportAnswers() {
	p.router.updateReport(func(report *api.RouterReport) {
		report.Answers, report.Details = p.listAnswers(), describeProgress(&p.progress)
	})
}
