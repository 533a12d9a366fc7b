package anchor

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func convertKey(certificate *rpki.Certificate) federation.Key {
	return federation.Key{
		SKI: certificate.SKI, PublicKey: certificate.RawSubjectPublicKeyInfo, Label: certificate.GetKeyLabel(),
		Serial: certificate.SerialNumber.Bytes(),
	}
}

// listPrefixes returns the canonical prefixes of resources. The result is never nil.
func listPrefixes(resources rpki.Resources) []netip.Prefix {
	return append([]netip.Prefix{}, resources.SubtractAddresses(rpki.Resources{})...)
}

// issueCertificate returns the certificate for one key of enrolment. The result depends only on the arguments.
func issueCertificate(issuer *rpki.Issuer, asn uint32, enrolment federation.Enrolment, key federation.Key) (*rpki.Certificate, error) {
	parsed, err := x509.ParsePKIXPublicKey(key.PublicKey)
	publicKey, isRSA := parsed.(*rsa.PublicKey)
	if !isRSA {
		return nil, errors.Join(fmt.Errorf("CA key %s of AS%d is not an RSA key", key.SKI, asn), err)
	}
	return issuer.IssueCACertificate(publicKey, rpki.CATemplate{
		SerialNumber: new(big.Int).SetBytes(key.Serial), Validity: rpki.Validity(enrolment.Validity), KeyLabel: key.Label,
		Resources:       rpki.NewResources(enrolment.ASNs.Value, enrolment.Prefixes.Value),
		RepositoryURI:   publication.FormatPointURI(ca.ExtractRepositoryHost(issuer.Certificate), asn),
		NotificationURI: issuer.Certificate.NotificationURI,
	})
}

type memberKey struct {
	asn uint32
	ski model.SKI
}

// certificateSet holds the member certificates that the trust anchor publishes. It does no I/O and reads no clock.
type certificateSet struct {
	certificates map[memberKey]*rpki.Certificate
	// revokedSerials is the trust anchor's CRL.
	revokedSerials publisher.RevocationSet
	removals       removalGate
}

func newCertificateSet(readBack publisher.ReadBack, removals removalGate) *certificateSet {
	s := &certificateSet{
		certificates: map[memberKey]*rpki.Certificate{}, revokedSerials: publisher.RevocationSet{}, removals: removals,
	}
	maps.Copy(s.revokedSerials, readBack.Revocations)
	for _, certificate := range readBack.Certificates {
		s.certificates[memberKey{ca.GetMemberASN(certificate), certificate.SKI}] = certificate
	}
	return s
}

// applyState makes the set follow state. A certificate that validators or the repository would refuse must not hold up the others,
// so its predecessor stays, and withheldASNs names its member. now is the repository's time.
func (s *certificateSet) applyState(
	state federation.State, recorded *ledger.State, issuer *rpki.Issuer, now time.Time,
) (withheldASNs []uint32, joined error) {
	previous := s.certificates
	s.certificates = map[memberKey]*rpki.Certificate{}
	s.removals.startPass()
	for _, asn := range state.ListASNs() {
		enrolment := state.Members[asn].Enrolment
		for index, key := range enrolment.Keys.Value {
			certificate := previous[memberKey{asn, key.SKI}]
			if certificate == nil || !bytes.Equal(certificate.SerialNumber.Bytes(), bytes.TrimLeft(key.Serial, "\x00")) {
				next, err := issueCertificate(issuer, asn, enrolment, key)
				joined = errors.Join(joined, err)
				switch {
				case err != nil || s.revokedSerials.HasCertificate(next) || !next.NotAfter.After(now) ||
					recorded.GetMember(asn).IsCAKeyEnded(key.SKI, enrolment.SKI):
					withheldASNs = append(withheldASNs, asn)
				case index == 0 && s.removals.delayReplacement(asn, certificate, next, now):
				case s.removals.isPending(asn): // A successor has the resources of the current key.
				default:
					certificate = next
				}
			}
			if certificate != nil {
				s.certificates[memberKey{asn, key.SKI}] = certificate
			}
		}
	}
	for key, certificate := range previous {
		if key.asn != 0 && s.certificates[key] != certificate {
			s.revokedSerials.AddSerial(publisher.FormatSerial(certificate.SerialNumber), now, certificate.NotAfter)
		}
	}
	return withheldASNs, joined
}

// buildDesired returns the set, with the revocations of state's ended keys.
func (s *certificateSet) buildDesired(state federation.State) *publisher.Desired {
	desired := &publisher.Desired{Certificates: map[string][]byte{}, RevokedSerials: map[string]time.Time{}}
	for _, certificate := range s.certificates {
		desired.Certificates[ca.FormatCertificateName(certificate)] = certificate.Raw
	}
	for _, member := range state.Members {
		for _, key := range member.EndedKeys {
			if key.Serial != nil {
				desired.RevokedSerials[publisher.FormatSerial(new(big.Int).SetBytes(key.Serial))] = key.NotAfter
			}
		}
	}
	return desired
}
