package rib

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// storedAttestation is the stored form of an attestation. If isSingle, it ends before members.
type storedAttestation struct {
	referenceCount uint32
	// isLive is always true. It makes the first word at least 1<<32, which that of a released block is not.
	isLive bool
	// isSingle means that the bitmap has only the bit of position.
	isSingle  bool
	position  uint8
	signature p256.Signature
	members   packed.Bitmap
}

const (
	attestationWords       = int(unsafe.Sizeof(storedAttestation{})) / wordSize
	singleAttestationWords = int(unsafe.Offsetof(storedAttestation{}.members)) / wordSize
)

// attestationStore holds the attestations of all sources. Announced ones for several prefixes are interned, because the
// groups that single changes split off repeat them. Those for one prefix, and the new ones of a re-sign, seldom recur.
type attestationStore struct {
	words arena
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
	loaded.Signature = stored.signature
	if stored.isSingle {
		loaded.Members.Add(stored.position)
	} else {
		loaded.Members = stored.members
	}
	return loaded
}

// add stores an attestation, with a reference.
func (s *attestationStore) add(attestation *packed.Attestation) (offset uint32) {
	isSingle := attestation.Members.Count() == 1
	if isSingle {
		offset = s.words.allocate(singleAttestationWords)
		s.getStored(offset).position = uint8(attestation.Members.GetLimit() - 1)
		s.singleCount++
	} else {
		offset = s.words.allocate(attestationWords)
		s.getStored(offset).members = attestation.Members
	}
	stored := s.getStored(offset)
	stored.referenceCount = 1
	stored.isLive = true
	stored.isSingle = isSingle
	stored.signature = attestation.Signature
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
	hash := maphash.Comparable(hashSeed, *attestation) >> 32
	bucket := s.getBucket(hash)
	for _, slot := range bucket {
		if offset := uint32(slot); slot>>32 == hash && s.isLive(offset) && s.load(offset) == *attestation {
			s.getStored(offset).referenceCount++
			return offset
		}
	}
	offset := s.add(attestation)
	bucket.insertSlot(hash<<32 | uint64(offset))
	return offset
}

// isLive reports whether an offset from the cache is that of a stored attestation.
func (s *attestationStore) isLive(offset uint32) bool {
	return s.words.isBlock(offset, attestationWords) && s.words.items[offset] >= 1<<32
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
		s.words.release(offset)
		s.count--
	}
}
