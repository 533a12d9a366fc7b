package anchor

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki"
)

// In this directory of release 0.2.0, AS64501 has replaced its CA key, AS64503 is revoked, and the revocation of AS64505 is pending.
const releasedAnchorDirectory = "testdata/v0.2.0-anchor/"

func TestReleasedMembersDirectoryIsImportedWhole(t *testing.T) {
	anchor := testutil.Must(ca.LoadPEMFile(releasedAnchorDirectory+ca.CertificateFileName, ca.ParseCertificatePEM))
	stored := testutil.Must(membersDirectory(releasedAnchorDirectory + ca.MembersDirectoryName).readMembers(anchor))
	revoked := map[uint32]*rpki.Certificate{}
	for _, certificate := range stored.revoked {
		revoked[ca.GetMemberASN(certificate)] = certificate
	}
	published := map[string]*rpki.Certificate{"current": stored.current[64501], "pending": revoked[64505]}
	members := newMemberSet(publisher.ReadBack{Certificates: published, Revocations: publisher.RevocationSet{}}, time.Hour)
	in := memberInputs{ledger: follower.View{State: &ledger.State{}}, stored: stored, now: anchor.NotBefore.Add(day)}
	state := in.ledger.State
	_, err := members.reconcileLedger(in, func(entries []ledger.Entry) (follower.View, error) {
		state, _ = state.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, in.now, entries...)
		return follower.View{State: state, Position: state.GetPosition()}, nil
	})
	require.NoError(t, err)
	require.Equal(t, []uint32{64501}, slices.Collect(maps.Keys(members.current)))
	require.True(t, state.GetMember(64501).IsCertified())
	for asn, certificate := range revoked {
		require.True(t, state.GetMember(asn).IsCAKeyEnded(certificate.SKI, certificate.GetEnrolmentSKI()), "AS%d", asn)
		require.Equal(t, asn != 64501, state.GetMember(asn).IsRevoked(), "AS%d", asn)
	}
	require.Len(t, revoked, 3)
}
