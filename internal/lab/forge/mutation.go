package forge

import (
	"cmp"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// The mutations.
const (
	FlipOriginSignatureBit   = "flip_origin_signature_bit"
	FlipMiddleSignatureBit   = "flip_middle_signature_bit"
	FlipLastSignatureBit     = "flip_last_signature_bit"
	RemoveOriginHop          = "remove_origin_hop"
	ChangePrefix             = "change_prefix"
	ChangeOriginPrependCount = "change_origin_prepend_count"
	ZeroPrependCount         = "zero_prepend_count"
	WrongTargetAS            = "wrong_target_as"
	UnpublishedKey           = "unpublished_key"
	KeyOfOtherAS             = "key_of_other_as"
	OmitOneSignature         = "omit_one_signature"
	StripSignatures          = "strip_signatures"
)

// Mutations lists the mutations that apply on any session, in the format of the route.
var Mutations = []string{
	FlipOriginSignatureBit, FlipMiddleSignatureBit, FlipLastSignatureBit, RemoveOriginHop, ChangePrefix, ChangeOriginPrependCount,
	ZeroPrependCount, WrongTargetAS, UnpublishedKey, KeyOfOtherAS, OmitOneSignature, StripSignatures,
}

// Parameters holds what a mutation needs besides the announcement.
type Parameters struct {
	// SenderKey is the published key of the most recent hop, or nil.
	SenderKey *Key
	// OtherKey, for KeyOfOtherAS, is a published key of an AS other than the
	// most recent hop's.
	OtherKey *Key
	// NetworkKeys, for PackedMutations, holds a published key by ASN.
	NetworkKeys map[uint32]*Key
	// Prefix, for ChangePrefix and ResignAbsentRoute, replaces the prefix that was signed.
	Prefix bgp.Prefix
}

// ApplyMutation alters the announcement so that it is no longer path-valid.
//
// When it alters an older hop, it signs the most recent hop again with
// SenderKey, so that only a receiver that checks every hop rejects the route.
// An unsigned announcement first gets signatures of an unpublished key.
func (a *Announcement) ApplyMutation(mutation string, parameters Parameters) error {
	if mutation == StripSignatures {
		a.IsSigned = false
		return nil
	}
	unpublished, err := GenerateKey()
	if err != nil {
		return err
	}
	if !a.IsSigned {
		a.set = nil
	}
	if len(a.Path.Hops) == 0 {
		// An internal peer's own route has no hop. A hop of the same AS would be a loop.
		a.AddHop(nil, a.TargetASN)
		a.Path.Hops[0].ASN++
	}
	origin := len(a.Path.Hops) - 1
	for index := origin; index >= 0 && !a.IsSigned; index-- {
		a.signHop(index, unpublished, a.TargetASN)
	}
	a.IsSigned = true
	if slices.Contains(PackedMutations, mutation) {
		return a.applyPackedMutation(mutation, parameters, unpublished)
	}

	const lastByte = len(a.Path.Signatures[0]) - 1
	switch mutation {
	case FlipOriginSignatureBit:
		a.Path.Signatures[origin][lastByte] ^= 1
		a.resignOverOlderHops(parameters.SenderKey)
	case FlipMiddleSignatureBit:
		// Later signatures cover it, so it must be the one before the sender's.
		a.Path.Signatures[min(1, origin)][lastByte] ^= 1
		a.resignOverOlderHops(parameters.SenderKey)
	case FlipLastSignatureBit:
		a.Path.Signatures[0][lastByte] ^= 1
	case RemoveOriginHop:
		a.Path.Hops = a.Path.Hops[:origin]
		a.Path.Signatures = a.Path.Signatures[:origin]
		if origin == 0 {
			a.set = nil // A packed path without hops would end the session.
		}
		a.resignOverOlderHops(parameters.SenderKey)
	case ChangePrefix:
		a.Prefix = parameters.Prefix
		if a.set != nil {
			a.replaceSet(a.Prefix.Netip()) // The signed set may have this prefix too.
		}
		a.resignOverOlderHops(parameters.SenderKey)
	case ChangeOriginPrependCount:
		a.changeOriginPrependCount()
		a.resignOverOlderHops(parameters.SenderKey)
	case ZeroPrependCount:
		a.Path.Hops[0].PCount = 0
		if parameters.SenderKey != nil {
			a.signHop(0, parameters.SenderKey, a.TargetASN)
		}
	case WrongTargetAS:
		a.signHop(0, cmp.Or(parameters.SenderKey, &Key{a.Path.Hops[0].SKI, unpublished.PrivateKey}), a.TargetASN+1)
	case UnpublishedKey:
		a.signHop(0, unpublished, a.TargetASN)
	case KeyOfOtherAS:
		a.signHop(0, cmp.Or(parameters.OtherKey, unpublished), a.TargetASN)
	case OmitOneSignature:
		if a.set == nil {
			a.Path.Signatures = a.Path.Signatures[:origin]
		} else {
			a.Path.Signatures[origin] = p256.Signature{} // A truncated record would end the session.
		}
	default:
		return fmt.Errorf("unknown mutation %q", mutation)
	}
	return nil
}

func (a *Announcement) changeOriginPrependCount() {
	if count := &a.Path.Hops[len(a.Path.Hops)-1].PCount; *count > 1 {
		*count--
	} else {
		*count++
	}
}

// resignOverOlderHops does nothing on a one-hop path, which a new signature
// would make valid.
func (a *Announcement) resignOverOlderHops(key *Key) {
	if key != nil && len(a.Path.Hops) > 1 {
		a.signHop(0, key, a.TargetASN)
	}
}
