package publisher

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// faultySource retains one payload, unless it has a fault.
type faultySource struct {
	fault atomic.Pointer[func(context.Context) error]
	// removalCount counts the attempts that precede the removal of a certificate.
	faultCount, removalCount atomic.Int32
	// delay is the time.Duration that a selection takes.
	delay atomic.Int64
}

func (s *faultySource) SelectROAs(ctx context.Context, input RetentionInput) (RetainedROAs, error) {
	if input.removesKey() {
		s.removalCount.Add(1)
	}
	if fault := s.fault.Load(); fault != nil {
		s.faultCount.Add(1)
		return nil, (*fault)(ctx)
	}
	if !clock.Sleep(ctx, time.Duration(s.delay.Load())) {
		return nil, ctx.Err()
	}
	if len(input.Next) > 0 {
		return nil, nil
	}
	return RetainedROAs{testASN: createPayloads(1)}, nil
}

func (s *faultySource) ConfirmROAs(RetainedROAs) {}

// startWithMember runs p until it has published one member certificate. The result of publish receives each acknowledgement.
func startWithMember(t *testing.T, p *Publisher) (source *faultySource, publish func(map[string][]byte) <-chan struct{}) {
	source = &faultySource{}
	p.SetRetentionSource(source)
	publish = func(certificates map[string][]byte) <-chan struct{} {
		acknowledged := make(chan struct{}, 100)
		p.SetDesired(&Desired{Certificates: certificates, Acknowledge: func(context.Context, model.Position) {
			acknowledged <- struct{}{}
		}})
		return acknowledged
	}
	member := testutil.Must(p.GetIssuer().IssueCACertificate(createIssuer().Certificate.GetCAKey(), rpki.CATemplate{
		Validity: ComputeValidity(time.Now(), day), Resources: rpki.NewAllResources(),
		RepositoryURI: publication.FormatPointURI("localhost", testASN), NotificationURI: p.GetIssuer().Certificate.NotificationURI,
	}))
	certified := publish(map[string][]byte{"member.cer": member.Raw})
	startTask(t, func() error {
		return p.Run(t.Context(), func(context.Context) bool { return false }, func(context.Context, ReadBack) error { return nil })
	})
	testutil.ReceiveValue(t, time.Minute, certified)
	return source, publish
}

func TestMemberRevocationWaitsForSlowROACopies(t *testing.T) {
	p := createConnected(t)
	p.options.Cycle = 10 * time.Minute
	source, publish := startWithMember(t, p)
	source.delay.Store(int64(minRemovalTimeout + time.Second))
	testutil.ReceiveValue(t, time.Minute, publish(nil))
	require.Len(t, p.validatePoint(t).ROAs, 1)
}

func TestMemberRevocationDoesNotWaitForFailedROACopies(t *testing.T) {
	for name, fault := range map[string]func(context.Context) error{
		"error": func(context.Context) error { return assert.AnError },
		"hang":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			p := createConnected(t)
			source, publish := startWithMember(t, p)
			source.fault.Store(&fault)
			p.ReviewRetention()
			testutil.WaitUntil(t, time.Minute, "an attempt has started", func() bool { return source.faultCount.Load() > 0 })

			testutil.ReceiveValue(t, retentionTimeout/2, publish(nil))
			require.EqualValues(t, 1, source.removalCount.Load())
			require.True(t, slices.ContainsFunc(p.options.Alarms.List(), func(alarm daemon.Alarm) bool {
				return alarm.Code == alarmOriginsNotPublished
			}))
			source.fault.Store(nil)
			testutil.WaitUntil(t, time.Minute, "the copies follow", func() bool { return len(p.validatePoint(t).ROAs) == 1 })
		})
	}
}

func TestCopiesAboveTheQuotaBlockNeitherRemovalsNorOtherMembers(t *testing.T) {
	oversized := createPayloads(publication.MaxROAObjectCount + 1)
	for index := range oversized {
		oversized[index].ASN = uint32(index + 1)
	}
	published := RetainedROAs{1: createPayloads(1), 2: createPayloads(2), 3: createPayloads(3)}
	contents, err := selectWithinQuota(RetainedROAs{2: createPayloads(2), 3: createPayloads(1), 4: oversized, 5: createPayloads(5)}, published)
	require.ErrorIs(t, err, errQuotaExceeded)
	payloadCounts := map[string]int{}
	for _, content := range contents {
		payloadCounts[content.name[:len("memberN")]] += len(content.prefixes)
	}
	require.Equal(t, map[string]int{"member2": 2, "member3": 1, "member5": 5}, payloadCounts)
}
