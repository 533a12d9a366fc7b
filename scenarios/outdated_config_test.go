package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// deleteRouterTable deletes the table of r4 from the CA's configuration file.
func (m publishingMember) deleteRouterTable() {
	path := m.ResolvePath(m.node.ConfigFile)
	router := testutil.Must(ca.LoadConfig(path)).Routers[0]
	require.Equal(m.t, "r4", router.Name)
	require.NoError(m.t, config.RemoveTable(path, "router", 0))
}

func (m publishingMember) waitForKeyState(ski model.SKI, expected string) {
	m.t.Helper()
	testutil.WaitUntil(m.t, labTimeout, "the key is "+expected, func() bool {
		var keys []api.Key
		require.NoError(m.t, m.Get(m.t.Context(), m.node, api.PathKeys, &keys))
		for _, key := range keys {
			if key.SKI == ski {
				return key.State == expected
			}
		}
		return expected == api.KeyRevoked // A decommissioned router is listed until all its keys are revoked.
	})
}

func TestOutdatedConfigurationKeepsARouterEnrolled(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, nodeID := range map[string]string{"takeover": "ca:64502-standby", "restart": "ca:64502"} {
		t.Run(name, func(t *testing.T) {
			first := startPublishingMember(t, "--standby-cas")
			outdated := publishingMember{first.testLab, first.FindNode(nodeID)}
			ski := getRolloverStatus(t, first.Inventory, "r4").ActiveSKI
			outdated.deleteRouterTable()
			outdated.restartCA()
			if outdated.node != first.node {
				require.NoError(t, first.supervisor.KillNodes(t.Context(), first.node))
			}
			testutil.WaitForSuccess(t, labTimeout, func() error { return first.Post(t.Context(), outdated.node, api.PathLease, nil, nil) })
			testutil.WaitForSuccess(t, labTimeout, outdated.checkActive)
			require.NoError(t, outdated.reloadConfig())
			routerList := testutil.Must(first.newPublicationClient().GetRouterList(t.Context()))
			require.Contains(t, routerList.Routers, api.EnrolledRouter{ASN: 64502, Name: "r4", Reporting: true})
			require.Contains(t, outdated.waitForAlarm(outdated.node, "config_differs").Text, "decommission router r4")
			outdated.waitForKeyState(ski, api.KeyActive)

			var rollover api.Rollover
			labtest.RunJSON(t, &rollover, "rollover", "start", "r4", "--wait",
				"--server", outdated.node.APIAddress, "--credentials", first.GetOperatorDirectory(64502))
			outdated.waitForKeyState(rollover.NewSKI, api.KeyActive)
			labtest.RunJSON(t, nil, "lab", "audit", first.Directory)
		})
	}
}

func TestIntendedRemovalRevokesARoutersKeys(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	for name, removeRouter := range map[string]func(publishingMember){
		"edit and reload": func(m publishingMember) {
			m.deleteRouterTable()
			require.NoError(m.t, m.reloadConfig())
		},
		"command and restart": func(m publishingMember) {
			labtest.RunJSON(m.t, nil, "ca", "decommission-router", "r4", "--config", m.ResolvePath(m.node.ConfigFile))
			m.restartCA()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := startPublishingMember(t)
			ski := getRolloverStatus(t, m.Inventory, "r4").ActiveSKI
			initialCount := m.getCacheStatus().KeyCount
			removeRouter(m)
			require.NoError(t, m.supervisor.KillNodes(t.Context(), m.FindNode("router:r4")))
			m.waitForKeyState(ski, api.KeyRevoked)
			testutil.WaitUntil(t, labTimeout, "the cache has both revocations", func() bool { return m.getCacheStatus().KeyCount == initialCount-2 })
		})
	}
}
