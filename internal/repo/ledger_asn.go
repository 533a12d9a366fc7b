package repo

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// holdsASN reports whether the trust anchor certifies asn for the given member.
func (i issuerIndex) holdsASN(member, asn uint32) bool {
	return member == asn || member != 0 && slices.ContainsFunc(i[member], func(certificate *rpki.Certificate) bool {
		return certificate.Resources.ContainsASN(asn)
	})
}

// selectEntryASN returns the ASN for a ledger entry of member about key: the stated one if member holds it or held it for
// that key, or else 0. A refusal would hold up the revocation of a key of a returned ASN.
func (s *state) selectEntryASN(issuers issuerIndex, member uint32, key model.KeyID) uint32 {
	if recorded, _ := s.Ledger.GetKey(member, key.SKI); recorded.ASN == key.ASN || issuers.holdsASN(member, key.ASN) {
		return key.ASN
	}
	return 0
}
