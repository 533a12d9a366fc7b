package anchor

import (
	"testing"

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
