package policy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

func isSentToProviders(route *Attributes) bool {
	return newTargetSession(RoleProvider).exportRoute(route) != nil
}

// receiveOutgoing returns route as an iBGP peer reads it from the UPDATE that out describes.
func receiveOutgoing(route *Attributes, out *Outgoing) *Attributes {
	received := newTestRoute(nil)
	received.LocalPref, received.Flags = out.LocalPref, FlagLocalPref
	received.OnlyToCustomer, received.OriginatorID = out.OnlyToCustomer, out.OriginatorID
	received.ASPath, received.Transitive, received.ClusterList = route.ASPath, out.Transitive, out.ClusterList
	return received
}

func TestExportClassCrossesIBGPWhateverTheLocalPreference(t *testing.T) {
	for _, role := range []Role{RoleCustomer, RolePeer, RoleProvider, RoleImported} {
		for _, localPref := range []uint32{0, 100, 299, 300, 1000} {
			for _, skipsRoleCheck := range []bool{false, true} {
				source := newTestSession(role)
				source.CustomerCommunity, source.SkipsRoleCheck = "\xfb\xf4\x00\x01", skipsRoleCheck
				source.Import.Chain = newTestChain(t, fmt.Sprintf("{set_local_pref = %d}", localPref))
				route := source.acceptRoute(t, newTestRoute([]uint32{remoteASN}, "64500:1"))
				for implementation := range ImplementationPathseal + 1 {
					internal := newTestSession(RoleInternal)
					internal.Implementation, internal.CustomerCommunity = implementation, source.CustomerCommunity
					out := internal.exportRoute(route)
					name := fmt.Sprint(role, localPref, skipsRoleCheck, implementation)
					assert.Equal(t, role == RoleCustomer, isSentToProviders(internal.acceptRoute(t, receiveOutgoing(route, out))), name)
					assert.Equal(t, localPref, out.LocalPref, name)
				}
			}
		}
	}
}

func TestUnmarkedRoutesOfOtherRoutersGoOnlyToCustomers(t *testing.T) {
	internal := newTestSession(RoleInternal)
	upstream := newTestRoute([]uint32{64510})
	upstream.LocalPref, upstream.Flags = 300, FlagLocalPref
	assert.False(t, isSentToProviders(internal.acceptRoute(t, upstream)))
	assert.NotNil(t, newTargetSession(RoleCustomer).exportRoute(internal.acceptRoute(t, upstream)))
	assert.True(t, isSentToProviders(internal.acceptRoute(t, newTestRoute(nil))), "own prefix")
}

func TestOnlyToCustomerProcedures(t *testing.T) {
	for _, row := range []struct {
		role                             Role
		isRouteServer                    bool
		received, expected, expectedSent uint32
		expectedReason                   Reason
	}{
		{role: RoleCustomer, expectedSent: localASN},
		{role: RoleCustomer, received: 7, expected: 7, expectedSent: localASN, expectedReason: ReasonRouteLeak},
		{role: RolePeer, expected: remoteASN, expectedSent: localASN},
		{role: RolePeer, received: remoteASN, expected: remoteASN, expectedSent: localASN},
		{role: RolePeer, received: 7, expected: 7, expectedSent: localASN, expectedReason: ReasonRouteLeak},
		{role: RolePeer, isRouteServer: true, received: 7, expected: 7},
		{role: RoleProvider, expected: remoteASN},
		{role: RoleProvider, received: 7, expected: 7},
	} {
		session := newTestSession(row.role)
		route := newTestRoute([]uint32{remoteASN})
		session.IsRouteServer, route.OnlyToCustomer = row.isRouteServer, row.received
		accepted, reason := session.importRoute(route)
		assert.Equal(t, row.expectedReason, reason, "%+v", row)
		assert.Equal(t, row.expected, accepted.OnlyToCustomer, "%+v", row)
		assert.Equal(t, row.expectedSent, session.exportRoute(new(NewLocalAttributes(0))).OnlyToCustomer, "%+v", row)
	}
}

func TestReflectionRules(t *testing.T) {
	for _, isFromClient := range []bool{false, true} {
		for _, isToClient := range []bool{false, true} {
			source := newTestSession(RoleInternal)
			target := newTargetSession(RoleInternal)
			source.IsReflectorClient, target.IsReflectorClient = isFromClient, isToClient
			route := source.acceptRoute(t, newTestRoute([]uint32{64510}))
			out := target.exportRoute(route)
			require.Equal(t, isFromClient || isToClient, out != nil)
			if out == nil {
				continue
			}
			assert.Equal(t, source.RemoteAddress, out.NextHop)
			assert.Equal(t, convertID(source.RemoteID), out.OriginatorID)
			assert.Equal(t, []byte{10, 0, 0, 1}, out.ClusterList)
			assert.Zero(t, out.OnlyToCustomer, "other implementations keep their own export rules")
			assert.Nil(t, source.exportRoute(route), "a route does not return to its originator")
			assert.Equal(t, ReasonClusterLoop, target.getReason(receiveOutgoing(route, out)))
		}
	}
}

func TestRetainedRouteKeepsItsClassWhenItsSenderIsReplaced(t *testing.T) {
	internal := newTestSession(RoleInternal)
	retained := newTestRoute([]uint32{64510})
	accepted := &Attributes{}
	internal.Implementation = ImplementationOther
	require.False(t, isSentToProviders(internal.acceptRoute(t, retained)))
	internal.Implementation = ImplementationPathseal
	importer, _ := internal.Bind(internal.Session)
	importer.Apply(Decision{}, retained, accepted)
	assert.False(t, isSentToProviders(accepted))
}

func TestReflectedOwnPrefixIsSignedOnlyIfItsOriginatorSigns(t *testing.T) {
	for _, flags := range []Flags{0, FlagSignedOrigin} {
		source := newTestSession(RoleInternal)
		target := newTargetSession(RoleInternal)
		originated := newTestRoute(nil)
		source.IsReflectorClient = true
		target.Implementation = ImplementationPathseal
		originated.Flags = flags
		route := source.acceptRoute(t, originated)
		received := receiveOutgoing(route, target.exportRoute(route))
		received.Flags |= FlagSignedOrigin
		received.ClusterList = nil
		accepted := target.acceptRoute(t, received)
		assert.Equal(t, []bool{flags != 0, flags != 0}, []bool{received.IsSigned(), accepted.IsSigned()})
		assert.Empty(t, accepted.Transitive)
	}
}

func TestEmptyPathOfAnotherOriginIsNoOwnPrefixOverIBGP(t *testing.T) {
	for name, route := range map[string]*Attributes{
		"imported": newTestSession(RoleImported).acceptRoute(t, newTestRoute(nil)), "default": new(NewDefaultAttributes()),
	} {
		for implementation := range ImplementationPathseal + 1 {
			internal := newTestSession(RoleInternal)
			internal.Implementation = implementation
			if name == "default" {
				internal.prefix = "0.0.0.0/0"
			}
			received := receiveOutgoing(route, internal.exportRoute(route))
			if implementation == ImplementationPathseal {
				received.Flags |= FlagSignedOrigin
			}
			accepted := internal.acceptRoute(t, received)
			assert.False(t, accepted.IsSigned(), name)
			assert.False(t, isSentToProviders(accepted), name)
			// Another implementation would sign the imported route as an own prefix.
			isSentToCustomers := newTargetSession(RoleCustomer).exportRoute(accepted) != nil
			assert.Equal(t, name == "default" || implementation == ImplementationPathseal, isSentToCustomers, name)
		}
	}
}

func TestOnlyAnImportedEmptyPathIsReflectedWithNoExport(t *testing.T) {
	source := newTestSession(RoleInternal)
	source.Implementation, source.IsReflectorClient = ImplementationPathseal, true
	imported := newTestSession(RoleImported).acceptRoute(t, newTestRoute(nil))
	reflectRoute := func(received *Attributes) []string {
		return bgp.GetCommunities(newTargetSession(RoleInternal).exportRoute(source.acceptRoute(t, received)).Transitive)
	}
	assert.Len(t, reflectRoute(receiveOutgoing(imported, source.exportRoute(imported))), 1)
	assert.Empty(t, reflectRoute(newTestRoute(nil)))
}

func TestImportRuleDoesNotRemoveTheCustomerCommunity(t *testing.T) {
	session := newTestSession(RoleCustomer)
	session.CustomerCommunity, _ = ParseCommunity("64500:1:1")
	session.Import.Chain = newTestChain(t, `{ remove_communities = ["64500:*:*"] }`)
	accepted := session.acceptRoute(t, newTestRoute([]uint32{remoteASN}, "64500:2:2"))
	assert.Equal(t, []string{"64500:1:1"}, bgp.GetCommunities(accepted.Transitive))
}

func TestConfigurationCannotNameAKeyCommunity(t *testing.T) {
	_, err := ParseCommunity("4288205000:1:2")
	assert.ErrorContains(t, err, "reserved for key communities")
	_, err = parseCommunityPattern("4288205000:*:*")
	assert.ErrorContains(t, err, "reserved for key communities")
	_, err = parseCommunityPattern("4200000000-4294967294:*:*")
	assert.NoError(t, err)
}
