package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/node/keystore"
)

// Pin is the SHA-256 of the public key of a member's TLS authority. With it, a host without credentials authenticates that member's CA.
type Pin [sha256.Size]byte

// ErrPinMismatch reports a server that the pinned authority has not certified as its CA.
var ErrPinMismatch = errors.New("the server is not the CA that issued the token")

// GetPin returns the Pin of the authority that has issued c, which must be a member's.
func (c *Credentials) GetPin() Pin {
	return sha256.Sum256(c.getMaterial().chain[1].RawSubjectPublicKeyInfo)
}

// NewClientConfig returns a TLS configuration without a client certificate, which accepts only a CA of network asn under p.
func (p Pin) NewClientConfig(asn uint32) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         FormatServerName(asn),
		InsecureSkipVerify: true, // VerifyConnection replaces the default verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) < 2 || sha256.Sum256(chain[1].RawSubjectPublicKeyInfo) != p || chain[0].CheckSignatureFrom(chain[1]) != nil {
				return ErrPinMismatch
			}
			if server, err := FromCertificate(chain[0]); err != nil || !AcceptRole(asn, RoleCA)(server) {
				return fmt.Errorf("%w: it is %s", ErrPinMismatch, server)
			}
			return checkValidity(chain[:1])
		},
	}
}

// CheckChainRevocation returns an error if a DER chain that was verified earlier has been revoked since. It ignores expiry.
func (c *Credentials) CheckChainRevocation(encoded [][]byte) error {
	chain, err := parseChain(encoded)
	if err != nil {
		return err
	}
	return c.getMaterial().checkRevocation(chain)
}

// GetRevocationTime returns the time of the latest known subject entry of holder, or the zero time.
// c must be from the member's authority that issues the certificates of holder.
func (c *Credentials) GetRevocationTime(holder Identity) (revokedAt time.Time) {
	material := c.getMaterial()
	authority := material.chain[1]
	for _, candidate := range material.memberLists[string(authority.SubjectKeyId)] {
		if listed := candidate.times.getSubjectTime(holder.String()); listed.After(revokedAt) && isListOf(candidate.list, authority) {
			revokedAt = listed
		}
	}
	return revokedAt
}

// DecodeChain returns the DER certificates of a cert_file.
func DecodeChain(certificatePEM []byte) [][]byte {
	chain, _ := parseBlocks(certificatePEM, certificateBlock, func(der []byte) ([]byte, error) { return der, nil })
	return chain
}

// CreateLeafRequest returns a DER PKCS #10 request that proves the possession of keyPEM, a result of GenerateLeafKey.
func CreateLeafRequest(keyPEM []byte) ([]byte, error) {
	key, err := keystore.DecodeKey(keyPEM, keystore.P256)
	if err != nil {
		return nil, err
	}
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
}
