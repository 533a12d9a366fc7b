package router

import (
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// observer is the router as a rib.Observer: it turns table changes into queued output and records.
type observer router

func (r *observer) OnRouteChange(change rib.Change) {
	r.lastChangeAt = r.now
	if r.recorder.encoder != nil {
		r.recorder.recordChange(change)
	}
}

func (r *observer) OnBestChange(index rib.Index, previous rib.Route) {
	r.counters.BestChanges++
	if r.recorder.encoder != nil {
		r.recorder.recordBest(index, previous)
	}
	if r.kernel != nil {
		r.kernel.changed.Add(index)
	}
	source, route := r.table.GetBest(index)
	for _, output := range r.outputs {
		if source != nil && output.permitsRoute(source, r.table.GetHeader(route.Attributes())) || output.advertised.Contains(index) {
			output.urgent.Add(index)
			output.needsSignal = true
		}
	}
}

// OnBestResign queues nothing for legacy peers, so a re-signing storm ends at the island's edge.
func (r *observer) OnBestResign(index rib.Index) {
	isEmergency := (*router)(r).isEmergencyRoute(index)
	for _, output := range r.outputs {
		if output.sendsBGPsec() && output.advertised.Contains(index) && output.bgpsec[r.table.GetPrefix(index).Family] {
			output.bulk.Add(index)
			if isEmergency {
				output.emergency.Add(index)
			}
			output.needsSignal = true
		}
	}
}

func (r *observer) OnKeyUsageChange(id model.KeyID, inUse bool) {
	r.recorder.recordEvent(transition.KindKeyUsage, transition.Event{Key: id, InUse: inUse})
}

func (r *observer) OnKeyDrained(model.KeyID) { r.drainSignal.notify() }
