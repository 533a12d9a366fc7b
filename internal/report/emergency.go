package report

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Emergencies end expeditedBurstCount pauses between exchanges early, and then one per expeditedInterval.
// Any member can declare an emergency, so this bounds the load that it can add.
const (
	expeditedBurstCount = 32
	expeditedInterval   = 250 * time.Millisecond
)

// emergencyState is what the gates of emergencies wait for.
type emergencyState struct {
	rounds api.EmergencyProbeRounds
	// purgePositions is sorted, and has at most one position for each network.
	purgePositions []model.Position
}

// hasAdditionsTo reports whether s waits for anything that previous does not.
func (s emergencyState) hasAdditionsTo(previous emergencyState) bool {
	for round := range s.rounds {
		if !previous.rounds[round] {
			return true
		}
	}
	return slices.ContainsFunc(s.purgePositions, func(position model.Position) bool {
		_, isKnown := slices.BinarySearchFunc(previous.purgePositions, position, model.Position.Compare)
		return !isKnown
	})
}

// isAdvancedBy reports whether the change of a router's report from previous to next can open an emergency's gate.
func (s emergencyState) isAdvancedBy(previous, next *api.RouterReport) bool {
	return s.rounds.HasNewZeroAnswer(previous.Answers, next.Answers) ||
		slices.ContainsFunc(s.purgePositions, func(position model.Position) bool {
			return previous.Position.Compare(position) < 0 && next.Position.Compare(position) >= 0
		})
}

// emergencySignal ends the pauses of the caches' long-polls when an emergency starts to wait for something.
type emergencySignal struct {
	state   emergencyState
	limiter *rate.Limiter
	// version is that of the probes at the latest signal. signalled closes at the next one.
	version   probeVersion
	signalled chan struct{}
}

func newEmergencySignal() emergencySignal {
	return emergencySignal{limiter: rate.NewLimiter(rate.Every(expeditedInterval), expeditedBurstCount), signalled: make(chan struct{})}
}

func (s *emergencySignal) updateState(next emergencyState, version probeVersion) {
	if next.hasAdditionsTo(s.state) && s.limiter.Allow() {
		s.version = version
		s.endPauses()
	}
	s.state = next
}

func (s *emergencySignal) endPauses() {
	close(s.signalled)
	s.signalled = make(chan struct{})
}

// isKnownAt reports whether a cache with the probes of version known has received the latest signal.
func (s *emergencySignal) isKnownAt(known probeVersion) bool {
	return known.Generation != s.version.Generation || known.Number >= s.version.Number
}

// setPurgePosition stores the latest position for which an emergency of network asn waits in gates.
// Only a new position changes the version, because the end of a purge needs no action by a cache.
func (a *Aggregator) setPurgePosition(asn uint32, gates []api.GateQuery) {
	var latest model.Position
	for _, gate := range gates {
		if gate.Emergency && gate.Position.Compare(latest) > 0 {
			latest = gate.Position
		}
	}
	switch latest {
	case model.Position{}:
		delete(a.purgePositions, asn)
	case a.purgePositions[asn]:
	default:
		a.purgePositions[asn] = latest
		a.probeVersion++
	}
}

func (a *Aggregator) listAwaitedPositions() []model.Position {
	return slices.SortedFunc(maps.Values(a.purgePositions), model.Position.Compare)
}
