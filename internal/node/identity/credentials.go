package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/config"
)

const (
	// reloadInterval is the minimum time between two reads of the files. They
	// are read on use, so idle credentials cost nothing.
	reloadInterval = time.Second
	// signatureDomain separates Sign from TLS handshake signatures by the same key.
	signatureDomain = "pathseal message signature v1\x00"
)

// Credentials is a node's certificate, key and trusted root. It is safe for
// concurrent use. Renewed files take effect within a second; files that are
// incomplete, invalid or for another identity leave the previous ones in use.
type Credentials struct {
	files    Files
	identity Identity

	mutex    sync.Mutex
	current  *keyMaterial
	loadedAt time.Time
}

type keyMaterial struct {
	*trustStore
	identity    Identity
	certificate *tls.Certificate
	key         *ecdsa.PrivateKey
	expiry      time.Time
	digest      [sha256.Size]byte
}

// Load reads and verifies files. Every error is a config.InputError.
func Load(files Files) (*Credentials, error) {
	if err := files.Validate(); err != nil {
		return nil, &config.InputError{Err: err}
	}
	leaf, err := files.readLeaf()
	if err != nil {
		return nil, err
	}
	credentials, err := NewCredentials(leaf)
	if err != nil {
		return nil, config.NewFileError(files.CertFile.String(), err)
	}
	credentials.files = files
	return credentials, nil
}

// NewCredentials returns credentials that are held in memory and never reloaded.
func NewCredentials(leaf Leaf) (*Credentials, error) {
	material, err := parseKeyMaterial(leaf)
	if err != nil {
		return nil, err
	}
	return &Credentials{identity: material.identity, current: material, loadedAt: time.Now()}, nil
}

func hashLeaf(leaf Leaf) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat(leaf.RootPEM, leaf.CertificatePEM, leaf.KeyPEM))
}

func parseKeyMaterial(leaf Leaf) (material *keyMaterial, err error) {
	material = &keyMaterial{digest: hashLeaf(leaf)}
	if material.trustStore, err = parseTrustStore(leaf.RootPEM); err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	if material.certificate, material.key, err = parseKeyPair(leaf.CertificatePEM, leaf.KeyPEM); err != nil {
		return nil, err
	}
	chain, err := parseChain(material.certificate.Certificate)
	if err != nil {
		return nil, err
	}
	for _, certificate := range chain {
		if material.expiry.IsZero() || certificate.NotAfter.Before(material.expiry) {
			material.expiry = certificate.NotAfter
		}
	}
	// Expired credentials still load: peers refuse them, but a restarted router must keep routing.
	material.identity, err = material.verifyChainAt(chain, material.expiry)
	return material, err
}

func (c *Credentials) getMaterial() *keyMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files.IsZero() || time.Since(c.loadedAt) < reloadInterval {
		return c.current
	}
	c.loadedAt = time.Now()
	if leaf, err := c.files.readLeaf(); err == nil && hashLeaf(leaf) != c.current.digest {
		if material, err := parseKeyMaterial(leaf); err == nil && material.identity == c.identity {
			c.current = material
		}
	}
	return c.current
}

// Identity returns the holder's identity.
func (c *Credentials) Identity() Identity { return c.identity }

// Expiry returns the earliest expiry along the holder's certificate chain.
func (c *Credentials) Expiry() time.Time { return c.getMaterial().expiry }

// NewServerConfig returns a TLS server configuration. A client certificate is
// always verified if presented; requireClient refuses clients without one.
func (c *Credentials) NewServerConfig(requireClient bool) *tls.Config {
	clientAuth := tls.RequestClientCert
	if requireClient {
		clientAuth = tls.RequireAnyClientCert
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             clientAuth,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return c.getMaterial().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 && !requireClient {
				return nil
			}
			_, err := c.getMaterial().verifyChain(state.PeerCertificates)
			return err
		},
	}
}

// NewClientConfig returns a TLS client configuration that verifies the server's
// chain and requires accept to approve its identity. The host name is not
// checked, because a connection may cross TCP proxies.
func (c *Credentials) NewClientConfig(accept func(Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection replaces the default verification.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.getMaterial().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			server, err := c.getMaterial().verifyChain(state.PeerCertificates)
			if err == nil && !accept(server) {
				return fmt.Errorf("unexpected server identity %s", server)
			}
			return err
		},
	}
}

// CheckRevocation returns an error if the peer of an established connection
// has been revoked since its handshake.
func (c *Credentials) CheckRevocation(state tls.ConnectionState) error {
	return c.getMaterial().checkRevocation(state.PeerCertificates)
}

// Sign signs message and returns the DER certificate chain that Verify needs.
// The caller must not modify chain.
func (c *Credentials) Sign(message []byte) (signature []byte, chain [][]byte, err error) {
	material := c.getMaterial()
	signature, err = ecdsa.SignASN1(rand.Reader, material.key, hashMessage(message))
	return signature, material.certificate.Certificate, err
}

// Verify checks a result of Sign against the federation root and returns the
// signer. The caller decides whether that identity is authorized.
func (c *Credentials) Verify(message, signature []byte, chain [][]byte) (Identity, error) {
	certificates, err := parseChain(chain)
	if err != nil {
		return Identity{}, err
	}
	signer, err := c.getMaterial().verifyChain(certificates)
	if err != nil {
		return Identity{}, err
	}
	key, ok := certificates[0].PublicKey.(*ecdsa.PublicKey)
	if !ok || !ecdsa.VerifyASN1(key, hashMessage(message), signature) {
		return Identity{}, errors.New("message signature does not verify")
	}
	return signer, nil
}

func hashMessage(message []byte) []byte {
	digest := sha256.Sum256(append([]byte(signatureDomain), message...))
	return digest[:]
}
