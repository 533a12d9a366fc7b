package recorder

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// builder encodes routes of the table as transition records.
type builder struct {
	encoder     *transition.Encoder
	sampleOneIn uint32
	recordsAll  bool
	time        time.Time

	chunks           []byte
	attributes       policy.Attributes
	hops             []transition.Hop
	storedSignatures []p256.Signature
	signatures       [][64]byte
	attestations     []packed.Attestation
	members          [][packed.BitmapLength]byte
	set              []byte
	proofs           [][]byte
}

func (b *builder) setTime(now time.Time) {
	if now != b.time {
		b.time = now
		b.encoder.SetTime(now)
	}
}

func (b *builder) isSampled(prefix bgp.Prefix) bool {
	return transition.IsSampled(prefix.High, b.sampleOneIn)
}

func (b *builder) addBest(tx *rib.ReadTx, index rib.Index, previousState model.RouteState, cause transition.Cause) {
	prefix := tx.GetPrefix(index)
	if !b.recordsAll && !b.isSampled(prefix) {
		return
	}
	route := tx.GetBest(index)
	body := transition.Route{
		Prefix: prefix.Netip(), PreviousState: previousState, State: tx.GetLabel(route), Cause: cause,
		WasUsable: previousState != model.RouteAbsent, Usable: route.IsBest,
	}
	if route.IsBest {
		body.Peer = route.Source.Name()
	}
	b.addRoute(tx, transition.KindBest, route, false, body)
}

// addRoute completes body with the hops of route, and with its signatures if hasSignatures, and encodes it.
func (b *builder) addRoute(tx *rib.ReadTx, kind transition.Kind, route rib.Route, hasSignatures bool, body transition.Route) {
	var pathKey uint64
	if route.Path != 0 {
		pathKey = tx.GetFingerprint(route.Path)
	}
	showsPathKeys := route.State == model.RouteInvalid && tx.CountKeys(route.Path) > tx.CountHops(route.Path)
	if showsPathKeys {
		pathKey = max(^pathKey, 1)
	}
	if !b.encoder.HasPath(pathKey) {
		tx.LoadReceived(route.Path, &b.attributes)
		b.hops = AppendHops(b.hops[:0], &b.attributes)
		if showsPathKeys {
			AddPathKeys(b.hops, b.attributes.PathKeys)
		}
	}
	if hasSignatures && route.Group != 0 {
		b.addAttestations(tx, route.Group, &body)
	} else if hasSignatures {
		b.storedSignatures = tx.AppendSignatures(b.storedSignatures[:0], route)
		b.signatures = b.signatures[:0]
		for _, signature := range b.storedSignatures {
			b.signatures = append(b.signatures, signature)
		}
		body.Signatures = b.signatures
	}
	body.Hops = b.hops
	b.encoder.AppendRoute(kind, &body, pathKey)
}

func (b *builder) addAttestations(tx *rib.ReadTx, group rib.GroupID, body *transition.Route) {
	b.set = tx.AppendSetEncoding(b.set[:0], tx.GetGroupSet(group))
	b.attestations = tx.AppendAttestations(b.attestations[:0], group, bgpsec.MaxHops)
	b.signatures = b.signatures[:0]
	b.members = b.members[:0]
	for index := range b.attestations {
		b.signatures = append(b.signatures, *b.attestations[index].GetSignature())
		b.members = append(b.members, b.attestations[index].Members.Encode())
	}
	body.Set, body.Members, body.Signatures = b.set, b.members, b.signatures
	if tx.HasLeaf(group) {
		b.proofs = b.proofs[:0]
		for index := range b.attestations {
			proof := pool.ExtendSlice(&b.proofs)
			*proof = b.attestations[index].AppendProof((*proof)[:0])
		}
		body.Proofs = b.proofs
	}
}

// AppendHops appends the hops of a signed path, or one hop for each ASN of an unsigned one.
func AppendHops(hops []transition.Hop, attributes *policy.Attributes) []transition.Hop {
	for _, hop := range attributes.Hops {
		hops = append(hops, transition.Hop{ASN: hop.ASN, PCount: hop.PCount, Flags: hop.Flags, SKI: hop.SKI})
	}
	for _, asn := range bgp.AppendASNs(make([]uint32, 0, 16), attributes.ASPath) {
		hops = append(hops, transition.Hop{ASN: asn, PCount: 1})
	}
	return hops
}

// AddPathKeys gives each of the hops of an unsigned path the SKI of its network's path key, if there is one.
func AddPathKeys(hops []transition.Hop, ids []model.KeyID) {
	for index := range hops {
		if position := slices.IndexFunc(ids, func(id model.KeyID) bool { return id.ASN == hops[index].ASN }); position >= 0 {
			hops[index].SKI = ids[position].SKI
		}
	}
}
