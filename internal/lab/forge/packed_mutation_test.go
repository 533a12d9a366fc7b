package forge

import (
	"crypto/ecdsa"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// describeAttestations returns the defect of a packed route's set, or else that of each hop, most recent first.
func describeAttestations(a *Announcement, publicKeys map[model.SKI]*ecdsa.PublicKey) string {
	if members := a.set.members; !slices.IsSortedFunc(members, netip.Prefix.Compare) {
		return "unsorted"
	} else if len(slices.Compact(slices.Clone(members))) < len(members) {
		return "repeated"
	}
	var results []string
	targetASN := a.TargetASN
	for index, hop := range a.Path.Hops {
		digest := a.computeAttestationDigest(index, targetASN)
		if a.proofs[index].isSet {
			digest = a.proofs[index].computeRootDigest(targetASN)
		}
		result := describeHop(hop, digest, &a.Path.Signatures[index], publicKeys)
		if leaf := a.computeLeafDigest(index); result == "ok" && a.proofs[index].isSet && a.proofs[index].node != [nodeSize]byte(leaf[:]) {
			result = "other-leaf"
		}
		withMember, withoutBeyond := a.bitmaps[index], a.bitmaps[index]
		withMember.setBit(a.getPosition())
		withoutBeyond.clearBit(len(a.set.members))
		if result == "ok" && withMember != a.bitmaps[index] {
			result = "omitted"
		} else if result == "ok" && withoutBeyond != a.bitmaps[index] {
			result = "beyond"
		}
		results = append(results, result)
		targetASN = hop.ASN
	}
	return strings.Join(results, " ")
}

func TestEachMutationOfAPackedRouteHasItsOwnDefect(t *testing.T) {
	keys, publicKeys := generateNetworkKeys(t)
	results := map[string]string{
		FlipOriginSignatureBit: "ok ok bad", FlipMiddleSignatureBit: "ok bad ok", FlipLastSignatureBit: "bad ok ok",
		RemoveOriginHop: "ok bad", ChangePrefix: "ok bad bad", ChangeOriginPrependCount: "ok bad bad",
		ZeroPrependCount: "zero-count ok ok", WrongTargetAS: "bad ok ok", UnpublishedKey: "unknown-key ok ok",
		KeyOfOtherAS: "other-as ok ok", OmitOneSignature: "ok ok bad", StripSignatures: "unsigned",
		OriginOmitsMember: "ok ok omitted", MiddleOmitsMember: "ok omitted ok", LastOmitsMember: "omitted ok ok",
		AddMemberBit: "ok ok bad", BitBeyondSet: "ok ok beyond", AttestationOfOtherSet: "ok ok bad",
		AttestationOfOtherPath: "ok ok bad", AttestationOfOtherHop: "ok ok bad", AttestationOfOtherTarget: "ok ok bad",
		AttestationOfOtherFamily: "ok ok bad", AlterSet: "bad bad bad", UnsortedSet: "unsorted", RepeatedMember: "repeated",
		BGPsecSignatureInPacked: "ok ok bad", AttestationInBGPsec: "bad bad bad", ColludeAroundHop: "ok bad ok",
		SpliceUnderOldHop: "ok bad ok", ResignWithBadSignature: "bad ok ok", ResignAbsentRoute: "ok ok ok",
		LeafOfOtherSet: "ok ok other-leaf", LeafWithOtherSalt: "ok ok other-leaf", LeafOutsideTree: "ok ok bad", TreeOfOtherTarget: "ok ok bad",
		SpliceUnderOldLeaf: "ok other-leaf ok", ResignWithBadLeaf: "other-leaf ok ok", SignatureOfLeafInput: "ok ok bad",
	}
	prefix, otherMember := netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24")
	for _, mutation := range slices.Concat(Mutations, PackedMutations) {
		route := api.Route{NextHop: netip.MustParseAddr("192.0.2.1"), PrefixSet: []netip.Prefix{prefix, otherMember}}
		a := NewAnnouncement(prefix, route, 1)
		for asn := uint32(1); asn <= 3; asn++ {
			a.AddHop(keys[asn], asn+1)
		}
		require.Equal(t, "ok ok ok", describeAttestations(a, publicKeys))
		parameters := Parameters{SenderKey: keys[3], OtherKey: keys[4], NetworkKeys: keys, Prefix: bgp.PrefixFrom(otherMember)}
		require.NoError(t, a.ApplyMutation(mutation, parameters))
		if a.set == nil || !a.IsSigned {
			assert.Equal(t, results[mutation], describeMessage(t, a, publicKeys), mutation)
		} else {
			assert.Equal(t, results[mutation], describeAttestations(a, publicKeys), mutation)
		}
	}
}

func TestCollusionIsRefusedOnAShortPath(t *testing.T) {
	keys, _ := generateNetworkKeys(t)
	a := NewAnnouncement(netip.MustParsePrefix("198.51.100.0/24"), api.Route{}, 1)
	a.AddHop(keys[1], 2)
	require.ErrorContains(t, a.ApplyMutation(ColludeAroundHop, Parameters{NetworkKeys: keys}), "needs a path of 3 hops")
}
