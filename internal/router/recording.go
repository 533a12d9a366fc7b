package router

import (
	"net/http"
	"os"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// getRecordAllPath names the empty file whose presence makes the router record unsampled prefixes.
func (r *router) getRecordAllPath() string { return r.config.Transitions.File.String() + ".all" }

func (r *router) getStartEvent() transition.Event {
	return transition.Event{Router: r.daemon.Name, ASN: r.config.ASN, BGPsec: r.config.BGPsec, Packed: true,
		SampleOneIn: r.config.Transitions.SampleOneIn}
}

func (r *router) startRecording() error {
	if r.config.Transitions.File == "" {
		return nil
	}
	err := r.recorder.Open(r.config.Transitions.File.String(), r.config.Transitions.SampleOneIn, r.logger, func(err error) {
		r.daemon.Alarms.Raise(alarmTransitionLogFailed, daemon.SeverityWarning, "recording has stopped: "+err.Error())
	})
	if err != nil {
		return err
	}
	_, recordAllErr := os.Stat(r.getRecordAllPath())
	r.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		tx.SetObserver(&r.recorder)
		r.recorder.RecordEvent(tx, transition.KindStart, r.getStartEvent())
		if recordAllErr == nil {
			r.recorder.RecordAllPrefixes(tx)
		}
	})
	return nil
}

// newEventRecorder returns egress.Options.RecordEvent.
func (r *router) newEventRecorder() func(*rib.Tx, transition.Kind, transition.Event) {
	if r.config.Transitions.File == "" {
		return nil
	}
	return r.recorder.RecordAuditedEvent
}

func (r *router) recordAllPrefixes() error {
	if err := durable.WriteFile(r.getRecordAllPath(), nil, 0o644); err != nil {
		return err
	}
	r.table.Update(transition.CauseLocal, r.recorder.RecordAllPrefixes)
	return nil
}

// handleTableDump streams the table as transition records. With sampled=true it omits unsampled
// prefixes, and with best=true all but their selected routes.
func (r *router) handleTableDump(writer http.ResponseWriter, request *http.Request) {
	r.recorder.WaitForWrites() // The audit compares the dump with the log.
	query := request.URL.Query()
	writer.Header().Set("Content-Type", "application/octet-stream")
	_ = recorder.WriteDump(writer, r.table, recorder.DumpOptions{ // The client detects the missing end.
		SampleOneIn: r.config.Transitions.SampleOneIn, AddState: r.dumpState,
		IsSampledOnly: query.Get("sampled") == "true", IsBestOnly: query.Get("best") == "true",
	})
}

func (r *router) dumpState(_ *rib.ReadTx, addEvent func(transition.Kind, transition.Event)) {
	start := r.getStartEvent()
	start.Reason = r.recorder.GetFailure()
	addEvent(transition.KindStart, start)
	if current := r.views.getSnapshot(); current.view != nil {
		addEvent(transition.KindView, current.getViewEvent(current.getFreshTime() > 0, current.keys.ListIDs(), nil))
	}
	addEvent(transition.KindSigningKey, newSigningKeyEvent(r.config.ASN, r.signing.getState().getSKI()))
	for _, p := range r.peers.listPeers() {
		addEvent(transition.KindSession, p.getSessionEvent())
		if id := p.fallback.unknownKey.Load(); id != nil {
			addEvent(transition.KindFallback, transition.Event{Peer: p.config.Name, Key: *id, InUse: true})
		}
	}
}
