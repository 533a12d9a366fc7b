package router

import (
	"context"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/drain"
)

// probeResponder turns the answers of a drain.Tracker into reports. The goroutine of answerProbes owns it.
type probeResponder struct {
	router   *router
	tracker  *drain.Tracker
	progress drain.Progress
	// probes holds the members of emergencyProbes and scheduledProbes.
	probes, emergencyProbes, scheduledProbes []api.Probe
	// emergencyAnswers and otherAnswers are those of the latest report.
	emergencyAnswers, otherAnswers []api.ProbeAnswer
}

// answerProbes reports a changed verdict at once, and changed counts at the progress interval. During the
// pause that follows each pass over all probes, it answers only those of emergencies.
func (r *router) answerProbes(ctx context.Context) error {
	p := &probeResponder{router: r, tracker: drain.NewTracker(probedRouter{r, clock.Now()}, r.cycle, r.signals.drain)}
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
		if (isPassDue || isProgressDue) && !p.isIdle() {
			p.answerAll(ctx, isProgressDue)
			if pause := drain.ComputePause(len(p.scheduledProbes), r.cycle); pause > 0 {
				pauseTimer = time.After(pause)
			}
			if progressTimer == nil {
				progressTimer = time.After(r.cycle.DrainProgressInterval())
			}
		}
		isPassDue = false
		isProgressDue = false
	}
}

func (p *probeResponder) setProbes(probes []api.Probe) {
	p.probes = probes
	p.emergencyProbes, p.scheduledProbes = drain.SplitProbes(probes)
	p.router.orderResigns(probes)
	// The end of a probe round needs no report of its own, so each probe round costs one.
	rounds := map[uint64]bool{}
	for _, probe := range slices.Concat(probes, p.router.viewClient.ListCountProbes()) {
		rounds[probe.ProbeRound] = true
	}
	hasEnded := func(answer api.ProbeAnswer) bool { return !rounds[answer.ProbeRound] }
	p.emergencyAnswers = slices.DeleteFunc(slices.Clone(p.emergencyAnswers), hasEnded)
	p.otherAnswers = slices.DeleteFunc(slices.Clone(p.otherAnswers), hasEnded)
	p.router.report.setAnswers(slices.Concat(p.otherAnswers, p.emergencyAnswers))
}

func (p *probeResponder) isIdle() bool {
	probeCount := len(p.probes) + len(p.router.viewClient.ListCountProbes())
	return probeCount+len(p.emergencyAnswers)+len(p.otherAnswers) == 0 && p.tracker.IsIdle()
}

func (p *probeResponder) answerEmergencies(ctx context.Context) {
	if len(p.emergencyProbes) == 0 {
		return
	}
	answers := p.tracker.AnswerProbes(ctx, p.emergencyProbes, time.Now())
	if !drain.HaveSameVerdicts(answers, p.emergencyAnswers) {
		p.reportAnswers(answers, p.otherAnswers)
	}
}

func (p *probeResponder) answerAll(ctx context.Context, isProgressDue bool) {
	r := p.router
	var emergencyAnswers []api.ProbeAnswer
	if len(p.emergencyProbes) > 0 {
		emergencyAnswers = p.tracker.AnswerProbes(ctx, p.emergencyProbes, time.Now())
	}
	answers := p.tracker.AnswerProbes(ctx, p.scheduledProbes, time.Now())
	p.progress.SampleAnswers(p.probes, append(slices.Clip(answers), emergencyAnswers...), time.Now())
	answers = append(answers, p.tracker.AnswerCountProbes(ctx, r.viewClient.ListCountProbes(), r.countUsableRoutes)...)
	hasProgressed := false
	if isProgressDue {
		previous := describeProgress(&p.progress)
		p.progress.SampleOutput(r.listOutputs(), p.probes)
		hasProgressed = !slices.Equal(emergencyAnswers, p.emergencyAnswers) || !slices.Equal(answers, p.otherAnswers) ||
			!reflect.DeepEqual(describeProgress(&p.progress), previous)
	}
	if hasProgressed || !drain.HaveSameVerdicts(emergencyAnswers, p.emergencyAnswers) || !drain.HaveSameVerdicts(answers, p.otherAnswers) {
		p.reportAnswers(emergencyAnswers, answers)
	}
}

func (p *probeResponder) reportAnswers(emergencyAnswers, otherAnswers []api.ProbeAnswer) {
	p.emergencyAnswers = emergencyAnswers
	p.otherAnswers = otherAnswers
	p.router.updateReport(func(report *api.RouterReport) {
		report.Answers = append(slices.Clip(otherAnswers), emergencyAnswers...)
		report.Details = describeProgress(&p.progress)
	})
}
