package judge

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Evidence is the result of the first pass on one host.
type Evidence struct {
	// Time is when the pass began. Later transition records belong to the next audit.
	Time      time.Time
	Faults    []inventory.FaultRecord
	KeyEvents []api.KeyEvent
	// Activities is keyed by router name.
	Activities map[string]*Activity
}

// window is the time in which changes are attributed to one reason.
type window struct {
	reason  Reason
	periods Intervals
}

// windows is sorted by precedence: root causes come before their consequences.
type windows []window

var reasonPrecedence = []Reason{ReasonForgery, ReasonChurn, ReasonPolicy, ReasonFault, ReasonSession, ReasonSigning, ReasonUpstream}

func (w windows) addPeriod(reason Reason, start, end time.Time) windows {
	index, found := slices.BinarySearchFunc(w, reason, func(existing window, reason Reason) int {
		return slices.Index(reasonPrecedence, existing.reason) - slices.Index(reasonPrecedence, reason)
	})
	if !found {
		w = slices.Insert(w, index, window{reason: reason})
	}
	w[index].periods.addPeriod(start, end)
	return w
}

func (w windows) findReason(start, end time.Time) Reason {
	for index := range w {
		if w[index].periods.overlapsPeriod(start, end) {
			return w[index].reason
		}
	}
	return ""
}

// History is everything in a lab that can explain a router's transitions. It is immutable.
type History struct {
	*Fabric
	activities map[string]*Activity

	keys map[model.KeyID]*key
	// published and revoked hold the keys with an acknowledged change, in the order of its position.
	published, revoked []*key
	acknowledgements   []acknowledgement
	rollovers          []api.Rollover
	scheduledRollovers Intervals

	faults    []*fault
	forgeries map[netip.Prefix][]*fault
	labDown   Intervals

	// prefixWindows explain changes to one prefix, and fabricWindows changes to any.
	prefixWindows map[netip.Prefix]windows
	fabricWindows windows
}

// NewHistory combines the evidence of all hosts.
func NewHistory(fabric *Fabric, evidence []*Evidence) *History {
	h := &History{
		Fabric: fabric, activities: map[string]*Activity{}, keys: map[model.KeyID]*key{}, rollovers: []api.Rollover{},
		forgeries: map[netip.Prefix][]*fault{}, prefixWindows: map[netip.Prefix]windows{},
	}
	var events []api.KeyEvent
	for _, host := range evidence {
		events = append(events, host.KeyEvents...)
		for _, f := range pairFaults(host.Faults) {
			h.addFault(f)
		}
		for router, activity := range host.Activities {
			h.activities[router] = activity
			for _, change := range activity.Changes {
				h.addWindow(change.Prefix, change.Reason, Interval{change.Time, change.Time})
			}
			for reason, periods := range activity.Disturbances {
				for _, period := range periods {
					h.addWindow(netip.Prefix{}, reason, period)
				}
			}
		}
	}
	h.indexKeyEvents(events)
	for _, k := range h.keys {
		if k.publication.isAcknowledged() {
			h.published = append(h.published, k)
		}
		if k.revocation.isAcknowledged() {
			h.revoked = append(h.revoked, k)
		}
	}
	slices.SortFunc(h.published, func(a, b *key) int { return a.publication.position.Compare(b.publication.position) })
	slices.SortFunc(h.revoked, func(a, b *key) int { return a.revocation.position.Compare(b.revocation.position) })
	return h
}

func (h *History) addFault(f *fault) {
	switch f.Type {
	case inventory.FaultTypeDown:
		h.labDown.addPeriod(f.Start.Add(-h.clockSkew), f.End)
	case faultForgery, faultReplay:
		h.forgeries[f.Prefix] = append(h.forgeries[f.Prefix], f)
		h.addWindow(f.Prefix, ReasonForgery, f.Interval)
	case faultCrash, faultPause, faultPartition, faultStaleness:
		h.faults = append(h.faults, f)
		if h.affectsBGP(f) { // The UPDATEs that the fault delayed arrive at its end.
			h.addWindow(netip.Prefix{}, ReasonFault, Interval{f.End.Add(-h.processingTime), f.End})
		}
	default:
		h.addWindow(netip.Prefix{}, ReasonPolicy, f.Interval)
	}
}

// addWindow attributes the changes that follow cause to reason. The zero prefix stands for every prefix.
func (h *History) addWindow(prefix netip.Prefix, reason Reason, cause Interval) {
	if index := h.labDown.findIndex(cause.End); index < len(h.labDown) && !h.labDown[index].Start.After(cause.Start) {
		return // 'lab up' has waited for convergence.
	}
	start, end := cause.Start.Add(-h.clockSkew), cause.End.Add(h.settleTime)
	if prefix.IsValid() {
		h.prefixWindows[prefix] = h.prefixWindows[prefix].addPeriod(reason, start, end)
	} else {
		h.fabricWindows = h.fabricWindows.addPeriod(reason, start, end)
	}
}

// explainChange returns why a peer may have changed its route to prefix, or "".
func (h *History) explainChange(prefix netip.Prefix, at time.Time) Reason {
	if reason := h.prefixWindows[prefix].findReason(at, at); reason != "" {
		return reason
	}
	return h.fabricWindows.findReason(at, at)
}

// wasCutOff reports whether a gate may have skipped a signing router of network
// asn, or such a router started with an earlier view, between start and end.
func (h *History) wasCutOff(asn uint32, start, end time.Time) bool {
	return slices.ContainsFunc(h.signers[asn], func(name string) bool { return h.hadViewOutage(name, start, end) })
}

func (h *History) hadViewOutage(router string, start, end time.Time) bool {
	activity := h.activities[router]
	// A router that has a view again stays silent until its report reaches the repository.
	return activity != nil && activity.ViewOutages.overlapsPeriod(start.Add(-h.cycle/2), end)
}

// ListRollovers returns the finished rollovers, other than deliveries of a first key.
func (h *History) ListRollovers() []api.Rollover { return h.rollovers }

// IsLabDown reports whether a host was stopped or had not yet converged at the given time.
func (h *History) IsLabDown(at time.Time) bool { return h.labDown.containsTime(at) }

// CountKeys returns how many router keys the CAs have created.
func (h *History) CountKeys() int { return len(h.keys) }
