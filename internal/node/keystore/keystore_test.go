package keystore

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-tpm/tpm2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/keystore/keystoretest"
)

func runWithEachStore(t *testing.T, test func(*testing.T, *keystoretest.Server)) {
	t.Parallel()
	for name, startServer := range keystoretest.Starters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startServer(t))
		})
	}
}

func requireSignsCertificate(t *testing.T, key crypto.Signer) {
	t.Helper()
	template := &x509.Certificate{SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificate := testutil.Must(x509.ParseCertificate(der))
	require.NoError(t, certificate.CheckSignatureFrom(certificate))
}

func TestReferencedKeySignsAcrossARestartOfItsStore(t *testing.T) {
	runWithEachStore(t, func(t *testing.T, server *keystoretest.Server) {
		for _, algorithm := range []Algorithm{RSA2048, P256} {
			created, err := GenerateKey(server.URI, algorithm)
			require.NoError(t, err)
			requireSignsCertificate(t, created)
			text := testutil.Must(EncodeKey(created))
			assert.NotContains(t, string(text), privateKeyBlock)

			server.Stop()
			key, err := DecodeKey(text, algorithm)
			require.NoError(t, err)
			assert.Equal(t, server.URI, GetStoreURI(key))
			require.ErrorIs(t, ProbeKey(key), ErrUnavailable)
			require.NotErrorIs(t, ProbeKey(key), os.ErrNotExist)
			server.Start()
			requireSignsCertificate(t, key)

			// The first signature after a restart succeeds although its connection is gone.
			server.Stop()
			server.Start()
			require.NoError(t, ProbeKey(key))
			_, err = DecodeKey(text, 1-algorithm)
			require.Error(t, err)
		}
	})
}

func TestNameIdentifiesOneKeyForConcurrentUsers(t *testing.T) {
	runWithEachStore(t, func(t *testing.T, server *keystoretest.Server) {
		first := testutil.Must(CreateKey(server.URI, "first", P256))
		assert.NotEqual(t, first.Public(), testutil.Must(CreateKey(server.URI, "second", P256)).Public())
		var group sync.WaitGroup
		// Each spelling of the URI has its own connection, like another process.
		for _, suffix := range []string{"", "#1", "#2", "#3", "#4"} {
			group.Go(func() {
				key, err := FindKey(server.URI+suffix, "first", P256)
				if assert.NoError(t, err) && assert.Equal(t, first.Public(), key.Public()) {
					for range 20 {
						assert.NoError(t, ProbeKey(key))
					}
				}
			})
		}
		group.Wait()
		assert.Equal(t, first.Public(), testutil.Must(CreateKey(server.URI, "first", P256)).Public())
	})
}

func TestPausedStoreTimesOutAndRecovers(t *testing.T) {
	runWithEachStore(t, func(t *testing.T, server *keystoretest.Server) {
		key := testutil.Must(GenerateKey(server.URI, P256))
		server.SendSignal(syscall.SIGSTOP)
		require.ErrorContains(t, ProbeKey(key), "it does not answer")
		assert.True(t, key.(*Key).store.isHung.Load())
		require.ErrorIs(t, ProbeKey(key), ErrUnavailable)
		server.SendSignal(syscall.SIGCONT)
		testutil.WaitForSuccess(t, time.Minute, func() error { return ProbeKey(key) })
	})
}

func TestFirstSignatureWaitsForASlowKeyGenerationOfATPM(t *testing.T) {
	t.Parallel()
	server := keystoretest.StartTPM(t)
	text := testutil.Must(EncodeKey(testutil.Must(GenerateKey(server.URI, P256))))
	socketPath := testutil.Must(parseURI(server.URI)).(*tpm).path
	listener := testutil.Must(net.Listen("unix", socketPath+"2"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		client, upstream := testutil.Must(listener.Accept()), testutil.Must(dialSocket(socketPath))
		defer func() { _ = errors.Join(client.Close(), upstream.Close()) }()
		go func() { _, _ = io.Copy(client, upstream) }()
		command := make([]byte, 4096)
		for length, err := client.Read(command); err == nil; length, err = client.Read(command) {
			if tpm2.TPMCC(binary.BigEndian.Uint32(command[6:])) == tpm2.TPMCCCreatePrimary {
				time.Sleep(signatureTimeout + time.Second)
			}
			_, _ = upstream.Write(command[:length])
		}
	}()
	require.NoError(t, ProbeKey(testutil.Must(DecodeKey(bytes.Replace(text, []byte(socketPath), []byte(socketPath+"2"), 1), P256))))
}

func TestErasedStoreGivesNoSignature(t *testing.T) {
	runWithEachStore(t, func(t *testing.T, server *keystoretest.Server) {
		key := testutil.Must(GenerateKey(server.URI, P256))
		server.Stop()
		server.Erase()
		server.Start()
		err := ProbeKey(key)
		require.ErrorIs(t, err, ErrUnavailable)
		assert.Regexp(t, "lacks the private key|replaced or cleared", err.Error())
	})
}

func TestTokenNamesAWrongPINOrLabel(t *testing.T) {
	t.Parallel()
	server := keystoretest.StartToken(t)
	require.NoError(t, os.WriteFile(server.PINFile, []byte("000000"), 0o600))
	_, err := GenerateKey(server.URI, P256)
	require.ErrorContains(t, err, "the PIN is wrong in "+server.PINFile)
	assert.Equal(t, []byte("000000"), testutil.Must(getStore(server.URI)).device.(*token).rejectedPIN)

	require.NoError(t, os.WriteFile(server.PINFile, []byte("\ufeff123456\r\n \r\n"), 0o600))
	missing, err := FindKey(server.URI, "missing", P256)
	require.NoError(t, err)
	assert.Nil(t, missing)

	_, err = GenerateKey(string(bytes.Replace([]byte(server.URI), []byte("test%20token"), []byte("other"), 1)), P256)
	require.ErrorContains(t, err, `no token has the label "other"; the server has ["test token"]`)
}

// startRetryCounter relays to server, and adds what SoftHSM2 lacks: the flag of a token that locks at the third wrong PIN.
func startRetryCounter(t *testing.T, server *keystoretest.Server) (uri string, failureCount *atomic.Int32) {
	failureCount = new(atomic.Int32)
	socketPath := testutil.Must(parseURI(server.URI)).(*token).socketPath
	listener := testutil.Must(net.Listen("unix", socketPath+"2"))
	t.Cleanup(func() { _ = listener.Close() })
	relayResponses := func(client, upstream net.Conn) {
		defer func() { _ = errors.Join(client.Close(), upstream.Close()) }()
		_, err := io.CopyN(client, upstream, 1) // the protocol version
		for header := make([]byte, rpcHeaderBytes); err == nil; {
			if _, err = io.ReadFull(upstream, header); err != nil {
				return
			}
			body := make([]byte, binary.BigEndian.Uint32(header[4:])+binary.BigEndian.Uint32(header[8:]))
			_, _ = io.ReadFull(upstream, body) // The next read fails too.
			if index := bytes.Index(body, []byte("test token")); index >= 0 && failureCount.Load() >= 2 {
				flags := body[index+32+tokenFlagsOffset:]
				assert.NotZero(t, binary.BigEndian.Uint64(flags)&0x10000, "SoftHSM2 sets CKF_USER_PIN_COUNT_LOW in these flags")
				binary.BigEndian.PutUint64(flags, binary.BigEndian.Uint64(flags)|flagUserPINFinalTry)
			} else if bytes.HasSuffix(body, encodeUlong(uint64(returnPINIncorrect))) {
				failureCount.Add(1)
			}
			_, err = client.Write(slices.Concat(header, body))
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			upstream := testutil.Must(dialSocket(socketPath))
			go func() { _, _ = io.Copy(upstream, client) }()
			go relayResponses(client, upstream)
		}
	}()
	return strings.Replace(server.URI, socketPath, socketPath+"2", 1), failureCount
}

func TestProcessesWithAWrongPINLeaveTheTokensLastAttempt(t *testing.T) {
	t.Parallel()
	server := keystoretest.StartToken(t)
	uri, failureCount := startRetryCounter(t, server)
	require.NoError(t, os.WriteFile(server.PINFile, []byte("000000"), 0o600))
	for index := range 5 {
		_, err := GenerateKey(fmt.Sprint(uri, "#", index), P256) // Each spelling of the URI has its own state, like another process.
		require.ErrorContains(t, err, "the PIN is wrong")
		require.Equal(t, index >= 2, strings.Contains(err.Error(), "would lock the token"))
	}
	require.EqualValues(t, 2, failureCount.Load())
}

func TestMalformedURIIsRefused(t *testing.T) {
	for _, uri := range []string{
		"/dev/tpmrm0", "tpm:tpmrm0", "tpm://host/socket", "tpm:/dev/tpmrm0?socket=/a", "tpm:/dev/tpmrm0?pin-source=pin", "pkcs11:token=a",
		"pkcs11:token=a?socket=/a&pin-value=1", "pkcs11:token=a;object=b?socket=/a&pin-source=/b", "pkcs11:id=a?socket=/a&pin-source=/b",
		"pkcs11:token=%?socket=/a&pin-source=/b", "tpm:/a\nName: b",
	} {
		_, err := parseURI(uri)
		require.ErrorContains(t, err, "key store", uri)
	}
	require.NotNil(t, testutil.Must(parseURI("tpm:/dev/tpmrm0?pin-source=/etc/pin")))
}

func FuzzDecodeKey(f *testing.F) {
	key := testutil.Must(GenerateKey("", P256))
	f.Add(testutil.Must(EncodeKey(key)))
	f.Add(testutil.Must(EncodeKey(&Key{store: &store{uri: "tpm:/absent"}, name: "name", publicKey: key.Public()})))
	f.Fuzz(func(t *testing.T, text []byte) {
		if decoded, err := DecodeKey(text, P256); err == nil {
			again, err := DecodeKey(testutil.Must(EncodeKey(decoded)), P256)
			require.NoError(t, err)
			require.Equal(t, decoded.Public(), again.Public())
		}
	})
}

func FuzzReadResponse(f *testing.F) {
	body := slices.Concat(encodeUint32(int(callFindObjects.id)), encodeCounted([]byte("au")), []byte{1}, encodeUint32(1), encodeUlong(7))
	f.Add(slices.Concat(encodeUint32(1), encodeUint32(0), encodeCounted(body)))
	f.Fuzz(func(t *testing.T, message []byte) {
		results, _ := readResponse(bytes.NewReader(message), 1, callFindObjects)
		handles, _ := decodeHandles(results)
		value, _ := decodeBytes(results, 1)
		require.LessOrEqual(t, max(8*len(handles), len(value)), len(message))
	})
}
