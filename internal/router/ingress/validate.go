package ingress

import (
	"errors"
	"slices"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file and verify.go alone make a route model.RouteValid, or let a packed re-sign keep it so.

var errAttributesTooLarge = errors.New("the attributes exceed 64 KiB in their stored form")

// classifyEntries applies the import policy and sets each entry's state before any signature is checked.
func (b *batch) classifyEntries() {
	validator := b.receiver.pipeline.options.GetValidator()
	var path *receivedPath
	var originASN uint32
	for position := range b.entries {
		entry := &b.entries[position]
		if entry.path < 0 {
			continue
		}
		if path != &b.paths[entry.path] {
			path = &b.paths[entry.path]
			if !path.isResolved {
				path.resolveKeys(validator)
			}
			if len(path.PathKeys) > 0 && !validator.MayNetworkSign(b.importPolicy.ASN) {
				path.abbreviatePathKeys(validator)
			}
			originASN = path.GetOriginASN(b.receiver.pipeline.options.ASN)
		}
		decision := b.importPolicy.Decide(path.match, entry.prefix, validator.ValidateOrigin(entry.prefix, originASN))
		entry.accepted = b.applyDecision(entry.path, decision)
		switch {
		case entry.accepted < 0:
			entry.path = pathMalformed
			b.logMalformed(errAttributesTooLarge, 1)
		case decision.Reason == policy.ReasonOriginInvalid:
			entry.state = model.RouteOriginInvalid
		case decision.Reason != policy.ReasonAccepted:
			entry.state = model.RouteFiltered
		case slices.ContainsFunc(path.PathKeys, func(id model.KeyID) bool { return validator.RejectsPathKey(id, entry.arrivalTime) }):
			entry.state = model.RouteInvalid
		case !path.IsSigned() && len(path.Hops) == 0:
			entry.state = model.RouteUnsigned
		case len(path.Hops) == 0:
			entry.state = model.RouteValid
		default:
			b.classifySigned(entry, validator)
		}
	}
}

// applyDecision returns a position in acceptedPaths, or -1 if the table cannot store the attributes.
func (b *batch) applyDecision(path int32, decision policy.Decision) int32 {
	lastAccepted := &b.paths[path].lastAccepted
	for position := *lastAccepted; position != noPosition; position = b.acceptedPaths[position].previous {
		if b.acceptedPaths[position].decision == decision {
			return position
		}
	}
	received := &b.paths[path].Attributes
	accepted := pool.ExtendSlice(&b.acceptedPaths)
	accepted.received = path
	accepted.decision = decision
	accepted.previous = *lastAccepted
	isOversized := decision.Reason == policy.ReasonAccepted && b.importPolicy.Apply(decision, received, &accepted.Attributes)
	if isOversized || !rib.IsStorable(received, accepted.getAttributes()) {
		b.acceptedPaths = b.acceptedPaths[:len(b.acceptedPaths)-1]
		return -1
	}
	*lastAccepted = int32(len(b.acceptedPaths) - 1)
	return *lastAccepted
}

func getKeyID(hop *bgpsec.Hop) model.KeyID { return model.KeyID{ASN: hop.ASN, SKI: hop.SKI} }

// abbreviatePathKeys keeps the route from holding a drain. Path keys have no signature, so only a peer that could hold
// the drain with signed routes may do that. A key that the view lacks keeps its full ID, which a fresh view rejects.
func (p *receivedPath) abbreviatePathKeys(validator Validator) {
	for index, id := range p.PathKeys {
		if key, _ := validator.FindKey(id); key != nil {
			p.PathKeys[index] = id.Abbreviate()
		}
	}
}

func (p *receivedPath) resolveKeys(validator Validator) {
	p.keys = p.keys[:0]
	p.hasUnknownKey = false
	p.hasWithdrawnKey = false
	p.isResolved = true
	for index := range p.Hops {
		key, isWithdrawn := validator.FindKey(getKeyID(&p.Hops[index]))
		p.keys = append(p.keys, key)
		p.hasUnknownKey = p.hasUnknownKey || key == nil
		p.hasWithdrawnKey = p.hasWithdrawnKey || isWithdrawn
	}
}

// classifySigned leaves an entry whose signatures decide invalid so far, with an unverifiedCount.
func (b *batch) classifySigned(entry *entry, validator Validator) {
	path := &b.paths[entry.path]
	entry.state = model.RouteInvalid
	if entry.item != noPosition && !b.items[entry.item].attested.Contains(entry.position) {
		return
	}
	if !path.hasUnknownKey {
		entry.needsVerification = true
		entry.unverifiedCount = uint8(len(path.Hops))
		return
	}
	for index := range path.keys {
		if path.hasWithdrawnKey || path.keys[index] == nil && validator.ProvesKeyMissing(getKeyID(&path.Hops[index]), entry.arrivalTime) {
			return
		}
	}
	entry.state = model.RoutePending
	b.hasPending = true
}
