package policy

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

func TestRoleSelectsTheASPAAlgorithm(t *testing.T) {
	aspas := aspa.NewTable([]aspa.Record{{Customer: 1, Providers: []uint32{0}}, {Customer: 3, Providers: []uint32{0}}})
	lateral, valley := newTestRoute([]uint32{2, 2, 1}), newTestRoute([]uint32{3, 2, 1})
	for neighbor, expected := range map[Neighbor][2]Reason{
		{Role: RoleCustomer}:                      {ReasonASPAInvalid, ReasonASPAInvalid},
		{Role: RolePeer}:                          {ReasonASPAInvalid, ReasonASPAInvalid},
		{Role: RoleProvider, IsRouteServer: true}: {ReasonASPAInvalid, ReasonASPAInvalid},
		{Role: RolePeer, IsRouteServerClient: true, SkipsRoleCheck: true}: {ReasonASPAInvalid, ReasonASPAInvalid},
		{Role: RoleProvider, IsRouteServer: true, ASN: 2}:                 {ReasonAccepted, ReasonASPAInvalid}, // The server gives transit.
		{Role: RolePeer, IsRouteServer: true, ASN: 2}:                     {ReasonASPAInvalid, ReasonASPAInvalid},
		{Role: RoleProvider}:                       {ReasonAccepted, ReasonASPAInvalid},
		{Role: RoleCustomer, SkipsRoleCheck: true}: {ReasonAccepted, ReasonASPAInvalid},
		{Role: RoleInternal}:                       {ReasonAccepted, ReasonAccepted},
		{Role: RoleImported}:                       {ReasonAccepted, ReasonAccepted},
	} {
		importer := &Import{Neighbor: neighbor}
		actual := [2]Reason{importer.MatchASPAs(Match{}, lateral, aspas).Reason, importer.MatchASPAs(Match{}, valley, aspas).Reason}
		assert.Equal(t, expected, actual, "%+v", neighbor)
	}
}

func TestVerifyPathSkipsRouteServerHopsAndTakesASetForOneHop(t *testing.T) {
	aspas := aspa.NewTable([]aspa.Record{{Customer: 1, Providers: []uint32{2}}})
	neighbor := &Neighbor{Role: RolePeer, IsRouteServer: true}
	signed := &Attributes{Hops: []bgpsec.Hop{{ASN: 9}, {ASN: 2, PCount: 3}, {ASN: 8}, {ASN: 1, PCount: 1}}}
	assert.Equal(t, aspa.Valid, neighbor.VerifyPath(signed, aspas))
	const sequence1, sequence2, set = "\x02\x01\x00\x00\x00\x01", "\x02\x01\x00\x00\x00\x02", "\x01\x01\x00\x00\x00\x02"
	assert.Equal(t, aspa.Invalid, neighbor.VerifyPath(&Attributes{ASPath: []byte(sequence2 + set + sequence1)}, aspas))
	assert.Equal(t, aspa.Unknown, neighbor.VerifyPath(&Attributes{ASPath: []byte(sequence2 + sequence1 + set)}, aspas))
}
