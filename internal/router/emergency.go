package router

import (
	"slices"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
)

// maxEmergencyASNCount bounds the work for each re-sign. With more emergencies, an order gains little.
const maxEmergencyASNCount = 8

// prioritizeEmergencies puts the bulk routes through networks with an emergency rollover ahead of
// the others. It matches by ASN, because a queued route no longer has the key that the probe names.
func (r *router) prioritizeEmergencies(probes []api.Probe) {
	var asns []uint32
	for _, probe := range probes {
		if probe.Emergency && len(asns) < maxEmergencyASNCount && !slices.Contains(asns, probe.Key.ASN) {
			asns = append(asns, probe.Key.ASN)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasNewASN := slices.ContainsFunc(asns, func(asn uint32) bool { return !slices.Contains(r.emergencyASNs, asn) })
	r.emergencyASNs = asns
	for _, output := range r.outputs {
		if !hasNewASN || !output.sendsBGPsec() {
			continue
		}
		for index := range output.bulk.All() {
			if r.isEmergencyRoute(index) {
				output.emergency.Add(index)
			}
		}
	}
}

// isEmergencyRoute reports whether the selected route to a prefix crosses one of emergencyASNs.
func (r *router) isEmergencyRoute(index rib.Index) bool {
	return slices.ContainsFunc(r.emergencyASNs, func(asn uint32) bool {
		source, route := r.table.GetBest(index)
		return source != nil && r.table.ContainsASN(route.Attributes(), asn)
	})
}

func (o *output) dequeueBulk() *outputBatch {
	if batch := o.dequeue(o.emergency); batch != nil {
		return batch
	}
	return o.dequeue(o.bulk)
}
