package repo

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// newCertifiedState returns a state of the given format whose trust anchor has certified the returned member.
func newCertifiedState(t *testing.T, formatVersion byte) (*validatedState, testCA) {
	anchor := newTestAnchor()
	s := &validatedState{state: newEmptyState()}
	member := anchor.certifyMember(firstASN, getTestKeys().member)
	s.FormatVersion = formatVersion
	require.NoError(t, s.setTrustAnchor(anchor.Certificate.Raw))
	require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{1, 1, nil, listCertificates(member)}), time.Now()))
	return s, member
}

// buildKeyPublication returns the command that publishes one more key of member, and that key.
func (s *validatedState) buildKeyPublication(member testCA) (*command, routerKey) {
	key := member.certifyRouter("r1")
	previous := s.getPublisher(firstASN).Objects
	changes := publication.DiffObjects(previous, member.issueCertificates(previous, []*rpki.Certificate{key.Certificate}))
	proposal := testutil.Must(s.validator.buildCommand(s.state, firstASN, changes, time.Now()))
	proposal.Epoch = s.Position.Epoch
	return proposal, key
}

func TestPublicationConflictsOnlyWithEntriesAboutItsMember(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	proposal, key := s.buildKeyPublication(member)
	revokeKey := func(asn uint32) *state {
		revocation := ledger.Entry{Kind: ledger.KindKeyRevoked, Member: asn, SKI: key.SKI, Cause: ledger.CauseEmergency}
		admitted, _ := s.admitEntries(ledger.Writer{Member: asn, IsCA: true}, time.Now(), revocation)
		return s.applyCommand(&command{Epoch: 1, ASN: asn, Ledger: admitted})
	}
	revoked := revokeKey(firstASN)
	require.Same(t, revoked, revoked.applyCommand(proposal), "a publication has overtaken the revocation of its key")
	published, _ := revokeKey(secondASN).applyCommand(proposal).Ledger.GetKey(firstASN, key.SKI)
	require.True(t, published.IsInViews())
}

func TestNoPublicationIsMissedWhileTheLedgerStarts(t *testing.T) {
	s, member := newCertifiedState(t, leaseFormatVersion)
	proposal, _ := s.buildKeyPublication(member)
	start := testutil.Must(s.validator.buildLedgerStart(s.state, time.Now()))
	start.Epoch = s.Position.Epoch
	published, started := s.applyCommand(proposal), s.applyCommand(start)
	require.NotSame(t, s.state, published)
	require.True(t, started.hasLedger())
	require.Same(t, published, published.applyCommand(start))
	require.Same(t, started, started.applyCommand(proposal))
	require.Same(t, started, started.applyCommand(start))
}

func TestEndedEnrolmentPublishesNoKeyBeforeItsCertificateIsWithdrawn(t *testing.T) {
	for _, end := range []ledger.Entry{
		{Kind: ledger.KindMemberRevoked, Member: firstASN},
		{Kind: ledger.KindMemberCertified, Member: firstASN, SKI: [20]byte{1}, EnrolmentSKI: [20]byte{1}},
	} {
		s, member := newCertifiedState(t, ledgerFormatVersion)
		s.Ledger = *s.Ledger.ApplyEntries(end)
		certificates := []*rpki.Certificate{member.certifyRouter("r1").Certificate}
		err := s.publishObjects(firstASN, member.issueCertificates(s.getPublisher(firstASN).Objects, certificates), time.Now())
		require.ErrorContains(t, err, "the ledger has revoked", end.Kind)
	}
}

func TestMemberAboveItsQuotaCanOnlyRevoke(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	useQuota := func() {
		entries := make([]ledger.Entry, ledger.InitialEntryQuota)
		for index := range entries {
			entries[index] = ledger.Entry{Kind: ledger.KindUnfrozen, Member: firstASN}
		}
		s.Ledger = *s.Ledger.ApplyEntries(entries...)
	}
	publish := func(certificates []*rpki.Certificate, revoked ...*rpki.Certificate) error {
		return s.publishObjects(firstASN, member.issueCertificates(s.getPublisher(firstASN).Objects, certificates, revoked...), time.Now())
	}
	certify := func() *rpki.Certificate { return member.certifyRouter("r1").Certificate }
	first, second, third := certify(), certify(), certify()
	require.NoError(t, publish([]*rpki.Certificate{first}))
	useQuota()
	require.Equal(t, http.StatusTooManyRequests, httpapi.GetStatus(publish([]*rpki.Certificate{first, second})))
	require.NoError(t, publish([]*rpki.Certificate{second}, first))
	useQuota()
	require.Equal(t, http.StatusTooManyRequests, httpapi.GetStatus(publish([]*rpki.Certificate{third}, second)))
	require.NoError(t, publish(nil, second))
	require.True(t, s.Ledger.IsKeyRevoked(firstASN, second.SKI))
}
