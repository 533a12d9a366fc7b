package packed

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

// bodyOffset is that of the body in an extension message.
const bodyOffset = bgp.HeaderLength + 4

// readVectors returns the hexadecimal values of the manual by name.
func readVectors(t testing.TB) map[string][]byte {
	page, err := os.ReadFile("../../../docs/packed-format.md")
	require.NoError(t, err)
	vectors := map[string][]byte{}
	for _, match := range regexp.MustCompile(`(?m)^([a-z_0-9]+):((?:\n  [0-9a-f ]+)+)`).FindAllStringSubmatch(string(page), -1) {
		vectors[match[1]], err = hex.DecodeString(strings.Join(strings.Fields(match[2]), ""))
		require.NoError(t, err)
	}
	return vectors
}

func TestVectorsOfTheManual(t *testing.T) {
	const receiverASN = 64502
	vectors := readVectors(t)
	var members []bgp.Prefix
	for _, text := range []string{"192.0.2.0/24", "192.0.2.0/25", "198.51.100.0/24"} {
		members = append(members, bgp.PrefixFrom(netip.MustParsePrefix(text)))
	}
	hash := HashSet(vectors["set"])
	require.Equal(t, vectors["set"], AppendSet(nil, members))
	require.Equal(t, vectors["set_hash"], hash[:])
	for name, keyNames := range map[string][]string{"announcement": {"key_64501", "key_64500"}, "resign": {"new_key_64501"}} {
		var message Message
		require.NoError(t, message.Parse(vectors[name][bodyOffset:]))
		require.Len(t, message.Items, 1)
		require.Equal(t, hash, message.Sets[0].Hash)
		item := &message.Items[0]
		hops := message.Paths[0].Hops
		require.Equal(t, []uint8{0, 2}, slices.Collect(item.Members.Positions(MaxSetSize)))
		attestations := message.GetAttestations(item)
		require.Len(t, attestations, len(keyNames))
		var digester bgpsec.Digester
		for index := range attestations {
			attestations[index].AddDigestInput(&digester, &hash, hops[index:], GetTargetASN(hops, index, receiverASN))
		}
		for index, digest := range digester.ComputeDigests() {
			key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), vectors[keyNames[index]])
			require.NoError(t, err)
			signature := attestations[index].Signature
			require.True(t, ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])))
			if name == "announcement" && index == 0 {
				require.Equal(t, sha256.Sum256(vectors["signed_by_64501"]), digest)
			}
		}
		set := &message.Sets[0]
		path := message.Paths[0]
		var encoder Encoder
		record := Record{Path: path, Set: set, Members: item.Members, Attestations: attestations, IsResign: item.IsResign}
		require.Equal(t, vectors[name], encoder.Finish(encoder.Append(nil, &record)))
	}
}

func TestSignedOctetsStartWithATargetThatBGPsecCannotHave(t *testing.T) {
	input := AppendDigestInput(nil, &SetHash{1}, &Bitmap{1}, []bgpsec.Hop{{ASN: 1}}, 2)
	bgpsecInput, _ := bgpsec.AppendDigestInput(nil, nil, bgpsec.Path{Hops: []bgpsec.Hop{{ASN: 1}}}, 0x01020304, bgp.Prefix{})
	require.Equal(t, []byte{0, 0, 0, 0}, input[:4])
	require.Equal(t, []byte{1, 2, 3, 4}, bgpsecInput[:4])
}

func TestOnlyAscendingSetsWithoutHostBitsAreCanonical(t *testing.T) {
	for encoding, expected := range map[string]string{
		"000101 080a 090a00 080b": "canonical", "000201 00": "canonical",
		"000101 080b 080a": "not canonical", "000101 080a 080a": "not canonical", "000101 090a00 080a": "not canonical",
		"000101 070b": "not canonical",
		"000101":      "malformed", "000301 080a": "malformed", "000001 080a": "malformed", "000102 080a": "malformed",
		"000101 210a00000000": "malformed", "000101 180a00": "malformed", "000101" + strings.Repeat("00", MaxSetSize+1): "malformed",
	} {
		octets, err := hex.DecodeString(strings.ReplaceAll(encoding, " ", ""))
		require.NoError(t, err)
		actual := "malformed"
		if members, isValid := AppendMembers(nil, octets); isValid {
			actual = map[bool]string{true: "canonical", false: "not canonical"}[IsCanonical(octets, members)]
		}
		require.Equal(t, expected, actual, encoding)
	}
}

func drawRecord(random *rand.Rand, paths []Path) Record {
	drawBitmap := func() Bitmap { return Bitmap{random.Uint64N(3), 0, random.Uint64N(2), random.Uint64N(2) << 63} }
	record := Record{PathKey: random.IntN(len(paths)), Members: drawBitmap(), IsResign: random.IntN(2) == 0, Set: &Set{}}
	record.Path = paths[record.PathKey]
	encoding := make([]byte, 1+random.IntN(3+MaxSetSize*17))
	record.Set.Hash = HashSet(encoding)
	if random.IntN(2) == 0 {
		record.Set.Encoding = encoding
	}
	count := len(record.Path.Hops)
	if record.IsResign {
		count = 1 + random.IntN(count)
	}
	for range count {
		record.Attestations = append(record.Attestations, Attestation{Members: drawBitmap(), Signature: [64]byte{byte(random.Uint32())}})
	}
	return record
}

func TestRecordsOfAnySizeSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	paths := []Path{
		{Hops: make([]bgpsec.Hop, bgpsec.MaxHops), Template: make([]byte, maxTemplateLength)},
		{Hops: []bgpsec.Hop{{ASN: 1, PCount: 2, Flags: 3, SKI: [20]byte{4}}}, Template: []byte{5}},
		{Hops: make([]bgpsec.Hop, 5), Template: []byte{6}},
	}
	var encoder Encoder
	var stream []byte
	var records []Record
	for range 500 {
		records = append(records, drawRecord(random, paths))
		stream = encoder.Append(stream, &records[len(records)-1])
	}
	var message Message
	for stream = encoder.Finish(stream); len(stream) > 0; {
		length := int(stream[16])<<8 | int(stream[17])
		require.NoError(t, message.Parse(stream[bodyOffset:length]))
		for _, item := range message.Items {
			expected := records[0]
			require.Equal(t, []any{expected.Path, expected.Set.Hash, expected.Members, expected.Attestations, expected.IsResign},
				[]any{message.Paths[item.Path], message.Sets[item.Set].Hash, item.Members, message.GetAttestations(&item), item.IsResign})
			records = records[1:]
		}
		stream = stream[length:]
	}
	require.Empty(t, records)
}

func FuzzMessage(f *testing.F) {
	vectors := readVectors(f)
	f.Add(vectors["announcement"][bodyOffset:])
	f.Add(vectors["resign"][bodyOffset:])
	f.Add(vectors["batch_resign"][bodyOffset:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var message, again Message
		if message.Parse(body) != nil {
			return
		}
		for _, item := range message.Items {
			record := Record{
				Path: message.Paths[item.Path], Set: &message.Sets[item.Set], Members: item.Members,
				Attestations: message.GetAttestations(&item), IsResign: item.IsResign,
			}
			require.True(t, len(record.Attestations) == len(record.Path.Hops) || item.IsResign && len(record.Attestations) > 0)
			var encoder Encoder
			require.NoError(t, again.Parse(encoder.Finish(encoder.Append(nil, &record))[bodyOffset:]))
			require.True(t, slices.EqualFunc(record.Attestations, again.GetAttestations(&again.Items[0]), Attestation.Equal))
			require.Equal(t, record.Members, again.Items[0].Members)
		}
	})
}

func FuzzSet(f *testing.F) {
	f.Add(readVectors(f)["set"])
	f.Fuzz(func(t *testing.T, encoding []byte) {
		members, isValid := AppendMembers(nil, encoding)
		if !isValid {
			return
		}
		sorted := slices.Compact(slices.SortedFunc(slices.Values(members), ComparePrefixes))
		require.Equal(t, slices.Equal(AppendSet(nil, sorted), encoding), IsCanonical(encoding, members))
	})
}

func FuzzRequests(f *testing.F) {
	f.Add(make([]byte, requestLength))
	f.Fuzz(func(t *testing.T, body []byte) {
		if requests, err := ParseRequests(body); err == nil && len(requests) > 0 && len(requests) <= 1000 {
			require.Equal(t, body, AppendRequests(nil, requests)[bodyOffset:])
		}
	})
}
