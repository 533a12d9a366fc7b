package p256

// Signature is r followed by s, each as 32 big-endian bytes.
type Signature [64]byte

// MaxDERLength is the length of the longest DER-encoded signature.
const MaxDERLength = 72

const (
	tagInteger  = 0x02
	tagSequence = 0x30
)

// ParseDER decodes an ECDSA-Sig-Value into signature. It accepts only strict
// DER with non-negative integers below 2^256, so AppendDER reproduces der.
// On failure it zeroes signature, which never verifies, and returns false.
// The range 1 <= r, s < n is checked by VerifyBatch.
func ParseDER(der []byte, signature *Signature) bool {
	*signature = Signature{}
	if len(der) < 2 || len(der) > MaxDERLength || der[0] != tagSequence || int(der[1]) != len(der)-2 {
		return false
	}
	rest, ok := parseInteger(der[2:], (*[32]byte)(signature[:32]))
	if ok {
		rest, ok = parseInteger(rest, (*[32]byte)(signature[32:]))
	}
	if !ok || len(rest) != 0 {
		*signature = Signature{}
		return false
	}
	return true
}

// parseInteger decodes one DER INTEGER into value, which must be zero on entry.
func parseInteger(der []byte, value *[32]byte) (rest []byte, ok bool) {
	if len(der) < 3 || der[0] != tagInteger || der[1] == 0 || int(der[1]) > len(der)-2 {
		return nil, false
	}
	content, rest := der[2:2+int(der[1])], der[2+int(der[1]):]
	if content[0]&0x80 != 0 {
		return nil, false
	}
	if content[0] == 0 && len(content) > 1 {
		if content[1]&0x80 == 0 {
			return nil, false
		}
		content = content[1:]
	}
	if len(content) > len(value) {
		return nil, false
	}
	copy(value[len(value)-len(content):], content)
	return rest, true
}

// AppendDER appends the DER encoding of s, at most MaxDERLength bytes, to dst.
func (s *Signature) AppendDER(dst []byte) []byte {
	start := len(dst)
	dst = append(dst, tagSequence, 0)
	dst = appendInteger(dst, s[:32])
	dst = appendInteger(dst, s[32:])
	dst[start+1] = byte(len(dst) - start - 2)
	return dst
}

func appendInteger(dst, value []byte) []byte {
	for len(value) > 1 && value[0] == 0 {
		value = value[1:]
	}
	// The top bit is random, so the padding byte is dropped without a branch.
	padding := int(value[0] >> 7)
	dst = append(dst, tagInteger, byte(len(value)+padding), 0)
	return append(dst[:len(dst)-1+padding], value...)
}
