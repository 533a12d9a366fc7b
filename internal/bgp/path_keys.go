package bgp

import "bytes"

const (
	// attributePathKeys is the type code for development (RFC 2042). pathKeysMagic tells its value from that of other users.
	attributePathKeys = 255
	pathKeysMagic     = "PSKY"
)

// GetPathKeys returns the records of ReplacePathKeys, and whether transitive has that attribute.
func GetPathKeys(transitive []byte) (records []byte, isPresent bool) {
	if records, isPresent = bytes.CutPrefix(findAttribute(transitive, attributePathKeys), []byte(pathKeysMagic)); !isPresent {
		return nil, false
	}
	return records, true
}

// ReplacePathKeys returns transitive with an attribute whose records name the keys of removed signatures, or without one if
// records is empty. It keeps another user's attribute of that type code instead, and does not modify its input.
func ReplacePathKeys(transitive, records []byte) []byte {
	if _, isPresent := GetPathKeys(transitive); !isPresent && (len(records) == 0 || findAttribute(transitive, attributePathKeys) != nil) {
		return transitive
	}
	var result []byte
	for len(transitive) > 0 {
		_, rest, _ := splitAttribute(transitive)
		if transitive[1] != attributePathKeys {
			result = append(result, transitive[:len(transitive)-len(rest)]...)
		}
		transitive = rest
	}
	if len(records) == 0 {
		return result
	}
	return appendAttribute(result, flagsOptionalTransitive, attributePathKeys, append([]byte(pathKeysMagic), records...))
}
