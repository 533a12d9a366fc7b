package rpki

import (
	"bytes"
	"crypto/rsa"
	"crypto/sha256"
	"errors"
	"sync"

	"filippo.io/bigmod"
)

// paddingPrefix is EMSA-PKCS1-v1_5 (RFC 8017 section 9.2) for SHA-256 and rsaKeyBits, up to the digest.
var paddingPrefix = func() []byte {
	const digestInfo = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"
	padding := bytes.Repeat([]byte{0xff}, rsaKeyBits/8-3-len(digestInfo)-sha256.Size)
	return []byte("\x00\x01" + string(padding) + "\x00" + digestInfo)
}()

// preparedKey keeps the Montgomery constants of a key, which are a third of the work of crypto/rsa for each signature.
type preparedKey struct {
	key  *rsa.PublicKey
	once sync.Once
	// modulus is nil for an even one.
	modulus *bigmod.Modulus
}

func (k *preparedKey) getModulus() *bigmod.Modulus {
	k.once.Do(func() {
		if k.key.N.Bit(0) == 1 {
			k.modulus, _ = bigmod.NewModulus(k.key.N.Bytes()) // It fails only below 2.
		}
	})
	return k.modulus
}

// checkIssuedSignature checks that c is a CA certificate whose key has signed message with SHA256-RSA (RFC 8017 section 8.2.2).
func (c *Certificate) checkIssuedSignature(message, signature []byte) error {
	if c.preparedKey == nil || c.preparedKey.key != c.PublicKey {
		return errors.New("the issuer is not a parsed CA certificate")
	}
	modulus := c.preparedKey.getModulus()
	if modulus == nil || len(signature) != modulus.Size() {
		return rsa.ErrVerification
	}
	value, err := bigmod.NewNat().SetBytes(signature, modulus)
	if err != nil {
		return rsa.ErrVerification
	}
	encoded, digest := bigmod.NewNat().ExpShortVarTime(value, rsaExponent, modulus).Bytes(modulus), sha256.Sum256(message)
	if rest, isPadded := bytes.CutPrefix(encoded, paddingPrefix); !isPadded || !bytes.Equal(rest, digest[:]) {
		return rsa.ErrVerification
	}
	return nil
}
