package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
)

// MaxArrayLength limits each array in the input of ReadBoundedJSON, unless that is an arrayLimiter.
const MaxArrayLength = 16384

// arrayLimiter is an input with small elements, of which it may have more.
type arrayLimiter interface{ GetMaxArrayLength() int }

// decodeMutexes maps an ASN to the *sync.Mutex under which its inputs with many elements are decoded.
var decodeMutexes sync.Map

// ReadBoundedJSON is ReadJSON for a request of network asn to a server that all networks share. An element of two bytes
// can take hundreds once decoded, so it first refuses long arrays, and decodes one large input of a network at a time.
func ReadBoundedJSON(request *http.Request, asn uint32, maxBytes int64, target any) error {
	maxLength := MaxArrayLength
	if limiter, hasLimit := target.(arrayLimiter); hasLimit {
		maxLength = limiter.GetMaxArrayLength()
	}
	return decodeBody(request, maxBytes, func(body []byte) error {
		if bytes.Count(body, []byte(",")) >= MaxArrayLength {
			mutex, _ := decodeMutexes.LoadOrStore(asn, new(sync.Mutex))
			mutex.(*sync.Mutex).Lock()
			defer mutex.(*sync.Mutex).Unlock()
			if json.Valid(body) && hasLongArray(body, maxLength) {
				return fmt.Errorf("an array exceeds the limit of %d elements", maxLength)
			}
		}
		return json.Unmarshal(body, target)
	})
}

// hasLongArray scans text, which json.Valid has accepted. That also bounds its depth.
func hasLongArray(text []byte, maxLength int) bool {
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
			if text[index] == ']' && commaCounts[len(commaCounts)-1] >= maxLength {
				return true
			}
			commaCounts = commaCounts[:len(commaCounts)-1]
		}
	}
	return false
}
