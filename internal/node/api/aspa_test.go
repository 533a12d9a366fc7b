package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestProviderSessionsIncludeEveryPeerThatCanGiveTransit(t *testing.T) {
	ambiguousSettings := map[uint32]string{}
	for _, session := range ListProviderSessions("r1", 64500, []Peer{
		{ASN: 1, Role: "provider"},
		{ASN: 2, Role: "provider", RouteServer: true},
		{ASN: 3, Role: "customer", SkipRoleCheck: true},
		{ASN: 4, Role: "provider", ShutDown: true},
		{ASN: 5, Role: "customer"},
		{ASN: 6, Role: "peer", RouteServer: true, SkipRoleCheck: true},
		{ASN: 7, Role: "peer", RouteServerClient: true, SkipRoleCheck: true},
		{ASN: 64500, Role: "internal", SkipRoleCheck: true},
	}) {
		ambiguousSettings[session.Provider] = session.AmbiguousSetting
	}
	assert.Equal(t, map[uint32]string{1: "", 2: "route_server", 3: "skip_role_check"}, ambiguousSettings)
}
