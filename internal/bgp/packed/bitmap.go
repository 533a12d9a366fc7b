package packed

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// BitmapLength is the number of octets of a whole Bitmap.
const BitmapLength = MaxSetSize / 8

// Bitmap selects members of a set by their position, which starts at 0.
type Bitmap [MaxSetSize / 64]uint64

// FillBitmap returns the bitmap of all members of a set of setSize.
func FillBitmap(setSize int) (b Bitmap) {
	for word := 0; 64*word < setSize; word++ {
		b[word] = 1<<uint(setSize-64*word) - 1
	}
	return b
}

// Contains reports whether the bit of position is set.
func (b *Bitmap) Contains(position uint8) bool { return b[position/64]>>(position%64)&1 != 0 }

// Add sets the bit of position.
func (b *Bitmap) Add(position uint8) { b[position/64] |= 1 << (position % 64) }

// Remove clears the bit of position.
func (b *Bitmap) Remove(position uint8) { b[position/64] &^= 1 << (position % 64) }

// Merge sets the bits of other.
func (b *Bitmap) Merge(other *Bitmap) {
	for word := range b {
		b[word] |= other[word]
	}
}

// Intersect clears the bits that other lacks.
func (b *Bitmap) Intersect(other *Bitmap) {
	for word := range b {
		b[word] &= other[word]
	}
}

// Subtract clears the bits that other has.
func (b *Bitmap) Subtract(other *Bitmap) {
	for word := range b {
		b[word] &^= other[word]
	}
}

// Overlaps reports whether a bit is set in both bitmaps.
func (b *Bitmap) Overlaps(other *Bitmap) bool {
	return b[0]&other[0]|b[1]&other[1]|b[2]&other[2]|b[3]&other[3] != 0
}

// IsEmpty reports whether no bit is set.
func (b *Bitmap) IsEmpty() bool { return b[0]|b[1]|b[2]|b[3] == 0 }

// FindFirst returns the lowest position whose bit is set, or MaxSetSize.
func (b *Bitmap) FindFirst() int {
	for word := range b {
		if b[word] != 0 {
			return 64*word + bits.TrailingZeros64(b[word])
		}
	}
	return MaxSetSize
}

// Count returns the number of bits that are set.
func (b *Bitmap) Count() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// GetLimit returns the size of the smallest set that has a member for each bit.
func (b *Bitmap) GetLimit() int {
	for word := len(b) - 1; word >= 0; word-- {
		if b[word] != 0 {
			return 64*word + bits.Len64(b[word])
		}
	}
	return 0
}

// Positions yields the positions below limit whose bits are set, in ascending order.
func (b *Bitmap) Positions(limit int) iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for word, mask := range b {
			for ; mask != 0; mask &= mask - 1 {
				if position := 64*word + bits.TrailingZeros64(mask); position >= limit || !yield(uint8(position)) {
					return
				}
			}
		}
	}
}

// Encode returns the octets of the bitmap. Position p is the bit with value 1 << (p mod 8) in octet p / 8.
func (b *Bitmap) Encode() (octets [BitmapLength]byte) {
	for word, mask := range b {
		binary.LittleEndian.PutUint64(octets[8*word:], mask)
	}
	return octets
}

// DecodeBitmap is the inverse of Encode. Missing octets are zero.
func DecodeBitmap(encoded []byte) (b Bitmap) {
	var octets [BitmapLength]byte
	copy(octets[:], encoded)
	for word := range b {
		b[word] = binary.LittleEndian.Uint64(octets[8*word:])
	}
	return b
}
