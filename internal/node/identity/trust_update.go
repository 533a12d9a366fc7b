package identity

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

// MergeTrustUpdates returns the union of accepted, which is empty or an earlier result, and update.
// It fails if update has a new revocation in place of a root's that no active root has signed. It skips
// the CRLs of a member that is not certified or exceeds the size limit.
func (c *Credentials) MergeTrustUpdates(accepted, update []byte) ([]byte, error) {
	merged, acceptedErr := parseBundle(accepted)
	received, updateErr := parseBundle(update)
	if err := errors.Join(acceptedErr, updateErr); err != nil {
		return nil, fmt.Errorf("trust update: %w", err)
	}
	store := c.getMaterial().trustStore
	roots := appendSuccessors(store.listActiveRoots(), received.certificates)
	for _, certificate := range received.certificates {
		// A root whose predecessor is retired is no longer vouched for by its succession certificate.
		isTrusted := isSuccession(certificate) && slices.ContainsFunc(roots, certificate.Equal)
		if isTrusted && !containsKey(merged.certificates, certificate) {
			merged.certificates = append(merged.certificates, certificate)
		}
	}
	var hasVerifiedList, hasUnknownList bool
	for _, list := range received.lists {
		if signer := findSigner(list, roots); signer != nil {
			merged.lists = addList(merged.lists, list, signer)
			hasVerifiedList = true
		} else if !containsList(merged.lists, list) && !isSignedByAny(list, store.roots) {
			hasUnknownList = true
		}
	}
	// The CRL of a retired root may remain beside its successor's.
	if hasUnknownList && !hasVerifiedList {
		return nil, errors.New("trust update: no active TLS root has signed its CRL")
	}
	merged.addMemberLists(received, func(authority *x509.Certificate) bool {
		return isMemberAuthority(authority) && !store.revocations.hasCertificate(authority) && isSignedByAny(authority, roots)
	})
	text := merged.encodeBlocks()
	_, err := parseBundle(text)
	return text, err
}

// GetTrustUpdate returns the union of the applied updates. The caller must not modify it.
func (c *Credentials) GetTrustUpdate() []byte { return cmp.Or(c.trustSource, c).getMaterial().update }

// PersistTrustUpdates loads the updates that are stored at path, and makes SaveTrustUpdates write there.
func (c *Credentials) PersistTrustUpdates(path string) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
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

// SaveTrustUpdates stores the applied updates if they have changed. No other method waits for it.
func (c *Credentials) SaveTrustUpdates() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	update := c.getMaterial().update
	if c.updatePath == "" || bytes.Equal(update, c.savedUpdate) {
		return nil
	}
	err := durable.WriteFile(c.updatePath, update, 0o644)
	if err == nil {
		c.savedUpdate = update
	}
	return err
}

// ApplyTrustUpdate verifies update and adds it to what the node trusts. SaveTrustUpdates makes that durable.
func (c *Credentials) ApplyTrustUpdate(update []byte) error {
	c = cmp.Or(c.trustSource, c)
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if len(update) == 0 || bytes.Equal(update, c.appliedUpdate) {
		return nil
	}
	err := c.mergeUpdate(update)
	if err == nil {
		c.appliedUpdate = bytes.Clone(update)
	}
	return err
}

// RetainFileRevocations applies the revocations of the current ca_file like a trust update,
// so that no later content of that file undoes them.
func (c *Credentials) RetainFileRevocations() error {
	c = cmp.Or(c.trustSource, c)
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	material := c.getMaterial()
	if bytes.Equal(material.leaf.RootPEM, c.retainedRootPEM) {
		return nil
	}
	issuer := material.chain[min(1, len(material.chain)-1)]
	err := c.mergeUpdate(material.file.convertToUpdate(issuer).encodeBlocks())
	if err == nil {
		c.retainedRootPEM = material.leaf.RootPEM
	}
	return err
}

// mergeUpdate requires c.updateMutex.
func (c *Credentials) mergeUpdate(update []byte) error {
	merged, err := c.MergeTrustUpdates(c.getMaterial().update, update)
	if err != nil {
		return err
	}
	return c.setUpdate(merged)
}

func (c *Credentials) setUpdate(update []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if bytes.Equal(update, c.current.update) {
		return nil
	}
	material, err := parseRenewedMaterial(c.current.leaf, c.current.renewedPEM, update)
	if err == nil {
		c.setMaterial(material)
	}
	return err
}
