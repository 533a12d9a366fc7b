package anchor

import (
	"math/big"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// In this directory of release 0.2.0, AS64501 has replaced its CA key, AS64503 is revoked, and the revocation of AS64505 is pending.
const releasedAnchorDirectory = "testdata/v0.2.0-anchor/"

func seedState(now time.Time, record anchorRecord, published ...*rpki.Certificate) federation.State {
	readBack := publisher.ReadBack{Certificates: map[string]*rpki.Certificate{}}
	for _, certificate := range published {
		readBack.Certificates[ca.FormatCertificateName(certificate)] = certificate
	}
	return buildSeed(seedInputs{readBack: readBack, record: record, ledger: &ledger.State{}, now: now})
}

func TestReleasedMembersDirectoryIsImportedWhole(t *testing.T) {
	anchor := testutil.Must(ca.LoadPEMFile(releasedAnchorDirectory+ca.CertificateFileName, ca.ParseCertificatePEM))
	now := anchor.NotBefore.Add(day)
	queued, invalid := membersDirectory(releasedAnchorDirectory + ca.MembersDirectoryName).readOutbox(anchor)
	require.NoError(t, invalid.joinErrors(""))
	var files releasedFiles
	for _, request := range queued {
		require.NoError(t, files.addFile(request.path, anchor))
	}
	revoked := map[uint32]*rpki.Certificate{}
	for _, certificate := range files.ended {
		revoked[ca.GetMemberASN(certificate.Certificate)] = certificate.Certificate
	}
	require.Len(t, revoked, 3)
	current := files.current[0].Certificate
	for name, seed := range map[string]federation.State{"published": seedState(now, anchorRecord{}, current, revoked[64505]), "empty": {}} {
		events, state := seed.DecideRequests(listRequests(queued), federation.Clock{Now: now})
		recorded := &ledger.State{}
		for _, event := range events {
			event.Basis = recorded.GetPosition()
			recorded, _ = recorded.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, now, event.Entry)
		}
		expected := []api.Member{{ASN: 64501, ASNs: []uint32{64501}, SKI: current.SKI, ExpiresAt: current.NotAfter}}
		for asn, certificate := range revoked {
			expected = append(expected,
				api.Member{ASN: asn, ASNs: []uint32{asn}, SKI: certificate.SKI, ExpiresAt: certificate.NotAfter, Revoked: true})
			require.True(t, recorded.GetMember(asn).IsCAKeyEnded(certificate.SKI, certificate.GetEnrolmentSKI()), "%s: AS%d", name, asn)
			require.Equal(t, asn != 64501, recorded.GetMember(asn).IsRevoked(), "%s: AS%d", name, asn)
		}
		require.ElementsMatch(t, expected, state.DescribeMembers(), name)
		repeated, _ := state.DecideRequests(listRequests(queued), federation.Clock{Now: now})
		require.Empty(t, repeated, name)
	}
}

func TestSeedKeepsThePublishedCertificateAndItsAnnouncedReplacement(t *testing.T) {
	f := newOriginsFixture(t)
	published := f.member.Certificate
	issueSeeded := func(record anchorRecord) *rpki.Certificate {
		enrolment := seedState(f.now, record, published).Members[originsASN].Enrolment
		return testutil.Must(issueCertificate(f.anchor, originsASN, enrolment, enrolment.Keys.Value[0]))
	}
	require.Equal(t, published.SerialNumber, issueSeeded(anchorRecord{}).SerialNumber)

	record := newAnchorRecord(map[uint32]pendingRemoval{originsASN: {PrefixRemoval: api.PrefixRemoval{
		CurrentSerial: published.SerialNumber.String(), NextSerial: "1", Prefixes: []netip.Prefix{netip.MustParsePrefix(secondPrefix)},
	}}})
	record.Replacements = map[uint32]releasedReplacement{originsASN: {
		Validity: federation.Validity{NotBefore: published.NotBefore, NotAfter: published.NotAfter}, ASNs: []uint32{originsASN},
	}}
	next := issueSeeded(record)
	require.NotEqual(t, published.SerialNumber, next.SerialNumber)
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix(firstPrefix)}, listPrefixes(next.Resources))
}

func TestReleasedCertificateChangesOnlyTheListThatItsCommandSet(t *testing.T) {
	f := newOriginsFixture(t)
	issueAt := func(issuedAt time.Time, serial *big.Int, prefix string, asns ...uint32) *rpki.Certificate {
		template := f.createTemplate(originsASN, rpki.NewResources(asns, []netip.Prefix{netip.MustParsePrefix(prefix)}))
		template.Validity, template.SerialNumber = publisher.ComputeValidity(issuedAt, memberLifetime), serial
		return testutil.Must(f.anchor.IssueCACertificate(f.member.Key.Public(), template))
	}
	now := time.Now()
	published := issueAt(now.Add(-2*time.Hour), nil, secondPrefix, originsASN)
	// An outdated standby has added an ASN, and kept prefixes that were set 65,536 s earlier.
	keptPrefixes := new(big.Int).SetBytes([]byte("kls\x00\x01\x00\x00\x00\x00\x00\x0012345678"))
	stored := releasedCertificate{Certificate: issueAt(now.Add(-time.Hour), keptPrefixes, firstPrefix, 64496, originsASN)}
	_, state := seedState(now, anchorRecord{}, published).DecideRequests(
		[]federation.Request{stored.convertToRequest().Request}, federation.Clock{Now: now})
	enrolment := state.Members[originsASN].Enrolment
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix(secondPrefix)}, enrolment.Prefixes.Value)
	require.Equal(t, []uint32{64496, originsASN}, enrolment.ASNs.Value)
	require.Equal(t, stored.NotAfter, enrolment.Validity.NotAfter.UTC())
}
