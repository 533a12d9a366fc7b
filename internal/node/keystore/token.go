package keystore

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Constants of PKCS #11 version 2.40.
const (
	attributeClass, attributeToken, attributePrivate, attributeLabel      = 0x0, 0x1, 0x2, 0x3
	attributeID, attributeSensitive, attributeDecrypt, attributeUnwrap    = 0x102, 0x103, 0x105, 0x107
	attributeSign, attributeVerify, attributeExtractable                  = 0x108, 0x10a, 0x162
	attributeModulus, attributeModulusBits, attributePublicExponent       = 0x120, 0x121, 0x122
	attributeCurve, attributePoint                                        = 0x180, 0x181
	classPublicKey, classPrivateKey                                       = 2, 3
	mechanismRSAKeyPair, mechanismRSA, mechanismECKeyPair, mechanismECDSA = 0x0, 0x1, 0x1040, 0x1041
	sessionFlags                                                          = 0x6 // CKF_RW_SESSION and CKF_SERIAL_SESSION
	flagUserPINFinalTry                                                   = 0x20000
	userTypeUser                                                          = 1
)

const (
	maxAttemptCount   = 6
	sessionRetryDelay = 30 * time.Millisecond
	maxSlotCount      = 1024
	rsaExponent       = 65537
	// curveP256 is the curve's OID in DER, and digestInfoSHA256 what precedes a digest in RFC 8017 section 9.2.
	curveP256        = "\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"
	digestInfoSHA256 = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"
	// attributeValueOffset is the length of the count, type, validity flag and length that precede a single attribute's value.
	attributeValueOffset = 13
	// tokenFlagsOffset is the length of the manufacturer, model and serial number that separate a token's label from its flags.
	tokenFlagsOffset = 4 + 32 + 4 + 16 + 4 + 16
)

// token is a PKCS #11 token behind `p11-kit server`. A key pair has its name as CKA_ID.
type token struct {
	label, socketPath, pinFile string

	rejectedPIN []byte
	// client is nil until the first login and after any failure.
	client *rpcClient
	// session is the encoded session handle.
	session []byte
}

// runInSession repeats a failed operation in a new session: the server or the token may have restarted,
// and SoftHSM2 fails a login that coincides with another process's.
func runInSession[T any](t *token, operation func() (T, error)) (result T, err error) {
	for attempt := 1; ; attempt++ {
		if t.client == nil {
			if t.client, err = dialServer(t.socketPath); err != nil {
				return result, err
			}
			err = t.openSession()
		}
		if err == nil {
			if result, err = operation(); err == nil {
				return result, nil
			}
		}
		_ = t.client.connection.Close() // err has the cause.
		t.client = nil
		if attempt == maxAttemptCount || errors.Is(err, errWrongPIN) || errors.Is(err, os.ErrDeadlineExceeded) {
			return result, err
		}
		time.Sleep(rand.N(time.Duration(attempt) * sessionRetryDelay))
	}
}

func (t *token) openSession() error {
	pin, err := readPIN(t.pinFile, t.rejectedPIN)
	if err != nil {
		return err
	}
	slot, flags, err := t.findSlot()
	if err != nil {
		return err
	}
	if flags&flagUserPINFinalTry != 0 { // rejectedPIN does not cover the attempts of other processes.
		return fmt.Errorf("%w, or has been, and one more failure would lock the token: correct %s, and log in once with another program",
			errWrongPIN, t.pinFile)
	}
	if t.session, err = t.client.invokeCall(callOpenSession, encodeUlong(slot), encodeUlong(sessionFlags)); err != nil {
		return err
	}
	_, err = t.client.invokeCall(callLogin, t.session, encodeUlong(userTypeUser), encodeArray(pin))
	if errors.Is(err, returnPINIncorrect) || errors.Is(err, returnPINInvalid) || errors.Is(err, returnPINLengthRange) {
		t.rejectedPIN = pin
		return newWrongPINError(t.pinFile)
	}
	if errors.Is(err, returnUserAlreadyLoggedIn) {
		return nil
	}
	return err
}

func (t *token) findSlot() (slot, flags uint64, _ error) {
	results, err := t.client.invokeCall(callGetSlotList, []byte{1}, encodeUint32(maxSlotCount))
	if err != nil {
		return 0, 0, err
	}
	slots, err := decodeHandles(results)
	if err != nil {
		return 0, 0, err
	}
	var labels []string
	for _, slot := range slots {
		if results, err = t.client.invokeCall(callGetTokenInfo, encodeUlong(slot)); err != nil {
			return 0, 0, err
		}
		label := string(bytes.TrimRight(readCounted(&results), " "))
		if label == t.label {
			if !results.Skip(tokenFlagsOffset) || !results.ReadUint64(&flags) {
				return 0, 0, errMalformedResponse
			}
			return slot, flags, nil
		}
		if label != "" { // A token has none until it is initialized.
			labels = append(labels, label)
		}
	}
	return 0, 0, fmt.Errorf("no token has the label %q; the server has %q", t.label, labels)
}

// findObject returns an encoded handle, or nil.
func (t *token) findObject(name string, class uint64) ([]byte, error) {
	template := encodeTemplate(newUlongAttribute(attributeClass, class), newBytesAttribute(attributeID, []byte(name)))
	if _, err := t.client.invokeCall(callFindObjectsInit, t.session, template); err != nil {
		return nil, err
	}
	results, err := t.client.invokeCall(callFindObjects, t.session, encodeUint32(1))
	if err != nil {
		return nil, err
	}
	if _, err := t.client.invokeCall(callFindObjectsFinal, t.session); err != nil {
		return nil, err
	}
	handles, err := decodeHandles(results)
	if len(handles) == 0 {
		return nil, err
	}
	return encodeUlong(handles[0]), nil
}

func (t *token) loadPublicKey(name string, algorithm Algorithm, createsKey bool) (crypto.PublicKey, error) {
	return runInSession(t, func() (crypto.PublicKey, error) {
		handle, err := t.findObject(name, classPublicKey)
		if err == nil && handle == nil && createsKey {
			handle, err = t.generateKeyPair(name, algorithm)
		}
		if err != nil || handle == nil {
			return nil, err
		}
		return t.readPublicKey(handle, algorithm)
	})
}

// generateKeyPair returns the encoded handle of the public key.
func (t *token) generateKeyPair(name string, algorithm Algorithm) (handle []byte, err error) {
	common := []attribute{
		newBooleanAttribute(attributeToken, true), newBytesAttribute(attributeID, []byte(name)),
		newBytesAttribute(attributeLabel, []byte("pathseal-"+name)),
	}
	mechanism, public := mechanismECKeyPair, []attribute{newBytesAttribute(attributeCurve, []byte(curveP256))}
	if algorithm == RSA2048 {
		mechanism, public = mechanismRSAKeyPair, []attribute{
			newUlongAttribute(attributeModulusBits, rsaKeyBits), newBytesAttribute(attributePublicExponent, big.NewInt(rsaExponent).Bytes()),
		}
	}
	public = append(public, newBooleanAttribute(attributeVerify, true))
	private := []attribute{
		newBooleanAttribute(attributePrivate, true), newBooleanAttribute(attributeSensitive, true), newBooleanAttribute(attributeSign, true),
		newBooleanAttribute(attributeExtractable, false), newBooleanAttribute(attributeDecrypt, false),
		newBooleanAttribute(attributeUnwrap, false),
	}
	results, err := t.client.invokeCall(callGenerateKeyPair, t.session, t.client.encodeMechanism(mechanism),
		encodeTemplate(slices.Concat(common, public)...), encodeTemplate(slices.Concat(common, private)...))
	if err == nil && !results.ReadBytes(&handle, 8) {
		return nil, errMalformedResponse
	}
	return handle, err
}

func (t *token) readPublicKey(handle []byte, algorithm Algorithm) (crypto.PublicKey, error) {
	attributeType := attributeModulus
	if algorithm == P256 {
		attributeType = attributePoint
	}
	results, err := t.client.invokeCall(callGetAttributeValue, t.session, handle, encodeUint32(1), encodeUint32(attributeType),
		encodeUint32(maxValueBytes))
	if err != nil {
		return nil, err
	}
	value, err := decodeBytes(results, attributeValueOffset)
	if err != nil {
		return nil, err
	}
	if algorithm == RSA2048 {
		return &rsa.PublicKey{N: new(big.Int).SetBytes(value), E: rsaExponent}, nil
	}
	var point []byte
	if _, err := asn1.Unmarshal(value, &point); err != nil {
		return nil, fmt.Errorf("CKA_EC_POINT: %w", err)
	}
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
}

func (t *token) signDigest(name string, algorithm Algorithm, digest []byte) ([]byte, error) {
	mechanism := mechanismECDSA
	if algorithm == RSA2048 {
		mechanism, digest = mechanismRSA, slices.Concat([]byte(digestInfoSHA256), digest)
	}
	results, err := runInSession(t, func() (cryptobyte.String, error) {
		handle, err := t.findObject(name, classPrivateKey)
		if err == nil && handle == nil {
			err = fmt.Errorf("the token lacks the private key pathseal-%s", name)
		}
		if err == nil {
			_, err = t.client.invokeCall(callSignInit, t.session, t.client.encodeMechanism(mechanism), handle)
		}
		if err != nil {
			return nil, err
		}
		return t.client.invokeCall(callSign, t.session, encodeArray(digest), encodeUint32(maxValueBytes))
	})
	if err != nil {
		return nil, err
	}
	signature, err := decodeBytes(results, 1)
	if err != nil || algorithm == RSA2048 {
		return signature, err
	}
	return encodeECDSASignature(signature[:len(signature)/2], signature[len(signature)/2:])
}
