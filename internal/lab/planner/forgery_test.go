package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/topology"
)

// newStarModel has one provider with three customers, so each of the six forgeries reaches the provider and the third customer.
func newStarModel(signingNames ...string) *forgeryModel {
	shape := &topology.Topology{}
	for index, name := range []string{"provider", "a", "b", "c"} {
		asn := uint32(64500 + index)
		shape.Networks = append(shape.Networks, topology.Network{ASN: asn})
		shape.Routers = append(shape.Routers, topology.Router{Name: name, ASN: asn})
		if index > 0 {
			shape.Relationships = append(shape.Relationships, inventory.Relationship{A: 64500, B: asn})
			shape.Links = append(shape.Links, inventory.Link{RouterA: "provider", RouterB: name})
		}
	}
	applyPlan(shape, &Result{Routers: signingNames})
	return newForgeryModel(newFabricModel(shape, false))
}

func TestStoppedShareNeedsAPublishingVictimAndAVerifyingRouter(t *testing.T) {
	require.Equal(t, []int{2, 2, 2, 2, 2, 2}, newStarModel().unprotectedCounts)
	require.Zero(t, newStarModel().computeStoppedShare(true))
	require.Zero(t, newStarModel("provider").computeStoppedShare(false))
	require.Equal(t, 1.0, newStarModel("provider").computeStoppedShare(true))
	require.Equal(t, 4.0/12, newStarModel("provider", "a").computeStoppedShare(false))
	// Without the provider's ASPA, a customer cannot tell that the route has come from another customer.
	require.Zero(t, newStarModel("a", "b", "c").computeStoppedShare(false))
	require.Equal(t, 6.0/12, newStarModel("a", "b", "c").computeStoppedShare(true))
}
