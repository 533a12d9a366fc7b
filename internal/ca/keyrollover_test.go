package ca_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// startCARollover returns the new key of network asn.
func (f *fixture) startCARollover(asn uint32, process *testProcess) model.SKI {
	client := f.newClient(asn, identity.RoleOperator)
	var status api.CARollover
	f.waitUntil("the CA key rollover has started", func() bool {
		return client.Post(f.t.Context(), process.formatURL(api.PathCARollover), api.CARolloverRequest{}, &status) == nil
	})
	return status.NewSKI
}

func TestRepeatedAnchorRolloverReturnsToTheLostKey(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.saveTLSRoot(f.federation.GetAuthority(identity.FederationASN))
	restoreAnchor := f.backUpAnchor()
	expected := f.startCARollover(0, f.anchorProcess)
	restoreAnchor()
	f.startEpoch(2)
	f.anchorProcess.startDaemon()
	require.Equal(t, expected, f.startCARollover(0, f.anchorProcess))
}
