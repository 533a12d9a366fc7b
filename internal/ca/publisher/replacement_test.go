package publisher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/publication"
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

func TestRevokedROAsStayUntilTheyAreReplacedInOneStep(t *testing.T) {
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
			revoked := p.point.Load().objects.selectROAs()
			p.SetROAs(configured)
			testutil.Must(p.readBack(t.Context()))
			require.Nil(t, p.waitForReplacementROAs(t.Context()), "no roaSigner runs")
			require.NoError(t, p.publishCertificates(t.Context(), &Desired{RevokedSerials: map[string]time.Time{"1": time.Now().Add(day)}}))
			require.Len(t, p.validatePoint(t).ROAs, len(configured)-1)

			payloadCounts := make(chan int)
			p.SetDesired(&Desired{Acknowledge: func(context.Context, model.Position) {}})
			p.SetPublishFunc(func(ctx context.Context, changes []publication.Change, uploadID uint64) (model.Position, error) {
				defer func() { payloadCounts <- len(p.validatePoint(t).ROAs) }()
				return p.options.Client.PublishUpload(ctx, changes, uploadID)
			})
			p.RequestReadBack()
			startTask(t, func() error {
				return p.Run(t.Context(), func(context.Context) bool { return isTakeover }, func(context.Context, ReadBack) error { return nil })
			})
			require.Equal(t, len(configured), <-payloadCounts)
			testutil.WaitUntil(t, time.Minute, "no revoked ROA is published", func() bool {
				return len(revoked.subtractObjects(p.point.Load().objects)) == len(revoked)
			})
		})
	}
}

func TestOnlyAnEmergencyBoundsTheWaitForReplacementROAs(t *testing.T) {
	p := createOffline()
	p.options.Cycle = 10 * time.Minute
	p.SetROAs(createPayloads(1)) // No roaSigner runs.
	p.storePoint(publishedPoint{objects: objectSet{"replaced.roa": {}}, issuers: *p.issuers.Load(), awaitsReplacement: true})
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		time.AfterFunc(time.Hour, func() { p.SetEmergency(true) })
		require.Nil(t, p.waitForReplacementROAs(t.Context()))
		require.WithinDuration(t, startedAt.Add(time.Hour+time.Minute), time.Now(), 3*desiredPollInterval)
	})
}
