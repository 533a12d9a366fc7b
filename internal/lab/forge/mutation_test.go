package forge

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// describeMessage returns what a receiver finds for each hop, most recent first.
// The SKI of AS n starts with the byte n.
func describeMessage(t *testing.T, a *Announcement, publicKeys map[model.SKI]*ecdsa.PublicKey) string {
	t.Helper()
	message, err := a.EncodeMessage()
	require.NoError(t, err)
	var update bgp.Update
	var path bgpsec.Path
	require.NoError(t, bgp.ParseUpdate(message[bgp.HeaderLength:], bgp.Encoding{FourByteASN: true, BGPsec: [2]bool{true, true}}, &update))
	require.NoError(t, update.Malformed)
	if update.Attributes.BGPsecPath == nil {
		return "unsigned"
	}
	if bgpsec.ParsePath(update.Attributes.BGPsecPath, &path) != nil {
		return "malformed"
	}
	input, offsets := bgpsec.AppendDigestInput(nil, nil, path, a.TargetASN, update.Announced[bgp.IPv4][0])
	results := make([]string, len(path.Hops))
	for index, hop := range path.Hops {
		results[index] = describeHop(hop, sha256.Sum256(input[offsets[index]:]), &path.Signatures[index], publicKeys)
	}
	return strings.Join(results, " ")
}

func describeHop(hop bgpsec.Hop, digest [sha256.Size]byte, signature *p256.Signature, publicKeys map[model.SKI]*ecdsa.PublicKey) string {
	switch {
	case publicKeys[hop.SKI] == nil:
		return "unknown-key"
	case !ecdsa.VerifyASN1(publicKeys[hop.SKI], digest[:], signature.AppendDER(nil)):
		return "bad"
	case uint32(hop.SKI[0]) != hop.ASN:
		return "other-as"
	case hop.PCount == 0:
		return "zero-count"
	}
	return "ok"
}

// generateNetworkKeys returns a key for each of AS1 to AS4.
func generateNetworkKeys(t *testing.T) (map[uint32]*Key, map[model.SKI]*ecdsa.PublicKey) {
	keys := map[uint32]*Key{}
	publicKeys := map[model.SKI]*ecdsa.PublicKey{}
	for asn := uint32(1); asn <= 4; asn++ {
		generated, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		privateKey, err := p256.NewPrivateKey(generated)
		require.NoError(t, err)
		keys[asn] = &Key{model.SKI{byte(asn)}, privateKey}
		publicKeys[keys[asn].SKI] = &generated.PublicKey
	}
	return keys, publicKeys
}

func TestEachMutationHasItsOwnDefect(t *testing.T) {
	keys, publicKeys := generateNetworkKeys(t)
	// Results for paths of one, two and three hops.
	results := map[string][3]string{
		FlipOriginSignatureBit:   {"bad", "ok bad", "ok bad bad"},
		FlipMiddleSignatureBit:   {"bad", "ok bad", "ok bad ok"},
		FlipLastSignatureBit:     {"bad", "bad ok", "bad ok ok"},
		RemoveOriginHop:          {"malformed", "bad", "ok bad"},
		ChangePrefix:             {"bad", "ok bad", "ok bad bad"},
		ChangeOriginPrependCount: {"bad", "ok bad", "ok bad bad"},
		ZeroPrependCount:         {"zero-count", "zero-count ok", "zero-count ok ok"},
		WrongTargetAS:            {"bad", "bad ok", "bad ok ok"},
		UnpublishedKey:           {"unknown-key", "unknown-key ok", "unknown-key ok ok"},
		KeyOfOtherAS:             {"other-as", "other-as ok", "other-as ok ok"},
		OmitOneSignature:         {"malformed", "malformed", "malformed"},
		StripSignatures:          {"unsigned", "unsigned", "unsigned"},
	}
	for _, mutation := range Mutations {
		for index, expected := range results[mutation] {
			senderASN := uint32(index + 1)
			a := NewAnnouncement(netip.MustParsePrefix("198.51.100.0/24"), api.Route{NextHop: netip.MustParseAddr("192.0.2.1")}, 1)
			for asn := uint32(1); asn <= senderASN; asn++ {
				a.AddHop(keys[asn], asn+1)
			}
			otherPrefix := bgp.PrefixFrom(netip.MustParsePrefix("203.0.113.0/24"))
			require.NoError(t, a.ApplyMutation(mutation, Parameters{SenderKey: keys[senderASN], OtherKey: keys[4], Prefix: otherPrefix}))
			if actual := describeMessage(t, a, publicKeys); actual != expected {
				t.Errorf("%s on %d hops: %q, expected %q", mutation, senderASN, actual, expected)
			}
		}
	}
}
