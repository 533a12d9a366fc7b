package hosting

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
)

// Alarm codes.
const (
	// alarmMemberFailed (critical) means that a hosted CA cannot start. The process retries every 10 seconds. Action: Restore the file that
	// the text names.
	alarmMemberFailed = "hosted_ca_failed"
	// alarmPeerOutdated (warning) means that another hosting process has not confirmed for a cycle that it has every member's keys. Action:
	// Start it, or repair the connection.
	alarmPeerOutdated = "hosted_peer_outdated"
)

func (h *host) describeTenants() []api.HostedMember {
	members := []api.HostedMember{}
	for _, t := range h.listTenants() {
		members = append(members, t.describe())
	}
	return members
}

// isReady reports whether a standby reaches the repository, or the active process has started every CA. One that is slow or has
// failed does not count, since it affects no other.
func (h *host) isReady() bool {
	current := h.term.Load()
	if current.isStandby {
		return h.isStandbyReady()
	}
	isWaiting := func(member api.HostedMember) bool { return member.State == api.HostedStopped }
	return current.isGranted() && len(h.startSlots) == 0 && !slices.ContainsFunc(h.describeTenants(), isWaiting)
}

func (h *host) isStandbyReady() bool {
	status := h.lease.GetStatus()
	return status.Holder != "" && status.Error == ""
}

// tenantCollector exports counts, because a sample for each member would make a scrape too large.
type tenantCollector struct {
	host           *host
	states, alarms *prometheus.Desc
}

func (h *host) registerMetrics() {
	h.Daemon.SetReadyFunc(h.isReady)
	h.Daemon.AddGauge("pathseal_hosted_lease_held", "1 if this is the active hosting process.",
		func() float64 { return ca.ConvertBool(h.term.Load().isGranted()) })
	h.Daemon.Registry.MustRegister(tenantCollector{
		host:   h,
		states: prometheus.NewDesc("pathseal_hosted_members", "Hosted members by the state of their CA.", []string{"state"}, nil),
		alarms: prometheus.NewDesc("pathseal_hosted_member_alarms", "Hosted CAs that have raised an alarm.", []string{"code"}, nil),
	})
}

// Describe implements prometheus.Collector.
func (c tenantCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.states
	descriptions <- c.alarms
}

// Collect implements prometheus.Collector.
func (c tenantCollector) Collect(metrics chan<- prometheus.Metric) {
	stateCounts, alarmCounts := map[string]float64{}, map[string]float64{}
	for _, member := range c.host.describeTenants() {
		stateCounts[member.State]++
		for _, code := range member.Alarms {
			alarmCounts[code]++
		}
	}
	for description, counts := range map[*prometheus.Desc]map[string]float64{c.states: stateCounts, c.alarms: alarmCounts} {
		for label, count := range counts {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, count, label)
		}
	}
}
