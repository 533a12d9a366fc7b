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
			if json.Valid(body) && hasLongArray(body) {
				return fmt.Errorf("an array exceeds the limit of %d elements", MaxArrayLength)
			}
		}
		return json.Unmarshal(body, target)
	})
}

// hasLongArray scans text, which json.Valid has accepted. That also bounds its depth.
func hasLongArray(text []byte) bool {
	var commaCounts []int // of each open container
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '"':
			for index++; text[index] != '"'; index++ {
				if text[index] == '\\' {
					index++
				}
			}
		case '[', '{':
			commaCounts = append(commaCounts, 0)
		case ',':
			commaCounts[len(commaCounts)-1]++
		case ']', '}':
			if text[index] == ']' && commaCounts[len(commaCounts)-1] >= MaxArrayLength {
				return true
			}
			commaCounts = commaCounts[:len(commaCounts)-1]
		}
	}
	return false
}
