//go:build blackbox

package blackbox

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/hex"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestPackedVectorsOfTheManual(t *testing.T) {
	l := &lab{test: t}
	manual, err := os.ReadFile("../docs/packed-format.md")
	l.requireSuccess(err)
	vectors := map[string]cursor{}
	c := newChecker(record{})
	for _, match := range regexp.MustCompile(`(?m)^(\w+):\n((?:  [0-9a-f]+\n)+)`).FindAllStringSubmatch(string(manual), -1) {
		vectors[match[1]], err = hex.DecodeString(strings.Join(strings.Fields(match[2]), ""))
		l.requireSuccess(err)
	}
	c.verifyUpdates()
	receiver := newPackedReceiver()
	if updates, requests := receiver.decodeRoutes(vectors["resign"][23:], update{}); updates != nil || len(requests) != 64 {
		t.Errorf("a re-sign without a route gave %v and the request %x, expected only a request", updates, requests)
	}
	for _, step := range []struct{ message, key string }{
		{"announcement", "key_64501"}, {"resign", "new_key_64501"}, {"batch_resign", "batch_key_64501"},
	} {
		updates, requests := receiver.decodeRoutes(vectors[step.message][23:], update{})
		var routes []string
		for _, u := range updates {
			for index, name := range []string{step.key, "key_64500"} {
				publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), vectors[name])
				l.requireSuccess(err)
				c.keys[u.Hops[index].SKI] = &routerKey{asn: uint32(64501 - index), publicKey: publicKey}
			}
			routes = append(routes, fmt.Sprint(u.Prefix, u.ASPath, c.verifyPath(64502, u), c.verifyPath(64503, u)))
		}
		const expected = "192.0.2.0/24 [64501 64500] true false, 198.51.100.0/24 [64501 64500] true false"
		if actual := strings.Join(routes, ", "); actual != expected || requests != nil {
			t.Errorf("%s gave %q and the request %x, expected %q", step.message, actual, requests, expected)
		}
	}
}
