package member

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/report"
)

func TestPurgesDisplaceNoStageOrDrainGate(t *testing.T) {
	var gates, emergencyPurges []api.GateQuery
	for serial := range uint64(3) {
		emergencyPurges = append(emergencyPurges, api.GateQuery{Position: model.Position{Serial: serial}, FreshOnly: true, Emergency: true})
	}
	for index := range report.MaxGateCount {
		gates = append(append(gates, emergencyPurges...), api.GateQuery{Router: strconv.Itoa(index), FreshOnly: true})
	}
	stage, drain := api.GateQuery{Router: "x"}, api.GateQuery{Router: "x", Probe: api.Probe{ProbeRound: 1}}
	emergencyStage := api.GateQuery{Router: "y", Emergency: true}
	emergencyDrain := api.GateQuery{Router: "z", Probe: api.Probe{ProbeRound: 2, Emergency: true}}

	selected := selectGates(append(gates, stage, drain, emergencyStage, emergencyDrain))

	require.Len(t, selected, report.MaxGateCount)
	expected := append(append([]api.GateQuery{emergencyStage, emergencyDrain}, emergencyPurges...), stage, drain)
	require.Equal(t, expected, selected[:len(expected)])
}
