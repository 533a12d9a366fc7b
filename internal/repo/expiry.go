package repo

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// alarmManifestExpiring (warning or critical) means that the named networks' CAs (AS0 is the trust anchor) have missed two reissues, so
	// four days remain. It is critical in the last day. Action: Have them start a CA.
	alarmManifestExpiring = "member_manifest_expiring"
	maxNamedMemberCount   = 8
)

// manifestExpiry describes the manifest of one publication point as of lastSerial.
type manifestExpiry struct {
	lastSerial uint64
	expiresAt  time.Time
	// reissueInterval is a seventh of the manifest's lifetime.
	reissueInterval time.Duration
}

// expiryMonitor, keyed by ASN, finds CAs that have stopped reissuing their manifests. Such a CA is
// usually down, so it cannot raise the alarm itself.
type expiryMonitor map[uint32]manifestExpiry

func readManifestExpiry(owner *publisher, now time.Time) manifestExpiry {
	expiry := manifestExpiry{lastSerial: owner.LastSerial}
	for uri, content := range owner.Objects {
		if path.Ext(uri) != rpki.ManifestExtension {
			continue
		}
		if manifest, err := rpki.ParseManifest(content); err == nil {
			expiry.expiresAt = manifest.Validity.NotAfter
			expiry.reissueInterval = manifest.EstimateReissueInterval(now)
		}
	}
	return expiry
}

func (m expiryMonitor) readExpiry(asn uint32, owner *publisher, now time.Time) manifestExpiry {
	if expiry, isKnown := m[asn]; !isKnown || expiry.lastSerial != owner.LastSerial {
		m[asn] = readManifestExpiry(owner, now)
	}
	return m[asn]
}

// updateAlarm warns once a CA has missed two reissues. The alarm is critical in the last interval.
func (m expiryMonitor) updateAlarm(alarms *daemon.Alarms, current *state, now time.Time) {
	var expiring []string
	severity := daemon.SeverityWarning
	for _, asn := range slices.Sorted(maps.Keys(current.Publishers)) {
		owner := current.Publishers[asn]
		expiry := m.readExpiry(asn, owner, now)
		remaining := expiry.expiresAt.Sub(now)
		if owner.Membership == membershipRevoked || expiry.expiresAt.IsZero() || remaining > max(0, 4*expiry.reissueInterval) {
			continue
		}
		expiring = append(expiring, fmt.Sprintf("AS%d at %s", asn, expiry.expiresAt.UTC().Format(time.RFC3339)))
		if remaining <= max(0, expiry.reissueInterval) {
			severity = daemon.SeverityCritical
		}
	}
	alarms.Set(len(expiring) > 0, alarmManifestExpiring, severity, fmt.Sprintf(
		"the CAs of %d networks have stopped publishing, and their router keys expire with their manifests: %s",
		len(expiring), strings.Join(expiring[:min(len(expiring), maxNamedMemberCount)], ", ")))
}
