package egress

import (
	"pathseal.example/pathseal/internal/bgp/packed"
)

// encodePacked appends the batch's re-signs and then its announcements, each in the order of the sets.
func (b *batch) encodePacked() {
	if b.sender.isSigning() {
		for position := range b.items {
			*b.getOwnAttestation(int32(position)) = *b.getOwnAttestation(b.items[position].signer)
		}
	}
	b.packedEncoder.ExpectLeaves(b.attestations)
	messages := b.write.messages
	for _, isResign := range [...]bool{true, false} {
		for position := range b.sets {
			messages = b.appendItems(messages, &b.sets[position], isResign)
		}
	}
	b.write.messages = b.packedEncoder.Finish(messages)
	if b.offered != nil {
		b.offered.finishEncoding(b.write.messages)
	}
}

func (b *batch) appendItems(messages []byte, source *batchSet, isResign bool) []byte {
	set := packed.Set{Hash: source.hash}
	if len(source.encoding) > 0 && (source.isSmall || !isResign) {
		set.Encoding = source.encoding
	}
	for position := source.lastItem; position != noItem; position = b.items[position].previous {
		item := &b.items[position]
		if isResign == (item.changedCount == changedAttributes) {
			continue
		}
		record := packed.Record{
			PathKey: 2 * int(item.group), Path: packed.Path{Hops: b.groups[item.group].Hops}, Set: &set, Members: item.members,
			Attestations: b.attestations[item.attestationStart:item.attestationEnd], IsResign: isResign,
		}
		if !isResign {
			record.PathKey++
			record.Path.Template = b.groups[item.group].template
		}
		if len(record.Attestations) == 0 { // Over iBGP, a re-sign can have changed nothing.
			continue
		}
		messages = b.packedEncoder.Append(messages, &record)
		if offset := b.packedEncoder.GetSignatureOffset(); offset > 0 && b.offered != nil && b.sender.isSigning() {
			b.offered.addSignature(offset, &record)
		}
	}
	return messages
}

func (b *batch) getOwnAttestation(item int32) *packed.Attestation {
	return &b.attestations[b.items[item].attestationStart]
}

// queueAttestations queues one attestation for each set and group, which selects the members of all their items.
func (b *batch) queueAttestations(queue *signingQueue) {
	for position := range b.items {
		b.getOwnAttestation(b.items[position].signer).Members.Merge(&b.items[position].members)
	}
	b.signerItems = b.signerItems[:0]
	for position := range b.sets {
		for item := b.sets[position].lastItem; item != noItem; item = b.items[item].previous {
			if b.items[item].signer == item {
				b.signerItems = append(b.signerItems, signerItem{item, int32(position)})
			}
		}
	}
	if len(b.signerItems) >= minTreeLeafCount && b.signsTrees {
		b.queueTrees(queue)
		return
	}
	for _, signer := range b.signerItems {
		own := b.getOwnAttestation(signer.item)
		own.AddDigestInput(&queue.Digester, &b.sets[signer.set].hash, b.groups[b.items[signer.item].group].Hops, b.sender.peerASN)
		queue.addTarget(signatureTarget{signature: &own.Signature})
	}
}
