package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestProbeThatACARepeatsWithOtherFlagsIsListedOnce(t *testing.T) {
	server := startServer(enrolRouters("r1"))
	client := connectClient(server, testASN, identity.RoleCA)
	var request GateRequest
	var known knownProbes
	addProbe := func(probe api.Probe) {
		request.Sequence++
		request.Gates = append(request.Gates, api.GateQuery{Probe: probe})
		_, err := client.QueryGates(t.Context(), request)
		require.NoError(t, err)
		response, err := server.pollProbes(t.Context(), &cacheRequest{Known: known.version, AcceptsDifference: true}, 0)
		require.NoError(t, err)
		known.version = response.Version
		known.drainProbes, err = response.decodeProbes(known.drainProbes)
		require.NoError(t, err, "after probe %+v", probe)
	}
	addProbe(api.Probe{Key: testProbe.Key, Wave: 1})
	addProbe(api.Probe{Key: testProbe.Key, Wave: 1, KeepsSignatures: true})
	addProbe(api.Probe{Key: testProbe.Key, Wave: 1, CountOnly: true})
	addProbe(api.Probe{Key: testProbe.Key, Wave: 2})
	require.Equal(t, []api.Probe{{Key: testProbe.Key, Wave: 1}, {Key: testProbe.Key, Wave: 2}}, known.drainProbes)
}
