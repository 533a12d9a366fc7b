package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/config"
)

func TestRecoverRefusesToRemoveAMajorityOfTheReplicas(t *testing.T) {
	t.Parallel()
	directory, names := t.TempDir(), []string{"a", "b", "c", "d", "e", "f", "g"}
	require.NoError(t, Init(InitOptions{ReplicaNames: names, TrustAnchor: newTestAnchor().Certificate.Raw}, directory))
	resizeRepository := func(replicaCount int) error {
		var settings Config
		settings.DataDirectory = config.Path(directory)
		for _, name := range names[:replicaCount] {
			settings.Replicas = append(settings.Replicas, ReplicaConfig{Name: name})
		}
		return Recover(&settings, nil)
	}
	require.ErrorContains(t, resizeRepository(3), "removes 4 of 7 replicas")
	require.NoError(t, resizeRepository(5))
	require.ErrorContains(t, resizeRepository(1), "removes 4 of 5 replicas")
	require.NoError(t, resizeRepository(3))
}
