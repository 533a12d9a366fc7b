package scenario

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatOfAGeneratedScenarioParses(t *testing.T) {
	for _, profile := range Profiles {
		for seed := range uint64(200) {
			text := Generate(profile, seed).Format()
			parsed, err := Parse([]byte(text))
			require.NoError(t, err, text)
			require.Equal(t, text, parsed.Format())
			require.Equal(t, text, Generate(profile, seed).Format())
		}
	}
}

func TestPromisedScenariosKeepAMajorityOfReplicas(t *testing.T) {
	for seed := range uint64(1000) {
		s := Generate(ProfilePromised, seed)
		affected := Step{}
		for _, step := range s.Steps {
			affected.Nodes = append(affected.Nodes, step.Nodes...)
		}
		slices.Sort(affected.Nodes)
		affected.Nodes = slices.Compact(affected.Nodes)
		require.LessOrEqual(t, affected.CountReplicas(), ReplicaCount/2, s.Format())
		require.False(t, s.CanLoseWrites(), s.Format())
	}
}

func TestReduceKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	s := Generate(ProfileRotations, 1)
	s.Steps = slices.Insert(s.Steps, 3, Step{Action: ActionTakeover})
	s.Steps = append(s.Steps, Step{Action: ActionRecover, Disk: DiskRestored, BackupAt: 1, Direction: DirectionInbound})
	reduced := Reduce(s, func(candidate Scenario) bool {
		return candidate.CanLoseWrites() && candidate.HasStep(func(step Step) bool { return step.Action == ActionTakeover })
	})
	require.Equal(t, []Step{{Action: ActionTakeover}, {Action: ActionRecover, Disk: DiskRestored, BackupAt: 1}}, reduced.Steps)
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(Generate(ProfileUnrestricted, 1).Format()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse(text); err == nil {
			_, err = Parse([]byte(s.Format()))
			require.NoError(t, err)
		}
	})
}
