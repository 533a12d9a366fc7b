package anchor

import (
	"encoding/binary"
	"net/netip"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/rpki"
)

// payloadHeaderBytes counts an encoded payload's ASN, its maximum length and the size of its prefix.
const payloadHeaderBytes = 6

// encodePayloads returns federation.Origins.Payloads, which is nil without payloads.
func encodePayloads(payloads []publisher.Payload) (encoded []byte) {
	for _, payload := range payloads {
		prefix, _ := payload.Prefix.MarshalBinary() // It never fails.
		encoded = binary.BigEndian.AppendUint32(encoded, payload.ASN)
		encoded = append(append(encoded, payload.MaxLength, byte(len(prefix))), prefix...)
	}
	return encoded
}

// decodePayloads returns the payloads before the first malformed one.
func decodePayloads(encoded []byte) (payloads []publisher.Payload) {
	for len(encoded) >= payloadHeaderBytes {
		end := payloadHeaderBytes + int(encoded[payloadHeaderBytes-1])
		var prefix netip.Prefix
		if end > len(encoded) || prefix.UnmarshalBinary(encoded[payloadHeaderBytes:end]) != nil || !prefix.IsValid() {
			break
		}
		payloads = append(payloads,
			publisher.Payload{ROAPrefix: rpki.ROAPrefix{Prefix: prefix, MaxLength: encoded[4]}, ASN: binary.BigEndian.Uint32(encoded)})
		encoded = encoded[end:]
	}
	return payloads
}
