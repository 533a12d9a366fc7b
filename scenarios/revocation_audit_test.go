package scenarios

import (
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func TestAuditDatesARevocationThatPrecedesTheEventOfItsCA(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	ski := m.getRouterStatus("r4").ActiveSKI
	m.killNode(m.node)
	labtest.RunJSON(t, nil, "key", "revoke", ski.String(), "--lab", m.Directory)
	m.startNode(m.node)
	testutil.WaitForSuccess(t, labTimeout, m.checkActive)
	m.waitForKeyState(ski, api.KeyRevoked)
	testutil.Must(m.supervisor.WaitForConvergence(t.Context()))
	labtest.RunJSON(t, nil, "lab", "audit", m.Directory)
}
