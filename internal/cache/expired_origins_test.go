package cache

import (
	"context"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki"
)

const shortLifetime = 7 * time.Hour

// runWithExpiringMember runs test for each way in which the first member can expire after shortLifetime.
func runWithExpiringMember(t *testing.T, test func(*testing.T, *cacheFixture)) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.publishPoint(f.members[0].reissueManifest(shortLifetime))
		test(t, f)
	})
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		certificate := f.members[0].Certificate
		template := certificate.GetCATemplate()
		template.Validity = createValidity(shortLifetime)
		f.anchor.files[rpki.FormatFileName(certificate.SKI, rpki.CertificateExtension)] =
			testutil.Must(f.anchor.IssueCACertificate(certificate.GetCAKey(), template)).Raw
		f.publishPoint(f.anchor.reissueManifest(testLifetime))
		f.publishPoint(f.members[0].reissueManifest(2 * shortLifetime))
		test(t, f)
	})
}

func TestMemberThatExpiresWithoutTrustAnchorKeepsROAsUntilItsReturn(t *testing.T) {
	runWithExpiringMember(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		require.Equal(t, 2, f.expectKeysAfter(shortLifetime+time.Hour, f.keys[1]).ROAs.Len())
		f.publishPoint(f.anchor.reissueManifest(testLifetime))
		require.Equal(t, 2, f.expectKeysAfter(testCycle, f.keys[1]).ROAs.Len(), "the trust anchor's first manifest has no copies")
		require.Equal(t, 1, f.expectKeysAfter(3*testCycle, f.keys[1]).ROAs.Len())
	})
}

func TestRetentionEndsThreeCyclesAfterTheIssueOfTheTrustAnchorsManifest(t *testing.T) {
	runWithExpiringMember(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		require.Equal(t, 2, f.expectKeysAfter(shortLifetime+time.Hour, f.keys[1]).ROAs.Len())
		point := f.anchor.reissueManifest(testLifetime)
		// rpki.EstimateIssueTime is one hour after thisUpdate, because a real CA backdates it.
		require.Equal(t, 2, f.expectKeysAfter(time.Hour+3*testCycle, f.keys[1]).ROAs.Len())
		f.publishPoint(point)
		require.Equal(t, 1, f.expectKeysAfter(testCycle, f.keys[1]).ROAs.Len())
	})
}

func TestRestartedCacheKeepsExpiredROAsUntilCopiesReplaceThem(t *testing.T) {
	runWithExpiringMember(t, func(t *testing.T, f *cacheFixture) {
		time.Sleep(shortLifetime + time.Hour)
		f.startCache(true)
		require.Equal(t, 2, f.expectKeysAfter(time.Minute, f.keys[1]).ROAs.Len())
		f.anchor.files["member1-a.roa"] = []byte("a copy without valid payloads")
		f.publishPoint(f.anchor.reissueManifest(testLifetime))
		require.Equal(t, 1, f.expectKeysAfter(time.Minute, f.keys[1]).ROAs.Len())
	})
}

func TestEndedOriginsExpireWithTheirMember(t *testing.T) {
	runWithExpiringMember(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		time.Sleep(shortLifetime - testCycle)
		f.publishPoint(f.anchor.reissueManifest(testLifetime))
		require.Equal(t, 1, f.expectKeysAfter(testCycle+time.Second, f.keys[1]).ROAs.Len())
	})
}

func TestEndOfOriginsEndsTheRetentionOfThatManifestAndEarlierOnes(t *testing.T) {
	runWithExpiringMember(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		time.Sleep(shortLifetime + time.Hour)
		asn, number := getMemberASN(f.members[0].Certificate), f.members[0].manifestNumber
		f.setNotices(ledger.Notices{EndedManifests: map[uint32]*big.Int{asn: big.NewInt(number - 1), asn + 1: nil}})
		require.Equal(t, 2, f.expectKeysAfter(time.Minute, f.keys[1]).ROAs.Len(), "the member has published since the end")
		f.setNotices(ledger.Notices{EndedManifests: map[uint32]*big.Int{asn: big.NewInt(number)}})
		require.Equal(t, 1, f.expectKeysAfter(time.Minute, f.keys[1]).ROAs.Len())
		f.setNotices(ledger.Notices{})
		f.publishPoint(f.members[1].reissueManifest(testLifetime))
		require.Equal(t, 1, f.expectKeysAfter(time.Minute, f.keys[1]).ROAs.Len(), "a recovery has lost the end")
	})
}

func TestRestartedCacheKeepsAnEndOfOriginsThatTheRepositoryHasLost(t *testing.T) {
	runWithExpiringMember(t, func(t *testing.T, f *cacheFixture) {
		path := filepath.Join(t.TempDir(), endedOriginsFileName)
		require.NoError(t, f.publisher.loadEndedOrigins(path))
		for _, text := range []string{"{", `{"version":2}`} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			require.Error(t, f.publisher.loadEndedOrigins(path))
		}
		previous := newPublisher(nil, f.publisher.server, f.records.GetLog, nil, testCycle)
		previous.addEndedManifests(map[uint32]*big.Int{getMemberASN(f.members[0].Certificate): big.NewInt(f.members[0].manifestNumber + 1)})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		previous.saveEndedOrigins(ctx, path, slog.Default())

		time.Sleep(shortLifetime + time.Hour)
		require.NoError(t, f.publisher.loadEndedOrigins(path))
		f.startCache(true)
		require.Equal(t, 1, f.expectKeysAfter(time.Minute, f.keys[1]).ROAs.Len())
	})
}
