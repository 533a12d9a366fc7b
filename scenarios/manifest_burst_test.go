package scenarios

import (
	"encoding/json"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/rpki"
)

func (m publishingMember) readManifest() (manifest *rpki.Manifest) {
	objects, _, err := m.newPublicationClient().ReadBack(m.t.Context())
	require.NoError(m.t, err)
	for uri, content := range objects {
		if path.Ext(uri) == rpki.ManifestExtension {
			manifest = testutil.Must(rpki.ParseManifest(content))
		}
	}
	return manifest
}

func TestThisUpdateIncreasesWithEveryManifestAfterALongBurst(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	m := startPublishingMember(t)
	// This is the state that thousands of publications in quick succession leave.
	m.killNode(m.node)
	statePath := filepath.Join(m.ResolvePath(m.node.DataDirectory), "publication.json")
	var stored ca.StateEnvelope[publisher.State]
	require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile(statePath)), &stored))
	stored.State.ThisUpdate = time.Now().Add(-10 * time.Minute).Truncate(time.Second)
	require.NoError(t, os.WriteFile(statePath, testutil.Must(json.Marshal(stored)), 0o600))
	m.startNode(m.node)
	testutil.WaitForSuccess(t, labTimeout, m.checkActive)

	last := m.readManifest()
	for range 3 {
		m.runJSON(nil, "rollover", "start", "r4", "--wait")
		previous := last
		last = m.readManifest()
		require.Positive(t, last.Number.Cmp(previous.Number))
		require.Greater(t, last.Validity.NotBefore, previous.Validity.NotBefore)
	}
	require.False(t, last.Validity.NotBefore.Before(stored.State.ThisUpdate))
	require.True(t, last.Validity.NotBefore.Before(time.Now()))
}
