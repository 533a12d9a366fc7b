package egress

import (
	"math"

	"pathseal.example/pathseal/internal/router/rib"
)

// extendAttestations makes the router's attestation of each announcement also select the other routes of its stored group
// that the peer has with the same path. The peer can then keep one attestation for all of them. A rollover attests the same members.
func (b *batch) extendAttestations(tx *rib.ReadTx) {
	s := b.sender
	if !s.isSigning() {
		return
	}
	findSignedAtPeer := func(wordIndex int) uint64 { return s.findSignedAtPeer(setWord{wordIndex, math.MaxUint64}) }
	for position := range b.items {
		item := &b.items[position]
		if item.stored == 0 || item.changedCount != changedAttributes || tx.CountGroupRoutes(item.stored) <= item.members.Count() {
			continue
		}
		tx.LoadAccepted(tx.GetGroupPath(item.stored), &b.attributes)
		if _, isUniform := b.export.GetUniformPCount(&b.attributes); isUniform {
			members := tx.FindSelectedInGroup(item.stored, findSignedAtPeer)
			b.getOwnAttestation(item.signer).Members.Merge(&members)
		}
	}
}
