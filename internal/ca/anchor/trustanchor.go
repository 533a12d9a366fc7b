// Package anchor owns the federation's trust anchor, which certifies and revokes members.
package anchor

import (
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	day            = 24 * time.Hour
	memberLifetime = 548 * day

	// MaxMemberASNCount limits the ASNs of one member.
	MaxMemberASNCount = 64
)

// TrustAnchor certifies and revokes members by changing its members directory, which the
// running daemon publishes. Calls for different members may run concurrently.
type TrustAnchor struct {
	issuer    *rpki.Issuer
	directory membersDirectory
}

// CreateTrustAnchor founds a federation in directory: it writes KeyFileName, CertificateFileName
// and TALFileName, and creates MembersDirectoryName. replicaURLs are the public "https://host:port"
// URLs of the repository; certificates name the first one for RRDP. It never replaces a key.
func CreateTrustAnchor(directory string, replicaURLs []string) (*TrustAnchor, error) {
	locations, err := derivePublicLocations(replicaURLs)
	if err != nil {
		return nil, err
	}
	key, err := ca.CreateKeyFile(filepath.Join(directory, ca.KeyFileName))
	if errors.Is(err, fs.ErrExist) {
		return nil, config.InputErrorf("%s already holds a CA key", directory)
	} else if err != nil {
		return nil, err
	}
	certificate, err := rpki.IssueTrustAnchor(key, rpki.CATemplate{
		Validity: publisher.ComputeValidity(time.Now(), ca.TrustAnchorLifetime), Resources: rpki.NewAllResources(),
		RepositoryURI: locations.pointURI, NotificationURI: locations.notificationURI,
	})
	if err != nil {
		return nil, err
	}
	anchor := &TrustAnchor{ca.NewIssuer(key, certificate), membersDirectory(filepath.Join(directory, ca.MembersDirectoryName))}
	return anchor, errors.Join(
		ca.WriteCertificate(filepath.Join(directory, ca.CertificateFileName), certificate),
		durable.WriteFile(filepath.Join(directory, ca.TALFileName), rpki.NewTAL(certificate, locations.certificateURIs...).Marshal(),
			0o644),
		durable.CreateDirectory(string(anchor.directory), 0o755))
}

// LoadTrustAnchor opens the trust anchor that a configuration's key_file, certificate_file and
// members_directory name.
func LoadTrustAnchor(keyFile, certificateFile, directory string) (*TrustAnchor, error) {
	issuer, err := ca.LoadIssuer(keyFile, certificateFile, 0)
	if err != nil {
		return nil, err
	}
	return &TrustAnchor{issuer, membersDirectory(directory)}, nil
}

// GetCertificate returns the trust anchor's own certificate.
func (t *TrustAnchor) GetCertificate() *rpki.Certificate { return t.issuer.Certificate }

// CertifyMember certifies the key in a result of CreateMemberRequest for asn, additionalASNs and
// prefixes, replacing that member's previous certificate. It returns the PEM for InstallCertificate.
func (t *TrustAnchor) CertifyMember(requestPEM []byte, asn uint32, prefixes []netip.Prefix, additionalASNs ...uint32) ([]byte, error) {
	return t.ReplaceMember(requestPEM, asn, prefixes, additionalASNs, KeptLists{})
}

// ReplaceMember is CertifyMember for a caller that has copied the lists in kept from ListResources.
func (t *TrustAnchor) ReplaceMember(
	requestPEM []byte, asn uint32, prefixes []netip.Prefix, additionalASNs []uint32, kept KeptLists,
) ([]byte, error) {
	request, err := parseMemberRequest(requestPEM, asn)
	if err != nil {
		return nil, config.InputErrorf("certificate request: %w", err)
	}
	if len(additionalASNs) >= MaxMemberASNCount {
		return nil, config.InputErrorf("%d ASNs exceed the limit of %d per member", 1+len(additionalASNs), MaxMemberASNCount)
	}
	previous, _ := t.directory.loadMember(asn) // Without one, every published list is later.
	validity := t.computeMemberValidity(asn)
	resources := rpki.NewResources(append([]uint32{asn}, additionalASNs...), prefixes)
	return t.issueMember(request, asn, resources, validity, kept.generateSerial(previous, validity.NotBefore))
}

// memberRequest is the content of a result of CreateMemberRequest.
type memberRequest struct {
	publicKey *rsa.PublicKey
	keyLabel  string
}

func parseMemberRequest(requestPEM []byte, asn uint32) (memberRequest, error) {
	der, err := ca.DecodePEM(ca.PEMRequest, requestPEM)
	if err != nil {
		return memberRequest{}, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return memberRequest{}, err
	}
	if name := request.Subject.CommonName; asn == 0 || name != ca.FormatRequestName(asn) {
		return memberRequest{}, fmt.Errorf("subject is %.64q, expected %q with a non-zero ASN", name, ca.FormatRequestName(asn))
	}
	publicKey, isRSA := request.PublicKey.(*rsa.PublicKey)
	if !isRSA {
		return memberRequest{}, fmt.Errorf("key algorithm is %s, expected RSA", request.PublicKeyAlgorithm)
	}
	if label := request.Subject.SerialNumber; label != "" && !rpki.IsKeyLabel(label) {
		return memberRequest{}, fmt.Errorf("subject has the malformed key label %.80q", label)
	}
	return memberRequest{publicKey, request.Subject.SerialNumber}, request.CheckSignature()
}

// RenewMember reissues a member's certificate for the same resources, and returns its PEM.
// requestPEM must be for the key of that certificate.
func (t *TrustAnchor) RenewMember(requestPEM []byte, asn uint32) ([]byte, error) {
	request, err := parseMemberRequest(requestPEM, asn)
	if err != nil {
		return nil, config.InputErrorf("certificate request: %w", err)
	}
	certificate, err := t.directory.loadMember(asn)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, config.InputErrorf("AS%d has no certificate in %s", asn, t.directory)
	case err != nil:
		return nil, err
	case !request.publicKey.Equal(certificate.PublicKey):
		return nil, config.InputErrorf("the request is not for key %x, the current CA key of AS%d in %s: "+
			"the member must create a new request, or a restored trust anchor must run first; "+
			"if the repository has lost the member's key rollover, use 'federation certify --replace'", certificate.SKI, asn, t.directory)
	}
	request.keyLabel = certificate.GetKeyLabel()
	// notBefore orders the changes of a member's resources, and a renewal is none: this directory may lack the latest.
	validity := t.computeMemberValidity(asn)
	validity.NotBefore = clock.SelectEarlier(validity.NotBefore, certificate.NotBefore)
	times, issuedAt := getListTimes(certificate), certificate.NotBefore.Unix()
	kept := KeptLists{Prefixes: times.prefixes < issuedAt, ASNs: times.asns < issuedAt}
	return t.issueMember(request, asn, certificate.Resources, validity, kept.generateSerial(certificate, validity.NotBefore))
}

// RevokeMember asks the daemon to revoke, for good, every CA key that has been certified for asn.
// The member can enrol again with a new key. The request stays pending until the repository
// also has a revocation of the member's TLS authorities up to tlsIssuedUntil.
func (t *TrustAnchor) RevokeMember(asn uint32, tlsIssuedUntil time.Time) error {
	certificate, loadErr := t.directory.loadMember(asn)
	if errors.Is(loadErr, fs.ErrNotExist) {
		loadErr = nil
	}
	request := revocationRequest{
		ASN: asn, IssuedUntil: t.computeMemberValidity(asn).NotBefore, RequestedAt: time.Now().UTC(), TLSIssuedUntil: tlsIssuedUntil,
	}
	if pending, err := t.directory.loadRequest(asn); err == nil {
		request.EnrolmentSKI = pending.EnrolmentSKI
		request.FirstRequestedAt = clock.SelectEarliestSet(pending.FirstRequestedAt, pending.RequestedAt)
	}
	if certificate != nil {
		request.EnrolmentSKI = certificate.GetEnrolmentSKI()
	}
	if err := writeVersionedJSON(t.directory.formatMemberPath(asn, revokingExtension), request); err != nil || certificate == nil {
		return errors.Join(err, loadErr)
	}
	if err := os.Rename(t.directory.formatMemberPath(asn, ca.MemberExtension), t.directory.formatRevokedPath(certificate.SKI)); err != nil {
		return err
	}
	return durable.SyncDirectory(string(t.directory))
}

// IsRevocationPending reports whether the repository has yet to acknowledge a call of RevokeMember.
func (t *TrustAnchor) IsRevocationPending(asn uint32) bool {
	_, err := t.directory.loadRequest(asn)
	return !errors.Is(err, fs.ErrNotExist)
}

// ListMembers returns the current and the revoked certificates in the members directory.
func (t *TrustAnchor) ListMembers() ([]api.Member, error) {
	members, err := t.directory.readMembers(t.issuer.Certificate)
	history, historyErr := t.directory.loadKeyHistory()
	return members.describeMembers(history.EndedCAKeys), errors.Join(err, historyErr)
}

// CheckMemberFile returns an error if the certificate file of member asn exists and is invalid.
func (t *TrustAnchor) CheckMemberFile(asn uint32) error {
	members := memberCertificates{current: map[uint32]*rpki.Certificate{}}
	if err := members.addFile(t.directory.formatMemberPath(asn, ca.MemberExtension), t.issuer.Certificate); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListResources returns the resources of each current member, by its ASN.
func (t *TrustAnchor) ListResources() (map[uint32]rpki.Resources, error) {
	members, err := t.directory.readMembers(t.issuer.Certificate)
	resources := map[uint32]rpki.Resources{}
	for asn, certificate := range members.current {
		resources[asn] = certificate.Resources
	}
	return resources, err
}

// computeMemberValidity keeps the notBefore of a member's certificates in order, unless the previous one is in the future.
func (t *TrustAnchor) computeMemberValidity(asn uint32) rpki.Validity {
	now := time.Now()
	validity := publisher.ComputeValidity(now, memberLifetime)
	startAfter := func(previous time.Time) {
		if next := previous.Add(time.Second); next.Before(now) {
			validity.NotBefore = clock.SelectLater(validity.NotBefore, next)
		}
	}
	if certificate, err := t.directory.loadMember(asn); err == nil {
		startAfter(certificate.NotBefore)
	}
	if request, err := t.directory.loadRequest(asn); err == nil {
		startAfter(request.IssuedUntil)
	}
	return validity
}

func (t *TrustAnchor) issueMember(
	request memberRequest, asn uint32, resources rpki.Resources, validity rpki.Validity, serial *big.Int,
) ([]byte, error) {
	certificate, err := t.issuer.IssueCACertificate(request.publicKey, rpki.CATemplate{
		SerialNumber: serial, Validity: validity, Resources: resources, KeyLabel: request.keyLabel,
		RepositoryURI:   publication.FormatPointURI(ca.ExtractRepositoryHost(t.issuer.Certificate), asn),
		NotificationURI: t.issuer.Certificate.NotificationURI,
	})
	if err != nil {
		return nil, config.InputErrorf("certify AS%d: %w", asn, err)
	}
	history, err := t.directory.loadKeyHistory()
	if err != nil {
		return nil, err
	}
	isEnded := slices.Contains(history.EndedCAKeys, endedCAKey{asn, certificate.SKI})
	if _, err := os.Stat(t.directory.formatRevokedPath(certificate.SKI)); err == nil || isEnded {
		return nil, config.InputErrorf("key %x has been revoked; AS%d must create a new one", certificate.SKI, asn)
	}
	return ca.EncodePEM(ca.PEMCertificate, certificate.Raw), ca.WriteCertificate(t.directory.formatMemberPath(asn, ca.MemberExtension),
		certificate)
}
