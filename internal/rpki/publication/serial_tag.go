package publication

import (
	"bytes"
	"crypto/sha256"
	"math/big"
)

// A router certificate's serial is a tag derived from the router's name, then random bytes. The tag lets the
// repository, and a CA that has lost its disk, assign certificates and CRL entries to their routers.
const (
	SerialTagSize    = 7
	SerialRandomSize = 9
)

// ComputeSerialTag returns the start of the serial numbers of a router's certificates.
func ComputeSerialTag(routerName string) []byte {
	digest := sha256.Sum256([]byte(routerName))
	digest[0] = digest[0]&0x3f | 0x40 // The serial is positive and has a fixed length.
	return digest[:SerialTagSize]
}

// HasSerialTag reports whether serial is that of a certificate for the named router.
func HasSerialTag(serial *big.Int, routerName string) bool {
	content := serial.Bytes()
	return len(content) == SerialTagSize+SerialRandomSize && bytes.HasPrefix(content, ComputeSerialTag(routerName))
}
