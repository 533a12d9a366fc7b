package ledger

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

const (
	memberASN, otherASN = 64500, 64501
	day                 = 24 * time.Hour
)

var (
	memberCA       = Writer{"pathseal://as64500/ca/ca", memberASN, true}
	memberOperator = Writer{"pathseal://as64500/operator/ann", memberASN, false}
	otherCA        = Writer{"pathseal://as64501/ca/ca", otherASN, true}
	anchorCA       = Writer{"pathseal://federation/ca/anchor", 0, true}
	startTime      = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

// testLedger is a State with a clock that advances by a second per entry.
type testLedger struct {
	*State
	t   *testing.T
	now time.Time
}

func newTestLedger(t *testing.T) *testLedger {
	l := &testLedger{&State{}, t, startTime}
	l.requireCode("", anchorCA, Entry{Kind: KindMemberCertified, SKI: model.SKI{0xca}, EnrolmentSKI: model.SKI{0xca}})
	return l
}

// requireCode appends entry, by default about memberASN, and checks its refusal. The code of none is "".
func (l *testLedger) requireCode(expectedCode string, writer Writer, entry Entry) {
	l.t.Helper()
	if entry.Member == 0 {
		entry.Member = memberASN
	}
	l.now = l.now.Add(time.Second)
	next, refusals := l.AppendEntries(writer, l.now, entry)
	if expectedCode == "" {
		require.Nil(l.t, refusals[0])
	} else {
		require.NotNil(l.t, refusals[0])
		require.Equal(l.t, expectedCode, refusals[0].Code, refusals[0].Text)
		require.Equal(l.t, l.GetPosition(), next.GetPosition())
	}
	l.State = next
}

func (l *testLedger) observeKey(kind Kind, router string, ski model.SKI) {
	l.now = l.now.Add(time.Second)
	l.State = l.ApplyEntries(Entry{Time: l.now, Kind: kind, Member: memberASN, ASN: memberASN, Router: router, SKI: ski,
		ExpiresAt: l.now.Add(90 * day)})
}

// retireKey takes a key through a scheduled rollover.
func (l *testLedger) retireKey(router string, ski model.SKI) {
	l.observeKey(KindKeyPublished, router, ski)
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseScheduled})
	l.observeKey(KindKeyWithdrawn, router, ski)
}

func (l *testLedger) listRetiredSKIs() (skis []model.SKI) {
	for _, key := range l.GetNotices().Retired {
		skis = append(skis, key.SKI)
	}
	return skis
}

func (l *testLedger) getKey(ski model.SKI) *Key {
	key, found := l.GetKey(memberASN, ski)
	require.True(l.t, found)
	return &key
}

func TestEarlierRequestCannotUndoALaterDecision(t *testing.T) {
	for decision, reversal := range map[Kind]Kind{
		KindQuarantined: KindQuarantineLifted, KindDecommissioned: KindRecommissioned, KindFrozen: KindUnfrozen,
	} {
		t.Run(string(decision), func(t *testing.T) {
			l := newTestLedger(t)
			isInEffect := func() bool {
				router := l.GetRouter(memberASN, "r1")
				return router.Quarantine.IsSet() || router.Decommission.IsSet() || l.GetMember(memberASN).Freeze.IsSet()
			}
			earlier := Entry{Kind: reversal, Router: "r1", Basis: l.GetPosition()}
			request := Entry{Kind: decision, Router: "r1", ID: "first", Basis: l.GetPosition()}
			l.requireCode("", memberOperator, earlier)
			l.requireCode("", memberOperator, request)
			l.requireCode(CodeSuperseded, memberCA, earlier)
			require.True(t, isInEffect())

			l.requireCode("", memberCA, Entry{Kind: reversal, Router: "r1", Basis: l.GetPosition()})
			l.requireCode("", memberCA, request)
			require.False(t, isInEffect(), "the repeated request took effect again")
		})
	}
}

func TestRevokedKeyIsNeitherCertifiedNorActivated(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseEmergency, Reason: "leak"})
	revokedAt := l.now
	l.requireCode(CodeRevoked, memberCA, Entry{Kind: KindKeyCertified, Router: "r1", SKI: ski})
	l.requireCode(CodeRevoked, memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: ski})
	// Late records of earlier events complete the history, and a milder cause changes nothing.
	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: ski, OccurredAt: startTime})
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseScheduled})
	key := l.getKey(ski)
	assert.Equal(t, startTime, key.ActivatedAt)
	assert.Equal(t, CauseEmergency, key.Cause)
	assert.Equal(t, Decision{Position: 2, At: revokedAt, Actor: memberCA.Identity, Reason: "leak"}, key.Revocation)
}

func TestWithheldRouterGetsNoKey(t *testing.T) {
	l := newTestLedger(t)
	l.requireCode("", memberOperator, Entry{Kind: KindQuarantined, Router: "r1"})
	l.requireCode("", memberOperator, Entry{Kind: KindDecommissioned, Router: "r2"})
	l.requireCode(CodeWithheld, memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: model.SKI{1}})
	l.requireCode(CodeWithheld, memberCA, Entry{Kind: KindKeyCertified, Router: "r2", SKI: model.SKI{2}})
	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r3", SKI: model.SKI{3}})
}

func TestMemberCannotRevokeAnotherMembersKey(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	l.observeKey(KindKeyPublished, "r1", ski)
	l.requireCode(CodeForbidden, otherCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseEmergency})
	l.requireCode("", otherCA, Entry{Kind: KindKeyRevoked, Member: otherASN, SKI: ski, Cause: CauseEmergency})
	assert.False(t, l.IsKeyRevoked(memberASN, ski))

	l.requireCode(CodeUnknown, anchorCA, Entry{Kind: KindKeyRevokedByFederation, SKI: model.SKI{2}, Proof: []byte{1}})
	l.requireCode("", anchorCA, Entry{Kind: KindKeyRevokedByFederation, Member: otherASN, SKI: ski, Proof: []byte{1}})
	assert.True(t, l.IsKeyRevoked(memberASN, ski) && l.IsKeyRevoked(64502, ski))
	assert.Equal(t, l.now, l.getKey(ski).GetEndOfValidity())
	assert.Equal(t, []KeyRevocation{{model.KeyID{ASN: memberASN, SKI: ski}, []byte{1}}}, l.GetNotices().Revoked)
}

func TestInvalidOrUnauthorizedEntryIsRefusedAlone(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	for _, kind := range []Kind{"", "other", KindKeyPublished, KindKeyWithdrawn, KindStarted} {
		l.requireCode(CodeInvalid, anchorCA, Entry{Kind: kind, SKI: ski})
	}
	l.requireCode(CodeInvalid, memberCA, Entry{Kind: KindQuarantined})
	l.requireCode(CodeInvalid, memberCA, Entry{Kind: KindFrozen, Reason: strings.Repeat("x", MaxReasonBytes+1)})
	l.requireCode(CodeInvalid, memberCA, Entry{Kind: KindFrozen, Actor: "a\x1b[2J"})
	l.requireCode(CodeInvalid, memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseFederation})
	l.requireCode(CodeInvalid, memberCA, Entry{Kind: KindTLSRevoked, Subject: memberCA.Identity, IssuedUntil: l.now.Add(day)})
	l.requireCode(CodeForbidden, memberCA, Entry{Kind: KindMemberRevoked})
	l.requireCode(CodeForbidden, memberCA, Entry{Kind: KindTLSRevoked, Subject: "pathseal://as645001/ca/ca"})
	l.requireCode(CodeForbidden, memberOperator, Entry{Kind: KindKeyActivated, Router: "r1", SKI: ski})
	l.requireCode(CodeUnknown, memberCA, Entry{Kind: KindEmergencyFinished, ID: "e1"})

	forged := Entry{Kind: KindFrozen, Member: memberASN, Actor: "somebody", Writer: WriterRepository, Position: 99, Time: startTime}
	next, refusals := l.AppendEntries(memberOperator, l.now, Entry{}, forged)
	assert.NotNil(t, refusals[0])
	assert.Equal(t, Decision{Position: 2, At: l.now, Actor: memberOperator.Identity}, next.GetMember(memberASN).Freeze)
}

func TestMemberRevocationIsFinalAndSparesALaterEnrolment(t *testing.T) {
	l := newTestLedger(t)
	first := model.SKI{0xca}
	second := model.SKI{0xcb}
	l.observeKey(KindKeyPublished, "r1", model.SKI{1})
	revocation := Entry{Kind: KindMemberRevoked, Basis: l.GetPosition()}
	l.requireCode("", anchorCA, revocation)
	assert.Equal(t, CauseMember, l.getKey(model.SKI{1}).Cause)
	l.requireCode(CodeRevoked, anchorCA, Entry{Kind: KindMemberCertified, SKI: second, EnrolmentSKI: first, Basis: l.GetPosition()})
	l.requireCode(CodeRevoked, anchorCA, Entry{Kind: KindMemberCertified, SKI: first, EnrolmentSKI: second, Basis: l.GetPosition()})
	l.requireCode(CodeSuperseded, anchorCA, Entry{Kind: KindMemberCertified, SKI: second, EnrolmentSKI: second, Basis: revocation.Basis})
	pending := Entry{Kind: KindMemberCertified, SKI: second, EnrolmentSKI: second, Basis: l.GetPosition()}
	l.requireCode("", anchorCA, Entry{Kind: KindMemberRevoked, ID: "again", Basis: l.GetPosition()})
	l.requireCode(CodeSuperseded, anchorCA, pending)

	l.requireCode("", anchorCA, Entry{Kind: KindMemberCertified, SKI: second, EnrolmentSKI: second, Basis: l.GetPosition()})
	l.requireCode(CodeSuperseded, anchorCA, revocation)
	l.requireCode("", anchorCA, Entry{Kind: KindMemberRevoked, EnrolmentSKI: model.SKI{0xcc}})
	assert.Equal(t, []model.SKI{second}, l.GetMember(memberASN).CAKeys)

	// The enrolment outlives the key after which it is named.
	l.requireCode("", anchorCA, Entry{Kind: KindMemberCertified, SKI: model.SKI{0xcd}, EnrolmentSKI: second})
	l.requireCode("", anchorCA, Entry{Kind: KindCAKeyReplaced, SKI: second})
	l.requireCode(CodeRevoked, anchorCA, Entry{Kind: KindMemberCertified, SKI: second, EnrolmentSKI: second})
	assert.False(t, l.GetMember(memberASN).IsCAKeyEnded(model.SKI{0xcd}, second))
}

func TestEmergencyMakesTheRoutersRetiredKeysCompromised(t *testing.T) {
	for _, emergency := range []Entry{
		{Kind: KindEmergencyRequested, ID: "e1", Router: "r1"},
		{Kind: KindQuarantined, Router: "r1"},
		{Kind: KindKeyRevoked, SKI: model.SKI{1}, Cause: CauseEmergency},
		{Kind: KindKeyRevokedByFederation, SKI: model.SKI{3}, Proof: []byte{1}},
	} {
		l := newTestLedger(t)
		l.retireKey("r1", model.SKI{1})
		l.retireKey("r2", model.SKI{2})
		l.observeKey(KindKeyPublished, "r1", model.SKI{3})
		l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: model.SKI{3}, Cause: CauseScheduled})
		require.Equal(t, []model.SKI{{1}, {2}}, l.listRetiredSKIs())
		version := l.GetNoticesVersion()

		l.requireCode("", anchorCA, emergency)
		assert.Greater(t, l.GetNoticesVersion(), version)
		l.observeKey(KindKeyWithdrawn, "r1", model.SKI{3})
		l.retireKey("r1", model.SKI{4})
		assert.Equal(t, []model.SKI{{2}, {4}}, l.listRetiredSKIs(), emergency.Kind)
	}
}

func TestStandbyThatOutlivesAnEmergencyIsRetiredLater(t *testing.T) {
	l := newTestLedger(t)
	standby := model.SKI{1}
	l.observeKey(KindKeyPublished, "r1", standby)
	l.requireCode("", memberCA, Entry{Kind: KindEmergencyRequested, ID: "e1", Router: "r1"})
	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: standby})
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, Router: "r1", SKI: model.SKI{2}, Cause: CauseEmergency})
	l.retireKey("r1", standby)
	assert.Equal(t, []model.SKI{standby}, l.listRetiredSKIs())
}

func TestRetiredKeysAreBounded(t *testing.T) {
	l := newTestLedger(t)
	for index := range maxRetiredPerMember + 10 {
		l.retireKey("r1", model.SKI{1, byte(index), byte(index >> 8)})
	}
	assert.Len(t, l.listRetiredSKIs(), maxRetiredPerMember)
	l.now = l.now.Add(RetiredKeyRetention)
	l.retireKey("r1", model.SKI{2})
	assert.Equal(t, []model.SKI{{2}}, l.listRetiredSKIs())
}

func TestImportedActivationsAreOrderedByTime(t *testing.T) {
	l := newTestLedger(t)
	for _, age := range []byte{10, 70, 40} {
		l.requireCode("", memberCA, Entry{
			Kind: KindKeyActivated, Router: "r1", SKI: model.SKI{age}, Imported: true, OccurredAt: startTime.Add(-time.Duration(age) * day),
		})
	}
	assert.Equal(t, startTime.Add(-40*day), l.getKey(model.SKI{70}).ReplacedAt)
	assert.Equal(t, startTime.Add(-10*day), l.getKey(model.SKI{40}).ReplacedAt)
	assert.Equal(t, model.SKI{10}, l.GetRouter(memberASN, "r1").ActiveSKI)

	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: model.SKI{1}, OccurredAt: l.now.Add(29 * day)})
	assert.Equal(t, l.now, l.getKey(model.SKI{1}).ActivatedAt, "a clock that is ahead must not postpone the key's limit")
}

func TestKeyAgeNeedsNoActivationEntry(t *testing.T) {
	l := newTestLedger(t)
	l.observeKey(KindKeyPublished, "silent", model.SKI{1})
	l.observeKey(KindKeyPublished, "r1", model.SKI{2})
	l.now = l.now.Add(20 * day)
	l.observeKey(KindKeyPublished, "silent", model.SKI{3})
	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: model.SKI{2}})
	l.observeKey(KindKeyPublished, "r1", model.SKI{4})
	assert.Equal(t, []KeyUse{
		{*l.getKey(model.SKI{3}), l.getKey(model.SKI{3}).PublishedAt},
		{*l.getKey(model.SKI{2}), l.getKey(model.SKI{2}).ActivatedAt},
	}, l.ListKeyUses(l.now))
}

func TestQuotaNeverBlocksARevocation(t *testing.T) {
	l := newTestLedger(t)
	ski := model.SKI{1}
	l.observeKey(KindKeyPublished, "r1", ski)
	useQuota := func() {
		entries := make([]Entry, InitialEntryQuota)
		for index := range entries {
			entries[index] = Entry{Kind: KindUnfrozen, Member: memberASN, Time: l.now}
		}
		l.State = l.ApplyEntries(entries...)
	}
	useQuota()
	certification := Entry{Kind: KindKeyCertified, Router: "r1", SKI: model.SKI{2}}
	l.requireCode(CodeQuota, memberCA, certification)
	l.requireCode("", otherCA, Entry{Kind: KindFrozen, Member: otherASN})
	l.requireCode("", memberCA, Entry{Kind: KindEmergencyRequested, ID: "e1", Router: "r1"})
	l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: "r1"})
	l.now = l.now.Add(day)
	l.requireCode("", memberCA, certification)

	useQuota()
	useQuota()
	l.requireCode(CodeQuota, memberCA, Entry{Kind: KindKeyRevoked, SKI: model.SKI{9}, Cause: CauseEmergency})
	l.requireCode("", memberCA, Entry{Kind: KindKeyRevoked, SKI: ski, Cause: CauseEmergency})
	l.requireCode("", anchorCA, Entry{Kind: KindMemberRevoked, Basis: l.GetPosition()})
}

func TestLostEntriesRestoreTheDecisionsInEffect(t *testing.T) {
	l := newTestLedger(t)
	l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: "lifted"})
	recovered := l.BeginEpoch(1_800_000_000_000)
	l.requireCode("", memberCA, Entry{Kind: KindQuarantineLifted, Router: "lifted", Basis: l.GetPosition()})
	l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: "transient"})
	l.requireCode("", memberCA, Entry{Kind: KindQuarantineLifted, Router: "transient", Basis: l.GetPosition()})
	earlierLift := Entry{Kind: KindQuarantineLifted, Router: "held", Basis: l.GetPosition()}
	l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: "held"})
	l.retireKey("r1", model.SKI{1})
	revokedAt := l.getKey(model.SKI{1}).Revocation.At

	known := l.State
	l.State = recovered
	l.restoreEntries(known)
	l.requireCode(CodeSuperseded, memberCA, earlierLift)
	for name, expected := range map[string]bool{"lifted": false, "transient": false, "held": true} {
		assert.Equal(t, expected, l.GetRouter(memberASN, name).Quarantine.IsSet(), name)
	}
	assert.Equal(t, revokedAt, l.getKey(model.SKI{1}).Revocation.At)
}

func TestSummaryListsThePeriodOfEachRecovery(t *testing.T) {
	l := newTestLedger(t)
	listPeriods := func() (periods [][2]time.Time) {
		for _, gap := range l.BuildSummary(SummaryQuery{}, l.now).Recoveries {
			periods = append(periods, [2]time.Time{gap.From, gap.To})
		}
		return periods
	}
	var expected [][2]time.Time
	for index := range 3 {
		l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: fmt.Sprint("a", index)})
		if index > 0 {
			expected[index-1][1] = l.now // The first entry of the new epoch ends the period.
		}
		l.now = l.now.Add(time.Minute)
		l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: fmt.Sprint("b", index)})
		require.Equal(t, expected, listPeriods())
		l.State = l.BeginEpoch(1_800_000_000_000 + uint64(index))
		expected = append(expected, [2]time.Time{l.now, l.now.Add(time.Hour)})
		l.now = l.now.Add(time.Hour)
		require.Equal(t, expected, listPeriods())
	}
}

func TestLostRevocationOfALostEnrolmentIsRestored(t *testing.T) {
	l := newTestLedger(t)
	recovered := new(State).BeginEpoch(1_800_000_000_000)
	for _, kind := range []Kind{KindFrozen, KindUnfrozen, KindFrozen, KindMemberRevoked, KindOriginsEnded} {
		l.requireCode("", anchorCA, Entry{Kind: kind, Basis: l.GetPosition()})
	}
	restored, _ := recovered.AppendEntries(anchorCA, l.now, l.ListLostEntries(recovered)...)
	member := restored.GetMember(memberASN)
	assert.True(t, member.IsRevoked())
	assert.True(t, member.OriginsEnd.IsSet())
	assert.True(t, member.Freeze.IsSet())
}

func TestLostEndOfOriginsIsRestoredAfterAnEarlierOne(t *testing.T) {
	l := newTestLedger(t)
	enrolment := model.SKI{9}
	l.requireCode("", anchorCA, Entry{Kind: KindMemberCertified, SKI: enrolment, EnrolmentSKI: enrolment, Basis: l.GetPosition()})
	l.requireCode("", anchorCA, Entry{Kind: KindOriginsEnded, ID: "first", Basis: l.GetPosition()})
	recovered := l.BeginEpoch(1_800_000_000_000)
	l.requireCode("", anchorCA, Entry{Kind: KindOriginsEnded, ID: "second", Basis: l.GetPosition()})
	restored, _ := recovered.AppendEntries(anchorCA, l.now, l.ListLostEntries(recovered)...)
	assert.NotZero(t, restored.FindRequest(memberASN, KindOriginsEnded, "second"))
}

func TestPagesListEachSelectedEntryOnce(t *testing.T) {
	l := newTestLedger(t)
	for index := range 3*chunkLength + 5 {
		l.requireCode("", anchorCA, Entry{Kind: KindQuarantined, Member: memberASN + uint32(index%2), Router: fmt.Sprint(index)})
	}
	query := Query{Member: otherASN, Kinds: []Kind{KindQuarantined}}
	expected, _ := l.ListEntries(query, math.MaxInt)
	require.Len(t, expected, 98)
	var actual []Entry
	for query.After < l.GetPosition() {
		page, next := l.ListEntries(query, 7)
		actual = append(actual, page...)
		query.After = next
	}
	assert.Equal(t, expected, actual)
}

func TestGapOfARecoveryEndsAtTheRecovery(t *testing.T) {
	l := newTestLedger(t)
	l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: "a"})
	recoveredAt := l.now.Add(time.Minute)
	l.State, l.now = l.BeginEpoch(uint64(recoveredAt.UnixMilli())), l.now.Add(time.Hour)
	for range 2 {
		gaps := l.BuildSummary(SummaryQuery{}, l.now).Recoveries
		require.Len(t, gaps, 1)
		require.WithinDuration(t, recoveredAt, gaps[0].To, time.Millisecond)
		l.requireCode("", memberCA, Entry{Kind: KindQuarantined, Router: "b"})
	}
}
