package router

import (
	"cmp"
	"net/http"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/mrt"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// importerName is the peer name under which imported routes appear.
const importerName = "(imported)"

// importTimeout leaves time to decompress a route collector's dump.
const importTimeout = time.Hour

// newImporterPolicy describes imported routes as those of a provider whose ASN may be any.
func newImporterPolicy(settings *Config) *peerPolicy {
	return &peerPolicy{
		PeerConfig:           &PeerConfig{SessionConfig: SessionConfig{Name: importerName, Role: RoleProvider}},
		acceptInvalidOrigins: settings.AcceptInvalidOrigins,
	}
}

// handleMRTImport replaces the imported routes with those of a dump, which it reads completely first.
func (r *router) handleMRTImport(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(importTimeout))
	var counts api.ReceivedCounts
	updates, err := mrt.ReadUpdates(request.Body)
	if err == nil {
		counts, err = r.replaceImportedRoutes(updates)
	}
	if err != nil {
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusBadRequest, "%v", err))
		return
	}
	httpapi.WriteJSON(writer, http.StatusOK, counts)
}

func (r *router) replaceImportedRoutes(updates [][]byte) (counts api.ReceivedCounts, err error) {
	p := r.importer
	p.withInputPaused(func() {
		r.mutex.Lock()
		p.markRetained()
		r.mutex.Unlock()
		batch := newInputBatch(p, transition.CauseUpdate)
		defer batch.free()
		for index := 0; index < len(updates) && err == nil; index++ {
			if err = batch.addMessage(updates[index], mrt.UpdateEncoding); len(batch.entries) >= maxInputBatchSize {
				batch.process()
			}
		}
		batch.process()
		r.lock(transition.CauseUpdate)
		defer r.unlock()
		p.dropRetained(selectFamilies(true))
		counts = summarizeReceived(p.source.GetCounts(), false)
	})
	return counts, err
}

// listMRTPeers returns the peer index. An address that is unknown or a host name stands as 0.0.0.0.
func (r *router) listMRTPeers() ([]mrt.Peer, map[*rib.Source]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unknown := netip.IPv4Unspecified()
	peers, indexes := []mrt.Peer{{RouterID: r.config.RouterID, Address: unknown, ASN: r.config.ASN}}, map[*rib.Source]int{r.local: 0}
	for _, p := range r.senders {
		address, _ := netip.ParseAddrPort(p.config.Address)
		indexes[p.source] = len(peers)
		peers = append(peers, mrt.Peer{RouterID: cmp.Or(p.source.RouterID(), unknown), Address: cmp.Or(address.Addr(), unknown), ASN: p.config.ASN})
	}
	return peers, indexes
}

// handleMRTExport streams the usable routes. A signed route has its reconstructed AS_PATH.
func (r *router) handleMRTExport(writer http.ResponseWriter, _ *http.Request) {
	peers, peerIndexes := r.listMRTPeers()
	encoder := mrt.Encoder{Time: time.Now()}
	encoder.AppendPeerIndex(r.config.RouterID, peers)
	var stored rib.Attributes
	writer.Header().Set("Content-Type", "application/octet-stream")
	err := r.scanTable(func(index rib.Index) {
		hasRecord := false
		r.forEachRoute(index, func(source *rib.Source, route rib.Route, _ bool) {
			peerIndex, isListed := peerIndexes[source]
			if !isListed || !route.State().IsUsable() {
				return
			}
			if !hasRecord {
				encoder.BeginPrefix(r.table.GetPrefix(index))
				hasRecord = true
			}
			if r.table.Load(route.Attributes(), &stored); source == r.local {
				stored.NextHop = r.config.RouterID.As16()
			}
			encoder.AppendRoute(peerIndex, &bgp.Attributes{
				Origin: stored.Origin, HasLocalPref: true, LocalPref: stored.LocalPref, HasMED: stored.Flags&rib.FlagMED != 0, MED: stored.MED,
				ASPath: bgpsec.AppendASPath(stored.ASPath, stored.Hops), Transitive: stored.Transitive,
			}, stored.NextHop)
		})
	}, func() error {
		_, err := writer.Write(encoder.Buffer)
		encoder.Buffer = encoder.Buffer[:0]
		return err
	})
	if err != nil {
		panic(http.ErrAbortHandler) // The format has no end mark, so the client must see a broken response.
	}
}
