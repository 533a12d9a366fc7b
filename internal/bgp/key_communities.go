package bgp

import (
	"bytes"
	"encoding/binary"
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// A key community carries one path key across routers that know nothing of path keys. It is a large community (RFC 8092)
// of KeyCommunityAdministrator, the key's ASN and the start of its SKI. See journal/key-communities.md.

const (
	// KeyCommunityAdministrator is a private-use AS number (RFC 6996).
	KeyCommunityAdministrator = 4_288_205_000
	largeCommunitySize        = 12
	// Key communities must leave a route within these limits. Networks commonly reject routes with over 100 communities, and each
	// later router adds to the attributes, perhaps on a session without extended messages.
	maxCommunityCountWithKeys  = 64
	maxAttributeLengthWithKeys = MaxMessageLength / 2
	// PathKeyLength is the length of one record of Attributes.PathKeys: an ASN and an SKI.
	PathKeyLength = 4 + len(model.SKI{})
	// MaxPathKeyCount bounds those records.
	MaxPathKeyCount = 42
	// abbreviatedKeyLength is the part of a record that a key community holds.
	abbreviatedKeyLength = 4 + model.AbbreviatedSKILength
)

func isKeyCommunity(community []byte) bool {
	return binary.BigEndian.Uint32(community) == KeyCommunityAdministrator
}

// takeKeyCommunities moves the key communities from Attributes.Transitive to Attributes.PathKeys, as abbreviated keys.
// It drops them if the UPDATE has path keys already, and those beyond MaxPathKeyCount.
func (u *Update) takeKeyCommunities() {
	communities := findAttribute(u.Attributes.Transitive, attributeLargeCommunities)
	keys, others := u.pathKeyBuffer[:0], u.communityBuffer[:0]
	for community := range slices.Chunk(communities, largeCommunitySize) {
		if !isKeyCommunity(community) {
			others = append(others, community...)
		} else if len(keys) < MaxPathKeyCount*PathKeyLength {
			keys = append(append(keys, community[4:]...), make([]byte, PathKeyLength-abbreviatedKeyLength)...)
		}
	}
	if u.pathKeyBuffer, u.communityBuffer = keys, others; len(keys) == 0 {
		return
	}
	u.Attributes.Transitive, _ = ReplaceCommunityValues(u.Attributes.Transitive, largeCommunitySize, others) // The attribute shrinks.
	if len(u.Attributes.PathKeys) == 0 {
		u.Attributes.PathKeys = keys
	}
}

// allowsKeyCommunities reports whether a key community for each of PathKeys cannot make another router reject the route.
func (a *Attributes) allowsKeyCommunities() bool {
	keyCount := len(a.PathKeys) / PathKeyLength
	communityCount := keyCount
	for _, code := range [...]byte{attributeCommunities, attributeExtendedCommunities, attributeLargeCommunities} {
		communityCount += len(findAttribute(a.Transitive, code)) / getCommunitySize(code)
	}
	return communityCount <= maxCommunityCountWithKeys &&
		len(a.ASPath)+len(a.Transitive)+keyCount*largeCommunitySize <= maxAttributeLengthWithKeys
}

// addKeyCommunities returns a copy of transitive with a key community for each record of pathKeys.
// It adds no duplicate, as RFC 8092 requires.
func addKeyCommunities(transitive, pathKeys []byte) []byte {
	communities := slices.Clone(findAttribute(transitive, attributeLargeCommunities))
	for record := range slices.Chunk(pathKeys, PathKeyLength) {
		start := len(communities)
		communities = append(binary.BigEndian.AppendUint32(communities, KeyCommunityAdministrator), record[:abbreviatedKeyLength]...)
		for earlier := range slices.Chunk(communities[:start], largeCommunitySize) {
			if bytes.Equal(earlier, communities[start:]) {
				communities = communities[:start]
			}
		}
	}
	transitive, _ = ReplaceCommunityValues(transitive, largeCommunitySize, communities) // allowsKeyCommunities has limited the length.
	return transitive
}
