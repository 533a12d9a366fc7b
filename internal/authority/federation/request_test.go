package federation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

const requestASN = 64500

// requestFixture decides the requests of hosts with exact clocks for one member. An hour passes before each step.
type requestFixture struct {
	*simulation
	enrolmentSKI model.SKI
}

// newRequestFixture enrols the member.
func newRequestFixture(t *testing.T) *requestFixture {
	f := &requestFixture{simulation: newSimulation(t, 0, nil)}
	f.members = nil // commitEvents then compares with no model.
	f.enrolMember()
	return f
}

// createRevocation returns the request of a host whose copy is known.
func (f *requestFixture) createRevocation(known State) Request {
	f.now = f.now.Add(time.Hour)
	return NewRequest(f.generateKey().SKI.String(), requestASN, f.now, known)
}

func (f *requestFixture) createCertification(ski model.SKI) Request {
	request := f.createRevocation(f.state)
	request.EnrolmentSKI = f.enrolmentSKI
	request.Certification = &Certification{Key: Key{SKI: ski}, Validity: Validity{f.now, f.now.Add(certificateLifetime)}}
	return request
}

func (f *requestFixture) commitRequests(requests ...Request) (events []authority.Event) {
	f.now = f.now.Add(time.Hour)
	events, _ = f.state.DecideRequests(requests, Clock{Now: f.now})
	f.commitEvents(events...)
	return events
}

func (f *requestFixture) enrolMember() {
	f.enrolmentSKI = f.generateKey().SKI
	f.commitRequests(f.createCertification(f.enrolmentSKI))
}

func (f *requestFixture) stageNextKey() model.SKI {
	f.now = f.now.Add(time.Hour)
	key := f.generateKey()
	f.commitEvents(NewSuccessorCertification(requestASN, f.enrolmentSKI, key, f.now))
	return key.SKI
}

func (f *requestFixture) completeRollover() model.SKI {
	previous, next := f.state.Members[requestASN].Enrolment.Keys.Value[0].SKI, f.stageNextKey()
	f.commitEvents(NewKeyReplacement(requestASN, previous, f.now))
	return next
}

func (f *requestFixture) requireKeys(expected ...model.SKI) {
	f.t.Helper()
	var actual []model.SKI
	for _, key := range f.state.Members[requestASN].Enrolment.Keys.Value {
		actual = append(actual, key.SKI)
	}
	require.Equal(f.t, expected, actual)
	require.ElementsMatch(f.t, expected, f.ledger.GetMember(requestASN).CAKeys)
}

func TestLaterCertificationRepairsALostRollover(t *testing.T) {
	for name, selectKey := range map[string]func(*requestFixture) model.SKI{
		"no rollover":                func(f *requestFixture) model.SKI { return f.generateKey().SKI },
		"rollover to the same key":   (*requestFixture).completeRollover,
		"rollover to an earlier key": func(f *requestFixture) model.SKI { f.completeRollover(); return f.generateKey().SKI },
		"another key is staged":      func(f *requestFixture) model.SKI { f.stageNextKey(); return f.generateKey().SKI },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRequestFixture(t)
			ski := selectKey(f)
			ofOtherLostKey := f.createCertification(f.generateKey().SKI)
			f.commitRequests(f.createCertification(ski))
			f.requireKeys(ski)
			f.commitRequests(ofOtherLostKey, f.createCertification(f.enrolmentSKI))
			f.requireKeys(ski)
		})
	}
}

func TestCertificationOfALostRolloverDoesNotReplaceALaterKey(t *testing.T) {
	f := newRequestFixture(t)
	queued := f.createCertification(f.generateKey().SKI)
	ski := f.completeRollover()
	f.commitRequests(queued)
	f.requireKeys(ski)
}

func TestRenewalOfEitherKeyDoesNotEndARollover(t *testing.T) {
	f := newRequestFixture(t)
	current := f.completeRollover()
	staged := f.stageNextKey()
	f.commitRequests(f.createCertification(current), f.createCertification(staged))
	f.requireKeys(current, staged)
}

func TestQueuedCertificationHasNoEffectAfterADecisionThatItDidNotKnow(t *testing.T) {
	for name, decide := range map[string]func(*requestFixture){
		"rollover": func(f *requestFixture) { f.completeRollover() },
		"renewal by the member": func(f *requestFixture) {
			f.commitEvents(NewRenewal(requestASN, f.state.Members[requestASN], Validity{f.now, f.now.Add(2 * certificateLifetime)}, f.now))
		},
		"revocation in a seed": func(f *requestFixture) {
			f.state = State{Members: map[uint32]Member{requestASN: {Enrolment: Enrolment{SKI: f.enrolmentSKI}, RevokedAt: f.now.Add(-time.Minute)}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRequestFixture(t)
			queued := f.createCertification(f.generateKey().SKI)
			queued.EnrolmentSKI = queued.Certification.Key.SKI
			decide(f)
			require.Empty(t, f.commitRequests(queued))
		})
	}
}

func TestRevocationStartsAtTheFirstCommandOfAnyHost(t *testing.T) {
	for name, test := range map[string]struct{ isRepeatedAtFirstHost, isEnrolledAgain bool }{
		"repeated at the standby": {},
		"repeated and enrolled":   {isEnrolledAgain: true},
		"twice, then enrolled":    {isRepeatedAtFirstHost: true, isEnrolledAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRequestFixture(t)
			revokedSKI, known := f.enrolmentSKI, f.state
			queued := []Request{f.createRevocation(known)}
			if test.isRepeatedAtFirstHost {
				queued = append(queued, f.createRevocation(known))
			}
			f.commitRequests(f.createRevocation(f.state))
			if test.isEnrolledAgain {
				f.enrolMember()
			}
			f.commitRequests(queued...)
			member := f.ledger.GetMember(requestASN)
			require.WithinDuration(t, queued[0].RequestedAt, member.Revocations[0].SuspectedAt, 0)
			require.Len(t, member.Revocations, 1+len(member.RepeatedRevocationPositions))
			require.Equal(t, []model.SKI{revokedSKI}, member.RevokedEnrolments)
			require.Equal(t, test.isEnrolledAgain, f.state.Members[requestASN].IsCertified())
			require.Empty(t, f.commitRequests(queued...))
		})
	}
}

// The first command runs in a directory that lacks the member, and stays queued. It is repeated at another host.
func TestKnownIssueCommandInADirectoryWithoutTheMemberDoesNotDateItsRevocation(t *testing.T) {
	f := newRequestFixture(t)
	queued := f.createRevocation(State{})
	f.commitRequests(f.createRevocation(f.state))
	f.commitRequests(queued)
	testutil.ExpectKnownIssue(t, f.ledger.GetMember(requestASN).Revocations[0].SuspectedAt.Equal(queued.RequestedAt))
}

func TestRevocationDoesNotStartAtACommandBeforeTheEnrolment(t *testing.T) {
	for _, knowsMember := range []bool{false, true} {
		f := newRequestFixture(t)
		earlier := f.createRevocation(map[bool]State{true: f.state}[knowsMember])
		f.enrolMember()
		later := f.createRevocation(f.state)
		f.commitRequests(later, earlier)
		member := f.ledger.GetMember(requestASN)
		require.True(t, member.IsRevoked())
		for _, entry := range f.commits[len(f.commits)-1] {
			if entry.Kind == ledger.KindMemberRevoked && entry.EnrolmentSKI == f.enrolmentSKI {
				require.WithinDuration(t, later.RequestedAt, entry.OccurredAt, 0)
			}
		}
	}
}

func TestOrderFromTheLedgerEntersTheLogOnceAndCanBeRestored(t *testing.T) {
	now, anchor := time.Unix(1_800_000_000, 0).UTC(), ledger.Writer{Identity: "pathseal://federation/ca/anchor", IsCA: true}
	order := ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "o", Members: []uint32{requestASN}, ExpiresAt: now.Add(time.Hour)}
	recorded, _ := new(ledger.State).AppendEntries(anchor, now, order)
	events := State{}.ListLedgerEvents(recorded)
	require.Len(t, events, 1)
	require.Empty(t, State{}.ApplyEvents(events...).ListLedgerEvents(recorded))

	for _, base := range []*ledger.State{recorded, {}} {
		next, refusals := base.AppendEntries(anchor, now.Add(2*time.Hour), events[0].Entry)
		require.Nil(t, refusals[0])
		require.Len(t, next.ListOrders(), 1)
		actual := next.ListOrders()[0]
		require.Equal(t, []any{now, order.ExpiresAt, order.Members}, []any{actual.Request.At, actual.Deadline, actual.Members})
	}
}

func TestEndOfAnExemptionEntersTheLogOnceAndCanBeRestored(t *testing.T) {
	now, anchor := time.Unix(1_800_000_000, 0).UTC(), ledger.Writer{Identity: "pathseal://federation/ca/anchor", IsCA: true}
	start := ledger.Entry{Kind: ledger.KindGatesExempted, Member: requestASN, Router: "r1", ExpiresAt: now.Add(ledger.MaxExemption)}
	end := start
	end.ExpiresAt = now.Add(time.Minute)
	backup, _ := new(ledger.State).AppendEntries(anchor, now, start)
	recorded, _ := backup.AppendEntries(anchor, end.ExpiresAt, end)
	startEvents := State{}.ListLedgerEvents(backup)
	state := State{}.ApplyEvents(startEvents...)
	endEvents := state.ListLedgerEvents(recorded)
	require.Len(t, endEvents, 1)
	require.Empty(t, state.ApplyEvents(endEvents...).ListLedgerEvents(recorded))
	require.Contains(t, ledger.FederationKinds, end.Kind, "the trust anchor does not read the entry")

	for _, base := range []*ledger.State{recorded, backup} {
		next, refusals := base.AppendEntries(anchor, now.Add(time.Hour), endEvents[0].Entry, startEvents[0].Entry)
		require.Equal(t, []*ledger.Refusal{nil, nil}, refusals)
		require.Equal(t, 2, next.CountEntries())
		require.Equal(t, end.ExpiresAt, next.GetRouter(requestASN, "r1").ExemptUntil)
	}
}
