package router

import (
	"cmp"
	"iter"
	"net/http"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/mrt"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// importerName is the peer name under which imported routes appear.
const importerName = "(imported)"

// importTimeout leaves time to decompress a route collector's dump.
const importTimeout = time.Hour

// handleMRTImport replaces the imported routes with those of a dump, which it reads completely first.
func (r *router) handleMRTImport(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(importTimeout))
	var counts api.ReceivedCounts
	dump, err := mrt.ReadDump(request.Body, r.config.ASN)
	if err == nil {
		counts, err = r.replaceImportedRoutes(dump.Updates())
	}
	if err != nil {
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusBadRequest, "%v", err))
		return
	}
	httpapi.WriteJSON(writer, http.StatusOK, counts)
}

func (r *router) replaceImportedRoutes(updates iter.Seq[[]byte]) (counts api.ReceivedCounts, err error) {
	err = r.importer.ReplaceRoutes(mrt.UpdateEncoding, updates)
	r.table.Read(func(tx *rib.ReadTx) { counts = summarizeReceived(tx.GetCounts(r.importer.Source()).States, 0, false) })
	return counts, err
}

// listMRTPeers returns the peer index. An address that is unknown or a host name stands as 0.0.0.0.
func (r *router) listMRTPeers() ([]mrt.Peer, map[*rib.Source]int) {
	unknown := netip.IPv4Unspecified()
	peers := []mrt.Peer{{RouterID: r.config.RouterID, Address: unknown, ASN: r.config.ASN}, {RouterID: unknown, Address: unknown}}
	indexes := map[*rib.Source]int{r.local: 0, r.importer.Source(): 1}
	r.table.Read(func(tx *rib.ReadTx) {
		for _, p := range r.peers.listPeers() {
			address, _ := netip.ParseAddrPort(p.config.Address)
			source := p.receiver.Source()
			indexes[source] = len(peers)
			peers = append(peers,
				mrt.Peer{RouterID: cmp.Or(tx.GetRouterID(source), unknown), Address: cmp.Or(address.Addr(), unknown), ASN: p.config.ASN})
		}
	})
	return peers, indexes
}

// handleMRTExport streams the usable routes. A signed route has its reconstructed AS_PATH.
func (r *router) handleMRTExport(writer http.ResponseWriter, _ *http.Request) {
	peers, peerIndexes := r.listMRTPeers()
	encoder := mrt.Encoder{Time: time.Now()}
	encoder.AppendPeerIndex(r.config.RouterID, peers)
	var stored, received policy.Attributes
	writer.Header().Set("Content-Type", "application/octet-stream")
	err := r.table.Scan(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index) {
		hasRecord := false
		for route := range tx.Routes(index) {
			peerIndex, isListed := peerIndexes[route.Source]
			if !isListed || !route.State.IsUsable() {
				continue
			}
			if !hasRecord {
				encoder.BeginPrefix(tx.GetPrefix(index))
				hasRecord = true
			}
			tx.LoadAccepted(route.Path, &stored)
			if route.Source == r.local {
				stored.NextHop.Address = r.config.RouterID.As16()
			} else if stored.Flags&policy.FlagBlackhole != 0 { // The import policy has removed the next hop, which is mandatory.
				tx.LoadReceived(route.Path, &received)
				stored.NextHop = received.NextHop
			}
			encoder.AppendRoute(peerIndex, &bgp.Attributes{
				Origin: stored.Origin, HasLocalPref: true, LocalPref: stored.LocalPref,
				HasMED: stored.Flags&policy.FlagMED != 0, MED: stored.MED, OnlyToCustomer: stored.OnlyToCustomer,
				ASPath: bgpsec.AppendASPath(stored.ASPath, stored.Hops), Transitive: stored.Transitive,
			}, stored.NextHop.Address)
		}
	}, func() error {
		_, err := writer.Write(encoder.Buffer)
		encoder.Buffer = encoder.Buffer[:0]
		return err
	})
	if err != nil {
		panic(http.ErrAbortHandler) // The format has no end mark, so the client must see a broken response.
	}
}
