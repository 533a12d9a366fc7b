package router

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// handleTableDump streams the tables as transition records. It holds the mutex for one chunk at a
// time, so a slow client delays nothing. A dump without its KindEnd record is incomplete.
// With sampled=true it omits unsampled prefixes, and with best=true all but their selected routes.
func (r *router) handleTableDump(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	dump := &recorder{
		table: r.table, encoder: &transition.Encoder{}, sampleOneIn: r.config.Transitions.SampleOneIn,
		recordsAll: query.Get("sampled") != "true",
	}
	includesAllRoutes := dump.recordsAll && query.Get("best") != "true"
	flush := func() error {
		dump.spare = dump.encoder.TakeChunks(dump.spare)
		_, err := writer.Write(dump.spare)
		dump.begin(time.Now(), transition.CauseDump)
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	r.dumpState(dump)
	if r.scanTable(func(index rib.Index) { r.dumpPrefix(dump, index, includesAllRoutes) }, flush) == nil {
		dump.recordEvent(transition.KindEnd, transition.Event{})
		_ = flush() // The client detects the missing end.
	}
}

func (r *router) dumpState(dump *recorder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	dump.begin(time.Now(), transition.CauseDump)
	start := r.getStartEvent()
	start.Reason = r.recorder.failure
	dump.recordEvent(transition.KindStart, start)
	if current := r.trust.Load(); current.view != nil {
		keys := slices.Collect(maps.Keys(current.keys))
		dump.recordEvent(transition.KindView, current.getViewEvent(current.getFreshTime(r.cycle) > 0, keys, nil))
	}
	dump.recordEvent(transition.KindSigningKey, r.getSigningKeyEvent())
	for _, p := range r.peers {
		dump.recordEvent(transition.KindSession, p.getSessionEvent(""))
	}
	for _, id := range r.table.ListKeysInUse() {
		dump.recordEvent(transition.KindKeyUsage, transition.Event{Key: id, InUse: true})
	}
}

func (r *router) dumpPrefix(dump *recorder, index rib.Index, includesAllRoutes bool) {
	if sampled := dump.isSampled(index); sampled || includesAllRoutes {
		r.forEachRoute(index, func(source *rib.Source, route rib.Route, retained bool) {
			var signatures []p256.Signature
			if sampled {
				signatures = r.table.GetSignatures(source, route.Slot(), index)
			}
			dump.recordRoute(transition.KindRoute, index, route, signatures,
				transition.Route{Peer: source.Name(), State: route.State(), Usable: route.State().IsUsable(), Retained: retained})
		})
	}
	if source, _ := r.table.GetBest(index); source != nil {
		dump.recordBest(index, 0)
	}
}
