package identity

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/config"
)

const (
	// ReloadInterval is the minimum time between two reads of the files. They
	// are read on use, so idle credentials cost nothing.
	ReloadInterval = time.Second
	// reloadTimeout limits the wait for such a read, so that a hung disk leaves the previous files in use.
	reloadTimeout = time.Second
	// signatureDomain separates Sign from TLS handshake signatures by the same key.
	signatureDomain = "pathseal message signature v1\x00"
)

// Credentials is a node's certificate, key and trusted root. It is safe for
// concurrent use. Renewed files take effect within a second; files that are
// incomplete, invalid, outside their validity or for another identity leave the previous ones in use.
type Credentials struct {
	files    Files
	identity Identity
	// trustSource is set by NewDependent.
	trustSource *Credentials

	mutex    sync.Mutex
	current  *keyMaterial
	loadedAt time.Time
	// replacedAt is when the holder's certificate last changed, or zero.
	replacedAt time.Time
	// reloadError is why the files are not those in use.
	reloadError error
	// reloadDone is nil unless the files are being read. It closes when that ends, or after reloadTimeout.
	reloadDone <-chan struct{}
	// changed is closed and replaced when current changes.
	changed chan struct{}
	// clientChains holds the chains of recordClient.
	clientChains map[string][]*x509.Certificate

	// updateMutex serializes ApplyTrustUpdate and guards the next two fields. It is taken before mutex.
	updateMutex sync.Mutex
	// appliedUpdate is the last argument that ApplyTrustUpdate applied.
	appliedUpdate []byte
	// retainedRootPEM is the last ca_file whose revocations RetainFileRevocations has applied.
	retainedRootPEM []byte

	// saveMutex is held during disk writes, and guards the fields below. It is taken before mutex.
	saveMutex  sync.Mutex
	updatePath string
	// savedUpdate is the content of updatePath.
	savedUpdate []byte
}

type keyMaterial struct {
	*trustStore
	identity    Identity
	certificate *tls.Certificate
	key         *ecdsa.PrivateKey
	chain       []*x509.Certificate
	expiry      time.Time
	// chainPEM encodes chain.
	chainPEM []byte
	// leaf, renewedPEM and update are the inputs from which the other fields were parsed.
	leaf       Leaf
	renewedPEM []byte
	update     []byte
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
	material, err := parseKeyMaterial(leaf, nil)
	if err != nil {
		return nil, err
	}
	return &Credentials{
		identity: material.identity, current: material, loadedAt: time.Now(), changed: make(chan struct{}),
		clientChains: map[string][]*x509.Certificate{},
	}, nil
}

func parseKeyMaterial(leaf Leaf, update []byte) (material *keyMaterial, err error) {
	material = &keyMaterial{leaf: leaf, update: update, chainPEM: leaf.CertificatePEM}
	material.certificate, material.key, err = parseKeyPair(leaf.CertificatePEM, leaf.KeyPEM)
	if err != nil {
		return nil, err
	}
	material.chain, err = parseChain(material.certificate.Certificate)
	if err != nil {
		return nil, err
	}
	material.trustStore, err = parseTrustStore(leaf.RootPEM, update, material.chain...)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	material.expiry = findExpiry(material.chain)
	// Expired and revoked credentials still load: peers refuse them, but a restarted router must keep routing.
	material.identity, err = verifySignatures(material.chain, material.roots, material.expiry)
	return material, err
}

func (c *Credentials) getMaterial() *keyMaterial {
	if c.trustSource != nil {
		return c.getDependentMaterial()
	}
	c.mutex.Lock()
	if !c.files.IsZero() && c.reloadDone == nil && time.Since(c.loadedAt) >= ReloadInterval {
		ctx, cancel := context.WithTimeout(context.Background(), reloadTimeout)
		c.reloadDone = ctx.Done()
		c.loadedAt = time.Now()
		go func() {
			defer cancel()
			c.reloadFiles()
		}()
	}
	if done := c.reloadDone; done != nil {
		c.mutex.Unlock()
		<-done
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	return c.current
}

func (c *Credentials) reloadFiles() {
	leaf, err := c.files.readLeaf()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reloadDone = nil
	if err == nil && !reflect.DeepEqual(leaf, c.current.leaf) {
		err = c.adoptLeaf(leaf)
	}
	c.reloadError = err
}

// adoptLeaf requires c.mutex.
func (c *Credentials) adoptLeaf(leaf Leaf) error {
	material, err := parseRenewedMaterial(leaf, c.current.renewedPEM, c.current.update)
	if err != nil {
		return err
	}
	if material.identity != c.identity {
		return fmt.Errorf("the certificate is for %s, expected %s", material.identity, c.identity)
	}
	if err := checkValidity(material.chain); err != nil && checkValidity(c.current.chain) == nil {
		return err
	}
	c.setMaterial(material)
	return nil
}

// GetReloadError returns why changed files are not in use, or nil.
func (c *Credentials) GetReloadError() error {
	c.getMaterial()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reloadError
}

// CheckValidity returns an error if a certificate of the holder's chain has expired or is not valid yet.
func (c *Credentials) CheckValidity() error { return checkValidity(c.getMaterial().chain) }

func checkValidity(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if now := time.Now(); now.Before(certificate.NotBefore) {
			return fmt.Errorf("certificate %q is not valid before %s, and this host's clock is at %s", certificate.Subject.CommonName,
				certificate.NotBefore.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
		}
	}
	return checkExpiry(chain)
}

// setMaterial requires c.mutex.
func (c *Credentials) setMaterial(material *keyMaterial) {
	if !material.chain[0].Equal(c.current.chain[0]) {
		c.replacedAt = time.Now()
	}
	close(c.changed)
	c.current = material
	c.changed = make(chan struct{})
}

// WatchTrust returns a channel that closes when the credentials or the revocations next change.
// A changed file is noticed at the next use of the credentials.
func (c *Credentials) WatchTrust() <-chan struct{} {
	c = cmp.Or(c.trustSource, c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changed
}

// IsAuthorityRevoked reports whether the federation has revoked the member that issued these credentials.
func (c *Credentials) IsAuthorityRevoked() bool {
	material := c.getMaterial()
	return material.checkAuthorityRevocation(material.chain) != nil
}

// CheckOwnRevocation returns the revocation for which peers refuse these credentials, or nil.
func (c *Credentials) CheckOwnRevocation() error {
	material := c.getMaterial()
	return material.checkRevocation(material.chain)
}

// IsRootReplaced reports whether the root of these credentials has a successor.
func (c *Credentials) IsRootReplaced() bool {
	material := c.getMaterial()
	root := material.findRoot(material.chain)
	return root != nil && slices.ContainsFunc(material.roots, func(successor *x509.Certificate) bool {
		return isSuccession(successor) && bytes.Equal(successor.RawIssuer, root.RawSubject)
	})
}

// Identity returns the holder's identity.
func (c *Credentials) Identity() Identity { return c.identity }

// GetCertificate returns the holder's current certificate in DER. The caller must not modify it.
func (c *Credentials) GetCertificate() []byte { return c.getMaterial().chain[0].Raw }

// Expiry returns the earliest expiry along the holder's certificate chain.
func (c *Credentials) Expiry() time.Time { return c.getMaterial().expiry }

// NewServerConfig returns a TLS server configuration. A client certificate is
// always verified if presented; requireClient refuses clients without one.
// The nodes of a revoked member complete the handshake, so that they can read public
// data, their revocation included. Call CheckRevocation before authorizing a client.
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
			client, err := c.getMaterial().verifyLeaf(state.PeerCertificates)
			if err == nil {
				c.recordClient(client, state.PeerCertificates)
			}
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
// has been revoked, or its certificate has expired, since its handshake.
func (c *Credentials) CheckRevocation(state tls.ConnectionState) error {
	return cmp.Or(c.getMaterial().checkRevocation(state.PeerCertificates), checkExpiry(state.PeerCertificates))
}

// CheckLeafRevocation is CheckRevocation for a server of public data: it accepts the nodes of a revoked member.
func (c *Credentials) CheckLeafRevocation(state tls.ConnectionState) error {
	return cmp.Or(c.getMaterial().checkLeafRevocation(state.PeerCertificates), checkExpiry(state.PeerCertificates))
}

func checkExpiry(chain []*x509.Certificate) error {
	if len(chain) > 0 && time.Now().After(findExpiry(chain)) {
		return fmt.Errorf("certificate %q expired at %s", chain[0].Subject.CommonName, findExpiry(chain).Format(time.RFC3339))
	}
	return nil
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
	signer, err := c.getMaterial().verifySigner(chain)
	if err != nil {
		return Identity{}, err
	}
	if signer.key == nil || !ecdsa.VerifyASN1(signer.key, hashMessage(message), signature) {
		return Identity{}, errors.New("message signature does not verify")
	}
	return signer.Identity, nil
}

func hashMessage(message []byte) []byte {
	digest := sha256.Sum256(append([]byte(signatureDomain), message...))
	return digest[:]
}
