package rib

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// storedAttestation starts a storedSignature or a storedLeaf. If isSingle, those end before members.
type storedAttestation struct {
	referenceCount uint32
	// isLive is always true. It makes the first word at least 1<<32, which that of a released block is not.
	isLive bool
	// isSingle means that the bitmap has only the bit of position.
	isSingle bool
	position uint8
	// leafNumber is 0 in a storedSignature, and otherwise one more than the index of the leaf.
	leafNumber uint8
}

// storedSignature is the stored form of an attestation with its own signature.
type storedSignature struct {
	storedAttestation
	signature p256.Signature
	members   packed.Bitmap
}

// storedLeaf is the stored form of an attestation that is a leaf of a tree.
type storedLeaf struct {
	storedAttestation
	salt     packed.Salt
	treeSlot uint32
	members  packed.Bitmap
}

const (
	attestationWords = int(unsafe.Sizeof(storedSignature{})) / wordSize
	leafWords        = int(unsafe.Sizeof(storedLeaf{})) / wordSize
	bitmapWords      = packed.BitmapLength / wordSize
)

func (a *storedAttestation) isLeaf() bool { return a.leafNumber != 0 }

func (a *storedAttestation) asLeaf() *storedLeaf { return (*storedLeaf)(unsafe.Pointer(a)) }

func (a *storedAttestation) asSignature() *storedSignature {
	return (*storedSignature)(unsafe.Pointer(a))
}

// getMembers requires that isSingle is false.
func (a *storedAttestation) getMembers() *packed.Bitmap {
	if a.isLeaf() {
		return &a.asLeaf().members
	}
	return &a.asSignature().members
}

// countWords returns the size of an attestation's block if that has a bitmap.
func countWords(attestation *packed.Attestation) int {
	if attestation.Tree != nil {
		return leafWords
	}
	return attestationWords
}

// attestationStore holds the attestations of all sources. Announced ones for several prefixes are interned, because the
// groups that single changes split off repeat them. Those for one prefix, and the new ones of a re-sign, seldom recur.
type attestationStore struct {
	words arena
	trees treeStore
	// cache finds most interned attestations. A re-sign does not remove those that it releases, which would cost a cache miss each.
	cache array[attestationBucket]
	// count includes singleCount.
	count, singleCount int
}

// attestationBucket holds hash<<32 | offset, the latest first. An offset may be of a block that has been released or reused.
type attestationBucket [16]uint64

const (
	minBucketCount = 32
	// maxBucketLoad is the number of attestations for several prefixes per bucket at which the cache grows.
	maxBucketLoad = 8
)

func (s *attestationStore) getStored(offset uint32) *storedAttestation {
	return (*storedAttestation)(unsafe.Pointer(&s.words.items[offset]))
}

func (s *attestationStore) load(offset uint32) (loaded packed.Attestation) {
	stored := s.getStored(offset)
	if stored.isLeaf() {
		leaf := stored.asLeaf()
		loaded.Tree, loaded.Salt, loaded.Leaf = s.trees.slots[leaf.treeSlot].tree, leaf.salt, stored.leafNumber-1
	} else {
		loaded.Signature = stored.asSignature().signature
	}
	if stored.isSingle {
		loaded.Members.Add(stored.position)
	} else {
		loaded.Members = *stored.getMembers()
	}
	return loaded
}

// add stores an attestation, with a reference.
func (s *attestationStore) add(attestation *packed.Attestation) (offset uint32) {
	isSingle := attestation.Members.Count() == 1
	wordCount := countWords(attestation)
	if isSingle {
		wordCount -= bitmapWords
	}
	offset = s.words.allocate(wordCount)
	stored := s.getStored(offset)
	*stored = storedAttestation{referenceCount: 1, isLive: true, isSingle: isSingle}
	if attestation.Tree != nil {
		stored.leafNumber = attestation.Leaf + 1
		leaf := stored.asLeaf()
		leaf.salt, leaf.treeSlot = attestation.Salt, s.trees.acquireSlot(attestation.Tree)
	} else {
		stored.asSignature().signature = attestation.Signature
	}
	if isSingle {
		stored.position = uint8(attestation.Members.GetLimit() - 1)
		s.singleCount++
	} else {
		*stored.getMembers() = attestation.Members
	}
	s.count++
	return offset
}

// intern is add that shares an equal attestation if the cache has one.
func (s *attestationStore) intern(attestation *packed.Attestation) uint32 {
	if attestation.Members.Count() == 1 {
		return s.add(attestation)
	}
	if s.count-s.singleCount >= maxBucketLoad*len(s.cache.items) {
		s.growCache()
	}
	hash := hashAttestation(attestation)
	bucket := s.getBucket(hash)
	for _, slot := range bucket {
		if offset := uint32(slot); slot>>32 == hash && s.isLive(offset, countWords(attestation)) && s.load(offset).Equal(*attestation) {
			s.getStored(offset).referenceCount++
			return offset
		}
	}
	offset := s.add(attestation)
	bucket.insertSlot(hash<<32 | uint64(offset))
	return offset
}

// hashAttestation returns 32 bits, which do not depend on the part of a tree that the attestation holds.
func hashAttestation(attestation *packed.Attestation) uint64 {
	type content struct {
		members   packed.Bitmap
		signature p256.Signature
		salt      packed.Salt
	}
	return maphash.Comparable(hashSeed, content{attestation.Members, *attestation.GetSignature(), attestation.Salt}) >> 32
}

// isLive reports whether an offset from the cache is that of a stored attestation of wordCount words.
func (s *attestationStore) isLive(offset uint32, wordCount int) bool {
	return s.words.isBlock(offset, wordCount) && s.words.items[offset] >= 1<<32
}

// growCache splits each bucket in two.
func (s *attestationStore) growCache() {
	length := len(s.cache.items)
	s.cache.growDense(max(2*length, minBucketCount))
	for number := range length {
		previous := s.cache.items[number]
		s.cache.items[number] = attestationBucket{}
		for _, slot := range slices.Backward(previous[:]) {
			if slot != 0 {
				s.getBucket(slot >> 32).insertSlot(slot)
			}
		}
	}
}

func (s *attestationStore) getBucket(hash uint64) *attestationBucket {
	return &s.cache.items[hash&uint64(len(s.cache.items)-1)]
}

func (b *attestationBucket) insertSlot(slot uint64) {
	copy(b[1:], b[:])
	b[0] = slot
}

func (s *attestationStore) addReferences(offsets []uint32) {
	for _, offset := range offsets {
		s.getStored(offset).referenceCount++
	}
}

func (s *attestationStore) releaseAll(offsets []uint32) {
	for _, offset := range offsets {
		stored := s.getStored(offset)
		stored.referenceCount--
		if stored.referenceCount > 0 {
			continue
		}
		if stored.isSingle {
			s.singleCount--
		}
		if stored.isLeaf() {
			s.trees.releaseSlot(stored.asLeaf().treeSlot)
		}
		s.words.release(offset)
		s.count--
	}
}
