package rib

import (
	"hash/maphash"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// storedAttestation is the stored form of an attestation. If isSingle, it ends before members.
type storedAttestation struct {
	referenceCount uint32
	// isSingle means that the bitmap has only the bit of position.
	isSingle, isInterned bool
	position             uint8
	signature            p256.Signature
	members              packed.Bitmap
}

const (
	attestationWords       = int(unsafe.Sizeof(storedAttestation{})) / wordSize
	singleAttestationWords = int(unsafe.Offsetof(storedAttestation{}.members)) / wordSize
)

// attestationStore holds the attestations of all sources. Announced ones for several prefixes are interned, because the
// groups that single changes split off repeat them. Those for one prefix, and the new ones of a re-sign, seldom recur.
type attestationStore struct {
	words arena
	index offsetIndex
	count int
}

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

func hashAttestation(signature *p256.Signature, members *packed.Bitmap) uint32 {
	return uint32(maphash.Bytes(hashSeed, signature[:]) ^ maphash.Comparable(hashSeed, *members))
}

// add stores an attestation, with a reference.
func (s *attestationStore) add(attestation *packed.Attestation) (offset uint32) {
	isSingle := attestation.Members.Count() == 1
	if isSingle {
		offset = s.words.allocate(singleAttestationWords)
		s.getStored(offset).position = uint8(attestation.Members.GetLimit() - 1)
	} else {
		offset = s.words.allocate(attestationWords)
		s.getStored(offset).members = attestation.Members
	}
	stored := s.getStored(offset)
	stored.referenceCount, stored.signature = 1, attestation.Signature
	stored.isSingle, stored.isInterned = isSingle, false
	s.count++
	return offset
}

// intern is add that shares an equal interned attestation.
func (s *attestationStore) intern(attestation *packed.Attestation) uint32 {
	if attestation.Members.Count() == 1 {
		return s.add(attestation)
	}
	hash := hashAttestation(&attestation.Signature, &attestation.Members)
	offset := s.index.find(hash, func(offset uint32) bool { return s.load(offset) == *attestation })
	if offset != 0 {
		s.getStored(offset).referenceCount++
		return offset
	}
	offset = s.add(attestation)
	s.getStored(offset).isInterned = true
	s.index.insert(hash, offset)
	return offset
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
		if stored.isInterned {
			s.index.remove(hashAttestation(&stored.signature, &stored.members), offset)
		}
		s.words.release(offset)
		s.count--
	}
}
