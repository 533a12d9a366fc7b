package dashboard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

func TestBrowserShowsEachRolloverOnceAcrossATakeover(t *testing.T) {
	m, page := startLabAndBrowser(t, "--standby-cas")
	client, first := supervisor.NewClient(m), m.FindNode("ca:64500")
	expectRollovers := func(rollovers ...api.Rollover) {
		t.Helper()
		page.expectText(formatRowSelector("umea-1"), rollovers[len(rollovers)-1].NewSKI.String())
		for _, rollover := range rollovers {
			page.expectCount(fmt.Sprintf(`#history [data-key$="/%s"]`, rollover.ID), 1)
			page.expectCount(fmt.Sprintf(`#router-history [data-key$="/%s"]`, rollover.ID), 1)
		}
		page.expectCount("#routers tr", 8)
		page.expectCount("#history .omission, #rollovers .omission", 0)
	}
	var scheduled, emergency api.Rollover
	labtest.RunJSON(t, &scheduled, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	page.openDashboard("?history=umea-1", "--lab", m.Directory)
	page.expectVerdict("Healthy", "--lab", m.Directory)
	expectRollovers(scheduled)

	require.NoError(t, client.PauseNodes(t.Context(), first))
	labtest.RunJSON(t, &emergency, "rollover", "start", "umea-1", "--emergency", "--wait", "--lab", m.Directory)
	page.expectText("#alarms", "unreachable")
	expectRollovers(scheduled, emergency)

	require.NoError(t, client.ResumeNodes(t.Context(), first))
	page.expectText("#alarms", "ca_superseded")
	expectRollovers(scheduled, emergency)
}
