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
	"strings"
	"time"
)

const stripSignatures = "strip_signatures"

var mutations = []string{
	"flip_origin_signature_bit", "flip_last_signature_bit", "remove_origin_hop", "change_prefix", "change_origin_prepend_count",
	"zero_prepend_count", "wrong_target_as", "unpublished_key", "key_of_other_as", "omit_one_signature", stripSignatures,
}

var packedMutations = []string{
	"origin_omits_member", "sender_omits_member", "change_origin_members", "bit_beyond_set", "unsorted_set", "repeated_member",
	"bgpsec_signature", "leaf_with_other_salt", "leaf_outside_tree",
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

// readSigningKey returns the key that a router's CA last delivered. If an emergency has stopped all keys, it waits for the next one.
func (l *lab) readSigningKey(routerName string) *ecdsa.PrivateKey {
	var file struct {
		Keys [][]byte `json:"private_keys"`
	}
	if !waitUntil(commandTimeout, func() bool {
		l.requireSuccess(json.Unmarshal(l.readFile("nodes/router-"+routerName+"/data/signing-keys.json"), &file))
		return len(file.Keys) > 0
	}) {
		l.test.Fatalf("router %s has had no signing key for %s", routerName, commandTimeout)
	}
	key, err := x509.ParsePKCS8PrivateKey(file.Keys[0])
	l.requireSuccess(err)
	return key.(*ecdsa.PrivateKey)
}

func computeSKI(key *ecdsa.PrivateKey) string {
	point, _ := key.PublicKey.Bytes()
	return fmt.Sprintf("%x", sha1.Sum(point))
}

// buildSet returns a set of prefix and two more specific prefixes, and the bitmap of all members.
func buildSet(prefix netip.Prefix, mutation string) (*prefixSet, []byte) {
	members := []netip.Prefix{prefix, netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1), netip.PrefixFrom(prefix.Addr(), prefix.Bits()+2)}
	switch mutation {
	case "unsorted_set":
		slices.Reverse(members)
	case "repeated_member":
		members[1] = prefix
	}
	return newPrefixSet(members...), newBitmap(0, 1, 2)
}

// encodeInjection returns route with the path senderASN, originASN. After a mutation of the origin's hop,
// the sender's signature is correct, so the receiver must verify both.
func encodeInjection(route injection, targetASN uint32, originKey, senderKey *ecdsa.PrivateKey) []byte {
	prefix := route.Prefix
	hops := []hop{{ASN: senderASN, Count: 1}, {ASN: originASN, Count: 1}}
	var set *prefixSet
	if route.IsPacked {
		set, hops[0].Members = buildSet(prefix, route.Mutation)
		hops[1].Members = hops[0].Members
	}
	signHop := func(index int, key *ecdsa.PrivateKey, targetASN uint32, prefix netip.Prefix, set *prefixSet) {
		hops[index].SKI = computeSKI(key)
		if index == 1 && route.IsLeaf {
			hops[index].Leaf = newSingleLeaf(hops[index:], set)
		}
		// Signatures are deterministic, so a forgery shares its unchanged hops with the route that it replaces.
		hops[index].Signature, _ = key.Sign(nil, computeHopDigest(targetASN, hops[index:], prefix, set), crypto.SHA256)
	}
	signedPrefix := prefix
	signedSet := set
	switch route.Mutation {
	case "change_prefix":
		signedPrefix = netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1)
		if route.IsPacked {
			signedSet, _ = buildSet(signedPrefix, "")
		}
	case "key_of_other_as":
		originKey = senderKey
	case "origin_omits_member":
		hops[1].Members = newBitmap(1, 2)
	case "sender_omits_member":
		hops[0].Members = newBitmap(1, 2)
	case "bit_beyond_set":
		hops[1].Members = newBitmap(0, 1, 2, 3)
	case "bgpsec_signature":
		signedSet = nil
	}
	signHop(1, originKey, senderASN, signedPrefix, signedSet)
	switch route.Mutation {
	case "flip_origin_signature_bit":
		hops[1].Signature[20] ^= 1
	case "change_origin_prepend_count":
		hops[1].Count++
	case "change_origin_members":
		hops[1].Members = newBitmap(0)
	case "leaf_with_other_salt":
		hops[1].Leaf.Salt[0]++
	case "leaf_outside_tree":
		hops[1].Members = newBitmap(0)
		hops[1].Leaf = newSingleLeaf(hops[1:], set)
	case "zero_prepend_count":
		hops[0].Count = 0
	case "wrong_target_as":
		targetASN++
	case "unpublished_key":
		senderKey, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	signHop(0, senderKey, targetASN, prefix, set)
	switch route.Mutation {
	case "flip_last_signature_bit":
		hops[0].Signature[20] ^= 1
	case "remove_origin_hop":
		hops = hops[:1]
	case "omit_one_signature":
		hops[1].Signature = nil
	case stripSignatures:
		hops[0].Signature = nil
	}
	if route.IsPacked && route.Mutation != stripSignatures {
		return encodePackedAnnouncement(prefix, set, hops)
	}
	return encodeAnnouncement(prefix, hops)
}

// injectValidRoutes sends a correctly signed route in each format of the lab.
func (l *lab) injectValidRoutes(receivers []*router, originKey *ecdsa.PrivateKey) {
	for _, isPacked := range l.Topology.listInjectedFormats() {
		l.injectRoute(receivers, originKey, injection{IsPacked: isPacked})
		if isPacked {
			l.injectRoute(receivers, originKey, injection{IsPacked: true, IsLeaf: true})
		}
	}
}

// injectForgeries sends every mutation in each format of the lab.
func (l *lab) injectForgeries(receivers []*router, replaces bool) {
	for _, isPacked := range l.Topology.listInjectedFormats() {
		for _, mutation := range slices.Concat(mutations, map[bool][]string{true: packedMutations}[isPacked]) {
			l.injectRoute(receivers, l.readSigningKey(originRouter), injection{
				Mutation: mutation, Replaces: replaces, IsPacked: isPacked, IsLeaf: strings.HasPrefix(mutation, "leaf_"),
			})
		}
	}
}

// injectRoute completes route with a new prefix, and sends it to receivers.
func (l *lab) injectRoute(receivers []*router, originKey *ecdsa.PrivateKey, route injection) {
	senderKey := l.readSigningKey(senderRouter)
	l.mutex.Lock()
	index := len(l.Injections)
	route.Prefix = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 200, byte(index >> 4), byte(index << 4)}), 28)
	route.Time = time.Now()
	route.OriginSKI = computeSKI(originKey)
	l.Injections = append(l.Injections, route)
	l.mutex.Unlock()
	queueRoute := func(route injection) {
		appendEntry(&l.recorder, &l.injectedRoutes, func(receiver *router) []byte {
			if !slices.Contains(receivers, receiver) {
				return nil
			}
			return encodeInjection(route, receiver.ASN, originKey, senderKey)
		})
	}
	if route.Replaces {
		queueRoute(injection{Prefix: route.Prefix, IsPacked: route.IsPacked, IsLeaf: route.IsLeaf})
		time.Sleep(2 * pollInterval)
	}
	queueRoute(route)
}
