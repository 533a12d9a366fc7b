package ca

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/daemon"
)

// Alarm codes.
const (
	// alarmClockAhead (critical) means that the CA's clock is over 45 minutes ahead of the repository's, so it publishes nothing. Action:
	// Correct the clock.
	alarmClockAhead = "ca_clock_ahead"
	// alarmManifestExpiring (critical) means that two daily reissues were missed. The network's keys leave every view in less than four days.
	// Action: Fix the cause of `publication_failed`.
	alarmManifestExpiring = "manifest_expiring"
	// alarmCertificateExpiring (critical) means that the CA's certificate expires within 60 days, because its renewal has failed. Action:
	// Have the federation run `federation renew`.
	alarmCertificateExpiring = "ca_certificate_expiring"
	// AlarmRepositoryUnreachable (warning) means that the CA reaches no quorum of replicas, so rollovers wait. Action: Run `repo status`.
	AlarmRepositoryUnreachable = "repository_unreachable"
	// alarmPublicationStateNotSaved (critical) means that the state of the publication cannot be written. Action: Free space, or repair the
	// disk.
	alarmPublicationStateNotSaved = "publication_state_not_saved"
)

// ComputeAlarmMargin returns how long before the expiry of a CA certificate its alarm is raised: 60 days, or a sixth of a short lifetime.
func ComputeAlarmMargin(notBefore, notAfter time.Time) time.Duration {
	backdating := notBefore.Sub(publisher.ComputeValidity(notBefore, 0).NotBefore)
	return min((notAfter.Sub(notBefore)-backdating)/6, 60*day)
}

func (n *Node) registerMetrics() {
	n.Daemon.AddGauge("pathseal_ca_manifest_expiry_timestamp_seconds", "When the published manifest expires, or 0 if unknown.",
		func() float64 { return float64(n.getManifestExpiry()) })
	n.Daemon.AddGauge("pathseal_ca_certificate_expiry_timestamp_seconds", "When the CA's own certificate expires.",
		func() float64 { return float64(n.GetIssuer().Certificate.NotAfter.Unix()) })
	n.Daemon.AddCounter("pathseal_ca_publications_total", "Publications that the repository acknowledged.",
		func() float64 { return float64(n.Publisher.GetStatus().PublicationCount) })
}

// getManifestExpiry returns Unix seconds, or 0 if the expiry is unknown.
func (n *Node) getManifestExpiry() int64 {
	return max(0, n.Publisher.GetStatus().ManifestExpiresAt.Unix())
}

// watchExpiry raises the expiry alarms. The manifest's is raised once two reissues have been missed.
func (n *Node) watchExpiry(ctx context.Context) error {
	reissueInterval := n.Settings.ManifestLifetime.Duration() / 7
	ticker := time.NewTicker(min(reissueInterval/2, n.Settings.Cycle.Duration()/2, 10*time.Second))
	defer ticker.Stop()
	for {
		SetErrorAlarm(n.Daemon.Alarms, alarmClockAhead, daemon.SeverityCritical, n.Publisher.CheckClock())
		n.Daemon.Alarms.CheckClock(n.Repository.EstimateTime())
		n.setExpiryAlarm(alarmManifestExpiring, "the published manifest", n.getManifestExpiry(), 4*reissueInterval)
		own := n.GetIssuer().Certificate
		n.setExpiryAlarm(alarmCertificateExpiring, "the CA certificate", own.NotAfter.Unix(), ComputeAlarmMargin(own.NotBefore, own.NotAfter))
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *Node) setExpiryAlarm(code, subject string, unixSeconds int64, margin time.Duration) {
	expiresAt := time.Unix(unixSeconds, 0).UTC()
	n.Daemon.Alarms.Set(unixSeconds != 0 && time.Until(expiresAt) < margin, code, daemon.SeverityCritical,
		fmt.Sprintf("%s expires at %s, and everything that this CA issued with it", subject, expiresAt.Format(time.RFC3339)))
}

// ConvertBool returns the value of a gauge for value.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
