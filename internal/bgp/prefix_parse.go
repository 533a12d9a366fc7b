package bgp

// ParsePrefix decodes the NLRI at the start of data into prefix, and returns the bytes after it.
// It reports false for an unknown family, and for a prefix that is truncated or too long.
func ParsePrefix(data []byte, family Family, prefix *Prefix) (rest []byte, isValid bool) {
	if family >= FamilyCount || len(data) == 0 || getNLRILength(data[0]) > len(data) {
		return nil, false
	}
	length := getNLRILength(data[0])
	prefixes, isValid := ParseNLRI(make([]Prefix, 0, 1), data[:length], family)
	if isValid {
		*prefix = prefixes[0]
	}
	return data[length:], isValid
}
