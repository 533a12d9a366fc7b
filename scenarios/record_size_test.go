package scenarios

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

func TestEmergencyIsDurableWhileRequestQueuesAreFull(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	const routerCount, queueLength = 200, 60
	t.Parallel()
	skipIfShort(t)
	m := newPublishingMember(t, labtest.Start(t, "--topology", "topology", "--cycle", "10m"), 64502)
	var tables strings.Builder
	for index := range routerCount {
		fmt.Fprintf(&tables, "[[router]]\nname = 'external%d'\nexternal = true\n", index)
	}
	m.extendConfig("", tables.String())
	require.NoError(t, m.reloadConfig())

	var requests errgroup.Group
	var isRefused atomic.Bool
	requests.SetLimit(64)
	random := rand.NewChaCha8([32]byte{})
	id := make([]byte, 96)
	for index := 0; index < routerCount*queueLength && !isRefused.Load(); index++ {
		testutil.Must(random.Read(id))
		request := api.RolloverRequest{ID: base64.URLEncoding.EncodeToString(id), Router: fmt.Sprint("external", index%routerCount)}
		requests.Go(func() error {
			err := m.Post(t.Context(), m.node, api.PathRollovers, request, nil)
			isRefused.CompareAndSwap(false, err != nil)
			if httpapi.GetStatus(err) == http.StatusConflict {
				return nil
			}
			return err
		})
	}
	require.NoError(t, requests.Wait())
	m.revokeRouterKey(api.RolloverRequest{Quarantine: true})
}
