package drain

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// outputCheckTimeout is below the 3 s for which a survey waits for an answer.
const outputCheckTimeout = 2 * time.Second

// outputCheck finds out whether the peers that were sent a key would receive its re-signs.
type outputCheck struct{ isDone, isStalled atomic.Bool }

// AnswerCountProbes is AnswerProbes for probes with CountOnly. countRoutes returns the usable received routes under a key.
func (t *Tracker) AnswerCountProbes(ctx context.Context, probes []api.Probe, countRoutes func(model.KeyID) int) []api.ProbeAnswer {
	var answers []api.ProbeAnswer
	checks := map[api.Probe]*outputCheck{}
	for _, probe := range probes {
		check := t.outputChecks[probe]
		if check == nil {
			check = t.startOutputCheck(ctx, probe.Key)
		}
		checks[probe] = check
		if check.isDone.Load() {
			answers = append(answers,
				api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: countRoutes(probe.Key), Quiescent: !check.isStalled.Load()})
		}
	}
	t.outputChecks = checks
	return answers
}

func (t *Tracker) startOutputCheck(ctx context.Context, id model.KeyID) *outputCheck {
	check := &outputCheck{}
	sessions := t.router.ListSessions()
	t.barriers.group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, outputCheckTimeout)
		defer cancel()
		var group sync.WaitGroup
		for _, session := range sessions {
			group.Go(func() {
				if session.HasSentKey(id) && (session.WaitOutputConsumed(ctx) != nil || session.ProbePeer(ctx) != nil) {
					check.isStalled.Store(true)
				}
			})
		}
		group.Wait()
		check.isDone.Store(true)
		notify.Send(t.barriers.progressed)
	})
	return check
}
