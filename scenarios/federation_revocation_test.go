package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

func TestFederationRevokesOneKeyWhileItsMembersCAIsDown(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	before := m.getRouterStatus("r4")
	keyCount := m.getCacheStatus().KeyCount
	routes := getRouteSummary(t, m.Inventory, "r5")
	anchor := m.FindNode(inventory.TrustAnchorID)
	err := m.Post(t.Context(), anchor, api.PathKeyRevoke, api.KeyRevocation{KeyID: model.KeyID{SKI: model.SKI{1}}}, nil)
	require.Equal(t, http.StatusNotFound, httpapi.GetStatus(err))
	m.killNode(m.node)
	revokeAs := func(asn uint32) labtest.Result {
		return labtest.RunCommand(t, "key", "revoke", before.ActiveSKI.String(), "--as-federation", "--reason", "found in a public archive",
			"--server", anchor.APIAddress, "--credentials", m.GetOperatorDirectory(asn))
	}
	require.NotZero(t, revokeAs(64500).ExitCode, "another member revoked the key")
	result := revokeAs(0)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "AS64502")

	// The router continues unsigned.
	testutil.WaitUntil(t, labTimeout, "r5 has all its routes, and fewer valid ones", func() bool {
		best := getRouteSummary(t, m.Inventory, "r5").Best
		return best.Valid < routes.Best.Valid && best.Valid+best.Unsigned == routes.Best.Valid+routes.Best.Unsigned
	})
	testutil.WaitUntil(t, m.Cycle.Duration(), "AS64500's cache, which r5 does not use, has dropped only that key", func() bool {
		return m.getCacheStatus().KeyCount == keyCount-1
	})

	m.startNode(m.node)
	testutil.WaitUntil(t, labTimeout, "r5 has its signed routes again", func() bool {
		return getRouteSummary(t, m.Inventory, "r5").Best == routes.Best
	})
	m.waitForKeyState(before.ActiveSKI, api.KeyRevoked)
	m.waitForKeyState(before.StandbySKI, api.KeyActive)
}

func TestKeyThatTheFederationRevokedIsRefusedAtAnotherMemberAndBlocksNothing(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	owner := startPublishingMember(t)
	other := newPublishingMember(t, owner.Inventory, 64503)
	for _, m := range []publishingMember{owner, other} {
		m.extendConfig("", "[[router]]\nname = 'edge'\nexternal = true")
		require.NoError(t, m.reloadConfig())
	}
	request := createKeyRequest()
	key := testutil.Must(owner.enrolKey("edge", request))
	require.NoError(t, owner.Post(t.Context(), owner.FindNode(inventory.TrustAnchorID), api.PathKeyRevoke, key.KeyID, nil))
	_, err := other.enrolKey("edge", request)
	require.ErrorContains(t, err, "has been revoked")
	other.runJSON(nil, "key", "revoke", other.getRouterStatus("r5").StandbySKI.String())
}
