package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/keystore"
)

const (
	rootName = "Pathseal federation TLS root"

	year           = 365 * 24 * time.Hour
	rootLifetime   = 20 * year
	memberLifetime = 5 * year
	leafLifetime   = year
	// clockSkewMargin is how far certificates are backdated.
	clockSkewMargin = time.Hour
)

// Authority issues certificates: the federation root, or a member's intermediate.
type Authority struct {
	asn           uint32
	key           crypto.Signer
	certificate   *x509.Certificate // nil until a member installs its certificate
	rootPEM       []byte
	revocationPEM []byte // this authority's own CRL; empty until it revokes a certificate
	issued        []issuedCertificate
	// previousSecrets holds the derivation secrets of the root keys that key has replaced.
	previousSecrets [][]byte
	// keyStore is the URI of the store in which the network's new keys are made, or empty.
	keyStore string
	// secret is the derivation secret of a key that is in a store, and otherwise nil.
	secret []byte
}

// NewRoot creates a federation root with a key in memory.
func NewRoot() (*Authority, error) { return NewAuthority(FederationASN, "") }

// NewMember creates the key of a member's authority in memory.
func NewMember(asn uint32) (*Authority, error) {
	if asn == FederationASN {
		return nil, errors.New("a member's ASN must not be 0")
	}
	return NewAuthority(asn, "")
}

// NewAuthority creates the root or a member's authority, with a key in the store at the URI keyStore unless that is empty.
// A member's can issue leaves after CreateRequest, the root's SignMember, and InstallCertificate.
func NewAuthority(asn uint32, keyStore string) (*Authority, error) {
	if asn == FederationASN {
		return newNamedRoot(rootName, keyStore)
	}
	return generateAuthority(asn, keyStore)
}

func generateAuthority(asn uint32, keyStore string) (*Authority, error) {
	key, err := keystore.GenerateKey(keyStore, keystore.P256)
	if err != nil {
		return nil, err
	}
	authority := &Authority{asn: asn, key: key, keyStore: keyStore}
	if keyStore != "" {
		authority.secret = make([]byte, sha256.Size)
		_, err = rand.Read(authority.secret)
	}
	return authority, err
}

func newNamedRoot(commonName, keyStore string) (*Authority, error) {
	root, err := generateAuthority(FederationASN, keyStore)
	if err != nil {
		return nil, err
	}
	template := newAuthorityTemplate(commonName, rootLifetime)
	template.MaxPathLen = 1
	root.certificate = template
	root.rootPEM, err = root.signCertificate(template, root.key.Public())
	if err != nil {
		return nil, err
	}
	root.certificate, err = parseFirstBlock(root.rootPEM, certificateBlock, x509.ParseCertificate)
	return root, err
}

// GetKeyStore returns the URI of the store in which the network's new keys are made, or "".
func (a *Authority) GetKeyStore() string { return a.keyStore }

// SetKeyStore moves no key. It affects the next replacement of the CA's key or of the root.
func (a *Authority) SetKeyStore(uri string) { a.keyStore = uri }

// GetKeyLocation returns the URI of the store that has the authority's own key, or "".
func (a *Authority) GetKeyLocation() string { return keystore.GetStoreURI(a.key) }

// ProbeKey returns an error if the authority's key is in a store that cannot sign now.
func (a *Authority) ProbeKey() error { return keystore.ProbeKey(a.key) }

// ASN returns the authority's network, or FederationASN for the root.
func (a *Authority) ASN() uint32 { return a.asn }

// RootPEM returns the content of Files.CAFile: the root certificate and the CRLs.
func (a *Authority) RootPEM() []byte { return slices.Concat(a.rootPEM, a.revocationPEM) }

// CreateRequest returns the PEM certificate request of a member's authority.
func (a *Authority) CreateRequest() ([]byte, error) {
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: formatHost(a.asn)}}
	der, err := x509.CreateCertificateRequest(rand.Reader, template, a.key)
	return encodePEM(requestBlock, der), err
}

// SignMember certifies the key in requestPEM as the authority of network asn
// and returns the PEM certificate.
func (a *Authority) SignMember(requestPEM []byte, asn uint32) ([]byte, error) {
	return a.SignMemberWithTerms(requestPEM, asn, Terms{})
}

// SignMemberWithTerms is SignMember with other terms than the default ones.
func (a *Authority) SignMemberWithTerms(requestPEM []byte, asn uint32, terms Terms) ([]byte, error) {
	if a.asn != FederationASN || asn == FederationASN {
		return nil, fmt.Errorf("authority %s cannot certify an authority for %s", formatHost(a.asn), formatHost(asn))
	}
	request, err := parseFirstBlock(requestPEM, requestBlock, x509.ParseCertificateRequest)
	if err != nil {
		return nil, err
	}
	if err := request.CheckSignature(); err != nil {
		return nil, err
	}
	host := formatHost(asn)
	if request.Subject.CommonName != host {
		return nil, fmt.Errorf("certificate request is for %q, expected %q", request.Subject.CommonName, host)
	}
	template := newAuthorityTemplate(fmt.Sprintf("Pathseal AS%d TLS authority", asn), memberLifetime)
	a.startAfterRevocation(template, host)
	a.startAfterPreviousRoot(template, host)
	terms.applyTo(template)
	template.MaxPathLenZero = true
	template.PermittedDNSDomainsCritical = true
	template.PermittedURIDomains = []string{host}
	template.PermittedDNSDomains = []string{host + ".invalid"}
	template.ExcludedIPRanges = []*net.IPNet{
		{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(0, 32)},
		{IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)},
	}
	return a.signCertificate(template, request.PublicKey)
}

// InstallCertificate gives the authority its first or a renewed certificate.
func (a *Authority) InstallCertificate(certificatePEM, rootPEM []byte) error {
	certificate, err := parseFirstBlock(certificatePEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return err
	}
	if !isSameKey(a.key.Public(), certificate.PublicKey) {
		return errors.New("certificate is for another authority's key")
	}
	if time.Now().After(certificate.NotAfter) {
		return fmt.Errorf("certificate expired at %s", certificate.NotAfter.Format(time.RFC3339))
	}
	if err := checkSameRoot(a.rootPEM, rootPEM); err != nil {
		return err
	}
	// A trial leaf checks the chain, the name constraints and the CRL at once.
	candidate := *a
	candidate.certificate, candidate.rootPEM = certificate, rootPEM
	trial, err := candidate.IssueCredentials(RoleOperator, "self-test")
	if err == nil {
		err = trial.CheckOwnRevocation()
	}
	if err != nil {
		return err
	}
	previousPEM := a.rootPEM
	*a = candidate
	return a.ImportRevocations(previousPEM)
}

// CreateMember runs the whole enrolment in one process, for labs and tests.
func (a *Authority) CreateMember(asn uint32) (*Authority, error) {
	member, err := NewMember(asn)
	if err != nil {
		return nil, err
	}
	request, err := member.CreateRequest()
	if err != nil {
		return nil, err
	}
	certificate, err := a.SignMember(request, asn)
	if err != nil {
		return nil, err
	}
	return member, errors.Join(a.RecordCertificate(certificate), member.InstallCertificate(certificate, a.RootPEM()))
}

// LeafRequest describes the certificate of a node or an operator of the authority's network.
type LeafRequest struct {
	Role Role
	Name string
	// PublicKey must be an ECDSA P-256 key.
	PublicKey crypto.PublicKey
	// Hosts are IP addresses and DNS names for standard HTTPS clients. Only the root can certify them; a member's authority omits them.
	Hosts []string
	Terms Terms
	// SupersedesEarlier gives the certificate its holder's latest issue time, so that RevokeLeavesUntil can revoke all the others.
	SupersedesEarlier bool
}

// SignLeaf returns the PEM certificate chain for request. An invalid request is a config.InputError. It is safe for concurrent use.
func (a *Authority) SignLeaf(request LeafRequest) ([]byte, error) {
	holder := Identity{ASN: a.asn, Role: request.Role, Name: request.Name}
	if err := errors.Join(holder.Validate(), request.Terms.Validate()); err != nil {
		return nil, &config.InputError{Err: err}
	}
	if key, isECDSA := request.PublicKey.(*ecdsa.PublicKey); !isECDSA || key.Curve != elliptic.P256() {
		return nil, config.InputErrorf("the public key is not an ECDSA P-256 key")
	}
	template := newTemplate(fmt.Sprintf("Pathseal %s %s", formatHost(a.asn), holder.Role), leafLifetime)
	if request.SupersedesEarlier {
		setEarliestIssueTime(template, a.computeRevocationTime(holder.String()).Add(time.Second))
	} else {
		a.startAfterRevocation(template, holder.String())
	}
	request.Terms.applyTo(template)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	template.URIs = []*url.URL{holder.buildURI()}
	if holder.IsFederation() {
		for _, host := range request.Hosts {
			if address := net.ParseIP(host); address != nil {
				template.IPAddresses = append(template.IPAddresses, address)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	leafPEM, err := a.signCertificate(template, request.PublicKey)
	if err != nil {
		return nil, err
	}
	return a.appendIssuers(leafPEM), nil
}

// appendIssuers completes the chain of a leaf.
func (a *Authority) appendIssuers(chainPEM []byte) []byte {
	if a.asn != FederationASN {
		chainPEM = append(chainPEM, encodePEM(certificateBlock, a.certificate.Raw)...)
	}
	if succession := a.findSuccession(); succession != nil {
		chainPEM = append(chainPEM, encodePEM(certificateBlock, succession.Raw)...)
	}
	return chainPEM
}

// GenerateLeafKey returns the public key for a LeafRequest, and the content of its key_file.
func GenerateLeafKey() (publicKey crypto.PublicKey, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	keyPEM, err = keystore.EncodeKey(key)
	return key.Public(), keyPEM, err
}

// IssueLeaf is GenerateLeafKey followed by SignLeaf.
func (a *Authority) IssueLeaf(role Role, name string, hosts ...string) (Leaf, error) {
	return a.IssueRequestedLeaf(LeafRequest{Role: role, Name: name, Hosts: hosts})
}

// IssueRequestedLeaf is IssueLeaf for request, whose PublicKey it sets.
func (a *Authority) IssueRequestedLeaf(request LeafRequest) (leaf Leaf, err error) {
	if request.PublicKey, leaf.KeyPEM, err = GenerateLeafKey(); err != nil {
		return Leaf{}, err
	}
	leaf.RootPEM = a.RootPEM()
	leaf.CertificatePEM, err = a.SignLeaf(request)
	return leaf, err
}

func isSameKey(x, y crypto.PublicKey) bool {
	key, isECDSA := x.(*ecdsa.PublicKey)
	return isECDSA && key.Equal(y)
}

// IssueFiles is IssueLeaf followed by Leaf.Save.
func (a *Authority) IssueFiles(directory string, role Role, name string, hosts ...string) (Files, error) {
	leaf, err := a.IssueLeaf(role, name, hosts...)
	if err != nil {
		return Files{}, err
	}
	return leaf.Save(directory)
}

// IssueCredentials is IssueLeaf followed by NewCredentials.
func (a *Authority) IssueCredentials(role Role, name string, hosts ...string) (*Credentials, error) {
	leaf, err := a.IssueLeaf(role, name, hosts...)
	if err != nil {
		return nil, err
	}
	return NewCredentials(leaf)
}

func (a *Authority) signCertificate(template *x509.Certificate, publicKey any) ([]byte, error) {
	if a.certificate == nil {
		return nil, a.newUncertifiedError()
	}
	if template.NotAfter.After(a.certificate.NotAfter) {
		template.NotAfter = a.certificate.NotAfter
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	return encodePEM(certificateBlock, der), err
}

func (a *Authority) newUncertifiedError() error {
	return config.InputErrorf("the TLS authority of AS%d has no certificate from the federation yet", a.asn)
}

// ListHosts returns the hosts that IssueLeaf has certified.
func ListHosts(leaf *x509.Certificate) []string {
	hosts := slices.Clone(leaf.DNSNames)
	for _, address := range leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// newTemplate leaves the serial number unset, so crypto/x509 draws a random one.
func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             now.Add(-clockSkewMargin),
		NotAfter:              now.Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func newAuthorityTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	template := newTemplate(commonName, lifetime)
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	return template
}
