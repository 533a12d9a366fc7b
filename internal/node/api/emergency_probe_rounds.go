package api

import "slices"

// EmergencyProbeRounds is the set of the probe rounds of emergencies' probes.
type EmergencyProbeRounds map[uint64]bool

// NewEmergencyProbeRounds returns the probe rounds of those probes that have Emergency set.
func NewEmergencyProbeRounds(probes []Probe) EmergencyProbeRounds {
	rounds := EmergencyProbeRounds{}
	for _, probe := range probes {
		if probe.Emergency {
			rounds[probe.ProbeRound] = true
		}
	}
	return rounds
}

// HasNewZeroAnswer reports whether next answers one of the probe rounds with zero routes, and differs from previous in such answers.
func (w EmergencyProbeRounds) HasNewZeroAnswer(previous, next []ProbeAnswer) bool {
	if len(w) == 0 {
		return false
	}
	answers := w.selectZeroAnswers(next)
	return len(answers) > 0 && !slices.Equal(answers, w.selectZeroAnswers(previous))
}

func (w EmergencyProbeRounds) selectZeroAnswers(answers []ProbeAnswer) (selected []ProbeAnswer) {
	for _, answer := range answers {
		if answer.RouteCount == 0 && w[answer.ProbeRound] {
			selected = append(selected, answer)
		}
	}
	return selected
}
