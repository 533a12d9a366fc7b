package router

import (
	"net/http"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
)

// storedRoute is a copy of a route, taken within a transaction and explained outside it.
type storedRoute struct {
	policy.Attributes
	state      model.RouteState
	signedHops []ingress.SignedHop
	// A packed route has an encoded set, its position in it, and attestations.
	set          []byte
	position     uint8
	attestations []packed.Attestation
	result       api.Route
}

// parseRouteQuery returns the prefixes that can answer the query, the preferred first.
func parseRouteQuery(request *http.Request) (prefixes []netip.Prefix, err error) {
	query := request.URL.Query()
	if !query.Has("address") {
		prefix, err := policy.ParsePrefix(query.Get("prefix"))
		return []netip.Prefix{prefix}, err
	}
	address, err := netip.ParseAddr(query.Get("address"))
	for bits := address.BitLen(); bits >= 0; bits-- {
		prefixes = append(prefixes, netip.PrefixFrom(address, bits).Masked())
	}
	return prefixes, err
}

func (r *router) handleRouteQuery(request *http.Request) (api.RouteDetail, error) {
	prefixes, err := parseRouteQuery(request)
	if err != nil {
		return api.RouteDetail{}, httpapi.Errorf(http.StatusBadRequest, "%v", err)
	}
	detail := api.RouteDetail{Prefix: prefixes[0], Routes: []api.Route{}}
	var routes []storedRoute
	var current *validationSnapshot
	if !r.table.Read(func(tx *rib.ReadTx) {
		for _, prefix := range prefixes {
			if index, found := tx.FindPrefix(bgp.PrefixFrom(prefix), 0); found && (tx.GetBest(index).IsBest || len(prefixes) == 1) {
				detail.Prefix = prefix
				routes = r.copyRoutes(tx, index)
				break
			}
		}
		current = r.views.getSnapshot()
	}) {
		return detail, errStopping
	}
	for index := range routes {
		detail.Routes = append(detail.Routes, r.explainRoute(&routes[index], bgp.PrefixFrom(detail.Prefix), current))
	}
	return detail, nil
}

func (r *router) copyRoutes(tx *rib.ReadTx, index rib.Index) (routes []storedRoute) {
	for route := range tx.Routes(index) {
		stored := storedRoute{
			state: route.State, signedHops: ingress.LoadSignedHops(tx, index, route, r.config.ASN),
			result: api.Route{
				Peer: route.Source.Name(), Best: route.IsBest, Retained: route.IsRetained, State: r.formatRouteState(tx.GetLabel(route)),
			},
		}
		sender := r.peers.findPeer(func(p *peer) bool { return p.receiver.Source() == route.Source })
		stored.result.Reason = describeRejection(tx, route, sender)
		tx.LoadAccepted(route.Path, &stored.Attributes)
		neighbor := &policy.Neighbor{Role: policy.RoleInternal}
		if sender != nil {
			neighbor = &sender.receiver.GetImport().Neighbor
		}
		stored.result.ASPAState = neighbor.VerifyPath(&stored.Attributes, r.views.getSnapshot().GetASPAs()).String()
		if route.Group != 0 {
			stored.set = tx.AppendSetEncoding(nil, tx.GetGroupSet(route.Group))
			stored.position = route.Position
			stored.attestations = tx.AppendAttestations(nil, route.Group, bgpsec.MaxHops)
		}
		routes = append(routes, stored)
	}
	return routes
}

// formatRouteState returns the name that the API gives to state. It must run in the transaction that has read state.
func (r *router) formatRouteState(state model.RouteState) string {
	switch {
	case state == model.RouteOriginInvalid:
		return model.RouteInvalid.String()
	case state == model.RouteValid && r.views.getAppliedSnapshot().getFreshTime() <= 0:
		return viewStale
	}
	return state.String()
}

func (r *router) explainRoute(stored *storedRoute, prefix bgp.Prefix, current *validationSnapshot) api.Route {
	result := stored.result
	result.OriginState = current.ValidateOrigin(prefix, stored.GetOriginASN(r.config.ASN)).String()
	result.CustomersOnly = stored.Flags&policy.FlagCustomersOnly != 0
	result.Blackhole = stored.Flags&policy.FlagBlackhole != 0
	if stored.state != model.RouteLocal && !result.Blackhole {
		result.NextHop = netip.AddrFrom16(stored.NextHop.Address).Unmap()
	}
	result.LocalPref = stored.LocalPref
	result.Communities = bgp.GetCommunities(stored.Transitive)
	result.ASPath = []uint32{}
	result.Hops = []api.RouteHop{}
	hops := recorder.AppendHops(nil, &stored.Attributes)
	recorder.AddPathKeys(hops, stored.PathKeys)
	for _, hop := range hops {
		result.ASPath = append(result.ASPath, slices.Repeat([]uint32{hop.ASN}, int(hop.PCount))...)
		if last := len(result.Hops) - 1; len(stored.Hops) == 0 && last >= 0 && result.Hops[last].ASN == hop.ASN {
			result.Hops[last].Count++
		} else {
			result.Hops = append(result.Hops, api.RouteHop{ASN: hop.ASN, Count: int(hop.PCount), SKI: hop.SKI, Result: "unsigned"})
		}
	}
	for index, hop := range stored.signedHops {
		result.Hops[index].Signature = hop.Signature.AppendDER(nil)
		result.Hops[index].Result = current.explainSignature(hop.Key, hop.Digest, &hop.Signature)
	}
	if stored.set != nil {
		explainPacked(stored, &result)
	} else if len(stored.Hops) > 0 {
		result.SignatureFormat = model.FormatBGPsec
	}
	return result
}

func explainPacked(stored *storedRoute, result *api.Route) {
	members, _ := packed.AppendMembers(nil, stored.set) // A stored set is valid.
	for _, member := range members {
		result.PrefixSet = append(result.PrefixSet, member.Netip())
	}
	result.SignatureFormat = model.FormatPacked
	for index, attestation := range stored.attestations {
		hop := &result.Hops[index]
		octets := attestation.Members.Encode()
		hop.Members = octets[:]
		hop.Proof = attestation.AppendProof(nil)
		if attested := packed.FindAttested(stored.attestations[index:index+1], len(members)); !attested.Contains(stored.position) {
			hop.Result = "not-attested"
		}
	}
}

// explainSignature verifies one hop again and names the result.
func (s *validationSnapshot) explainSignature(id model.KeyID, digest [32]byte, signature *p256.Signature) string {
	switch key := s.getKey(id); {
	case key == nil && (s.view.GetWithdrawalCause(id) != view.NotWithdrawn || s.view.IsRetired(id)):
		return "withdrawn-key"
	case key == nil:
		return "unknown-key"
	case !key.Verify(digest, signature):
		return "bad-signature"
	case s.isRetired(id):
		return "retired-key"
	}
	return "verified"
}
