package repo

import (
	"crypto"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func createLeaseRequest(key crypto.Signer, token uint64) api.LeaseRequest {
	request := api.LeaseRequest{Token: token, Holder: fmt.Sprint("holder", token)}
	request.Proof = testutil.Must(crypto.SignMessage(key, rand.Reader, request.EncodeProofInput(), crypto.SHA256))
	return request
}

func (p *testPublisher) requestLease(t *testing.T, request api.LeaseRequest) (response api.LeaseResponse) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { response, err = p.client.RequestLease(t.Context(), request); return err })
	if response.Granted {
		p.client.SetLease(response.Lease.LeaseID)
	}
	return response
}

func TestLeaseFencesItsPredecessorAndPassesOnTheRecord(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	first := members[0]
	second := &testPublisher{testCA: members[0].testCA, client: c.newPublicationClient(firstASN, allReplicas...)}
	firstRequest, secondRequest := createLeaseRequest(first.Key, 1), createLeaseRequest(first.Key, 2)
	require.ErrorContains(t, first.client.WriteRecord(t.Context(), nil), "requires its lease")
	granted := first.requestLease(t, firstRequest).Lease
	require.NoError(t, granted.Verify(c.federation.IssueCredentials(firstASN, identity.RoleRouter, "router")))
	require.Error(t, granted.Verify(c.federation.IssueCredentials(secondASN, identity.RoleRouter, "router")))
	testutil.WaitForSuccess(t, testTimeout, func() error { return first.client.WriteRecord(t.Context(), []byte("quarantine")) })

	secondRequest.ReplacedVersion = second.requestLease(t, secondRequest).Version
	first.requestLease(t, firstRequest)
	refused := second.requestLease(t, secondRequest)
	require.False(t, refused.Granted, "a renewed lease was taken as expired")
	require.Empty(t, refused.Lease.Signature)
	secondRequest.ReplacedVersion = refused.Version
	require.Positive(t, second.requestLease(t, secondRequest).Lease.Compare(granted.LeaseID))

	c.killReplicas(allReplicas...)
	c.wipeDisks(0, 1)
	c.startReplicas(allReplicas...)
	c.waitForLeader(allReplicas...)
	require.False(t, first.requestLease(t, firstRequest).Granted)
	_, err := first.client.Publish(t.Context(), publication.DiffObjects(nil, first.issueSuccessor(nil)))
	require.ErrorContains(t, err, "holder2 holds the lease")
	require.ErrorContains(t, first.client.WriteRecord(t.Context(), nil), "holder2 holds the lease")
	second.publishSuccessor(t)
	require.Equal(t, "quarantine", string(testutil.Must(second.client.ReadPoint(t.Context(), nil)).Record))
	require.Empty(t, testutil.Must(members[1].client.ReadPoint(t.Context(), nil)).Record)

	_, err = first.client.RequestLease(t.Context(), createLeaseRequest(getTestKeys().otherMember, 3))
	require.ErrorContains(t, err, "certifies another CA key")
}

func TestWriteValidatedBeforeATakeoverHasNoEffectAfterIt(t *testing.T) {
	current := newEmptyState()
	grantLease := func(token uint64) api.LeaseID {
		stored := current.getPublisher(firstASN).Lease
		next := stored.computeSuccessor(api.LeaseRequest{Token: token, ReplacedVersion: stored.Version}, 1)
		current = current.applyCommand(&command{Epoch: 1, ASN: firstASN, Lease: stored.ID, LeaseChange: &leaseCommand{stored, next}})
		return next.ID
	}
	delayed := &command{Epoch: 1, ASN: firstASN, Lease: grantLease(1), Publication: &publicationCommand{}}
	require.NotSame(t, current, current.applyCommand(delayed))
	grantLease(2)
	require.Same(t, current, current.applyCommand(delayed))
}
