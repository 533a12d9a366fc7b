package anchor

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"io"
	"math/big"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	originsASN   = 64500
	originsDay   = 24 * time.Hour
	firstPrefix  = "10.1.0.0/16"
	secondPrefix = "10.2.0.0/16"
	originsHost  = "rpki.example.net"
)

// originsFixture drives an originSelector for one member on a simulated clock.
type originsFixture struct {
	*originSelector
	t      *testing.T
	now    time.Time
	anchor *rpki.Issuer
	// member is nil while the member has no certificate.
	member  *rpki.Issuer
	objects map[string][]byte
	state   federation.State
}

func newOriginsFixture(t *testing.T) *originsFixture {
	t.Parallel()
	f := &originsFixture{originSelector: newOriginSelector(model.Cycle(10 * time.Minute)), t: t, now: time.Unix(1_800_000_000, 0)}
	key := testutil.Must(rpki.GenerateKey())
	certificate := testutil.Must(rpki.IssueTrustAnchor(key, f.createTemplate(0, rpki.NewAllResources())))
	f.anchor = &rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: publication.FormatTrustAnchorURI(originsHost)}
	f.certifyMember(testutil.Must(rpki.GenerateKey()), firstPrefix, secondPrefix)
	f.publishROA(firstPrefix, secondPrefix)
	f.expectRetained()
	return f
}

func (f *originsFixture) createTemplate(asn uint32, resources rpki.Resources) rpki.CATemplate {
	return rpki.CATemplate{Validity: publisher.ComputeValidity(f.now, memberLifetime), Resources: resources,
		RepositoryURI: publication.FormatPointURI(originsHost, asn), NotificationURI: "https://" + originsHost + "/n.xml"}
}

func (f *originsFixture) certifyMember(key crypto.Signer, prefixTexts ...string) {
	var prefixes []netip.Prefix
	for _, text := range prefixTexts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	template := f.createTemplate(originsASN, rpki.NewResources([]uint32{originsASN}, prefixes))
	certificate := testutil.Must(f.anchor.IssueCACertificate(key.Public(), template))
	f.member = &rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: f.anchor.Certificate.RepositoryURI + "member.cer"}
	request := releasedCertificate{Certificate: certificate}.convertToRequest().Request
	request.IsImported, request.Certification.PrefixesAge, request.Certification.ASNsAge = false, 0, 0
	f.decideRequest(request)
}

func (f *originsFixture) decideRequest(request federation.Request) {
	latest := federation.NewRequest(rand.Text(), originsASN, f.now, f.state)
	request.ID, request.RequestedAt, request.KnownDecisions = latest.ID, latest.RequestedAt, latest.KnownDecisions
	_, f.state = f.state.DecideRequests([]federation.Request{request}, federation.Clock{Now: f.now})
}

func (f *originsFixture) revokeMember() {
	f.member = nil
	f.decideRequest(federation.Request{ASN: originsASN})
}

// publishROA replaces the member's objects by a manifest of seven days and at most one ROA.
func (f *originsFixture) publishROA(prefixTexts ...string) {
	var prefixes []rpki.ROAPrefix
	for _, text := range prefixTexts {
		prefixes = append(prefixes, rpki.ROAPrefix{Prefix: netip.MustParsePrefix(text)})
	}
	number := big.NewInt(f.now.UnixMilli())
	template := rpki.ObjectTemplate{Key: f.anchor.Key.(*rsa.PrivateKey), Validity: publisher.ComputeValidity(f.now, 7*originsDay)}
	files := map[string][]byte{f.member.GetCRLName(): testutil.Must(f.member.IssueCRL(number, template.Validity, nil))}
	if len(prefixes) > 0 {
		files["a.roa"] = testutil.Must(f.member.IssueROA("a.roa", originsASN, prefixes, template))
	}
	files[f.member.GetManifestName()] = testutil.Must(f.member.IssueManifest(number, files, template))
	objects := map[string][]byte{}
	for name, content := range files {
		objects[f.member.Certificate.RepositoryURI+name] = content
	}
	f.applyChanges(publication.DiffObjects(f.objects, objects))
	f.objects = objects
}

// expectRetained makes one publication of the trust anchor and checks its payloads.
func (f *originsFixture) expectRetained(expected ...string) {
	f.t.Helper()
	in := originInputs{issuer: f.anchor, now: f.now}
	if f.member != nil {
		in.certificates = map[uint32][]*rpki.Certificate{originsASN: {f.member.Certificate}}
	}
	f.state = f.state.ApplyEvents(testutil.Must(f.listEvents(f.state, in))...)
	require.Empty(f.t, testutil.Must(f.listEvents(f.state, in)), "a second selection changes the state")
	var actual []string
	for _, payload := range f.listRetainedROAs(f.state)[originsASN] {
		actual = append(actual, fmt.Sprint(payload.Prefix))
	}
	require.Equal(f.t, expected, actual)
}

func (f *originsFixture) endOrigins() {
	f.state = f.state.ApplyEvents(f.newOriginsEnd(originsASN, f.state.Members[originsASN], f.now))
}

type unavailableSigner struct{ crypto.Signer }

func (unavailableSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, keystore.ErrUnavailable
}

func TestOriginsOfARevokedMemberSurviveAnUnavailableKeyStore(t *testing.T) {
	f := newOriginsFixture(t)
	f.revokeMember()
	issuer := &rpki.Issuer{Key: unavailableSigner{f.anchor.Key}, Certificate: f.anchor.Certificate, CertificateURI: f.anchor.CertificateURI}
	events, err := f.listEvents(f.state, originInputs{issuer: issuer, now: f.now})
	require.ErrorIs(t, err, keystore.ErrUnavailable)
	require.Empty(t, events)
	f.expectRetained(firstPrefix, secondPrefix)
}

func TestEndOfOriginsAppliesToEarlierManifestsButNotToLaterOnes(t *testing.T) {
	checkEndAfterRecovery(newOriginsFixture(t), (*originsFixture).endOrigins)
}

func TestEndOfOriginsWithoutAManifestNumberAppliesToEarlierManifests(t *testing.T) {
	checkEndAfterRecovery(newOriginsFixture(t), func(f *originsFixture) {
		entry := f.newOriginsEnd(originsASN, f.state.Members[originsASN], f.now).Entry
		entry.Subject, entry.Time = "", f.now
		f.state = buildSeed(seedInputs{
			readBack: publisher.ReadBack{Certificates: map[string]*rpki.Certificate{"member": f.member.Certificate}},
			ledger:   new(ledger.State).ApplyEntries(entry), now: f.now,
		})
	})
}

func checkEndAfterRecovery(f *originsFixture, endOrigins func(*originsFixture)) {
	backup := f.objects
	f.now = f.now.Add(time.Hour)
	f.publishROA(firstPrefix, secondPrefix)
	f.now = f.now.Add(7 * originsDay)
	f.expectRetained(firstPrefix, secondPrefix)
	endOrigins(f)
	f.expectRetained()

	f.applyChanges(publication.DiffObjects(f.objects, backup))
	f.expectRetained()
	f.publishROA(firstPrefix)
	f.now = f.now.Add(7 * originsDay)
	f.expectRetained(firstPrefix)
}

func TestOriginsStayUntilTheNextEnrolmentHasPublishedROAs(t *testing.T) {
	f := newOriginsFixture(t)
	f.revokeMember()
	f.expectRetained(firstPrefix, secondPrefix)
	f.expectRetained(firstPrefix, secondPrefix)
	f.certifyMember(testutil.Must(rpki.GenerateKey()), firstPrefix, secondPrefix)
	f.expectRetained(firstPrefix, secondPrefix)
	f.publishROA()
	f.expectRetained(firstPrefix, secondPrefix)
	f.publishROA(firstPrefix)
	f.expectRetained()
}

func TestOriginsOutliveTheReplacementOfAnEnrolment(t *testing.T) {
	f := newOriginsFixture(t)
	f.certifyMember(testutil.Must(rpki.GenerateKey()), secondPrefix)
	f.expectRetained(secondPrefix)
}

func TestOriginsAreRetainedFromTheLastDayWithinTheCertificate(t *testing.T) {
	f := newOriginsFixture(t)
	f.now = f.now.Add(6*originsDay - time.Minute)
	f.expectRetained()
	f.now = f.now.Add(time.Minute)
	f.expectRetained(firstPrefix, secondPrefix)
	f.now = f.now.Add(400 * originsDay)
	f.certifyMember(f.member.Key, firstPrefix)
	f.expectRetained(firstPrefix)
}

func TestEndOfOriginsCoversOnlyThePublicationThatItNames(t *testing.T) {
	f := newOriginsFixture(t)
	f.now = f.now.Add(8 * originsDay)
	f.expectRetained(firstPrefix, secondPrefix)
	f.endOrigins()
	f.expectRetained()
	f.expectRetained()
	f.publishROA(firstPrefix)
	f.expectRetained()
	f.revokeMember()
	f.expectRetained(firstPrefix)
	f.endOrigins()
	f.expectRetained()
}

func TestEndOfARevokedMembersOriginsOutlivesARecoveryThatChangesItsPublication(t *testing.T) {
	f := newOriginsFixture(t)
	revoked := f.member
	f.revokeMember()
	f.expectRetained(firstPrefix, secondPrefix)
	f.endOrigins()
	f.expectRetained()

	// The recovered repository still certifies the member, and has another of its manifests.
	f.member = revoked
	f.now = f.now.Add(time.Second)
	f.publishROA(firstPrefix, secondPrefix)
	f.expectRetained()

	f.certifyMember(testutil.Must(rpki.GenerateKey()), firstPrefix)
	f.publishROA(firstPrefix)
	f.expectRetained()
	f.revokeMember()
	f.expectRetained(firstPrefix)
}

func TestCopiesOutliveARecoveryThatBringsBackEarlierROAs(t *testing.T) {
	for name, endPublication := range map[string]func(*originsFixture){
		"revoked":  (*originsFixture).revokeMember,
		"expiring": func(f *originsFixture) { f.now = f.now.Add(7 * originsDay) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newOriginsFixture(t)
			f.publishROA(firstPrefix)
			backup := f.objects
			f.now = f.now.Add(time.Hour)
			f.publishROA(firstPrefix, secondPrefix)
			endPublication(f)
			f.expectRetained(firstPrefix, secondPrefix)
			f.originSelector = newOriginSelector(f.cycle) // Another host takes over.
			f.applyChanges(publication.DiffObjects(nil, backup))
			f.expectRetained(firstPrefix, secondPrefix)
		})
	}
}

func TestCopiesOutliveARepeatedRevocation(t *testing.T) {
	f := newOriginsFixture(t)
	f.revokeMember()
	f.expectRetained(firstPrefix, secondPrefix)
	f.originSelector = newOriginSelector(f.cycle) // The repository no longer has the member's objects.
	f.now = f.now.Add(time.Hour)
	f.revokeMember()
	f.expectRetained(firstPrefix, secondPrefix)
}

func TestCopiesFollowARevocationThatAnEarlierProcessPublishedAlone(t *testing.T) {
	f := newOriginsFixture(t)
	f.revokeMember()
	f.originSelector = newOriginSelector(f.cycle)
	f.applyChanges(publication.DiffObjects(nil, f.objects))
	f.expectRetained(firstPrefix, secondPrefix)
}

func TestCopiesDoNotReturnAfterTheMemberHasPublishedAndWithdrawnROAs(t *testing.T) {
	for name, isRevoked := range map[string]bool{"revoked": true, "expiring": false} {
		t.Run(name, func(t *testing.T) {
			f := newOriginsFixture(t)
			f.now = f.now.Add(7 * originsDay)
			if isRevoked {
				f.revokeMember()
				f.certifyMember(testutil.Must(rpki.GenerateKey()), firstPrefix, secondPrefix)
			}
			f.expectRetained(firstPrefix, secondPrefix)
			f.now = f.now.Add(time.Hour)
			f.publishROA(firstPrefix)
			f.expectRetained()
			f.now = f.now.Add(time.Hour)
			f.publishROA()
			f.originSelector = newOriginSelector(f.cycle) // Another host takes over.
			f.applyChanges(publication.DiffObjects(nil, f.objects))
			f.expectRetained()
		})
	}
}

func TestCopiesOfAnEarlierReleaseAreAdoptedOnce(t *testing.T) {
	f := newOriginsFixture(t)
	payloads := f.listPayloads(originsASN, []*rpki.Certificate{f.member.Certificate}, f.now)
	f.member, f.state = nil, federation.State{Members: map[uint32]federation.Member{originsASN: {}}}
	in := originInputs{released: publisher.RetainedROAs{originsASN: payloads}}
	f.state = f.state.ApplyEvents(testutil.Must(f.listEvents(f.state, in))...)
	f.expectRetained(firstPrefix, secondPrefix)
	f.endOrigins()
	require.Empty(t, testutil.Must(f.listEvents(f.state, in)))
}

func FuzzDecodePayloads(f *testing.F) {
	prefix := rpki.ROAPrefix{Prefix: netip.MustParsePrefix("2001:db8::/32"), MaxLength: 48}
	f.Add(encodePayloads([]publisher.Payload{{ROAPrefix: prefix, ASN: originsASN}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		payloads := decodePayloads(encoded)
		require.Equal(t, payloads, decodePayloads(encodePayloads(payloads)))
	})
}
