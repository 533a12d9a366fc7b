package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

// MaxTrustUpdateBytes is the size limit of a trust update: the PEM encoding of the root's CRLs and
// succession certificates. Each block carries a root's signature, so any node may relay an update.
// Updates only accumulate, so an old or incomplete one undoes nothing.
const MaxTrustUpdateBytes = MaxPEMBytes

// bundle is the parsed content of a ca_file or a trust update.
type bundle struct {
	certificates []*x509.Certificate
	lists        []*x509.RevocationList
}

func parseBundle(text []byte) (parsed bundle, err error) {
	if len(text) > MaxTrustUpdateBytes {
		return parsed, fmt.Errorf("roots and CRLs have %d bytes: the limit is %d", len(text), MaxTrustUpdateBytes)
	}
	if parsed.certificates, err = parseBlocks(text, certificateBlock, x509.ParseCertificate); err == nil {
		parsed.lists, err = parseBlocks(text, revocationBlock, x509.ParseRevocationList)
	}
	return parsed, err
}

func (b bundle) encodeBlocks() (text []byte) {
	for _, certificate := range b.certificates {
		text = append(text, encodePEM(certificateBlock, certificate.Raw)...)
	}
	for _, list := range b.lists {
		text = append(text, encodePEM(revocationBlock, list.Raw)...)
	}
	return text
}

// signedObject is a certificate or a CRL.
type signedObject interface {
	CheckSignatureFrom(*x509.Certificate) error
}

func isSignedByAny(object signedObject, issuers []*x509.Certificate) bool {
	return slices.ContainsFunc(issuers, func(issuer *x509.Certificate) bool { return object.CheckSignatureFrom(issuer) == nil })
}

// hasNewEntry reports whether list revokes something that none of others does.
func hasNewEntry(list *x509.RevocationList, others ...*x509.RevocationList) bool {
	known := revocationTimes{}
	for _, other := range others {
		known.addList(other)
	}
	return known.addList(list)
}

// MergeTrustUpdates returns the union of accepted, which is empty or an earlier result, and update.
// It fails if update has a new revocation that no active root has signed.
func (c *Credentials) MergeTrustUpdates(accepted, update []byte) ([]byte, error) {
	merged, acceptedErr := parseBundle(accepted)
	received, updateErr := parseBundle(update)
	if err := errors.Join(acceptedErr, updateErr); err != nil {
		return nil, fmt.Errorf("trust update: %w", err)
	}
	roots := appendSuccessors(c.getMaterial().listActiveRoots(), received.certificates)
	for _, certificate := range received.certificates {
		// A root whose predecessor is retired is no longer vouched for by its succession certificate.
		if isSuccession(certificate) && isSignedByAny(certificate, roots) && !containsKey(merged.certificates, certificate) {
			merged.certificates = append(merged.certificates, certificate)
		}
	}
	var unverified []*x509.RevocationList
	for _, list := range received.lists {
		if !isSignedByAny(list, roots) {
			unverified = append(unverified, list)
		} else if hasNewEntry(list, merged.lists...) {
			merged.lists = append(slices.DeleteFunc(merged.lists, func(older *x509.RevocationList) bool { return !hasNewEntry(older, list) }), list)
		}
	}
	// The CRL of a retired root may remain beside its successor's.
	if len(unverified) == len(received.lists) && slices.ContainsFunc(unverified, func(list *x509.RevocationList) bool { return hasNewEntry(list, merged.lists...) }) {
		return nil, errors.New("trust update: no active TLS root has signed its CRL")
	}
	text := merged.encodeBlocks()
	_, err := parseBundle(text)
	return text, err
}

// PersistTrustUpdates loads the updates that are stored at path, and stores later ones there.
func (c *Credentials) PersistTrustUpdates(path string) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	c.updatePath = path
	stored, err := config.ReadText(path, MaxTrustUpdateBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := c.setUpdate(stored); err != nil {
		return config.NewFileError(path, err)
	}
	c.savedUpdate = stored
	return nil
}

// ApplyTrustUpdate verifies update and adds it to what the node trusts. It takes effect even
// if it cannot be stored, which is then the error.
func (c *Credentials) ApplyTrustUpdate(update []byte) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if len(update) == 0 || bytes.Equal(update, c.appliedUpdate) {
		return nil
	}
	merged, err := c.MergeTrustUpdates(c.getMaterial().update, update)
	if err == nil {
		err = c.setUpdate(merged)
	}
	if err == nil && c.updatePath != "" && !bytes.Equal(merged, c.savedUpdate) {
		err = durable.WriteFile(c.updatePath, merged, 0o644)
	}
	if err == nil {
		c.appliedUpdate, c.savedUpdate = bytes.Clone(update), merged
	}
	return err
}

func (c *Credentials) setUpdate(update []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if bytes.Equal(update, c.current.update) {
		return nil
	}
	material, err := parseKeyMaterial(c.current.leaf, update)
	if err == nil {
		c.setMaterial(material)
	}
	return err
}
