package report

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestLaterRequestOfTheSameProcessEndsALongPollWithoutEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		results := make(chan error, 1)
		go func() {
			_, err := connectClient(server, testASN, identity.RoleCA).QueryGates(t.Context(), GateRequest{
				Incarnation: 1, Sequence: 2, Epoch: testPosition.Epoch, Gates: []api.GateQuery{{Position: testPosition}}, Wait: maxWait})
			results <- err
		}()
		sendRequest := func(asn uint32, incarnation, sequence uint64) {
			synctest.Wait()
			require.Empty(t, results)
			_, err := connectClient(server, asn, identity.RoleCA).QueryGates(t.Context(),
				GateRequest{Incarnation: incarnation, Sequence: sequence})
			require.NoError(t, err)
		}
		sendRequest(testASN+1, 1, 3)
		sendRequest(testASN, 2, 3)
		sendRequest(testASN, 1, 1)
		sendRequest(testASN, 1, 3)
		synctest.Wait()
		require.Len(t, results, 1)
		require.ErrorContains(t, <-results, "evidence for 0 gates")
	})
}
