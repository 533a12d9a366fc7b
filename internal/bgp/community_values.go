package bgp

func getCommunityCode(size int) byte {
	if size == getCommunitySize(attributeLargeCommunities) {
		return attributeLargeCommunities
	}
	return attributeCommunities
}

// GetCommunityValues returns the concatenated standard (size 4) or large (size 12) communities in transitive.
func GetCommunityValues(transitive []byte, size int) []byte {
	return findAttribute(transitive, getCommunityCode(size))
}

// ReplaceCommunityValues returns a copy of transitive in which values are the standard (size 4) or
// large (size 12) communities. Empty values remove the attribute.
func ReplaceCommunityValues(transitive []byte, size int, values []byte) []byte {
	code, flags := getCommunityCode(size), byte(flagsOptionalTransitive)
	// The attribute replaces transitive[start:end]. A new one goes before the first higher type code.
	start, end := len(transitive), len(transitive)
	for rest := transitive; len(rest) > 0; {
		offset := len(transitive) - len(rest)
		_, rest, _ = splitAttribute(rest)
		if transitive[offset+1] == code {
			start, end, flags = offset, len(transitive)-len(rest), transitive[offset]
			break
		}
		if transitive[offset+1] > code && offset < start {
			start, end = offset, offset
		}
	}
	result := append(make([]byte, 0, len(transitive)-(end-start)+4+len(values)), transitive[:start]...)
	if len(values) > 0 {
		result = appendAttribute(result, flags, code, values)
	}
	return append(result, transitive[end:]...)
}
