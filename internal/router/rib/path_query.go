package rib

import (
	"bytes"
	"hash/maphash"
	"slices"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

// GetHeader returns the fixed-size attributes of a path after the import policy.
func (t *ReadTx) GetHeader(id PathID) policy.Header { return t.getHeaderID(t.getRecord(id)).accepted }

// CountHops returns the number of signed hops of a path.
func (t *ReadTx) CountHops(id PathID) int { return int(t.getRecord(id).hopCount) }

// CountKeys returns the number of signed hops or path keys of a path.
func (t *ReadTx) CountKeys(id PathID) int { return int(t.getRecord(id).keyCount) }

// HasPathKeyRoutes reports whether a stored route has policy.Attributes.PathKeys.
func (t *ReadTx) HasPathKeyRoutes() bool { return t.paths.pathKeyRecordCount > 0 }

// GetFingerprint returns a non-zero value that differs between paths, even if id is reused.
func (t *ReadTx) GetFingerprint(id PathID) uint64 {
	// The hash covers the offsets of keys, which can have another meaning after a removal.
	return max(maphash.Bytes(hashSeed, t.getContent(t.getRecord(id)))+t.sourceKeys.removalCount, 1)
}

// LoadAccepted copies a path's attributes after the import policy into attributes, reusing its
// slices. For a rejected route they are the received ones.
func (t *ReadTx) LoadAccepted(id PathID, attributes *policy.Attributes) {
	t.loadPath(id, attributes, false)
}

// LoadReceived copies a path's attributes before the import policy into attributes, reusing its slices.
func (t *ReadTx) LoadReceived(id PathID, attributes *policy.Attributes) {
	t.loadPath(id, attributes, true)
}

func (t *ReadTx) loadPath(id PathID, attributes *policy.Attributes, isReceived bool) {
	stored := t.getRecord(id)
	header := t.getHeaderID(stored)
	tail := t.getTail(stored)
	attributes.ASPath = append(attributes.ASPath[:0], tail[:stored.asPathSize]...)
	tail = tail[stored.asPathSize:]
	attributes.ClusterList = append(attributes.ClusterList[:0], tail[:header.clusterListSize]...)
	tail = tail[header.clusterListSize:]
	transitive := tail[:stored.transitiveSize]
	attributes.Header = header.accepted
	if isReceived {
		attributes.Header = header.received
		if header.isEdited {
			transitive = tail[stored.transitiveSize:]
		}
	}
	attributes.Transitive = append(attributes.Transitive[:0], transitive...)
	attributes.Hops = attributes.Hops[:0]
	for _, hop := range stored.getHops() {
		key := t.getHopKey(hop)
		attributes.Hops = append(attributes.Hops, bgpsec.Hop{ASN: key.ASN, PCount: hop.pCount, Flags: hop.flags, SKI: key.SKI})
	}
	attributes.PathKeys = attributes.PathKeys[:0]
	for _, key := range stored.getKeys()[stored.hopCount:] {
		attributes.PathKeys = append(attributes.PathKeys, *t.getHopKey(key))
	}
}

// AppendAcceptedTransitive appends a path's transitive attributes after the import policy to dst.
func (t *ReadTx) AppendAcceptedTransitive(dst []byte, id PathID) []byte {
	stored := t.getRecord(id)
	return append(dst, t.getTail(stored)[stored.asPathSize+t.getHeaderID(stored).clusterListSize:][:stored.transitiveSize]...)
}

func (t *ReadTx) getHopKey(hop storedHop) *model.KeyID {
	return &t.sourceKeys.getEntry(hop.getSourceKey()).id.KeyID
}

// IsSignedByAny reports whether one of asns has signed a hop of the path.
func (t *ReadTx) IsSignedByAny(id PathID, asns []uint32) bool {
	return slices.ContainsFunc(t.getRecord(id).getHops(), func(hop storedHop) bool { return slices.Contains(asns, t.getHopKey(hop).ASN) })
}

func (t *ReadTx) isSamePath(left, right PathID) bool {
	return left == right || bytes.Equal(t.getContent(t.getRecord(left)), t.getContent(t.getRecord(right)))
}

// isEqualExceptKeys reports whether two paths differ at most in the SKIs of their hops, or in their path keys.
func (t *ReadTx) isEqualExceptKeys(leftID, rightID PathID) bool {
	left, right := t.getRecord(leftID), t.getRecord(rightID)
	return leftID == rightID || left.header == right.header && left.transitiveSize == right.transitiveSize &&
		bytes.Equal(t.getTail(left), t.getTail(right)) &&
		slices.EqualFunc(left.getHops(), right.getHops(), func(leftHop, rightHop storedHop) bool {
			return leftHop == rightHop ||
				leftHop.pCount == rightHop.pCount && leftHop.flags == rightHop.flags && t.getHopKey(leftHop).ASN == t.getHopKey(rightHop).ASN
		})
}

// isSameExceptSignatures reports whether a peer has sent the same route in two paths, of which the second is signed.
// The results of the import policy may differ.
func (t *ReadTx) isSameExceptSignatures(previousID, signedID PathID) bool {
	if t.getHeaderID(t.getRecord(previousID)).received != t.getHeaderID(t.getRecord(signedID)).received {
		return false
	}
	var left, right policy.Attributes
	t.LoadReceived(previousID, &left)
	t.LoadReceived(signedID, &right)
	return bytes.Equal(bgpsec.AppendASPath(left.ASPath, left.Hops), bgpsec.AppendASPath(nil, right.Hops)) &&
		bytes.Equal(left.Transitive, right.Transitive) && bytes.Equal(left.ClusterList, right.ClusterList)
}

// CompareWithValid compares a received route with source's valid route to the same prefix.
// verifiedHopCount of its oldest hops need no verification, because their keys, signatures and digest
// inputs are unchanged. isResign means that it has the same header and networks.
func (t *ReadTx) CompareWithValid(
	source *Source, index Index, received *policy.Attributes, signatures []p256.Signature,
) (verifiedHopCount int, isResign bool) {
	usable, _ := t.findCandidates(source, index)
	if !usable.isBGPsec() || usable.getState() != model.RouteValid {
		return 0, false
	}
	block := t.getBlock(usable.reference)
	stored := t.getRecord(block.path)
	hops := stored.getHops()
	storedSignatures := block.getSignatures()
	storedIndex := len(hops) - 1
	newIndex := len(received.Hops) - 1
	isUnchanged := true
	for ; storedIndex >= 0 && newIndex >= 0; storedIndex, newIndex = storedIndex-1, newIndex-1 {
		storedHop := hops[storedIndex]
		hop := &received.Hops[newIndex]
		key := t.getHopKey(storedHop)
		if key.ASN != hop.ASN {
			break
		}
		isUnchanged = isUnchanged && key.SKI == hop.SKI && storedHop.pCount == hop.PCount && storedHop.flags == hop.Flags &&
			storedSignatures[storedIndex] == signatures[newIndex]
		if isUnchanged {
			verifiedHopCount++
		}
	}
	if storedIndex < 0 && newIndex < 0 {
		return verifiedHopCount, t.getHeaderID(stored).received == received.Header
	}
	if isUnchanged {
		// The last matching hop was signed for a different target AS.
		verifiedHopCount = max(verifiedHopCount-1, 0)
	}
	return verifiedHopCount, false
}
