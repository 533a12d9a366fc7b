package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestOlderViewIsConvergedOnlyWithTheLatestContent(t *testing.T) {
	newRouter := func(id string, view api.ViewStatus) NodeStatus {
		view.State = "fresh"
		router := &api.RouterStatus{BGPsec: true, SigningSKI: model.SKI{1}, View: view}
		return NodeStatus{ID: id, State: StateRunning, ObservedAt: time.Now(), Router: router}
	}
	lagging := []string{"r1: the view is at serial 8 of 9"}
	for name, test := range map[string]struct {
		epoch                uint64
		digest, latestDigest string
		expected             []string
	}{
		"same content":  {2, "a", "a", nil},
		"other content": {2, "a", "b", lagging},
		"no digests":    {2, "", "", lagging},
		"older epoch":   {1, "a", "a", lagging},
	} {
		status := Status{
			newRouter("r1", api.ViewStatus{Epoch: test.epoch, Serial: 8, Digest: test.digest}),
			newRouter("r2", api.ViewStatus{Epoch: 2, Serial: 9, Digest: test.latestDigest}),
		}
		require.Equal(t, test.expected, status.ListUnmetConditions(), name)
	}
}
