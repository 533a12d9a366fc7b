package api

import "slices"

// EmergencyWaves is the set of the waves of emergencies' probes.
type EmergencyWaves map[uint64]bool

// NewEmergencyWaves returns the waves of those probes that have Emergency set.
func NewEmergencyWaves(probes []Probe) EmergencyWaves {
	waves := EmergencyWaves{}
	for _, probe := range probes {
		if probe.Emergency {
			waves[probe.Wave] = true
		}
	}
	return waves
}

// HasNewZeroAnswer reports whether next answers one of the waves with zero routes, and differs from previous in such answers.
func (w EmergencyWaves) HasNewZeroAnswer(previous, next []ProbeAnswer) bool {
	if len(w) == 0 {
		return false
	}
	answers := w.selectZeroAnswers(next)
	return len(answers) > 0 && !slices.Equal(answers, w.selectZeroAnswers(previous))
}

func (w EmergencyWaves) selectZeroAnswers(answers []ProbeAnswer) (selected []ProbeAnswer) {
	for _, answer := range answers {
		if answer.RouteCount == 0 && w[answer.Wave] {
			selected = append(selected, answer)
		}
	}
	return selected
}
