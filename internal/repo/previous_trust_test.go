package repo

import (
	"encoding/pem"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func TestPreviousReleaseCacheGetsOnlyRootBlocksOfLargeTrustUpdate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, testCycle)
	rootBlocks := pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: []byte("root")})
	complete := slices.Concat(rootBlocks, pem.EncodeToMemory(&pem.Block{Type: "PATHSEAL MEMBER AUTHORITY", Bytes: make([]byte, 800<<10)}))
	initial := &state{FormatVersion: maxFormatVersion, ReplicaNames: c.replicas[0].settings.ListReplicaNames()}
	initial.Trust.TLSUpdate = complete
	require.NoError(t, initial.setTrustAnchor(c.anchor.Certificate.Raw))
	require.NoError(t, createRepository(initial, 1, mapIndexes(allReplicas, c.getDirectory)...))
	c.startReplicas(allReplicas...)
	c.waitForLeader(allReplicas...)

	cache := c.newHTTPClient(firstASN, identity.RoleCache)
	readTrust := func(client *httpapi.Client) (trust api.Trust) {
		testutil.WaitForSuccess(t, testTimeout, func() error { return client.Get(t.Context(), c.getAddress(0)+api.PathTrust, &trust) })
		return trust
	}
	readAnnouncedTrust := func(query string) api.Trust {
		var announcedHash string
		testutil.WaitForSuccess(t, testTimeout, func() error {
			url := "https://" + c.getAddress(0) + rrdp.PathUpdate + query
			response, err := cache.HTTP.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			if announcedHash = response.Header.Get(api.HeaderTrustHash); response.StatusCode != http.StatusOK {
				return httpapi.Errorf(response.StatusCode, "status is %d", response.StatusCode)
			}
			return nil
		})
		trust := readTrust(cache)
		require.Equal(t, announcedHash, trust.Hash)
		return trust
	}
	previous := readAnnouncedTrust("")
	require.True(t, slices.Equal(rootBlocks, previous.TLSUpdate), "a v0.2.0 cache gets %d bytes", len(previous.TLSUpdate))
	require.True(t, slices.Equal(complete, readTrust(c.newHTTPClient(firstASN, identity.RoleCA)).TLSUpdate))
	upgraded := readAnnouncedTrust("?" + rrdp.ParameterNotices + "=0")
	require.True(t, slices.Equal(complete, upgraded.TLSUpdate), "the upgraded cache gets %d bytes", len(upgraded.TLSUpdate))
	require.NotEqual(t, previous.Hash, upgraded.Hash)
}
