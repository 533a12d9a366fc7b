package ca

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// Alarm codes. docs/ca.md explains each.
const (
	alarmManifestExpiring         = "manifest_expiring"
	alarmCertificateExpiring      = "ca_certificate_expiring"
	alarmMemberExpiring           = "member_certificate_expiring"
	alarmMembersUnreadable        = "members_unreadable"
	alarmRepositoryUnreachable    = "repository_unreachable"
	alarmKeyNotIssued             = "key_not_issued"
	alarmRouterStateNotSaved      = "router_state_not_saved"
	alarmPublicationStateNotSaved = "publication_state_not_saved"
	alarmEventLogFailed           = "event_log_failed"
)

// certificateAlarmMargin is how long before a CA certificate's expiry its alarm is raised.
const certificateAlarmMargin = 60 * day

func (n *node) registerMetrics() {
	n.daemon.AddGauge("pathseal_ca_manifest_expiry_timestamp_seconds", "When the published manifest expires, or 0 if unknown.",
		func() float64 { return float64(n.getManifestExpiry()) })
	n.daemon.AddGauge("pathseal_ca_certificate_expiry_timestamp_seconds", "When the CA's own certificate expires.",
		func() float64 { return float64(n.getIssuer().Certificate.NotAfter.Unix()) })
	n.daemon.AddCounter("pathseal_ca_publications_total", "Publications that the repository acknowledged.",
		func() float64 { return float64(n.publisher.GetStatus().PublicationCount) })
}

// getManifestExpiry returns Unix seconds, or 0 if the expiry is unknown.
func (n *node) getManifestExpiry() int64 {
	return max(0, n.publisher.GetStatus().ManifestExpiresAt.Unix())
}

// watchExpiry raises the expiry alarms. The manifest's is raised once two reissues have been missed.
func (n *node) watchExpiry(ctx context.Context) error {
	reissueInterval := n.settings.ManifestLifetime.Duration() / 7
	ticker := time.NewTicker(min(reissueInterval/2, time.Minute))
	defer ticker.Stop()
	for {
		n.setExpiryAlarm(alarmManifestExpiring, "the published manifest", n.getManifestExpiry(), 4*reissueInterval)
		n.setExpiryAlarm(alarmCertificateExpiring, "the CA certificate", n.getIssuer().Certificate.NotAfter.Unix(), certificateAlarmMargin)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) setExpiryAlarm(code, subject string, unixSeconds int64, margin time.Duration) {
	expiresAt := time.Unix(unixSeconds, 0).UTC()
	n.daemon.Alarms.Set(unixSeconds != 0 && time.Until(expiresAt) < margin, code, daemon.SeverityCritical,
		fmt.Sprintf("%s expires at %s, and everything that this CA issued with it", subject, expiresAt.Format(time.RFC3339)))
}

// routerCollector exports gauges with one sample per router.
type routerCollector struct {
	member *member
	gauges map[*prometheus.Desc]func(api.RolloverStatus) float64
}

func (m *member) registerRouterMetrics() {
	describeGauge := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("pathseal_ca_"+name, help, []string{"router"}, nil)
	}
	m.eventCounter = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "pathseal_ca_events_total", Help: "Key events by type."}, []string{"type"})
	m.daemon.Registry.MustRegister(m.eventCounter, &routerCollector{m, map[*prometheus.Desc]func(api.RolloverStatus) float64{
		describeGauge("key_age_seconds", "Time since the router switched to its key, or 0 without one."): func(status api.RolloverStatus) float64 {
			return convertBool(!status.ActivatedAt.IsZero()) * time.Since(status.ActivatedAt).Seconds()
		},
		describeGauge("key_overdue", "1 if the router's key is older than key_lifetime."): func(status api.RolloverStatus) float64 {
			return convertBool(status.Overdue)
		},
		describeGauge("standby_staged", "1 if the router's standby key has passed the stage gate."): func(status api.RolloverStatus) float64 {
			return convertBool(status.StandbyStaged)
		},
		describeGauge("rollover_in_progress", "1 if the router has an unfinished rollover."): func(status api.RolloverStatus) float64 {
			return convertBool(status.Current != nil)
		},
		describeGauge("gate_holdouts", "Routers that hold the gate of the router's current rollover."): func(status api.RolloverStatus) float64 {
			if status.Current == nil {
				return 0
			}
			return float64(status.Current.HoldoutCount)
		},
	}})
	m.daemon.AddGauge("pathseal_ca_schedule_frozen", "1 if the rollover schedule is frozen.",
		func() float64 { return convertBool(readLocked(m, m.isFrozen)) })
}

// Describe implements prometheus.Collector.
func (c *routerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for description := range c.gauges {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *routerCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, status := range readLocked(c.member, c.member.listStatuses) {
		for description, getValue := range c.gauges {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, getValue(status), status.Router)
		}
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
