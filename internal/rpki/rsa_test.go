package rpki

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestIssuedSignatureHasTheVerdictOfTheStandardLibrary(t *testing.T) {
	anchor, key, message := newTestAnchor(), getTestKeys()[1], []byte("message")
	digest := sha256.Sum256(message)
	valid := testutil.Must(rsa.SignPKCS1v15(nil, key, crypto.SHA256, digest[:]))
	require.NoError(t, anchor.Certificate.checkIssuedSignature(message, valid))
	require.Error(t, anchor.Certificate.checkIssuedSignature([]byte("other"), valid))
	require.Error(t, anchor.addMember(0, day).Certificate.checkIssuedSignature(message, valid))
	require.Error(t, anchor.addMember(0, day).addRouter(day).checkIssuedSignature(message, valid))

	invalid := [][]byte{
		nil, valid[1:], append([]byte{0}, valid...), make([]byte, len(valid)), key.N.Bytes(),
		new(big.Int).Add(new(big.Int).SetBytes(valid), key.N).Bytes(), testutil.Must(rsa.SignPKCS1v15(nil, key, 0, digest[:])),
	}
	for index := 0; index < len(valid); index++ { // The private key signs each encoding with one wrong byte.
		encoded := slices.Concat(paddingPrefix, digest[:])
		encoded[index] ^= 1
		invalid = append(invalid, new(big.Int).Exp(new(big.Int).SetBytes(encoded), key.D, key.N).FillBytes(encoded))
	}
	for index, signature := range invalid {
		require.Error(t, rsa.VerifyPKCS1v15(&key.PublicKey, crypto.SHA256, digest[:], signature), index)
		require.Error(t, anchor.Certificate.checkIssuedSignature(message, signature), index)
	}
}
