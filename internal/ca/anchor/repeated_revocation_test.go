package anchor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

func TestRepeatedRevocationStartsAtTheFirstCommandAfterTheEnrolment(t *testing.T) {
	const asn = 64500
	anchor := TrustAnchor{directory: membersDirectory(t.TempDir())}
	first := revocationRequest{ASN: asn, RequestedAt: time.Now().Add(-3 * time.Hour).UTC()}
	require.NoError(t, writeVersionedJSON(anchor.directory.formatMemberPath(asn, revokingExtension), first))
	for range 2 {
		require.NoError(t, anchor.RevokeMember(asn, time.Time{}))
	}
	request := *testutil.Must(anchor.directory.loadRequest(asn))
	for enrolmentOffset, expected := range map[time.Duration]time.Time{-time.Hour: first.RequestedAt, time.Hour: {}} {
		state := new(ledger.State).ApplyEntries(ledger.Entry{
			Kind: ledger.KindMemberCertified, Time: first.RequestedAt.Add(enrolmentOffset), Member: asn,
			SKI: model.SKI{1}, EnrolmentSKI: model.SKI{1},
		})
		entries := new(memberSet).convertRequest(memberInputs{ledger: follower.View{State: state}}, request)
		require.Len(t, entries, 1)
		require.Equal(t, expected, entries[0].SuspectedAt)
	}
}

func TestRevocationStartsAtTheFirstCommandOfAnyHost(t *testing.T) {
	const asn = 64500
	now := time.Now().UTC()
	requestedAt, enrolmentSKI := now.Add(-3*time.Hour), model.SKI{1}
	certification := ledger.Entry{
		Kind: ledger.KindMemberCertified, Time: now.Add(-24 * time.Hour), Member: asn, SKI: enrolmentSKI, EnrolmentSKI: enrolmentSKI,
	}
	repetition := ledger.Entry{Kind: ledger.KindMemberRevoked, Time: now.Add(-time.Hour), Member: asn, EnrolmentSKI: enrolmentSKI}
	nextEnrolment := ledger.Entry{Kind: ledger.KindMemberCertified, Time: now, Member: asn, SKI: model.SKI{2}, EnrolmentSKI: model.SKI{2}}
	request := revocationRequest{ASN: asn, RequestedAt: requestedAt, EnrolmentSKI: enrolmentSKI}
	repeated := revocationRequest{ASN: asn, FirstRequestedAt: requestedAt, RequestedAt: repetition.Time, EnrolmentSKI: enrolmentSKI}
	for name, test := range map[string]struct {
		request revocationRequest
		entries []ledger.Entry
	}{
		"repeated at the standby":    {request, []ledger.Entry{repetition}},
		"repeated and enrolled":      {request, []ledger.Entry{repetition, nextEnrolment}},
		"twice, then enrolled":       {repeated, []ledger.Entry{repetition, nextEnrolment}},
		"directory lacks the member": {revocationRequest{ASN: asn, RequestedAt: requestedAt}, []ledger.Entry{repetition}},
		"request without a time":     {revocationRequest{ASN: asn, IssuedUntil: requestedAt.Add(-time.Hour), EnrolmentSKI: enrolmentSKI}, nil},
	} {
		in := memberInputs{now: now, ledger: follower.View{State: new(ledger.State).ApplyEntries(certification).ApplyEntries(test.entries...)}}
		in.ledger.State, _ = in.ledger.AppendEntries(ledger.Writer{IsCA: true}, now, new(memberSet).convertRequest(in, test.request)...)
		member := in.ledger.GetMember(asn)
		require.Equal(t, requestedAt, member.Revocations[0].SuspectedAt, name)
		require.Len(t, member.Revocations, 1+len(member.RepeatedRevocationPositions), name)
		require.Equal(t, []model.SKI{enrolmentSKI}, member.RevokedEnrolments, name)
		in.ledger.ClockOffset = -500 * time.Millisecond
		require.Empty(t, new(memberSet).convertRequest(in, test.request), name)
	}
}
