package topology

import (
	"maps"
	"testing"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
)

func TestEstimateSignedRoutesStopsAtLegacyRouters(t *testing.T) {
	shape := Topology{
		Relationships: []inventory.Relationship{{A: 1, B: 2}, {A: 1, B: 3}, {A: 3, B: 4}},
		Routers:       []Router{{"core", 1, true}, {"left", 2, true}, {"right", 2, true}, {"legacy", 3, false}, {"remote", 4, true}},
		Links: []inventory.Link{
			{RouterA: "core", RouterB: "left"}, {RouterA: "right", RouterB: "core"},
			{RouterA: "core", RouterB: "legacy"}, {RouterA: "legacy", RouterB: "remote"},
		},
	}
	for index, prefixCount := range []int{1, 10, 100, 1000} {
		shape.Networks = append(shape.Networks, Network{uint32(index + 1), make([]api.Origination, prefixCount)})
	}
	expected := map[string]int{"core": 10, "left": 2, "right": 2, "remote": 0}
	if actual := shape.EstimateSignedRoutes(); !maps.Equal(actual, expected) {
		t.Errorf("EstimateSignedRoutes() = %v, expected %v", actual, expected)
	}
}
