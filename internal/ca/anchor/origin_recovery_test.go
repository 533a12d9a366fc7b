package anchor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki"
)

// recoverAfterRevocation retains both prefixes, and starts an epoch in which the member is certified and has only the first.
func (f *originsFixture) recoverAfterRevocation() {
	revoked := f.member
	f.member = nil
	f.expectRetained(firstPrefix, secondPrefix)
	f.confirmSelection(f.input.Published)
	f.member = revoked
	f.publishROA(firstPrefix)
	f.member = nil
	f.input.Epoch++
	f.input.Published = nil
	f.input.Next = []*rpki.Certificate{revoked.Certificate}
}

func TestSavedOriginsReplaceOlderROAsOfRecoveredRepository(t *testing.T) {
	f := newOriginsFixture(t)
	f.recoverAfterRevocation()
	f.expectRetained(firstPrefix, secondPrefix)
	f.input.Published = nil // The publication has failed.
	f.confirmSelection(nil)
	f.expectRetained(firstPrefix, secondPrefix)
}

func TestSavedOriginsDoNotUndoEndOnAnotherHost(t *testing.T) {
	f := newOriginsFixture(t)
	enrolmentSKI := f.member.Certificate.GetEnrolmentSKI()
	f.decisions = f.decisions.ApplyEntries(ledger.Entry{Kind: ledger.KindMemberRevoked, Member: originsASN, EnrolmentSKI: enrolmentSKI})
	f.recoverAfterRevocation()
	f.decisions = f.decisions.ApplyEntries(
		ledger.Entry{Kind: ledger.KindOriginsEnded, Member: originsASN, EnrolmentSKI: enrolmentSKI, Time: f.now})
	f.expectRetained()
}

func TestCopiesFollowRevocationThatEarlierProcessPublishedAlone(t *testing.T) {
	for name, test := range map[string]struct {
		isEstimated, isEnded bool
		actor                string
		expectedCount        int
	}{
		"revoked": {expectedCount: 2}, "revoked by an earlier release": {isEstimated: true}, "ended": {isEnded: true},
		"revoked by an earlier release after the replicas' upgrade": {actor: ledger.WriterRepository},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOriginsFixture(t)
			revoked := f.member.Certificate
			kinds := []ledger.Kind{ledger.KindMemberCertified, ledger.KindMemberRevoked}
			if test.isEnded {
				kinds = append(kinds, ledger.KindOriginsEnded)
			}
			for _, kind := range kinds {
				f.decisions = f.decisions.ApplyEntries(ledger.Entry{Position: f.decisions.GetPosition() + 1, Kind: kind, Member: originsASN,
					SKI: revoked.SKI, EnrolmentSKI: revoked.GetEnrolmentSKI(), Estimated: test.isEstimated, Actor: test.actor})
			}
			input := publisher.RetentionInput{}
			f.resumeDepartures(input, []*rpki.Certificate{revoked})
			require.Len(t, f.selectDepartedROAs(input, f.now)[originsASN], test.expectedCount)
		})
	}
}

func TestSavedOriginsOutliveRepeatedRevocation(t *testing.T) {
	f := newOriginsFixture(t)
	revocation := ledger.Entry{Kind: ledger.KindMemberRevoked, Member: originsASN, EnrolmentSKI: f.member.Certificate.GetEnrolmentSKI()}
	f.decisions = f.decisions.ApplyEntries(revocation)
	f.recoverAfterRevocation()
	revocation.Time = f.now
	f.decisions = f.decisions.ApplyEntries(revocation)
	f.expectRetained(firstPrefix, secondPrefix)
}

func TestSavedOriginsDoNotOutliveAReturnUnderAnotherHost(t *testing.T) {
	for name, isRevoked := range map[string]bool{"revoked": true, "expiring": false} {
		t.Run(name, func(t *testing.T) {
			f := newOriginsFixture(t)
			f.now = f.now.Add(7 * originsDay)
			if isRevoked {
				f.member = nil
			}
			f.expectRetained(firstPrefix, secondPrefix)
			f.confirmSelection(f.input.Published)

			// Under another host, the member has published ROAs and withdrawn them.
			if isRevoked {
				f.certifyMember(testutil.Must(rpki.GenerateKey()), firstPrefix, secondPrefix)
				f.decisions = f.decisions.ApplyEntries(ledger.Entry{Kind: ledger.KindMemberCertified, Member: originsASN, Time: f.now,
					SKI: f.member.Certificate.SKI, EnrolmentSKI: f.member.Certificate.GetEnrolmentSKI()})
				clear(f.departed)
			}
			f.publishROA()
			f.input.Published = nil
			f.input.Epoch++
			f.expectRetained()
		})
	}
}

func TestSavedOriginsOfMemberWithoutROAsEndAtItsReturnUnderAnotherHost(t *testing.T) {
	f := newOriginsFixture(t)
	f.certifyMember(testutil.Must(rpki.GenerateKey()), firstPrefix, secondPrefix)
	f.expectRetained(firstPrefix, secondPrefix)
	f.publishROA()
	f.expectRetained(firstPrefix, secondPrefix)
	f.confirmSelection(f.input.Published)

	f.now = f.now.Add(originsDay)
	f.publishROA()
	f.input.Published = nil
	f.input.Epoch++
	f.expectRetained(firstPrefix, secondPrefix) // A later manifest alone is no return.
	f.confirmSelection(f.input.Published)

	f.publishROA(firstPrefix)
	f.expectRetained() // Another host makes this selection, so f.saved stays.
	f.publishROA()
	f.input.Epoch++
	f.expectRetained()
}
