package bgpsec

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
)

var testPrefix = bgp.Prefix{High: 0xc63364 << 40, Bits: 24}

func generatePath(hopCount int) Path {
	random := rand.NewChaCha8([32]byte{})
	path := Path{Hops: make([]Hop, hopCount), Signatures: make([]p256.Signature, hopCount)}
	for index := range hopCount {
		path.Hops[index] = Hop{ASN: 64500 + uint32(index), PCount: 1}
		_, _ = random.Read(path.Hops[index].SKI[:])
		_, _ = random.Read(path.Signatures[index][:])
	}
	return path
}

func replaceByte(data []byte, offset int, value byte) []byte {
	data = bytes.Clone(data)
	data[offset] = value
	return data
}

// twoHopBlockOffset is where the Signature_Block of a two-hop path starts.
const twoHopBlockOffset = 2 + 2*secureSegmentLength

func TestMalformedPathIsAnError(t *testing.T) {
	path := generatePath(2)
	valid := AppendPath(nil, path)
	block := valid[twoHopBlockOffset:]
	for _, test := range []struct {
		attribute []byte
		expected  error
	}{
		{make([]byte, 1), errAttributeLength},
		{AppendPath(nil, Path{}), errSecurePathLength},
		{replaceByte(valid, 1, twoHopBlockOffset+1), errSecurePathLength},
		{AppendPath(nil, Path{Hops: make([]Hop, MaxHops+1)}), errSignatureCount},
		{slices.Concat(valid, replaceByte(block, 2, 2), replaceByte(block, 2, 3)), errBlockCount},
		{slices.Concat(valid, []byte{0}), errBlockLength},
		{slices.Concat(valid, block), errDuplicateSuite},
		{replaceByte(valid, twoHopBlockOffset+2, 0), errReservedSuite},
		{AppendPath(nil, Path{path.Hops, path.Signatures[:1]}), errSignatureCount},
		{slices.Concat(AppendPath(nil, generatePath(1))[:2+secureSegmentLength], block), errSignatureCount},
	} {
		if actual := ParsePath(test.attribute, new(Path)); !errors.Is(actual, test.expected) {
			t.Errorf("error is %v, expected %v", actual, test.expected)
		}
	}
	for length := range valid {
		if ParsePath(valid[:length], new(Path)) == nil {
			t.Errorf("accepted an attribute truncated to %d bytes", length)
		}
	}
}

func TestUnsupportedSuiteIsDropped(t *testing.T) {
	expected := generatePath(2)
	valid := AppendPath(nil, expected)
	unsupported := replaceByte(valid, twoHopBlockOffset+2, 2)
	var actual Path
	if err := ParsePath(slices.Concat(unsupported, valid[twoHopBlockOffset:]), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("with two blocks: %+v, %v", actual, err)
	}
	if err := ParsePath(unsupported, &actual); err != nil || len(actual.Hops) != 2 || len(actual.Signatures) != 0 {
		t.Errorf("with only an unsupported block: %+v, %v", actual, err)
	}
}

func TestNonDERSignatureBecomesZero(t *testing.T) {
	path := generatePath(2)
	attribute := replaceByte(AppendPath(nil, path), twoHopBlockOffset+blockHeaderLength+signatureHeaderLength, 0x31)
	if err := ParsePath(attribute, &path); err != nil || path.Signatures[0] != (p256.Signature{}) {
		t.Errorf("signature is %x, error %v", path.Signatures[0], err)
	}
}

func TestAppendASPathExpandsPrependCounts(t *testing.T) {
	path := AppendASPath(nil, []Hop{{ASN: 1, PCount: 200}, {ASN: 2, PCount: 0}, {ASN: 3, PCount: 100}})
	expected := slices.Concat(slices.Repeat([]uint32{1}, 200), slices.Repeat([]uint32{3}, 100))
	if actual := bgp.AppendASNs(nil, path); !slices.Equal(actual, expected) {
		t.Errorf("AS path is %v", actual)
	}
}

func TestCodecDoesNotAllocate(t *testing.T) {
	path := generatePath(5)
	var buffer []byte
	var offsets []int
	if count := testing.AllocsPerRun(100, func() {
		buffer = AppendPath(buffer[:0], path)
		_ = ParsePath(buffer, &path)
		buffer, offsets = AppendDigestInput(buffer[:0], offsets[:0], path, 1, testPrefix)
	}); count != 0 {
		t.Errorf("%v allocations per path", count)
	}
}

// FuzzParsePath checks the round trip, and that the digest input of each older
// hop equals what that hop computed when it signed.
func FuzzParsePath(f *testing.F) {
	f.Add(AppendPath(nil, generatePath(1)))
	f.Add(AppendPath(nil, generatePath(5)))
	f.Fuzz(func(t *testing.T, attribute []byte) {
		var path, decoded Path
		if ParsePath(attribute, &path) != nil || len(path.Signatures) == 0 {
			return
		}
		if err := ParsePath(AppendPath(nil, path), &decoded); !errors.Is(err, errAttributeLength) && !reflect.DeepEqual(decoded, path) {
			t.Fatalf("decoded %+v, %v; expected %+v", decoded, err, path)
		}
		input, offsets := AppendDigestInput([]byte("earlier data"), nil, path, 1, testPrefix)
		for index := 1; index < len(path.Hops); index++ {
			expected, _ := AppendDigestInput(nil, nil, Path{path.Hops[index:], path.Signatures[index:]}, path.Hops[index-1].ASN, testPrefix)
			if !bytes.Equal(input[offsets[index]:], expected) {
				t.Fatalf("digest input of hop %d is %x, expected %x", index, input[offsets[index]:], expected)
			}
		}
	})
}

func BenchmarkFiveHopPath(b *testing.B) {
	path := generatePath(5)
	attribute := AppendPath(nil, path)
	b.Run("parse", func(b *testing.B) {
		for b.Loop() {
			_ = ParsePath(attribute, &path)
		}
	})
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			attribute = AppendPath(attribute[:0], path)
		}
	})
	b.Run("digest_input", func(b *testing.B) {
		var input []byte
		var offsets []int
		for b.Loop() {
			input, offsets = AppendDigestInput(input[:0], offsets[:0], path, 1, testPrefix)
		}
	})
}
