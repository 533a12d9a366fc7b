//go:build blackbox

package blackbox

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha1"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

const stripSignatures = "strip_signatures"

var mutations = []string{
	"flip_origin_signature_bit", "flip_last_signature_bit", "remove_origin_hop", "change_prefix", "change_origin_prepend_count",
	"zero_prepend_count", "wrong_target_as", "unpublished_key", "key_of_other_as", "omit_one_signature", stripSignatures,
}

// injectedRoute builds an UPDATE for a receiving router, or returns nil if that router gets none.
type injectedRoute func(receiver *router) []byte

// startInjector sends all injected routes, earlier ones included. It never withdraws or re-signs
// one, so only the receiver's own validation can remove a route whose key is revoked.
func (l *lab) startInjector(ctx context.Context, connection net.Conn, routerName string) {
	sentCount := 0
	l.startLoop(ctx, pollInterval, func() {
		l.mutex.Lock()
		routes := l.injectedRoutes
		l.mutex.Unlock()
		for ; sentCount < len(routes); sentCount++ {
			_, _ = connection.Write(routes[sentCount](l.Topology.findRouter(routerName))) // The session's reader detects failures.
		}
	})
}

// readSigningKey returns the key that a router's CA last delivered.
func (l *lab) readSigningKey(routerName string) *ecdsa.PrivateKey {
	var file struct {
		Keys [][]byte `json:"private_keys"`
	}
	l.requireSuccess(json.Unmarshal(l.readFile("nodes/router-"+routerName+"/data/signing-keys.json"), &file))
	key, err := x509.ParsePKCS8PrivateKey(file.Keys[0])
	l.requireSuccess(err)
	return key.(*ecdsa.PrivateKey)
}

func computeSKI(key *ecdsa.PrivateKey) string {
	point, _ := key.PublicKey.Bytes()
	return fmt.Sprintf("%x", sha1.Sum(point))
}

// buildPath returns the path senderASN, originASN. After a mutation of the origin's hop,
// the sender's signature is correct, so the receiver must verify both.
func buildPath(prefix netip.Prefix, targetASN uint32, originKey, senderKey *ecdsa.PrivateKey, mutation string) []hop {
	hops := []hop{{ASN: senderASN, Count: 1}, {ASN: originASN, Count: 1}}
	signHop := func(index int, key *ecdsa.PrivateKey, targetASN uint32, prefix netip.Prefix) {
		hops[index].SKI = computeSKI(key)
		// Signatures are deterministic, so a forgery shares its unchanged hops with the route that it replaces.
		hops[index].Signature, _ = key.Sign(nil, computeDigest(targetASN, hops[index:], prefix), crypto.SHA256)
	}
	signHop(1, originKey, senderASN, prefix)
	switch mutation {
	case "flip_origin_signature_bit":
		hops[1].Signature[20] ^= 1
	case "change_prefix":
		signHop(1, originKey, senderASN, netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1))
	case "change_origin_prepend_count":
		hops[1].Count++
	case "key_of_other_as":
		signHop(1, senderKey, senderASN, prefix)
	case "zero_prepend_count":
		hops[0].Count = 0
	case "wrong_target_as":
		targetASN++
	case "unpublished_key":
		senderKey, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	signHop(0, senderKey, targetASN, prefix)
	switch mutation {
	case "flip_last_signature_bit":
		hops[0].Signature[20] ^= 1
	case "remove_origin_hop":
		hops = hops[:1]
	case "omit_one_signature":
		hops[1].Signature = nil
	case stripSignatures:
		hops[0].Signature = nil
	}
	return hops
}

// injectRoute sends a route to a new prefix to receivers.
func (l *lab) injectRoute(receivers []*router, originKey *ecdsa.PrivateKey, mutation string, replaces bool) {
	senderKey := l.readSigningKey(senderRouter)
	l.mutex.Lock()
	index := len(l.Injections)
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 200, byte(index >> 4), byte(index << 4)}), 28)
	l.Injections = append(l.Injections, injection{time.Now(), prefix, mutation, computeSKI(originKey), replaces})
	l.mutex.Unlock()
	queueRoute := func(mutation string) {
		appendEntry(&l.recorder, &l.injectedRoutes, func(receiver *router) []byte {
			if !slices.Contains(receivers, receiver) {
				return nil
			}
			return encodeAnnouncement(prefix, buildPath(prefix, receiver.ASN, originKey, senderKey, mutation))
		})
	}
	if replaces {
		queueRoute("")
		time.Sleep(2 * pollInterval)
	}
	queueRoute(mutation)
}
