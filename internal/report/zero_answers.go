package report

import (
	"encoding/binary"
	"errors"
	"slices"
)

// This file holds the answers of zero beyond a summary's watermark. They take a byte or two each, so a summary has all of them,
// and the keys that a router still uses delay no other key. See journal/federation-emergency-speed.md.

// zeroAnswer is twice the number of a probe, and one more if the answer is quiescent.
type zeroAnswer uint64

func newZeroAnswer(number uint64, isQuiescent bool) zeroAnswer {
	if isQuiescent {
		return zeroAnswer(2*number + 1)
	}
	return zeroAnswer(2 * number)
}

func (z zeroAnswer) getNumber() uint64 { return uint64(z / 2) }
func (z zeroAnswer) isQuiescent() bool { return z%2 == 1 }

func (s *answerSummary) findZero(number uint64) (zero zeroAnswer, isFound bool) {
	index, _ := slices.BinarySearch(s.zeros, newZeroAnswer(number, false))
	if index < len(s.zeros) && s.zeros[index].getNumber() == number {
		return s.zeros[index], true
	}
	return 0, false
}

// limitNumbers removes the claims about probes above maxNumber, and the zeros that the watermark covers.
func (s *answerSummary) limitNumbers(maxNumber uint64) {
	s.through = min(s.through, maxNumber)
	start, _ := slices.BinarySearch(s.zeros, newZeroAnswer(s.through+1, false))
	end, _ := slices.BinarySearch(s.zeros, newZeroAnswer(maxNumber+1, false))
	s.zeros = s.zeros[start:end]
}

// packZeroAnswers encodes each as a varint of its difference from the previous one.
func packZeroAnswers(zeros []zeroAnswer) (packed []byte) {
	var previous zeroAnswer
	for _, zero := range zeros {
		packed, previous = binary.AppendUvarint(packed, uint64(zero-previous)), zero
	}
	return packed
}

var errMalformedZeros = errors.New("packed_zeros is not a list of varints for at most 4096 ascending probe numbers")

func unpackZeroAnswers(packed []byte) ([]zeroAnswer, error) {
	zeros := make([]zeroAnswer, 0, min(len(packed), MaxProbeCount))
	for previous := zeroAnswer(0); len(packed) > 0; {
		difference, length := binary.Uvarint(packed)
		zero := previous + zeroAnswer(difference)
		if length <= 0 || zero.getNumber() <= previous.getNumber() || len(zeros) == MaxProbeCount {
			return nil, errMalformedZeros
		}
		zeros, previous, packed = append(zeros, zero), zero, packed[length:]
	}
	return zeros, nil
}
