package identity

import (
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
)

// No host knows every certificate that the copies of an authority have issued. So besides serial numbers,
// a CRL has a subject entry for each revoked holder, which covers all its certificates with an issue time up
// to the entry's time. The entry's serial number is computeSubjectSerial, and an extension names the holder.

const uriNameTag = 6 // of a GeneralName, RFC 5280 section 4.2.1.6

var subjectAltNameOID = asn1.ObjectIdentifier{2, 5, 29, 17}

// Revocation is a subject entry of a CRL, or the retirement of a root.
type Revocation struct {
	// ASN is the network that has signed it.
	ASN uint32
	// Subject is an identity URI, the URI of a member such as pathseal://as64500, or that of a root.
	Subject string
	// IssuedUntil is the latest issue time of the certificates that it covers.
	IssuedUntil time.Time
}

// GetRootKeyID returns the hexadecimal subject key identifier of the root that r retires, if it retires one.
func (r Revocation) GetRootKeyID() (keyID string, isRoot bool) {
	return strings.CutPrefix(r.Subject, rootSubjectPrefix)
}

// ListRevocations returns the named entries of a result of MergeTrustUpdates.
func ListRevocations(update []byte) ([]Revocation, error) {
	parsed, err := parseBundle(update)
	var revocations []Revocation
	addEntries := func(list *x509.RevocationList, asn uint32) {
		for _, entry := range list.RevokedCertificateEntries {
			// A member's entry has no effect outside its network.
			subject := decodeSubject(entry)
			if holder, _ := Parse(subject); subject != "" && (asn == FederationASN || holder.ASN == asn) {
				revocations = append(revocations, Revocation{ASN: asn, Subject: subject, IssuedUntil: entry.RevocationTime})
			}
		}
	}
	for _, list := range parsed.lists {
		addEntries(list, FederationASN)
	}
	for _, list := range parsed.memberLists {
		if authority := parsed.findMemberAuthority(list.AuthorityKeyId); authority != nil && isMemberAuthority(authority) {
			asn, _ := parseHost(authority.PermittedURIDomains[0])
			addEntries(list, asn)
		}
	}
	return revocations, err
}

// computeSubjectSerial returns a member's ASN for its URI host, and a digest for an identity URI.
func computeSubjectSerial(holder string) *big.Int {
	if asn, err := strconv.ParseUint(strings.TrimPrefix(holder, "as"), 10, 32); err == nil {
		return new(big.Int).SetUint64(asn)
	}
	digest := sha256.Sum256([]byte(holder))
	return new(big.Int).SetBytes(digest[:19])
}

func encodeSubject(uri string) (pkix.Extension, error) {
	value, err := asn1.Marshal([]asn1.RawValue{{Class: asn1.ClassContextSpecific, Tag: uriNameTag, Bytes: []byte(uri)}})
	return pkix.Extension{Id: subjectAltNameOID, Value: value}, err
}

// decodeSubject returns "" for an entry that names no subject.
func decodeSubject(entry x509.RevocationListEntry) string {
	for _, extension := range entry.Extensions {
		var names []asn1.RawValue
		if _, err := asn1.Unmarshal(extension.Value, &names); err == nil && extension.Id.Equal(subjectAltNameOID) && len(names) == 1 {
			return string(names[0].Bytes)
		}
	}
	return ""
}

// coversOnlyExpiredLeaves reports whether every leaf that was issued until revocationTime has expired.
func coversOnlyExpiredLeaves(revocationTime time.Time) bool {
	return time.Since(revocationTime) > leafLifetime+2*clockSkewMargin
}

// hasNewEntry reports whether list, which signer has signed, revokes something that none of others does.
func hasNewEntry(list *x509.RevocationList, signer *x509.Certificate, others ...*x509.RevocationList) bool {
	known := collectRevocationTimes(others...)
	return slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
		isExpired := isMemberAuthority(signer) && coversOnlyExpiredLeaves(entry.RevocationTime)
		return !isExpired && entry.RevocationTime.After(known[entry.SerialNumber.String()])
	})
}

// revocationTimes holds CRL entries by decimal serial number. The serial numbers of certificates
// are 159 random bits, so they identify a certificate without its issuer.
type revocationTimes map[string]time.Time

func collectRevocationTimes(lists ...*x509.RevocationList) revocationTimes {
	times := revocationTimes{}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			if serial := entry.SerialNumber.String(); entry.RevocationTime.After(times[serial]) {
				times[serial] = entry.RevocationTime
			}
		}
	}
	return times
}

// getSubjectTime returns the time of the subject entry of holder, or the zero time.
func (r revocationTimes) getSubjectTime(holder string) time.Time {
	return r[computeSubjectSerial(holder).String()]
}

// hasCertificate reports whether certificate is revoked, by its serial number, by its key or by a subject entry.
func (r revocationTimes) hasCertificate(certificate *x509.Certificate) bool {
	if len(r) == 0 {
		return false
	}
	_, isListed := r[certificate.SerialNumber.String()]
	return isListed || r.hasMemberKey(certificate) || slices.ContainsFunc(listHolders(certificate), func(holder string) bool {
		return !r.getSubjectTime(holder).Before(getIssueTime(certificate))
	})
}

// listHolders returns a leaf's identity URI, or the URI host of a member's authority.
func listHolders(certificate *x509.Certificate) []string {
	holders := slices.Clone(certificate.PermittedURIDomains)
	for _, uri := range certificate.URIs {
		holders = append(holders, uri.String())
	}
	return holders
}
