package identity

import (
	"bytes"
	"crypto/ecdsa"
	"slices"
	"sync"
	"time"
)

// maxCachedSignerCount exceeds the number of replicas, whose signatures a node verifies at every change.
const maxCachedSignerCount = 16

// verifiedSigner is a chain that one trustStore accepts from verifiedAt until before expiresAt.
type verifiedSigner struct {
	Identity
	chain [][]byte
	// key is nil for another algorithm.
	key                   *ecdsa.PublicKey
	verifiedAt, expiresAt time.Time
}

// signerCache holds the latest results of verifySigner, the newest first. The zero value is ready for use.
type signerCache struct {
	mutex   sync.Mutex
	signers []*verifiedSigner
}

func (c *signerCache) findSigner(chain [][]byte, now time.Time) *verifiedSigner {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, signer := range c.signers {
		if !now.Before(signer.verifiedAt) && now.Before(signer.expiresAt) && slices.EqualFunc(signer.chain, chain, bytes.Equal) {
			return signer
		}
	}
	return nil
}

// verifySigner is verifyChain for an encoded chain. s is immutable, so only the time can change a verdict.
func (s *trustStore) verifySigner(chain [][]byte) (*verifiedSigner, error) {
	now := time.Now().Round(0) // A monotonic reading would hide a step of the wall clock.
	if signer := s.signers.findSigner(chain, now); signer != nil {
		return signer, nil
	}
	certificates, err := parseChain(chain)
	if err != nil {
		return nil, err
	}
	signer := &verifiedSigner{verifiedAt: now, expiresAt: certificates[0].NotAfter}
	if signer.Identity, err = s.verifyChain(certificates); err != nil {
		return nil, err
	}
	signer.key, _ = certificates[0].PublicKey.(*ecdsa.PublicKey)
	for _, certificate := range slices.Concat(certificates, s.roots) {
		if !certificate.NotAfter.Before(now) && certificate.NotAfter.Before(signer.expiresAt) {
			signer.expiresAt = certificate.NotAfter
		}
	}
	for _, der := range chain {
		signer.chain = append(signer.chain, bytes.Clone(der))
	}
	s.signers.mutex.Lock()
	defer s.signers.mutex.Unlock()
	s.signers.signers = slices.Insert(s.signers.signers[:min(len(s.signers.signers), maxCachedSignerCount-1)], 0, signer)
	return signer, nil
}
