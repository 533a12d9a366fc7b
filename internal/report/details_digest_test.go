package report

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestUnchangedDetailsAreOmittedAndNeverTakenFromAnotherReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		own := startForwarder(t, connectClient(server, 64501, identity.RoleCache), nil)
		backup := startForwarder(t, connectClient(server, identity.FederationASN, identity.RoleCache), nil)
		synctest.Wait()
		submitReport := func(forwarder *Forwarder, sequence uint64, queuedCount int) {
			forwarder.Submit(api.RouterReport{ASN: 64501, Router: "r1", Sequence: sequence, Details: &api.RouterDetails{QueuedCount: queuedCount}})
		}
		// The third report repeats its cache's details, after the other cache has delivered different ones.
		for index, step := range []struct {
			forwarder   *Forwarder
			queuedCount int
		}{{own, 1}, {backup, 2}, {own, 1}, {own, 1}, {own, 3}, {backup, 2}} {
			submitReport(step.forwarder, uint64(index+1), step.queuedCount)
			time.Sleep(testCycle / 5)
			server.runLocked(func() {
				record := server.aggregator.routers[routerID{64501, "r1"}]
				require.Equal(t, uint64(index+1), record.report.Sequence)
				require.Equal(t, step.queuedCount, record.getDetails().QueuedCount)
			})
		}
		submitReport(own, 7, 3)
		batch, _ := own.collectBatch()
		require.Len(t, batch, 1)
		require.Nil(t, batch[0].Details)
	})
}
