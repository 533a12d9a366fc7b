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
