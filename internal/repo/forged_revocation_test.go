package repo

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// startMockReplica returns the address of a server with the credentials of replica 4 that serves batch to any reader.
func (c *cluster) startMockReplica(batch revocation.Batch) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == revocation.PathBatch {
			httpapi.WriteJSON(writer, http.StatusOK, batch)
			return
		}
		httpapi.WriteJSON(writer, http.StatusOK, revocation.Page{Records: batch.Records, Replica: "replica4", Next: revocation.Cursor{Length: 1}})
	}))
	server.Listener = tls.NewListener(server.Listener, c.federation.IssueCredentials(0, identity.RoleRepo, "replica4").NewServerConfig(false))
	server.Start()
	c.t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestOneReplicaCannotForgeARevocation(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	key, retired := members[0].certifyRouter("r1"), members[0].certifyRouter("r2")
	require.NoError(t, members[0].publishKeys(t, []routerKey{key, retired}))
	require.NoError(t, members[0].publishKeys(t, []routerKey{key}, retired))
	genuine := c.waitForRecord(0, retired, revocation.CauseUnknown)
	forged := &revocation.Record{KeyID: model.KeyID{ASN: firstASN, SKI: key.SKI}, Cause: revocation.CauseFederation,
		RevokedAt: time.Now(), ExpiresAt: key.NotAfter}
	records := revocation.AppendRecords(nil, []*revocation.Record{forged})
	replica := c.newHTTPClient(0, identity.RoleRepo)
	post := func(client *httpapi.Client, path string, input, output any) int {
		return httpapi.GetStatus(client.Post(t.Context(), c.getAddress(0)+path, input, output))
	}

	for _, signers := range [][]string{{}, {"replica4"}, {"replica4", "replica4"}, {"replica4", "replica4", "replica4"}} {
		batch := c.signBatch(records, 0, identity.RoleRepo, signers...)
		require.Equal(t, http.StatusBadRequest, post(replica, revocation.PathRecords, batch, nil))
		require.Equal(t, http.StatusBadRequest, post(c.newHTTPClient(0, identity.RoleCache), revocation.PathRecords, batch, nil))
		reader, holder := c.newRecordReader()
		_, err := reader.ReadChanges(t.Context(), c.startMockReplica(batch), 0)
		require.NoError(t, err, "the rest of a read stays usable")
		require.Empty(t, holder.GetLog().Set, "signers %q", signers)
	}
	reader, holder := c.newRecordReader()
	_, err := reader.ReadChanges(t.Context(), c.startMockReplica(c.signBatch(records, 0, identity.RoleRepo, "replica3", "replica4")), 0)
	require.NoError(t, err)
	require.Len(t, holder.GetLog().Set, 1, "two replicas suffice")

	// Each request is signed by someone who may not make it, or has the owner's signature for another key.
	signRequest := func(asn uint32, role identity.Role, ski model.SKI) revocation.SignedRequest {
		return testutil.Must(publication.SignRevocation(c.federation.IssueCredentials(asn, role, "replica4"), revocation.Request{SKI: ski}))
	}
	altered := signRequest(firstASN, identity.RoleOperator, retired.SKI)
	altered.Content = testutil.Must(json.Marshal(revocation.Request{SKI: key.SKI}))
	var claimed []*revocation.Record
	for _, request := range []revocation.SignedRequest{
		{}, altered, signRequest(0, identity.RoleRepo, key.SKI), signRequest(secondASN, identity.RoleOperator, key.SKI),
		signRequest(firstASN, identity.RoleRouter, key.SKI), signRequest(firstASN, identity.RoleCache, key.SKI),
	} {
		record := *forged
		record.Justification = &revocation.Justification{IsByFederation: true, Proof: string(testutil.Must(json.Marshal(request)))}
		claimed = append(claimed, &record)
	}
	raised := *claimed[0]
	raised.KeyID, raised.RevokedAt, raised.PublicKey = genuine.KeyID, genuine.RevokedAt.Add(-time.Hour), [65]byte{5}
	claim := map[string]any{"records": revocation.AppendReplicaRecords(nil, append(claimed, &raised))}
	require.Equal(t, http.StatusServiceUnavailable, post(replica, "/v1/revocations/replicate", claim, nil))
	var endorsement revocation.Batch
	require.NoError(t, replica.Post(t.Context(), c.getAddress(0)+"/v1/revocations/endorse", claim, &endorsement))
	endorsed := testutil.Must(revocation.ParseRecords(endorsement.Records))
	require.Len(t, endorsed, 1)
	require.True(t, revocation.Set{genuine}.IncludesRecord(endorsed[0]), "a replica signs no more than it has")

	for _, index := range allReplicas {
		reader, holder := c.newRecordReader()
		c.readRecords(reader, index)
		require.Nil(t, holder.GetLog().FindRecord(forged.KeyID))
	}
}
