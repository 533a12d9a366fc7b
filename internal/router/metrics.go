package router

import (
	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
)

// metricSink emits constant metrics whose labels are given as name, value pairs.
type metricSink chan<- prometheus.Metric

func (s metricSink) emitMetric(valueType prometheus.ValueType, name, help string, value float64, labels ...string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("pathseal_router_"+name, help, nil, constantLabels), valueType, value)
}

func (s metricSink) emitGauge(name, help string, value int, labels ...string) {
	s.emitMetric(prometheus.GaugeValue, name, help, float64(value), labels...)
}

func (s metricSink) emitFlag(name, help string, enabled bool, labels ...string) {
	s.emitGauge(name, help, map[bool]int{true: 1}[enabled], labels...)
}

func (s metricSink) emitCounter(name, help string, value uint64, labels ...string) {
	s.emitMetric(prometheus.CounterValue, name+"_total", help, float64(value), labels...)
}

// collector describes no metrics in advance, because the set of peers can change.
type collector struct{ *router }

func (r *router) registerMetrics() { r.daemon.Registry.MustRegister(collector{r}) }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sink := metricSink(metrics)
	status := c.getStatus()
	best := status.Routes.Best
	for state, count := range map[string]int{
		"valid": best.Valid, "stale": best.Stale, "retired": best.Retired, "unsigned": best.Unsigned, "local": best.Local,
	} {
		sink.emitGauge("best_routes", "Selected routes by state.", count, "state", state)
	}
	for state, count := range getCountsByState(status.Routes.Received) {
		sink.emitGauge("received_routes", "Routes in Adj-RIB-In by state.", count, "state", state)
	}
	if c.expectsView() {
		sink.emitFlag("view_fresh", "1 while the view is younger than two cycles.", status.View.State == viewFresh)
		sink.emitMetric(prometheus.GaugeValue, "view_age_seconds", "Age of the view.", status.View.AgeSeconds)
		sink.emitGauge("view_keys", "Router keys in the view.", status.View.KeyCount)
		sink.emitGauge("view_aspas", "Networks with an ASPA.", status.View.ASPACount)
	}
	if status.BGPsec {
		sink.emitFlag("signing", "1 while the router has a usable signing key.", !status.SigningSKI.IsZero())
	}
	sink.emitCounter("resigns_received", "UPDATEs that changed only signatures.", status.Counters.ResignsReceived)
	sink.emitCounter("verifications", "Signatures verified.", status.Counters.Verifications)
	sink.emitCounter("signatures", "Signatures made.", status.Counters.Signatures)
	sink.emitCounter("best_changes", "Changes of a selected route, other than re-signs.", status.Counters.BestChanges)
	sink.emitCounter("signature_losses", "Changes of a selected route from a signed to an unsigned one.", status.Counters.SignatureLosses)
	var usage rib.Usage
	c.table.Read(func(tx *rib.ReadTx) { usage = tx.GetStatistics().Usage })
	sink.emitGauge("attribute_sets", "Distinct sets of path attributes.", usage.AttributesCount)
	sink.emitGauge("indexed_keys", "Keys in the index of routes by key.", usage.KeyCount)
	sink.emitGauge("stored_signatures", "Signatures in Adj-RIB-In.", usage.SignatureCount)
	sink.emitGauge("prefix_sets", "Prefix sets of the packed routes in Adj-RIB-In.", usage.SetCount)
	if c.kernel.writer != nil {
		writing := c.kernel.writer.GetStatus()
		sink.emitCounter("kernel_writes", "Kernel routes replaced or removed.", writing.WriteCount)
		sink.emitCounter("kernel_repairs", "Kernel routes written again after a change from outside the router.", writing.RepairCount)
		sink.emitGauge("kernel_queued_prefixes", "Prefixes still to be written to the kernel.", writing.QueuedCount)
		sink.emitGauge("unresolvable_next_hops", "Next hops whose routes are excluded from selection.", len(writing.UnresolvableNextHops))
	}
	for _, peer := range c.listPeers() {
		sink.emitFlag("peer_established", "1 while the session is established.", !peer.EstablishedAt.IsZero(), "peer", peer.Name)
		sink.emitGauge("peer_queued_prefixes", "Prefixes queued for the peer.", peer.QueuedCount, "peer", peer.Name)
		sink.emitCounter("peer_sessions", "Sessions established.", uint64(peer.EstablishedCount), "peer", peer.Name)
		sink.emitCounter("peer_updates_received", "UPDATEs received.", peer.UpdatesReceived, "peer", peer.Name)
		sink.emitCounter("peer_prefixes_sent", "Prefixes announced or withdrawn.", peer.PrefixesSent, "peer", peer.Name)
		sink.emitGauge("peer_advertised_prefixes", "Prefixes to which the peer has been sent a route.", peer.AdvertisedCount, "peer", peer.Name)
		for state, count := range getCountsByState(peer.Received) {
			sink.emitGauge("peer_received_routes", "Routes in the peer's Adj-RIB-In by state.", count, "peer", peer.Name, "state", state)
		}
		if peer.MaxPrefixes > 0 {
			sink.emitGauge("peer_max_prefixes", "The peer's max_prefixes.", int(peer.MaxPrefixes), "peer", peer.Name)
		}
	}
}

func getCountsByState(received api.ReceivedCounts) map[string]int {
	return map[string]int{
		"valid": received.Valid, "stale": received.Stale, "retired": received.Retired, "unsigned": received.Unsigned,
		"pending": received.Pending, "invalid": received.Invalid, "filtered": received.Filtered,
	}
}
