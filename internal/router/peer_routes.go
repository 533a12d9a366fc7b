package router

import (
	"bufio"
	"cmp"
	"encoding/json"
	"net/http"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// peerRouteQuery is a request for one peer's routes, and the buffers that answer it.
type peerRouteQuery struct {
	peer *peer
	kind string
	// within, if it is valid, limits the answer to the prefixes that it covers.
	within     netip.Prefix
	attributes policy.Attributes
	outgoing   policy.Outgoing
	rows       []api.PeerRoute
}

func (r *router) parsePeerRouteQuery(request *http.Request) (query *peerRouteQuery, err error) {
	values := request.URL.Query()
	query = &peerRouteQuery{kind: values.Get("kind")}
	if !slices.Contains([]string{api.PeerRoutesReceived, api.PeerRoutesRejected, api.PeerRoutesAdvertised}, query.kind) {
		return nil, httpapi.Errorf(http.StatusBadRequest, "kind %.80q is invalid: expected received, rejected or advertised", query.kind)
	}
	if values.Has("within") {
		if query.within, err = policy.ParsePrefix(values.Get("within")); err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	query.peer, err = r.findPeer(values.Get("peer"))
	return query, err
}

// handlePeerRoutes writes between transactions, so a slow client delays nothing else.
func (r *router) handlePeerRoutes(writer http.ResponseWriter, request *http.Request) {
	query, err := r.parsePeerRouteQuery(request)
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	query.addDefaultRoutes()
	writer.Header().Set("Content-Type", "application/jsonl")
	buffered := bufio.NewWriterSize(writer, 64<<10)
	encoder := json.NewEncoder(buffered)
	err = r.table.Scan(rib.WholeTable(), query.visitPrefix, func() error {
		for index := range query.rows {
			if err := encoder.Encode(&query.rows[index]); err != nil {
				return err
			}
		}
		query.rows = query.rows[:0]
		return request.Context().Err()
	})
	if err != nil || buffered.Flush() != nil {
		panic(http.ErrAbortHandler) // A truncated list must not look complete.
	}
}

func (q *peerRouteQuery) visitPrefix(tx *rib.ReadTx, index rib.Index) {
	route, current := tx.GetLatest(q.peer.receiver.Source(), index), q.peer.link
	if q.kind == api.PeerRoutesAdvertised {
		if current == nil || !current.sender.IsAdvertised(tx, index) {
			return
		}
		route = tx.GetBest(index)
	}
	if route.Source == nil {
		return
	}
	prefix := tx.GetPrefix(index)
	if q.within.IsValid() && (int(prefix.Bits) < q.within.Bits() || !q.within.Contains(prefix.Netip().Addr())) {
		return
	}
	row := api.PeerRoute{Prefix: prefix.Netip(), State: q.peer.router.formatRouteState(route.State), Best: route.IsBest}
	if q.kind == api.PeerRoutesAdvertised {
		tx.LoadAccepted(route.Path, &q.attributes)
		r, export := q.peer.router, current.sender.GetExport()
		originState := r.snapshot.Load().ValidateOrigin(prefix, q.attributes.GetOriginASN(r.config.ASN))
		// Otherwise the route's withdrawal is queued.
		if decision := export.Decide(export.Match(&q.attributes), prefix, originState); decision.Reason == policy.ReasonAccepted {
			export.Apply(decision, &q.attributes, prefix.Family, &q.outgoing)
			q.addAdvertised(row)
		}
		return
	}
	if row.Reason = describeRejection(tx, route, q.peer); row.Reason == "" && q.kind == api.PeerRoutesRejected {
		return
	}
	received := &q.attributes
	tx.LoadReceived(route.Path, received)
	row.NextHop, row.ASPath, row.Communities = received.NextHop.GetAddress(), received.AppendASNs([]uint32{}), bgp.GetCommunities(received.Transitive)
	row.MED, row.LocalPref = getOptional(received.MED, received.Flags&policy.FlagMED != 0), getOptional(received.LocalPref, received.Flags&policy.FlagLocalPref != 0)
	row.OnlyToCustomer = received.OnlyToCustomer
	q.rows = append(q.rows, row)
}

// addDefaultRoutes adds the routes of default_originate, which are not in the table.
func (q *peerRouteQuery) addDefaultRoutes() {
	current := q.peer.getLink()
	if q.kind != api.PeerRoutesAdvertised || current == nil || !current.sender.GetExport().OriginatesDefault() {
		return
	}
	for family := range bgp.Family(bgp.FamilyCount) {
		prefix := bgp.Prefix{Family: family}.Netip()
		if current.session.Local.Families[family] && current.session.Remote.Families[family] && cmp.Or(q.within, prefix) == prefix {
			q.attributes = policy.NewLocalAttributes(0)
			current.sender.GetExport().Apply(policy.Decision{}, &q.attributes, family, &q.outgoing)
			q.addAdvertised(api.PeerRoute{Prefix: prefix, State: model.RouteLocal.String()})
		}
	}
}

// addAdvertised completes row from q.attributes and q.outgoing.
func (q *peerRouteQuery) addAdvertised(row api.PeerRoute) {
	r, sent := q.peer.router, &q.outgoing
	row.ASPath = q.attributes.AppendASNs(slices.Repeat([]uint32{r.config.ASN}, int(sent.PCount)))
	row.NextHop, row.Communities, row.OnlyToCustomer = sent.NextHop, bgp.GetCommunities(sent.Transitive), sent.OnlyToCustomer
	row.MED, row.LocalPref = getOptional(sent.MED, sent.HasMED), getOptional(sent.LocalPref, sent.HasLocalPref)
	q.rows = append(q.rows, row)
}

func getOptional(value uint32, isPresent bool) *uint32 {
	if isPresent {
		return new(value)
	}
	return nil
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
	case route.State == model.RouteInvalid:
		return "a hop has a bad signature, or a withdrawn or unknown key"
	case !tx.IsResolvable(route.Path) && tx.GetHeader(route.Path).NextHop.Interface != 0:
		return "the next hop is not a host on the session's link, or that link is down"
	case !tx.IsResolvable(route.Path):
		return "no route other than a default leads to the next hop"
	}
	return ""
}
