package router

import (
	"net/http"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// storedRoute is a copy of a route, taken under the mutex and explained outside it.
type storedRoute struct {
	rib.Attributes
	state      model.RouteState
	signatures []p256.Signature
	result     api.Route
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
	var current *trust
	err = r.readTables(func() {
		for _, prefix := range prefixes {
			if index, found := r.table.FindPrefix(bgp.PrefixFrom(prefix), 0); found {
				if best, _ := r.table.GetBest(index); best != nil || len(prefixes) == 1 {
					detail.Prefix, routes = prefix, r.copyRoutes(index)
					break
				}
			}
		}
		current = r.trust.Load()
	})
	for index := range routes {
		detail.Routes = append(detail.Routes, r.explainRoute(&routes[index], bgp.PrefixFrom(detail.Prefix), current))
	}
	return detail, err
}

// forEachRoute visits every stored route to a prefix. The caller holds the mutex.
func (r *router) forEachRoute(index rib.Index, visit func(source *rib.Source, route rib.Route, retained bool)) {
	if route := r.local.GetRoute(rib.SlotUsable, index); route != 0 {
		visit(r.local, route, false)
	}
	for _, p := range r.senders {
		for slot := range rib.SlotCount {
			if route := p.source.GetRoute(slot, index); route != 0 {
				visit(p.source, route, p.retained.Contains(index))
			}
		}
	}
}

func (r *router) copyRoutes(index rib.Index) (routes []storedRoute) {
	bestSource, bestRoute := r.table.GetBest(index)
	r.forEachRoute(index, func(source *rib.Source, route rib.Route, retained bool) {
		stored := storedRoute{
			state: route.State(), signatures: slices.Clone(r.table.GetSignatures(source, route.Slot(), index)),
			result: api.Route{Peer: source.Name(), Best: source == bestSource && route == bestRoute, Retained: retained},
		}
		r.table.Load(route.Attributes(), &stored.Attributes)
		if stored.result.Best {
			routes = slices.Insert(routes, 0, stored)
		} else {
			routes = append(routes, stored)
		}
	})
	return routes
}

// appendHops appends the hops of a signed path, or one hop for each ASN of an unsigned one.
func appendHops(hops []transition.Hop, attributes *rib.Attributes) []transition.Hop {
	for _, hop := range attributes.Hops {
		hops = append(hops, transition.Hop{ASN: hop.ASN, PCount: hop.PCount, Flags: hop.Flags, SKI: hop.SKI})
	}
	for _, asn := range bgp.AppendASNs(make([]uint32, 0, 16), attributes.ASPath) {
		hops = append(hops, transition.Hop{ASN: asn, PCount: 1})
	}
	return hops
}

func (r *router) explainRoute(stored *storedRoute, prefix bgp.Prefix, current *trust) api.Route {
	result := stored.result
	result.State, result.OriginState = stored.state.String(), current.validateOrigin(prefix, &stored.Attributes, r.config.ASN).String()
	if stored.state == model.RouteOriginInvalid {
		result.State = model.RouteInvalid.String()
	} else if stored.state == model.RouteValid && current.getFreshTime(r.cycle) <= 0 {
		result.State = viewStale
	}
	if stored.state != model.RouteLocal {
		result.NextHop = netip.AddrFrom16(stored.NextHop).Unmap()
	}
	result.LocalPref, result.Communities = stored.LocalPref, bgp.GetCommunities(stored.Transitive)
	result.ASPath, result.Hops = []uint32{}, []api.RouteHop{}
	var digests [][32]byte
	if len(stored.Hops) > 0 {
		var d digester
		d.addInputs(bgpsec.Path{Hops: stored.Hops, Signatures: stored.signatures}, len(stored.Hops), r.config.ASN, prefix)
		digests = d.computeDigests()
	}
	for index, hop := range appendHops(nil, &stored.Attributes) {
		result.ASPath = append(result.ASPath, slices.Repeat([]uint32{hop.ASN}, int(hop.PCount))...)
		explained := api.RouteHop{ASN: hop.ASN, Count: int(hop.PCount), SKI: hop.SKI, Result: "unsigned"}
		if digests != nil {
			explained.Signature = stored.signatures[index].AppendDER(nil)
			explained.Result = current.explainSignature(model.KeyID{ASN: hop.ASN, SKI: hop.SKI}, digests[index], &stored.signatures[index])
		} else if last := len(result.Hops) - 1; last >= 0 && result.Hops[last].ASN == hop.ASN {
			result.Hops[last].Count++
			continue
		}
		result.Hops = append(result.Hops, explained)
	}
	return result
}

// explainSignature verifies one hop again and names the result.
func (t *trust) explainSignature(id model.KeyID, digest [32]byte, signature *p256.Signature) string {
	if _, withdrawn := t.withdrawnAt[id]; withdrawn {
		return "withdrawn-key"
	}
	if t.keys[id] == nil {
		return "unknown-key"
	}
	var v verifier
	if v.addSignature(t.keys[id], signature); v.verifyAll([][32]byte{digest})[0].Valid {
		return "verified"
	}
	return "bad-signature"
}
