package keystore

import (
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport"
)

// tpm is a TPM 2.0 at a device file or a Unix socket. Its keys are primary objects of the owner hierarchy: the TPM derives
// each from its seed and the key's name, so they need no storage.
type tpm struct {
	path, pinFile string

	rejectedPIN []byte
	// keys saves a key generation for each signature, until the TPM is reset.
	keys map[string]savedKey
	// generationDeadline is when an operation that includes the latest key generation is overdue.
	generationDeadline atomic.Pointer[time.Time]
}

type savedKey struct {
	context   tpm2.TPMSContext
	name      tpm2.TPM2BName
	publicKey crypto.PublicKey
}

func newTPM(path, pinFile string) *tpm {
	return &tpm{path: path, pinFile: pinFile, keys: map[string]savedKey{}}
}

// openConnection is called for each operation, because a TPM at a socket serves one connection at a time.
func (t *tpm) openConnection() (io.ReadWriteCloser, error) {
	info, err := os.Stat(t.path)
	switch {
	case err != nil:
		return nil, err
	case info.Mode()&fs.ModeCharDevice != 0:
		return os.OpenFile(t.path, os.O_RDWR, 0)
	case info.Mode()&fs.ModeSocket == 0:
		return nil, fmt.Errorf("%s has the mode %v, expected a character device or a socket", t.path, info.Mode())
	}
	connection, err := dialSocket(t.path)
	if err != nil {
		return nil, err
	}
	return connection, connection.SetDeadline(time.Now().Add(creationTimeout))
}

// runWithConnection first flushes the objects that a killed process has left. A resource manager shows a new connection none.
func runWithConnection[T any](t *tpm, operation func(transport.TPM) (T, error)) (result T, err error) {
	connection, err := t.openConnection()
	if err != nil {
		return result, err
	}
	defer func() { _ = connection.Close() }() // Every response has been read.
	channel := transport.FromReadWriter(connection)
	if err := flushObjects(channel); err != nil {
		return result, err
	}
	result, err = operation(channel)
	return result, errors.Join(err, flushObjects(channel))
}

func flushObjects(channel transport.TPM) error {
	const firstTransientHandle, maxHandleCount = uint32(tpm2.TPMHTTransient) << 24, 64
	response, err := tpm2.GetCapability{Capability: tpm2.TPMCapHandles, Property: firstTransientHandle, PropertyCount: maxHandleCount}.
		Execute(channel)
	if err != nil {
		return err
	}
	handles, err := response.CapabilityData.Data.Handles()
	for index := 0; err == nil && index < len(handles.Handle); index++ {
		_, err = tpm2.FlushContext{FlushHandle: handles.Handle[index]}.Execute(channel)
	}
	return err
}

func buildTemplate(name string, algorithm Algorithm) tpm2.TPMTPublic {
	unique := sha256.Sum256([]byte("Pathseal key " + name))
	template := tpm2.TPMTPublic{NameAlg: tpm2.TPMAlgSHA256, ObjectAttributes: tpm2.TPMAObject{
		FixedTPM: true, FixedParent: true, SensitiveDataOrigin: true, UserWithAuth: true, NoDA: true, SignEncrypt: true,
	}}
	if algorithm == P256 {
		template.Type = tpm2.TPMAlgECC
		template.Parameters = tpm2.NewTPMUPublicParms(template.Type, &tpm2.TPMSECCParms{CurveID: tpm2.TPMECCNistP256, Scheme: tpm2.TPMTECCScheme{
			Scheme: tpm2.TPMAlgECDSA, Details: tpm2.NewTPMUAsymScheme(tpm2.TPMAlgECDSA, &tpm2.TPMSSigSchemeECDSA{HashAlg: tpm2.TPMAlgSHA256}),
		}})
		template.Unique = tpm2.NewTPMUPublicID(template.Type, &tpm2.TPMSECCPoint{X: tpm2.TPM2BECCParameter{Buffer: unique[:]}})
		return template
	}
	template.Type = tpm2.TPMAlgRSA
	template.Parameters = tpm2.NewTPMUPublicParms(template.Type, &tpm2.TPMSRSAParms{KeyBits: rsaKeyBits, Scheme: tpm2.TPMTRSAScheme{
		Scheme: tpm2.TPMAlgRSASSA, Details: tpm2.NewTPMUAsymScheme(tpm2.TPMAlgRSASSA, &tpm2.TPMSSigSchemeRSASSA{HashAlg: tpm2.TPMAlgSHA256}),
	}})
	template.Unique = tpm2.NewTPMUPublicID(template.Type, &tpm2.TPM2BPublicKeyRSA{Buffer: unique[:]})
	return template
}

func (t *tpm) createPrimary(channel transport.TPM, name string, algorithm Algorithm) (created *tpm2.CreatePrimaryResponse, err error) {
	var password []byte
	if t.pinFile != "" {
		if password, err = readPIN(t.pinFile, t.rejectedPIN); err != nil {
			return nil, err
		}
	}
	t.generationDeadline.Store(new(time.Now().Add(creationTimeout)))
	defer func() { t.generationDeadline.Store(new(time.Now().Add(signatureTimeout))) }()
	created, err = tpm2.CreatePrimary{
		PrimaryHandle: tpm2.AuthHandle{Handle: tpm2.TPMRHOwner, Auth: tpm2.PasswordAuth(password)},
		InPublic:      tpm2.New2B(buildTemplate(name, algorithm)),
	}.Execute(channel)
	if errors.Is(err, tpm2.TPMRCBadAuth) {
		t.rejectedPIN = password
		return nil, fmt.Errorf("%w: pin-source must name a file with the TPM's owner password, if it has one", errWrongPIN)
	} else if err != nil {
		return nil, err
	}
	saved, err := tpm2.ContextSave{SaveHandle: created.ObjectHandle}.Execute(channel)
	if err != nil {
		return nil, err
	}
	public, err := created.OutPublic.Contents()
	if err != nil {
		return nil, err
	}
	publicKey, err := tpm2.Pub(*public)
	if err != nil {
		return nil, err
	}
	t.keys[name] = savedKey{context: saved.Context, name: created.Name, publicKey: publicKey}
	return created, nil
}

func (t *tpm) isGenerating() bool {
	deadline := t.generationDeadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

func (t *tpm) loadPublicKey(name string, algorithm Algorithm, _ bool) (crypto.PublicKey, error) {
	if publicKey := t.keys[name].publicKey; publicKey != nil {
		return publicKey, nil
	}
	return runWithConnection(t, func(channel transport.TPM) (crypto.PublicKey, error) {
		_, err := t.createPrimary(channel, name, algorithm)
		return t.keys[name].publicKey, err
	})
}

func (t *tpm) loadKey(channel transport.TPM, name string, algorithm Algorithm) (tpm2.NamedHandle, error) {
	if saved, isSaved := t.keys[name]; isSaved {
		if loaded, err := (tpm2.ContextLoad{Context: saved.context}).Execute(channel); err == nil {
			return tpm2.NamedHandle{Handle: loaded.LoadedHandle, Name: saved.name}, nil
		}
	}
	created, err := t.createPrimary(channel, name, algorithm)
	if err != nil {
		return tpm2.NamedHandle{}, err
	}
	return tpm2.NamedHandle{Handle: created.ObjectHandle, Name: created.Name}, nil
}

func (t *tpm) signDigest(name string, algorithm Algorithm, digest []byte) ([]byte, error) {
	return runWithConnection(t, func(channel transport.TPM) ([]byte, error) {
		handle, err := t.loadKey(channel, name, algorithm)
		if err != nil {
			return nil, err
		}
		signed, err := tpm2.Sign{
			KeyHandle: handle, Digest: tpm2.TPM2BDigest{Buffer: digest},
			Validation: tpm2.TPMTTKHashCheck{Tag: tpm2.TPMSTHashCheck, Hierarchy: tpm2.TPMRHNull},
		}.Execute(channel)
		if err != nil {
			return nil, err
		}
		if signature, err := signed.Signature.Signature.RSASSA(); err == nil {
			return signature.Sig.Buffer, nil
		}
		signature, err := signed.Signature.Signature.ECDSA()
		if err != nil {
			return nil, err
		}
		return encodeECDSASignature(signature.SignatureR.Buffer, signature.SignatureS.Buffer)
	})
}
