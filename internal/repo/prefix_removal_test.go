package repo

import (
	"encoding/json"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestSharedROAValidatedBeforeARemovalCannotFollowItsBarrier(t *testing.T) {
	anchor, now := newTestAnchor(), time.Now()
	member := anchor.certifyMember(firstASN, getTestKeys().member)
	s := &validatedState{state: newEmptyState()}
	require.NoError(t, s.setTrustAnchor(anchor.Certificate.Raw))
	require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{1, 1, nil, listCertificates(member)}), now))
	require.NoError(t, s.publishObjects(firstASN, member.issuePoint(pointContent{1, 1, nil, nil}), now))
	s.FormatVersion = ledgerFormatVersion
	s.Publishers[firstASN].Lease.Token, s.Publishers[firstASN].Lease.ID = 1, api.LeaseID{Counter: 1}
	owner := s.getPublisher(firstASN)
	changes := publication.DiffObjects(owner.Objects, member.issuePoint(pointContent{2, 2, nil, listROAFiles(payloadsPerTestROA)}))
	delayed := testutil.Must(s.validator.buildCommand(s.state, firstASN, changes, now))
	delayed.Epoch, delayed.Lease = s.Position.Epoch, owner.Lease.ID

	removal := api.PrefixRemoval{
		CurrentSerial: member.Certificate.SerialNumber.String(), NextSerial: "9",
		Prefixes: []netip.Prefix{testutil.Must(rpki.ParseROA(getTestROA())).Payloads[0].GetPrefix()},
	}
	record := api.AnchorRecord{Version: api.AnchorRecordVersion, Removals: map[uint32]api.PrefixRemoval{firstASN: removal}}
	s.Publishers[0].Record.Content = testutil.Must(json.Marshal(record))
	require.True(t, new(writeServer).hasSharedROA(s.applyCommand(delayed), firstASN, removal), "the announcement alone does not stop it")

	barrier := s.buildRemovalBarrier(firstASN)
	barrier.Epoch = s.Position.Epoch
	s.state = s.applyCommand(barrier).applyCommand(delayed)
	require.Equal(t, owner.Objects, s.getPublisher(firstASN).Objects)
	_, err := s.validator.buildCommand(s.state, firstASN, changes, now)
	require.ErrorContains(t, err, "that the trust anchor is removing")
}

func TestRemovalIsPreparedOnlyAfterItsBarrier(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member, anchor := members[0], &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	for _, publisher := range []*testPublisher{anchor, member} {
		publisher.requestLease(t, createLeaseRequest(publisher.Key, 1))
	}
	published := member.publishSuccessor(t)
	removal := api.PrefixRemoval{CurrentSerial: member.Certificate.SerialNumber.String(), NextSerial: "9"}
	record := api.AnchorRecord{Version: api.AnchorRecordVersion, Removals: map[uint32]api.PrefixRemoval{firstASN: removal}}
	content := testutil.Must(json.Marshal(record))
	testutil.WaitForSuccess(t, testTimeout, func() error { return anchor.client.WriteRecord(t.Context(), content) })
	testutil.WaitForSuccess(t, testTimeout, func() error {
		serials, err := anchor.client.ListPreparedRemovals(t.Context())
		if err == nil && len(serials) == 0 {
			return errors.New("the removal is not prepared")
		}
		return err
	})
	require.Greater(t, c.requireMirrored(c.newMirror(allReplicas...), member).Attestation.Position.Serial, published.Serial)
}
