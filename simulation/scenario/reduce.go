package scenario

import "slices"

// simplifications each remove one feature of a step.
var simplifications = []func(*Step){
	func(s *Step) { s.Disk, s.BackupAt = "", 0 },
	func(s *Step) { s.Direction = "" },
	func(s *Step) {
		if s.Phase != "" {
			s.Phase, s.Router = "", ""
		}
	},
	func(s *Step) {
		if s.Action == ActionPowerLoss {
			s.Action = ActionCrash
		}
	},
}

// Reduce returns a scenario for which fails is still true, and from which no single step can be removed.
func Reduce(s Scenario, fails func(Scenario) bool) Scenario {
	trySteps := func(steps []Step) bool {
		candidate := s
		candidate.Steps = steps
		if candidate.Format() == s.Format() || !fails(candidate) {
			return false
		}
		s = candidate
		return true
	}
	removeChunks := func(length int) (isReduced bool) {
		for end := len(s.Steps); end > 0; end -= length {
			isReduced = trySteps(slices.Delete(slices.Clone(s.Steps), max(end-length, 0), end)) || isReduced
		}
		return isReduced
	}
	for length := len(s.Steps) / 2; length > 1; length /= 2 {
		removeChunks(length)
	}
	for isReduced := true; isReduced; {
		isReduced = removeChunks(1)
		for index := range s.Steps {
			for _, simplify := range simplifications {
				steps := slices.Clone(s.Steps)
				simplify(&steps[index])
				isReduced = !isReduced && trySteps(steps) || isReduced
			}
		}
	}
	return s
}
