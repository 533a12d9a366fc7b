package packed

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

var (
	testSet  = Set{Hash: SetHash{1}}
	testPath = Path{Hops: []bgpsec.Hop{{ASN: 1}}, Template: []byte{1}}
)

func drawSalt(random *rand.Rand) (salt Salt) {
	binary.BigEndian.PutUint64(salt[:], random.Uint64())
	return salt
}

// drawLeaves returns the attestations of a new tree, which are on testSet and testPath.
func drawLeaves(random *rand.Rand, leafCount int) (attestations []Attestation) {
	tree := NewTree(drawSalt(random), leafCount)
	var digester bgpsec.Digester
	for leaf := range uint8(leafCount) {
		attestations = append(attestations, Attestation{Members: Bitmap{1}, Tree: tree, Salt: drawSalt(random), Leaf: leaf})
		attestations[leaf].AddDigestInput(&digester, &testSet.Hash, testPath.Hops, 0)
	}
	tree.SetLeaves(digester.ComputeDigests())
	new(TreeHasher).ComputeRoots([]*Tree{tree})
	return attestations
}

// encodeLeaves returns one announcement for each attestation.
func encodeLeaves(attestations []Attestation) []byte {
	var encoder Encoder
	var stream []byte
	encoder.ExpectLeaves(attestations)
	for index := range attestations {
		stream = encoder.Append(stream, &Record{Path: testPath, Set: &testSet, Members: Bitmap{1}, Attestations: attestations[index : index+1]})
	}
	return encoder.Finish(stream)
}

func parseAttestations(t testing.TB, stream []byte) (attestations []Attestation, trees []*Tree) {
	for len(stream) > 0 {
		var message Message
		length := int(binary.BigEndian.Uint16(stream[16:]))
		require.NoError(t, message.Parse(stream[bodyOffset:length]))
		attestations = append(attestations, message.attestations...)
		trees = append(trees, message.Trees...)
		stream = stream[length:]
	}
	return attestations, trees
}

func filterLeaves(random *rand.Rand, attestations []Attestation, keptShare float64) []Attestation {
	return slices.DeleteFunc(slices.Clone(attestations), func(Attestation) bool { return random.Float64() >= keptShare })
}

func TestLeavesKeepTheirProofsThroughFilteringHops(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for leafCount := 1; leafCount <= MaxLeafCount; leafCount++ {
		signed := drawLeaves(random, leafCount)
		for received := signed; len(received) > 0; received = filterLeaves(random, received, 0.7) {
			var trees []*Tree
			received, trees = parseAttestations(t, encodeLeaves(received))
			require.Len(t, trees, 1)
			require.LessOrEqual(t, trees[0].countGivenNodes(), min(leafCount, len(received)*(1+treeDepth)))
			for _, attestation := range received {
				digest, isProven := attestation.ComputeSignedDigest(&testSet.Hash, testPath.Hops, 2)
				require.True(t, isProven)
				require.Equal(t, signed[0].Tree.ComputeRootDigest(2), digest)
				require.Equal(t, signed[attestation.Leaf].AppendProof(nil), attestation.AppendProof(nil))
				require.Len(t, attestation.AppendProof(nil), ProofLength)
				require.True(t, attestation.Equal(signed[attestation.Leaf]))
			}
		}
	}
}

func TestMessageHasNoSaltOfAFilteredLeaf(t *testing.T) {
	leaves := drawLeaves(rand.New(rand.NewPCG(1, 0)), MaxLeafCount)
	stream := string(encodeLeaves(leaves[:1]))
	for index, leaf := range leaves {
		if index == 0 {
			require.Contains(t, stream, string(leaf.Salt[:]))
		} else {
			require.NotContains(t, stream, string(leaf.Salt[:]))
		}
	}
}

func TestEveryOctetOfATreeAndALeafIsAuthenticated(t *testing.T) {
	leaves := drawLeaves(rand.New(rand.NewPCG(1, 0)), MaxLeafCount)
	body := encodeLeaves(leaves[5:6])[bodyOffset:]
	expected := leaves[5].Tree.ComputeRootDigest(2)
	seedOffset := slices.Index(body, recordTree) + 1 + len(leaves[5].Tree.Signature)
	require.Equal(t, leaves[5].Tree.seed[:], body[seedOffset:][:nodeLength])
	for bit := 8 * seedOffset; bit < 8*len(body); bit++ {
		altered := slices.Clone(body)
		altered[bit/8] ^= 1 << (bit % 8)
		var message Message
		if message.Parse(altered) != nil || len(message.Items) == 0 {
			continue
		}
		digest, isProven := message.attestations[0].ComputeSignedDigest(&testSet.Hash, testPath.Hops, 2)
		require.False(t, isProven && digest == expected, "bit %d of octet %d", bit%8, bit/8)
		require.False(t, message.attestations[0].Equal(leaves[5]))
	}
}

func TestTreeWithANodeBelowAnotherIsMalformed(t *testing.T) {
	for given, isValid := range map[uint64]bool{
		0: false, 1: false, 1 << 1: true, 1<<2 | 1<<63: true, 1<<1 | 1<<32: false, 1<<3 | 1<<63: false, 1<<16 | 1<<33: false, 1<<17 | 1<<33: true,
	} {
		body := binary.BigEndian.AppendUint64(append([]byte{recordTree}, make([]byte, 64+nodeLength)...), given)
		body = append(body, make([]byte, nodeLength*(&Bitmap{given}).Count())...)
		require.Equal(t, isValid, new(Message).Parse(body) == nil, "nodes %#x", given)
	}
}

func TestLargestRecordWithATreeForEachHopFitsInAMessage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var encoder Encoder
	var hopLeaves [bgpsec.MaxHops][]Attestation
	for hop := range hopLeaves {
		hopLeaves[hop] = drawLeaves(random, MaxLeafCount)
		encoder.ExpectLeaves(hopLeaves[hop])
	}
	var stream []byte
	var expected []Attestation
	for leaf := range 3 {
		record := Record{
			Path: Path{Hops: make([]bgpsec.Hop, bgpsec.MaxHops), Template: make([]byte, maxTemplateLength)},
			Set:  &Set{Encoding: make([]byte, setHeaderLength+17*MaxSetSize)}, Members: Bitmap{3: 1 << 63},
		}
		for hop := range hopLeaves {
			hopLeaves[hop][leaf].Members = Bitmap{uint64(hop + 1), 0, 0, 1 << 63}
			record.Attestations = append(record.Attestations, hopLeaves[hop][leaf])
		}
		expected = append(expected, record.Attestations...)
		start := len(stream)
		stream = encoder.Append(stream, &record)
		require.LessOrEqual(t, len(stream)-start, bgp.MaxExtendedMessageLength)
	}
	actual, _ := parseAttestations(t, encoder.Finish(stream))
	require.True(t, slices.EqualFunc(expected, actual, Attestation.Equal))
}

func TestBatchVectorsOfTheManual(t *testing.T) {
	const receiverASN = 64502
	vectors := readVectors(t)
	var message Message
	require.NoError(t, message.Parse(vectors["batch_resign"][bodyOffset:]))
	attestation := message.GetAttestations(&message.Items[0])[0]
	require.Equal(t, vectors["batch_proof"], attestation.AppendProof(nil))
	require.Equal(t, vectors["batch_leaf_input"], attestation.appendLeafInput(nil, &message.Sets[0].Hash, message.Paths[0].Hops))
	digest, isProven := attestation.ComputeSignedDigest(&message.Sets[0].Hash, message.Paths[0].Hops, receiverASN)
	require.True(t, isProven)
	require.Equal(t, sha256.Sum256(vectors["batch_root_input"]), digest)
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), vectors["batch_key_64501"])
	require.NoError(t, err)
	signature := attestation.GetSignature()
	require.True(t, ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])))
	var encoder Encoder
	record := Record{
		Path: message.Paths[0], Set: &message.Sets[0], Members: message.Items[0].Members,
		Attestations: []Attestation{attestation}, IsResign: true,
	}
	require.Equal(t, vectors["batch_resign"], encoder.Finish(encoder.Append(nil, &record)))
}

// FuzzTree checks that the proof of each accepted leaf leads to the root that the receiver verifies.
func FuzzTree(f *testing.F) {
	f.Add(readVectors(f)["batch_resign"][bodyOffset:])
	f.Add(encodeLeaves(drawLeaves(rand.New(rand.NewPCG(1, 0)), 21)[3:9])[bodyOffset:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var message Message
		if message.Parse(body) != nil {
			return
		}
		for _, attestation := range message.attestations {
			if attestation.Tree == nil {
				continue
			}
			proof, node, number := attestation.AppendProof(nil), attestation.getLeafNode()[:], MaxLeafCount+attestation.Leaf
			for sibling := range slices.Chunk(proof[2*nodeLength+1:], nodeLength) {
				children := [2][]byte{sibling, sibling}
				children[number%2] = node
				number /= 2
				digest := sha256.Sum256(slices.Concat(proof[:nodeLength], []byte{number}, children[0], children[1]))
				node = digest[:nodeLength]
			}
			require.Equal(t, attestation.Tree.root[:], node)
		}
	})
}

// BenchmarkForwardFilteredLeaves reports the octets per attestation when a router forwards a random share of each tree.
// An attestation with its own signature has 64.
func BenchmarkForwardFilteredLeaves(b *testing.B) {
	for _, keptShare := range []float64{1, 0.75, 0.5, 0.25, 0.125, 0.0625, 0.005} {
		b.Run(fmt.Sprint(keptShare), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 0))
			var kept, received []Attestation
			for len(kept) < 512 {
				kept = append(kept, filterLeaves(random, drawLeaves(random, MaxLeafCount), keptShare)...)
			}
			var trees []*Tree
			for b.Loop() {
				received, trees = parseAttestations(b, encodeLeaves(kept))
			}
			byteCount := len(received) * (3 + nodeLength)
			for _, tree := range trees {
				byteCount += treeHeaderLength + tree.countGivenNodes()*nodeLength
			}
			b.ReportMetric(float64(byteCount)/float64(len(kept)), "octets/leaf")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(kept)), "ns/leaf")
		})
	}
}
