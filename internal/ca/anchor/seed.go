package anchor

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// releasedRecord is what release 0.3.0 kept in the trust anchor's record, besides an api.AnchorRecord.
type releasedRecord struct {
	Replacements map[uint32]releasedReplacement `json:"replacements,omitempty"`
	TLSKeys      []releasedTLSKey               `json:"tls_keys,omitempty"`
}

// releasedReplacement is the rest of the certificate that waits for an api.PrefixRemoval.
type releasedReplacement struct {
	federation.Validity
	AnnouncedAt   time.Time      `json:"announced_at"`
	ASNs          []uint32       `json:"asns"`
	AddedPrefixes []netip.Prefix `json:"added_prefixes"`
}

// seedInputs is what a repository without the federation's log has.
type seedInputs struct {
	readBack  publisher.ReadBack
	record    anchorRecord
	rollovers []keyRollover
	ledger    *ledger.State
	// tlsKeys holds the members' TLS authorities that any host has certified.
	tlsKeys        []releasedTLSKey
	tlsRevocations identity.MemberRevocations
	now            time.Time
}

// buildSeed returns the state with which the federation's log starts. It keeps the serial number of each published certificate.
func buildSeed(in seedInputs) federation.State {
	// A recovery may have brought back a certificate that this host has revoked. The outbox then has what followed it.
	published := groupByMember(in.readBack.RevokedCACertificates)
	maps.Copy(published, groupByMember(slices.Collect(maps.Values(in.readBack.Certificates))))
	members := map[uint32]federation.Member{}
	for _, recorded := range in.ledger.ListMembers() {
		member := federation.Member{Enrolment: federation.Enrolment{SKI: recorded.EnrolmentSKI}}
		for _, revocation := range recorded.Revocations {
			member.RevokedAt = clock.SelectLater(member.RevokedAt, revocation.At)
		}
		members[recorded.ASN] = member
	}
	ends, _ := in.ledger.ListEntries(ledger.Query{Kinds: []ledger.Kind{ledger.KindOriginsEnded}}, math.MaxInt)
	for _, end := range ends {
		member := members[end.Member]
		member.OriginsEnds = append(member.OriginsEnds,
			federation.OriginsEnd{EnrolmentSKI: end.EnrolmentSKI, ManifestHash: end.ID, ManifestNumber: end.GetEndedManifestNumber().String()})
		members[end.Member] = member
	}
	for asn, certificates := range published {
		member := members[asn]
		member.Enrolment = in.convertPublished(asn, certificates)
		member.AdmittedAt = member.Enrolment.Keys.DecidedAt
		if recorded := in.ledger.GetMember(asn); recorded.EnrolmentSKI == member.Enrolment.SKI {
			member.AdmittedAt = recorded.Certification.At
			certification := in.ledger.FindCAKeyCertification(asn, member.Enrolment.Keys.Value[0].SKI)
			member.Enrolment.Keys.DecidedAt = clock.SelectLater(member.Enrolment.Keys.DecidedAt, certification.At)
		}
		members[asn] = member
	}
	for _, key := range in.tlsKeys {
		member := members[key.ASN]
		switch {
		case member.HasTLSKey(key.Digest) || member.IsTLSKeyRevoked(key.Digest):
		case in.tlsRevocations.HasRevocation(key.ASN, key.Digest):
			member.RevokedTLSKeys = append(member.RevokedTLSKeys, federation.RevokedTLSKey{Key: key.Digest, RevokedAt: in.now})
			members[key.ASN] = member
		case member.IsCertified():
			member.TLSKeys = append(member.TLSKeys, key.Digest)
			members[key.ASN] = member
		}
	}
	return federation.State{Members: members}
}

// convertPublished returns the enrolment of one member's certificates, with the change that waits for a prefix removal.
func (in seedInputs) convertPublished(asn uint32, certificates []*rpki.Certificate) federation.Enrolment {
	// The successor in a rollover is the last.
	getRank := func(certificate *rpki.Certificate) int {
		return slices.IndexFunc(in.rollovers, func(rollover keyRollover) bool { return rollover.next.SKI == certificate.SKI })
	}
	slices.SortFunc(certificates, func(x, y *rpki.Certificate) int {
		return cmp.Or(cmp.Compare(getRank(x), getRank(y)), cmp.Compare(x.GetKeyLabel(), y.GetKeyLabel()))
	})
	enrolment := convertCertificate(certificates[0], in.now)
	for _, successor := range certificates[1:] {
		enrolment.Keys.Value = append(enrolment.Keys.Value, convertKey(successor))
	}
	removal := in.record.Removals[asn]
	replacement, isAnnounced := in.record.Replacements[asn]
	if !isAnnounced || removal.CurrentSerial != certificates[0].SerialNumber.String() {
		return enrolment
	}
	remaining := certificates[0].Resources.SubtractAddresses(rpki.NewResources(nil, removal.Prefixes))
	decidedAt := rpki.EstimateIssueTime(replacement.NotBefore, in.now)
	enrolment.Prefixes = federation.Setting[[]netip.Prefix]{
		Value: listPrefixes(rpki.NewResources(nil, append(remaining, replacement.AddedPrefixes...))), DecidedAt: decidedAt,
	}
	enrolment.ASNs = federation.Setting[[]uint32]{Value: replacement.ASNs, DecidedAt: decidedAt}
	enrolment.Validity = replacement.Validity
	for index, key := range enrolment.Keys.Value {
		enrolment.Keys.Value[index].Serial = federation.HashSerial(key.Serial, []byte(removal.NextSerial))
	}
	return enrolment
}

func groupByMember(certificates []*rpki.Certificate) map[uint32][]*rpki.Certificate {
	groups := map[uint32][]*rpki.Certificate{}
	for _, certificate := range certificates {
		if asn := ca.GetMemberASN(certificate); asn != 0 {
			groups[asn] = append(groups[asn], certificate)
		}
	}
	return groups
}
