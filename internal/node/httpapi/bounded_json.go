package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
)

// MaxArrayLength limits each array in the input of ReadBoundedJSON.
const MaxArrayLength = 16384

// decodeMutexes maps an ASN to the *sync.Mutex under which its inputs with many elements are decoded.
var decodeMutexes sync.Map

// ReadBoundedJSON is ReadJSON for a request of network asn to a server that all networks share. An element of two bytes
// can take hundreds once decoded, so it first refuses long arrays, and decodes one large input of a network at a time.
func ReadBoundedJSON(request *http.Request, asn uint32, maxBytes int64, target any) error {
	return decodeBody(request, maxBytes, func(body []byte) error {
		if bytes.Count(body, []byte(",")) >= MaxArrayLength {
			mutex, _ := decodeMutexes.LoadOrStore(asn, new(sync.Mutex))
			mutex.(*sync.Mutex).Lock()
			defer mutex.(*sync.Mutex).Unlock()
			if json.Valid(body) && hasLongArray(json.NewDecoder(bytes.NewReader(body))) {
				return fmt.Errorf("an array exceeds the limit of %d elements", MaxArrayLength)
			}
		}
		return json.Unmarshal(body, target)
	})
}

// hasLongArray consumes the next value of decoder, whose input json.Valid has accepted. That also bounds the recursion.
func hasLongArray(decoder *json.Decoder) bool {
	decoder.UseNumber() // No token of valid input can then fail.
	token, _ := decoder.Token()
	delimiter, isContainer := token.(json.Delim)
	if !isContainer {
		return false
	}
	for length := 1; decoder.More(); length++ {
		if delimiter == '[' && length > MaxArrayLength || hasLongArray(decoder) {
			return true
		}
	}
	_, _ = decoder.Token()
	return false
}
