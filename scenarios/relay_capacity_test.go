package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

// Edge and each of its peers open two streams, all of which cross the link from transit to hub.
func TestRoutersBehindOneRelayLinkStayFresh(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	skipIfShort(t)
	const leafCount, lateCount = 30, 5
	names := []string{"transit", "edge"}
	files := map[string]string{
		"as-rel.txt":  "64500|64501|-1\n64501|64502|-1\n",
		"routers.csv": "name,asn,signing\nhub,64500,true\ntransit,64501,true\nedge,64502,true\n",
		"links.csv":   "router_a,router_b\nhub,transit\ntransit,edge\n",
	}
	for index := range leafCount {
		name, asn := fmt.Sprint("leaf", index), 64503+index
		names = append(names, name)
		files["as-rel.txt"] += fmt.Sprintf("64502|%d|-1\n", asn)
		files["routers.csv"] += fmt.Sprintf("%s,%d,true\n", name, asn)
		files["links.csv"] += "edge," + name + "\n"
	}
	lab := initLabWithFiles(t, files, "--cycle", "10s", "--hosted-cas")
	labtest.UpLab(t, lab.Inventory)
	lab.blockCaches(names[:len(names)-lateCount]...)
	time.Sleep(10 * time.Second)
	lab.blockCaches(names[len(names)-lateCount:]...)
	time.Sleep(40 * time.Second)
	for _, name := range names {
		var view api.ViewStatus
		require.NoError(t, lab.Get(t.Context(), lab.FindNode("router:"+name), api.PathView, &view))
		require.Equal(t, "fresh", view.State, name)
	}
}
