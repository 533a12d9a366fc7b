package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp/packed"
)

// encodePacked appends the batch's re-signs and then its announcements, each in the order of the sets.
func (b *batch) encodePacked() {
	if b.sender.isSigning() {
		b.signItems()
	}
	messages := b.write.messages
	for _, isResign := range [...]bool{true, false} {
		for position := range b.sets {
			messages = b.appendItems(messages, &b.sets[position], isResign)
		}
	}
	b.write.messages = b.packedEncoder.Finish(messages)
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
		if len(record.Attestations) > 0 { // Over iBGP, a re-sign can have changed nothing.
			messages = b.packedEncoder.Append(messages, &record)
		}
	}
	return messages
}

// signItems makes one attestation for each set and group, which selects the members of all their items.
func (b *batch) signItems() {
	getOwn := func(item int32) *packed.Attestation { return &b.attestations[b.items[item].attestationStart] }
	for position := range b.items {
		getOwn(b.items[position].signer).Members.Merge(&b.items[position].members)
	}
	b.signers = b.signers[:0]
	for position := range b.sets {
		for item := b.sets[position].lastItem; item != noItem; item = b.items[item].previous {
			if b.items[item].signer == item {
				b.signers = append(b.signers, itemOnSet{item, int32(position)})
			}
		}
	}
	for chunk := range slices.Chunk(b.signers, signedBatchSize) {
		for _, signer := range chunk {
			hops := b.groups[b.items[signer.item].group].Hops
			packed.AddDigestInput(&b.Digester, &b.sets[signer.set].hash, &getOwn(signer.item).Members, hops, 0, b.sender.peerASN)
		}
		b.signDigests()
		for number, signer := range chunk {
			getOwn(signer.item).Signature = b.ownSignatures[number]
		}
	}
	for position := range b.items {
		*getOwn(int32(position)) = *getOwn(b.items[position].signer)
	}
}

// itemOnSet holds positions in batch.items and batch.sets.
type itemOnSet struct{ item, set int32 }
