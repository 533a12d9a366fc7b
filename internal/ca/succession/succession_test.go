package succession

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// transcript drives a Machine with a staging period of one hour.
type transcript struct {
	t *testing.T
	Machine
	Observation
	now time.Time
}

// startTranscript returns a replacement that has just entered its switch phase.
func startTranscript(t *testing.T, isTrustAnchor bool) *transcript {
	s := &transcript{t: t, now: time.Unix(1_800_000_000, 0)}
	s.Machine = Machine{Start(64500, model.SKI{1}, model.SKI{2}, "operator", s.now), isTrustAnchor}
	s.StagingSeconds = time.Hour.Seconds()
	s.Observation = Observation{Old: Key{HasManifest: true, ObjectCount: 5, IsCertified: true}, ManifestCount: 1}
	s.expectPhase(api.CAPhasePrepare, NoAction)

	s.New.HasManifest = true
	s.ManifestCount = 2
	s.expectPhase(api.CAPhaseCertify, NoAction)
	s.expectPhase(api.CAPhaseCertify, NoAction)
	require.True(t, s.IsStalled(s.now.Add(time.Minute), time.Second))

	s.New.IsCertified = !isTrustAnchor
	s.IsEndorsed = isTrustAnchor
	s.expectPhase(api.CAPhaseStage, NoAction)
	s.now = s.now.Add(time.Hour - time.Second)
	s.expectPhase(api.CAPhaseStage, NoAction)
	require.False(t, s.IsStalled(s.now, time.Second))
	require.True(t, s.IsOldKeyIssuing())

	s.now = s.now.Add(time.Second)
	s.expectPhase(api.CAPhaseSwitch, NoAction)
	s.expectPhase(api.CAPhaseSwitch, NoAction)
	require.False(t, s.IsOldKeyIssuing())
	require.Error(t, s.Finish(s.now))
	return s
}

func (s *transcript) expectPhase(phase string, action Action) {
	s.t.Helper()
	require.Equal(s.t, action, s.Advance(s.Observation, s.now))
	require.Equal(s.t, phase, s.Phase)
}

func (s *transcript) withdrawOldKey() {
	s.Old.IsCertified = false
	s.expectPhase(api.CAPhaseRevoke, NoAction)
	s.ManifestCount = 1
	s.expectPhase(api.CAPhaseDone, DestroyOldKey)
	s.expectPhase(api.CAPhaseDone, NoAction)
}

func TestMemberKeyIsRevokedOnlyAfterItsObjectsAreReissued(t *testing.T) {
	s := startTranscript(t, false)
	s.Old = Key{IsCertified: true} // The process cannot sign with the old key, whose manifest is still published.
	s.expectPhase(api.CAPhaseSwitch, NoAction)
	s.Old.HasManifest = true
	s.expectPhase(api.CAPhaseRevoke, NoAction)
	s.expectPhase(api.CAPhaseRevoke, NoAction)
	require.Error(t, s.Finish(s.now))
	s.withdrawOldKey()
}

func TestTrustAnchorKeyIsRevokedOnlyOnRequest(t *testing.T) {
	s := startTranscript(t, true)
	s.Old.ObjectCount = 1
	s.expectPhase(api.CAPhaseDistribute, AnnounceSuccessor)
	s.now = s.now.Add(1000 * time.Hour)
	s.expectPhase(api.CAPhaseDistribute, NoAction)
	require.NoError(t, s.Finish(s.now))
	s.withdrawOldKey()
	require.NoError(t, s.Finish(s.now))
	require.Equal(t, api.CAPhaseDone, s.Phase)
}
