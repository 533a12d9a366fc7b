package egress

import (
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file predicts the keys that a federation-wide order replaces. Their probes arrive seconds after the first re-signs, too
// late for a postponement. But an order starts by revoking the standby keys of its networks. See journal/order-resigns.md.

// minExpectedKeyCount tells an order from a few emergencies on all keys of a router.
const minExpectedKeyCount = 8

// expectedRollovers holds the networks that have lately lost a key that no peer was sent, and their keys that were then in use.
type expectedRollovers struct {
	asns      map[uint32]bool
	keys      []model.KeyID
	expiresAt time.Time
}

// ExpectRollovers follows ReleaseResigns with the same revoked keys.
func (p *Pipeline) ExpectRollovers(tx *rib.Tx, revoked []model.KeyID) {
	if len(revoked) == 0 || p.key == nil || !p.mayDelayResigns(tx) {
		return
	}
	expected := &p.postponement.expected
	if !tx.Now().Before(expected.expiresAt) {
		*expected = expectedRollovers{asns: map[uint32]bool{}}
	}
	// A network counts once, because its new keys may be in use by its next revocation.
	addedASNs := map[uint32]bool{}
	for _, id := range revoked {
		if !expected.asns[id.ASN] {
			expected.asns[id.ASN], addedASNs[id.ASN] = true, true
			expected.expiresAt = tx.Now().Add(2 * p.options.MaxResignDelay)
		}
	}
	for _, id := range append(tx.ListKeysInUse(), p.getKeyID(p.key)) {
		if addedASNs[id.ASN] {
			expected.keys = append(expected.keys, id)
		}
	}
}

// awaitExpectedRollovers precedes the queueing of re-signs, the first of which shows that the routers have begun to switch.
func (p *Pipeline) awaitExpectedRollovers(tx *rib.Tx) {
	state := &p.postponement
	if len(state.expected.keys) < minExpectedKeyCount {
		return
	}
	if tx.Now().Before(state.expected.expiresAt) {
		for _, id := range state.expected.keys {
			p.awaitKey(tx, id)
		}
		state.expectedKeyCount += len(state.expected.keys)
	}
	state.expected.keys = nil
}
