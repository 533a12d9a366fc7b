package ingress

import (
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// SignedHop is the input of one hop's signature verification.
type SignedHop struct {
	Key       model.KeyID
	Digest    [32]byte
	Signature p256.Signature
}

// LoadSignedHops returns the hops of a stored route to the prefix at index, the most recent first. An unsigned path has none.
func LoadSignedHops(tx *rib.ReadTx, index rib.Index, route rib.Route, ownASN uint32) (hops []SignedHop) {
	var path policy.Attributes
	tx.LoadAccepted(route.Path, &path)
	addHop := func(digest [32]byte, signature p256.Signature) {
		hop := path.Hops[len(hops)]
		hops = append(hops, SignedHop{model.KeyID{ASN: hop.ASN, SKI: hop.SKI}, digest, signature})
	}
	switch {
	case len(path.Hops) == 0:
	case route.Group != 0:
		set := packed.HashSet(tx.AppendSetEncoding(nil, tx.GetGroupSet(route.Group)))
		for hopIndex, attestation := range tx.AppendAttestations(nil, route.Group, bgpsec.MaxHops) {
			digest, isProven := attestation.ComputeSignedDigest(&set, path.Hops[hopIndex:], packed.GetTargetASN(path.Hops, hopIndex, ownASN))
			if isProven {
				addHop(digest, *attestation.GetSignature())
			} else {
				addHop(digest, p256.Signature{}) // No key verifies r = 0.
			}
		}
	default:
		var digester bgpsec.Digester
		signatures := tx.AppendSignatures(nil, route)
		digester.AddInputs(bgpsec.Path{Hops: path.Hops, Signatures: signatures}, len(path.Hops), ownASN, tx.GetPrefix(index))
		for hopIndex, digest := range digester.ComputeDigests() {
			addHop(digest, signatures[hopIndex])
		}
	}
	return hops
}

// verifyStoredHops reports whether the current Validator verifies each hop of route that is under one of keys.
func (p *Pipeline) verifyStoredHops(tx *rib.ReadTx, index rib.Index, route rib.Route, keys rib.KeySet) bool {
	for _, hop := range LoadSignedHops(tx, index, route, p.options.ASN) {
		if key, _ := p.options.GetValidator().FindKey(hop.Key); keys[hop.Key] && (key == nil || !key.Verify(hop.Digest, &hop.Signature)) {
			return false
		}
	}
	return true
}
