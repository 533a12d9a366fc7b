package publisher

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
)

// publishTestROAs replaces the published ROAs with those of payloads.
func (s *roaSigner) publishTestROAs(ctx context.Context, payloads []Payload) error {
	update, err := s.prepareUpdate(ctx, s.point.Load(), groupPayloads(payloads))
	if err != nil {
		return err
	}
	return s.publishROAUpdate(ctx, &Desired{}, update)
}

func TestROAThatAnUnacknowledgedPublicationRevokedIsSignedAgain(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	signer := &roaSigner{Publisher: p}
	payloads := createPayloads(3)
	require.NoError(t, signer.publishTestROAs(t.Context(), payloads[:1]))
	stalePoint := p.point.Load()
	require.NoError(t, signer.publishTestROAs(t.Context(), payloads[2:]))
	staleUpdate := testutil.Must(signer.prepareUpdate(t.Context(), stalePoint, groupPayloads(payloads[:2])))
	testutil.Must(p.readBack(t.Context()))
	require.ErrorContains(t, p.publishROAUpdate(t.Context(), &Desired{}, staleUpdate), "revoked")
	require.NoError(t, signer.publishTestROAs(t.Context(), payloads[:2]))
	require.Len(t, p.validatePoint(t).ROAs, 2)
}

func TestTakeoverKeepsAnEmptyROASet(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	configured := createPayloads(1)
	require.Equal(t, configured, (&roaSigner{Publisher: p, isTakeover: true}).selectPayloads(&configured))
	require.Empty(t, (&roaSigner{Publisher: p, isTakeover: true, hadManifest: true}).selectPayloads(&configured))
}

func TestTakeoverPublishesAReloadThatReplacedThePublishedROAs(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	published, reloaded := createPayloads(1), createPayloads(2)
	require.NoError(t, (&roaSigner{Publisher: p}).publishTestROAs(t.Context(), published))
	selectAtTakeover := func() []Payload {
		return (&roaSigner{Publisher: p, isTakeover: true, hadManifest: true}).selectPayloads(&reloaded)
	}
	p.SetROAs(published)
	p.SetROAs(reloaded)
	require.Equal(t, reloaded, selectAtTakeover())
	p.roaChanges.confirmPublished(reloaded)
	require.Equal(t, published, selectAtTakeover(), "the active CA has reverted the change")
}

func TestRunningSuccessorPublishesNoROAOnAPointWithOnlyAManifest(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	for _, payloads := range [][]Payload{createPayloads(1), nil} {
		require.NoError(t, (&roaSigner{Publisher: p}).publishTestROAs(t.Context(), payloads))
	}
	p.SetROAs(createPayloads(1))
	p.SetDesired(&Desired{Acknowledge: func(context.Context, model.Position) {}})
	p.RequestReadBack()
	startTask(t, func() error {
		return p.Run(t.Context(), func(context.Context) bool { return true }, func(context.Context, ReadBack) error { return nil })
	})
	testutil.WaitUntil(t, time.Minute, "the configuration differs", func() bool {
		require.Empty(t, p.validatePoint(t).ROAs)
		return slices.ContainsFunc(p.options.Alarms.List(), func(alarm daemon.Alarm) bool { return alarm.Code == alarmConfigDiffers })
	})
}

func TestFirstPublicationReplacesRevokedROAsInOneStep(t *testing.T) {
	t.Parallel()
	for name, isTakeover := range map[string]bool{"restart": false, "takeover": true} {
		t.Run(name, func(t *testing.T) {
			p := createConnected(t)
			p.options.Cycle = time.Minute
			configured := createPayloads(targetROACount + 2)
			testutil.Must(p.readBack(t.Context()))
			require.NoError(t, (&roaSigner{Publisher: p}).publishTestROAs(t.Context(), configured[1:]))
			for _, file := range p.point.Load().objects.selectROAs() { // A recovery has lost their replacement.
				p.state.Revocations.AddSerial(FormatSerial(file.certificate.SerialNumber), time.Now().Add(-time.Hour), file.certificate.NotAfter)
			}
			payloadCounts := make(chan int, 1)
			p.SetROAs(configured)
			p.SetDesired(&Desired{Acknowledge: func(context.Context, model.Position) {
				select {
				case payloadCounts <- len(listPayloads(p.point.Load().objects.selectROAs())):
				default:
				}
			}})
			p.RequestReadBack()
			startTask(t, func() error {
				return p.Run(t.Context(), func(context.Context) bool { return isTakeover }, func(context.Context, ReadBack) error { return nil })
			})
			expectedCount := len(configured)
			if isTakeover {
				expectedCount--
			}
			require.Equal(t, expectedCount, <-payloadCounts)
			require.Len(t, p.validatePoint(t).ROAs, expectedCount)
		})
	}
}

func TestTakeoverKeepsNoDeletedOrUnverifiedPayload(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	payloads := createPayloads(2)
	require.NoError(t, (&roaSigner{Publisher: p}).publishTestROAs(t.Context(), payloads))
	roas, unusable := p.point.Load().objects.selectROAs(), objectSet{}
	for name, file := range roas {
		unusable[name] = object{content: file.content}
	}
	for _, revokedROAs := range []objectSet{roas, nil} {
		point := publishedPoint{objects: unusable, revokedROAs: revokedROAs}
		require.Equal(t, payloads[:1], point.listInheritedPayloads(payloads[:1]))
	}
}

func TestEmergencyEndsTheWaitForReplacementROAs(t *testing.T) {
	p := createOffline()
	p.options.Cycle = time.Hour
	p.SetROAs(createPayloads(1)) // No roaSigner runs.
	p.storePoint(publishedPoint{objects: objectSet{"replaced.roa": {}}, issuers: *p.issuers.Load()})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	time.AfterFunc(2*desiredPollInterval, func() { p.SetEmergency(true) })
	require.Nil(t, p.waitForReplacementROAs(ctx))
	require.True(t, p.hasEmergency.Load(), "the wait ended before the emergency")
	require.NoError(t, ctx.Err())
}
