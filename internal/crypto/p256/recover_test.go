package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveredKeysIncludeTheSignerAndVerify(t *testing.T) {
	var digest [32]byte
	for range 32 {
		signer, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		der, err := ecdsa.SignASN1(rand.Reader, signer, digest[:])
		require.NoError(t, err)
		var signature Signature
		require.True(t, ParseDER(der, &signature))
		keys := RecoverPublicKeys(digest, &signature)
		require.True(t, slices.ContainsFunc(keys, func(key *ecdsa.PublicKey) bool { return key.Equal(&signer.PublicKey) }))
		for _, key := range keys {
			require.True(t, ecdsa.VerifyASN1(key, digest[:], der))
		}
		digest = sha256.Sum256(digest[:])
	}
}

func TestRecoveryOmitsInvalidScalarsAndPoints(t *testing.T) {
	parameters := elliptic.P256().Params()
	zero, one := make([]byte, 32), append(make([]byte, 31), 1)
	order, generatorX := parameters.N.Bytes(), parameters.Gx.Bytes()
	for name, test := range map[string]struct {
		r, s          []byte
		expectedCount int
	}{
		"r = 0":                  {zero, one, 0},
		"s = 0":                  {generatorX, zero, 0},
		"r = n":                  {order, one, 0},
		"s = n":                  {generatorX, order, 0},
		"r is no x coordinate":   {one, one, 0},
		"one key is at infinity": {generatorX, one, 1},
	} {
		signature := Signature(slices.Concat(test.r, test.s))
		require.Len(t, RecoverPublicKeys([32]byte(one), &signature), test.expectedCount, name)
	}
}
