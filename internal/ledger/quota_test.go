package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func (l *testLedger) fillQuota() {
	l.State = l.ApplyEntries(slices.Repeat([]Entry{{Kind: KindUnfrozen, Member: memberASN, Time: l.now}}, InitialEntryQuota)...)
}

func TestEmergencyCanPublishAndActivateAKeyFromTheReserve(t *testing.T) {
	l := newTestLedger(t)
	l.fillQuota()
	require.NotNil(t, l.CheckNewKeyQuota(memberASN, false, l.now))
	l.requireCode("", memberCA, Entry{Kind: KindEmergencyRequested, ID: "e1", Router: "r1"})
	require.Nil(t, l.CheckNewKeyQuota(memberASN, false, l.now))
	l.observeKey(KindKeyPublished, "", model.SKI{1})
	l.requireCode("", memberCA, Entry{Kind: KindKeyCertified, Router: "r1", SKI: model.SKI{1}})
	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: model.SKI{1}})
	l.requireCode("", memberCA, Entry{Kind: KindEmergencyFinished, ID: "e1"})
	require.NotNil(t, l.CheckNewKeyQuota(memberASN, false, l.now))
}

func TestNewEnrolmentHasAQuotaOfItsOwn(t *testing.T) {
	l := newTestLedger(t)
	l.fillQuota()
	certification := Entry{Kind: KindMemberCertified, SKI: model.SKI{0xcb}, EnrolmentSKI: model.SKI{0xca}, Basis: l.GetPosition()}
	l.requireCode("", anchorCA, certification)
	require.NotNil(t, l.CheckQuota(memberASN, false, l.now), "a member starts a rollover of its CA key by itself")
	certification.SKI, certification.EnrolmentSKI = model.SKI{0xcc}, model.SKI{0xcc}
	l.requireCode("", anchorCA, certification)
	require.Nil(t, l.CheckQuota(memberASN, false, l.now))
}

func TestExhaustedReserveAdmitsOneEmergencyAndWithholdingOfAnActiveRouter(t *testing.T) {
	l := newTestLedger(t)
	l.observeKey(KindKeyPublished, "r1", model.SKI{1})
	l.requireCode("", memberCA, Entry{Kind: KindKeyActivated, Router: "r1", SKI: model.SKI{1}})
	l.fillQuota()
	l.fillQuota()
	for _, kind := range []Kind{KindEmergencyRequested, KindQuarantined, KindDecommissioned} {
		l.requireCode("", memberOperator, Entry{Kind: kind, ID: "first", Router: "r1"})
		l.requireCode(CodeQuota, memberOperator, Entry{Kind: kind, ID: "second", Router: "r1"})
		l.requireCode(CodeQuota, memberOperator, Entry{Kind: kind, ID: "third", Router: "unknown"})
	}
	l.requireCode("", memberCA, Entry{Kind: KindEmergencyFinished, ID: "first"})
	l.requireCode(CodeQuota, memberOperator, Entry{Kind: KindQuarantineLifted, Router: "r1", Basis: l.GetPosition()})
}
