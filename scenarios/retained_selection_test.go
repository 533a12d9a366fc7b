package scenarios

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/router/transition"
)

// Routers a and second originate one prefix. a prepends while b retains the route of transit, which then announces that route unchanged.
const prependDuringRestartScenario = `{"cycle_count": 6, "events": [
	{"id": "restart", "at": 0.2, "type": "crash", "node": "router:transit", "duration": 0.7, "disk": "intact"},
	{"id": "prepend", "at": 0, "type": "route_churn", "after": {"event": "restart", "phase": "started"},
	 "updates": [[0.2, "announce", "10.0.0.0/24", 64500, 3]]}]}`

func TestAuditExplainsSelectionOfRetainedRouteThatIsAnnouncedAgain(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runInBothFormats(t, func(t *testing.T, formatFlag string) {
		for _, isSigning := range []bool{false, true} {
			t.Run(fmt.Sprint("signing=", isSigning), func(t *testing.T) { checkPrependDuringRestart(t, formatFlag, isSigning) })
		}
	})
}

func checkPrependDuringRestart(t *testing.T, formatFlag string, isSigning bool) {
	skipIfShort(t)
	lab := initLabWithFiles(t, map[string]string{
		"as-rel.txt": "64501|64500|-1\n64501|64502|-1\n64502|64503|-1\n64501|64504|-1\n",
		"routers.csv": fmt.Sprintf("name,asn,signing\na,64500,%t\nb,64501,true\ntransit,64502,true\nsecond,64503,%[1]t\nc,64504,true\n",
			isSigning),
		"links.csv":  "router_a,router_b\na,b\nb,transit\ntransit,second\nb,c\n",
		"pfx2as.txt": "10.0.0.0\t24\t64503\n",
	}, formatFlag)
	labtest.UpLab(t, lab.Inventory)
	eventsPath := lab.ResolvePath("prepend.json")
	require.NoError(t, os.WriteFile(eventsPath, []byte(prependDuringRestartScenario), 0o600))
	var report audit.Report
	labtest.RunJSON(t, &report, "lab", "run", lab.Directory, "--events", eventsPath)
	assert.Empty(t, report.Warnings)
	var selectedPeers []string
	reader := labtest.ReadTransitions(t, lab.Inventory, lab.FindNode("router:b"))
	for record, err := reader.Next(); err == nil; record, err = reader.Next() {
		if record.Kind == transition.KindBest && record.Route.Prefix.String() == "10.0.0.0/24" {
			selectedPeers = append(selectedPeers, record.Route.Peer)
		}
	}
	assert.Equal(t, []string{"a", "a", "transit"}, selectedPeers[len(selectedPeers)-3:])
}
