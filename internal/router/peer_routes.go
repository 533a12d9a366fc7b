package router

import (
	"cmp"
	"net/http"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// peerRouteQuery is a request for one peer's routes, and the buffers that answer it.
type peerRouteQuery struct {
	peer *peer
	kind string
	// within, if it is valid, limits the answer to the prefixes that it covers.
	within netip.Prefix
	// sender is set for the advertised routes of an established session. defaultFamilies lists its default routes not yet encoded.
	sender          *egress.Sender
	defaultFamilies []bgp.Family

	attributes policy.Attributes
	outgoing   policy.Outgoing
	encoder    peerRouteEncoder
}

func (r *router) parsePeerRouteQuery(request *http.Request) (query *peerRouteQuery, err error) {
	values := request.URL.Query()
	query = &peerRouteQuery{kind: values.Get("kind")}
	if !slices.Contains([]string{api.PeerRoutesReceived, api.PeerRoutesRejected, api.PeerRoutesAdvertised}, query.kind) {
		return nil, httpapi.Errorf(http.StatusBadRequest, "kind %.80q is invalid: expected received, rejected or advertised", query.kind)
	}
	if values.Has("within") {
		query.within, err = policy.ParsePrefix(values.Get("within"))
		if err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	query.peer, err = r.findPeer(values.Get("peer"))
	return query, err
}

func (r *router) handlePeerRoutes(writer http.ResponseWriter, request *http.Request) {
	query, err := r.parsePeerRouteQuery(request)
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	query.findSender()
	r.streamRoutes(writer, &query.encoder, query.isListed, query.addRoute, func() { query.addDefaultRoutes(bgp.IPv6) })
}

// streamRoutes writes the rows that addRows and then addLastRows give to encoder. It writes between transactions,
// so a slow client delays nothing else.
func (r *router) streamRoutes(
	writer http.ResponseWriter, encoder *peerRouteEncoder,
	isListed func(*rib.ReadTx, rib.Index) bool, addRows func(*rib.ReadTx, rib.Index), addLastRows func(),
) {
	writer.Header().Set("Content-Type", "application/jsonl")
	writeRows := func() error {
		_, err := writer.Write(encoder.buffer)
		encoder.buffer = encoder.buffer[:0]
		return err
	}
	err := r.table.ScanSorted(isListed, addRows, writeRows)
	addLastRows()
	if err != nil || writeRows() != nil {
		panic(http.ErrAbortHandler) // A truncated list must not look complete.
	}
}

// isWithin is true for an invalid covering prefix.
func isWithin(prefix bgp.Prefix, covering netip.Prefix) bool {
	return !covering.IsValid() || int(prefix.Bits) >= covering.Bits() && covering.Contains(prefix.Netip().Addr())
}

func (q *peerRouteQuery) isListed(tx *rib.ReadTx, index rib.Index) bool {
	if q.within.IsValid() && !isWithin(tx.GetPrefix(index), q.within) {
		return false
	}
	if q.kind == api.PeerRoutesAdvertised {
		return q.sender != nil && q.sender.IsAdvertised(tx, index) && tx.GetBest(index).Source != nil
	}
	route := tx.GetLatest(q.peer.receiver.Source(), index)
	return route.Source != nil && (q.kind == api.PeerRoutesReceived || describeRejection(tx, route, q.peer) != "")
}

// addRoute encodes the route to a prefix that isListed accepts.
func (q *peerRouteQuery) addRoute(tx *rib.ReadTx, index rib.Index) {
	if q.kind == api.PeerRoutesAdvertised {
		q.addAdvertised(tx, index)
		return
	}
	route := tx.GetLatest(q.peer.receiver.Source(), index)
	tx.LoadReceived(route.Path, &q.attributes)
	row := q.encoder.prepareRow(tx.GetPrefix(index), &q.attributes)
	row.state, row.isBest, row.reason = q.peer.router.formatRouteState(tx.GetLabel(route)), route.IsBest, describeRejection(tx, route, q.peer)
	q.encoder.appendRow(row)
}

func (q *peerRouteQuery) addAdvertised(tx *rib.ReadTx, index rib.Index) {
	r := q.peer.router
	export := q.sender.GetExport()
	prefix := tx.GetPrefix(index)
	route := q.sender.FindAdvertisedRoute(tx, index)
	q.addDefaultRoutes(prefix.Family)
	if route.Source == nil { // Its withdrawal is queued.
		return
	}
	tx.LoadAccepted(route.Path, &q.attributes)
	q.attributes.IsUnsigned = route.State == model.RouteUnsigned
	originState := roa.NotFound
	if export.UsesOriginState() {
		originState = r.views.getSnapshot().ValidateOrigin(prefix, q.attributes.GetOriginASN(r.config.ASN))
	}
	// Otherwise the route's withdrawal is queued.
	if decision := export.Decide(export.Match(&q.attributes), prefix, originState); decision.Reason == policy.ReasonAccepted {
		export.Apply(decision, &q.attributes, prefix.Family, &q.outgoing)
		if q.sender.IsSentSigned(tx, index, route) {
			q.outgoing.NeighborPrependCount = 0
		}
		q.addOutgoing(prefix, r.formatRouteState(tx.GetLabel(route)), route.IsBest)
	}
}

// findSender finds the session's sender and its routes of default_originate, which are not in the table.
func (q *peerRouteQuery) findSender() {
	current := q.peer.getLink()
	if q.kind != api.PeerRoutesAdvertised || current == nil {
		return
	}
	q.sender = current.sender
	for family := range bgp.Family(bgp.FamilyCount) {
		prefix := bgp.Prefix{Family: family}.Netip()
		isNegotiated := current.session.Local.Families[family] && current.session.Remote.Families[family]
		if isNegotiated && q.sender.GetExport().OriginatesDefault() && cmp.Or(q.within, prefix) == prefix {
			q.defaultFamilies = append(q.defaultFamilies, family)
		}
	}
}

// addDefaultRoutes encodes the remaining default routes up to lastFamily.
func (q *peerRouteQuery) addDefaultRoutes(lastFamily bgp.Family) {
	for len(q.defaultFamilies) > 0 && q.defaultFamilies[0] <= lastFamily {
		family := q.defaultFamilies[0]
		q.defaultFamilies = q.defaultFamilies[1:]
		q.attributes = policy.NewDefaultAttributes()
		q.sender.GetExport().Apply(policy.Decision{}, &q.attributes, family, &q.outgoing)
		q.addOutgoing(bgp.Prefix{Family: family}, model.RouteLocal.String(), false)
	}
}

// addOutgoing encodes q.outgoing with the path of q.attributes.
func (q *peerRouteQuery) addOutgoing(prefix bgp.Prefix, state string, isBest bool) {
	asns := q.encoder.row.asns[:0]
	for range q.outgoing.PCount {
		asns = append(asns, q.peer.router.config.ASN)
	}
	for range q.outgoing.NeighborPrependCount {
		asns = append(asns, q.attributes.NeighborASN)
	}
	q.encoder.row = peerRouteRow{
		Attributes: q.outgoing.Attributes, prefix: prefix.Netip(), state: state, isBest: isBest,
		nextHop: q.outgoing.NextHop, asns: q.attributes.AppendASNs(asns),
	}
	q.encoder.appendRow(&q.encoder.row)
}

// describeRejection says why a route from sender takes no part in selection, or returns "". sender
// is nil for a local or imported route.
func describeRejection(tx *rib.ReadTx, route rib.Route, sender *peer) string {
	switch {
	case route.Reason != policy.ReasonAccepted && sender != nil:
		return sender.receiver.GetImport().Describe(route.Reason)
	case route.Reason != policy.ReasonAccepted:
		return new(policy.Import).Describe(route.Reason)
	case route.State == model.RoutePending:
		return "a hop's key is not in the view yet"
	case route.State == model.RouteInvalid && tx.CountHops(route.Path) == 0:
		return "a router with a stale view has removed the signature of a withdrawn key"
	case route.State == model.RouteInvalid:
		return "a hop has a bad signature, or a withdrawn or unknown key"
	case !tx.IsResolvable(route.Path) && tx.GetHeader(route.Path).NextHop.Interface != 0:
		return "the next hop is not a host on the session's link, or that link is down"
	case !tx.IsResolvable(route.Path):
		return "no route other than a default leads to the next hop"
	}
	return ""
}
