package view

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// ComputeDigest returns a hash of the keys, retired keys and ROAs, without positions and times.
// It is empty for a nil or expired view.
func (v *View) ComputeDigest() string {
	if v == nil || v.Expired {
		return ""
	}
	content := fmt.Appendf(nil, "roas %x\n", v.ROAs.GetDigest())
	for _, key := range v.Keys.ListItems() {
		content = fmt.Appendf(content, "key %d %x %x\n", key.ASN, key.SKI[:], key.PublicKey[:])
	}
	for _, id := range v.ListChangedIDs(nil) {
		if v.IsRetired(id) {
			content = fmt.Appendf(content, "retired %d %x\n", id.ASN, id.SKI[:])
		}
	}
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}
