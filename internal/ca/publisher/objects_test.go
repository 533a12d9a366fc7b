package publisher

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const testASN = 64500

// createIssuer returns a trust anchor, which may issue every kind of object.
func createIssuer() *rpki.Issuer {
	key := testutil.Must(rpki.GenerateKey())
	certificate := testutil.Must(rpki.IssueTrustAnchor(key, rpki.CATemplate{
		Validity: ComputeValidity(time.Now(), 2*roaLifetime), Resources: rpki.NewAllResources(),
		RepositoryURI: publication.FormatPointURI("localhost", 0), NotificationURI: "https://localhost/rrdp/notification.xml",
	}))
	return &rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: publication.FormatTrustAnchorURI("localhost")}
}

func createDesired(issuer *rpki.Issuer, now time.Time) (*Desired, *rpki.Certificate) {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	certificate := testutil.Must(issuer.IssueRouterCertificate(&key.PublicKey,
		rpki.RouterTemplate{Validity: ComputeValidity(now, day), ASN: testASN}))
	return &Desired{Certificates: map[string][]byte{"r1.cer": certificate.Raw}}, certificate
}

func createPayloads(count int) []Payload {
	payloads := make([]Payload, count)
	for index := range payloads {
		address := netip.AddrFrom4([4]byte{byte(1 + index>>15), byte(index >> 7), byte(index << 1)})
		payloads[index] = Payload{ROAPrefix: rpki.ROAPrefix{Prefix: netip.PrefixFrom(address, 24), MaxLength: 32}, ASN: testASN}
	}
	return payloads
}

// createOffline returns a Publisher of an empty point, without a repository.
func createOffline() *Publisher {
	p := New(Options{
		Client: &publication.Client{}, Issuer: createIssuer(), ManifestLifetime: 7 * day,
		IsCertificateSerial: func(serial string) bool { return len(serial) > 30 },
	})
	p.storePoint(publishedPoint{issuers: *p.issuers.Load()})
	return p
}

func (p *Publisher) addObjectRevocations(count int) {
	for index := range count {
		p.state.Revocations.AddSerial(fmt.Sprintf("1%023x", index), time.Now(), time.Now().Add(day))
	}
}

// publishOffline builds the point for desired and takes it as acknowledged.
func (p *Publisher) publishOffline(t *testing.T, desired *Desired, now time.Time) *rpki.PublicationPoint {
	objects, revocations, err := p.buildObjects(desired, objectSet{}, now)
	require.NoError(t, err)
	p.state.Revocations = revocations
	p.storePoint(publishedPoint{issuers: *p.issuers.Load(), objects: objects, revocationCount: len(revocations)})
	return testutil.Must(rpki.CheckPublicationPoint(objects.listContents("")))
}

func TestThisUpdateIncreasesAndStaysInThePastInABurst(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	var thisUpdate, issuedAt time.Time
	for index := range 20_000 {
		now = now.Add(10 * time.Millisecond)
		delay := computeBurstDelay(thisUpdate, issuedAt, now)
		require.LessOrEqual(t, delay, time.Second)
		require.True(t, delay == 0 || index > 2000, "publication %d was delayed", index)
		now = now.Add(delay)
		next := computeThisUpdate(thisUpdate, now)
		require.Greater(t, next.Unix(), thisUpdate.Unix())
		require.GreaterOrEqual(t, now.Sub(next), minBackdating-2*time.Second)
		thisUpdate = next
		issuedAt = now
	}
}

func TestManifestsOfALongBurstNeverShareAThisUpdate(t *testing.T) {
	p := createOffline()
	now := time.Now()
	p.state.ThisUpdate = now.Add(-minBackdating).Truncate(time.Second)
	for range 3 {
		previous := p.state.ThisUpdate
		desired, _ := createDesired(p.GetIssuer(), now)
		require.Greater(t, p.publishOffline(t, desired, now).Manifest.Validity.NotBefore.Unix(), previous.Unix())
	}
}

func TestLongCRLAdmitsOnlyCertificatesAndAFullOneIsTrimmed(t *testing.T) {
	p := createOffline()
	now := time.Now()
	p.addObjectRevocations(maxObjectRevocationCount)
	first, firstCertificate := createDesired(p.GetIssuer(), now)
	second, secondCertificate := createDesired(p.GetIssuer(), now)
	p.publishOffline(t, first, now)
	crl := p.publishOffline(t, second, now).CRL
	require.Len(t, crl.Revocations, maxObjectRevocationCount+1)
	require.True(t, crl.IsRevoked(firstCertificate.SerialNumber))

	p.addObjectRevocations(publication.MaxRevocationCount)
	p.publishOffline(t, second, now)
	crl = p.publishOffline(t, &Desired{}, now).CRL
	require.Len(t, crl.Revocations, 2)
	require.True(t, crl.IsRevoked(firstCertificate.SerialNumber) && crl.IsRevoked(secondCertificate.SerialNumber))
}

func TestRemovingOnePayloadReissuesFewROAs(t *testing.T) {
	payloads := createPayloads(60_000)
	names := map[string]bool{}
	prefixCount := 0
	for _, content := range groupPayloads(SortPayloads(slices.Concat(payloads, payloads[:10]))) {
		names[content.name] = true
		prefixCount += len(content.prefixes)
	}
	require.Equal(t, len(payloads), prefixCount)
	require.Greater(t, len(names), 3)
	require.Len(t, slices.DeleteFunc(groupPayloads(payloads[1:]), func(content roaContent) bool { return names[content.name] }), 1)
}

func TestEstimatedUsageBoundsTheSignedROAs(t *testing.T) {
	for _, count := range []int{3, 300, 70_000} {
		signer := &roaSigner{Publisher: createOffline()}
		contents := groupPayloads(createPayloads(count))
		require.NoError(t, signer.signObjects(t.Context(), signer.GetIssuer(), contents, nil))
		var payloadCount, byteCount int
		for uri, content := range signer.signed.listContents(signer.getPointURI()) {
			payloadCount += rpki.CountROAPayloads(content)
			byteCount += len(uri) + len(content)
		}
		require.Equal(t, count, payloadCount)
		require.LessOrEqual(t, byteCount, estimateUsage(contents).ByteCount)
		require.Greater(t, byteCount, estimateUsage(contents).ByteCount*2/3)
	}
}

// BenchmarkPublication measures a CA's own work for one publication, without disk and network.
func BenchmarkPublication(b *testing.B) {
	for _, size := range []struct{ revocationCount, newPrefixCount int }{{0, 0}, {3000, 0}, {0, 950_000}} {
		b.Run(fmt.Sprintf("revocations=%d/new_prefixes=%d", size.revocationCount, size.newPrefixCount), func(b *testing.B) {
			p := createOffline()
			payloads := createPayloads(size.newPrefixCount)
			testutil.Must(p.objectKeys.getKey(time.Now()))
			p.addObjectRevocations(size.revocationCount)
			for b.Loop() {
				signer := &roaSigner{Publisher: p}
				require.NoError(b, signer.signObjects(b.Context(), p.GetIssuer(), groupPayloads(payloads), nil))
				_, _, err := p.buildObjects(&Desired{}, signer.signed, time.Now())
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkObjectKeyGeneration(b *testing.B) {
	for b.Loop() {
		testutil.Must(rpki.GenerateKey())
	}
}

func TestRevocationsSavedByTheFirstReleaseArePublished(t *testing.T) {
	var file struct{ State State }
	require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile("testdata/publication-v0.1.0.json")), &file))
	p := createOffline()
	p.state = file.State
	point := p.publishOffline(t, &Desired{}, file.State.ManifestExpiresAt.Add(-8*day))
	require.NotEmpty(t, file.State.Revocations)
	require.Len(t, point.CRL.Revocations, len(file.State.Revocations))
	require.Positive(t, point.ManifestNumber.Cmp(file.State.Number))
}
