package drain

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// minMeasuredRouteCount is the size from which a drain's duration depends on its routes more than on fixed delays.
const minMeasuredRouteCount = 10_000

// Output is the sending state of one session.
type Output struct {
	// Session identifies the session, and Peer names it.
	Session Session
	Peer    string
	// QueuedCount counts the prefixes that are yet to be written, and SentCount those that the session has sent.
	QueuedCount int
	SentCount   uint64
}

// Progress measures what a drain's route counts do not show. The zero value is ready for use.
type Progress struct {
	// These have the meanings of the fields of api.RouterDetails.
	SentCount       uint64
	Slowest         Output
	RoutesPerSecond int

	backlogs map[Session]Output
	peaks    map[model.KeyID]peak
}

type peak struct {
	routeCount int
	reachedAt  time.Time
}

// SampleOutput counts what each session has sent of its previous backlog. Changes that are sent as
// they arrive do not count, so they cannot hide a stalled session.
func (p *Progress) SampleOutput(outputs []Output, probes []api.Probe) {
	previous := p.backlogs
	p.backlogs = map[Session]Output{}
	p.Slowest = Output{}
	for _, output := range outputs {
		if earlier, found := previous[output.Session]; found {
			p.SentCount += min(output.SentCount-earlier.SentCount, uint64(earlier.QueuedCount))
		}
		if output.QueuedCount > 0 && hasSentAnyKey(output.Session, probes) {
			p.backlogs[output.Session] = output
			if output.QueuedCount > p.Slowest.QueuedCount {
				p.Slowest = output
			}
		}
	}
}

func hasSentAnyKey(session Session, probes []api.Probe) bool {
	return slices.ContainsFunc(probes, func(probe api.Probe) bool { return session.HasSentKey(probe.Key) })
}

// SampleAnswers keeps the best rate of any drain, since a slower one has waited for another router.
func (p *Progress) SampleAnswers(probes []api.Probe, answers []api.ProbeAnswer, now time.Time) {
	peaks := map[model.KeyID]peak{}
	for index := 0; index < len(probes) && len(peaks) < len(p.peaks); index++ {
		if highest, isKnown := p.peaks[probes[index].Key]; isKnown {
			peaks[probes[index].Key] = highest
		}
	}
	for _, answer := range answers {
		switch highest := peaks[answer.Key]; {
		case answer.RouteCount > highest.routeCount && answer.RouteCount >= minMeasuredRouteCount:
			peaks[answer.Key] = peak{answer.RouteCount, now}
		case answer.RouteCount == 0 && highest.routeCount > 0 && now.After(highest.reachedAt):
			p.RoutesPerSecond = max(p.RoutesPerSecond, int(float64(highest.routeCount)/now.Sub(highest.reachedAt).Seconds()))
		}
	}
	p.peaks = peaks
}
