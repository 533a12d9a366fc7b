package repo

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
)

// The federation's alarms, which every replica raises.
const (
	// alarmKeyDue (warning) means that a key has been in use for 28 days, so its CA's schedule has missed it. Action: Contact the member.
	alarmKeyDue = "ledger_key_due"
	// alarmKeyOverdue (critical) means that a key has been in use for more than 30 days. Action: Contact the member.
	alarmKeyOverdue = "ledger_key_overdue"
	// alarmEmergency (warning or critical) means that an emergency is in progress. It is critical an hour after `--suspected-at`, or else
	// after its start. Action: If it stalls, run `key revoke --as-federation`.
	alarmEmergency = "ledger_emergency"
	// alarmScheduleFrozen (warning) means that a member has frozen its schedule. Action: Have it resumed before a key is overdue.
	alarmScheduleFrozen = "ledger_schedule_frozen"
	// alarmRevocationUnpublished (warning) means that a key was revoked a cycle ago, but its CA still publishes the certificate, so standard
	// validators accept it. Action: Have the CA started. Give validators the SLURM file.
	alarmRevocationUnpublished = "ledger_revocation_unpublished"
	// alarmQuota (warning) means that a member has used nine tenths of its ledger quota, above which it gets no new key. Action: Find out why
	// it rolls so often.
	alarmQuota = "ledger_quota"
)

// setListAlarm raises the alarm code if there are subjects, and names the first few.
func setListAlarm(alarms *daemon.Alarms, code string, severity daemon.Severity, text string, subjects []string) {
	alarms.Set(len(subjects) > 0, code, severity,
		fmt.Sprintf("%s (%d): %s", text, len(subjects), strings.Join(subjects[:min(len(subjects), maxNamedMemberCount)], ", ")))
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

func formatRouter(member uint32, name string) string {
	return fmt.Sprintf("AS%d router %s", member, cmp.Or(name, "without a name"))
}

// listOpenEmergencies omits the emergencies that ended with their member's enrolment.
func listOpenEmergencies(state *ledger.State) []ledger.Emergency {
	return state.ListEmergencies(func(emergency ledger.Emergency) bool {
		if emergency.Finish.IsSet() {
			return false
		}
		member := state.GetMember(emergency.Member)
		return member.IsCertified() && member.Certification.Position < emergency.Request.Position
	})
}

func updateLedgerAlarms(alarms *daemon.Alarms, state *ledger.State, cycle model.Cycle, now time.Time) {
	updateKeyAlarms(alarms, state, cycle, now)

	var emergencies []string
	severity := daemon.SeverityWarning
	for _, emergency := range listOpenEmergencies(state) {
		emergencies = append(emergencies, formatRouter(emergency.Member, emergency.Router)+" since "+formatTime(emergency.GetStart()))
		if now.Sub(emergency.GetStart()) > ledger.MaxEmergencyDuration {
			severity = daemon.SeverityCritical
		}
	}
	setListAlarm(alarms, alarmEmergency, severity, "emergencies in progress, which must finish within an hour", emergencies)

	var frozen, exhausted []string
	for _, member := range state.ListMembers() {
		if member.IsCertified() && member.Freeze.IsSet() {
			frozen = append(frozen, fmt.Sprintf("AS%d since %s", member.ASN, formatTime(member.Freeze.At)))
		}
		if member.IsCertified() && member.EntryCount >= member.ComputeQuota(now)/10*9 {
			exhausted = append(exhausted, fmt.Sprintf("AS%d has %d entries", member.ASN, member.EntryCount))
		}
	}
	setListAlarm(alarms, alarmScheduleFrozen, daemon.SeverityWarning, "members that have frozen their rollover schedule", frozen)
	setListAlarm(alarms, alarmQuota, daemon.SeverityWarning, "members near their ledger quota, beyond which they get no new key", exhausted)
}

func updateKeyAlarms(alarms *daemon.Alarms, state *ledger.State, cycle model.Cycle, now time.Time) {
	var due, overdue, unpublished []string
	for _, use := range state.ListKeyUses(now) {
		subject := formatRouter(use.Key.Member, use.Key.Router) + " since " + formatTime(use.Since)
		if age := now.Sub(use.Since); age > ledger.MaxKeyLifetime {
			overdue = append(overdue, subject)
		} else if age > ledger.KeyWarningAge {
			due = append(due, subject)
		}
	}
	for _, key := range state.ListUnarchivedKeys(func(key *ledger.Key) bool {
		return key.IsRevoked() && key.IsPublished() && key.ExpiresAt.After(now) && now.Sub(key.Revocation.At) > time.Duration(cycle)
	}) {
		unpublished = append(unpublished, fmt.Sprintf("key %s of %s", key.SKI, formatRouter(key.Member, key.Router)))
	}
	setListAlarm(alarms, alarmKeyDue, daemon.SeverityWarning, "keys that reach the limit of 30 days within two days", due)
	setListAlarm(alarms, alarmKeyOverdue, daemon.SeverityCritical, "keys in use for more than 30 days", overdue)
	setListAlarm(alarms, alarmRevocationUnpublished, daemon.SeverityWarning, "revoked keys whose CA still publishes them", unpublished)
}

// ledgerCollector exports the ledger of a replica's applied state.
type ledgerCollector struct{ replica *replica }

var (
	positionMetric    = newLedgerMetric("position", "Position of the ledger.")
	entriesMetric     = newLedgerMetric("entries", "Entries in the ledger.")
	emergenciesMetric = newLedgerMetric("emergencies_total", "Emergency rollovers and key revocations that members have requested.")
	revocationsMetric = newLedgerMetric("federation_revocations_total", "Router keys and members that the federation has revoked.")

	keyAgeMetric       = newLedgerMetric("key_age_seconds", "Time in use of the member's oldest key in use.", "member")
	emergencyAgeMetric = newLedgerMetric("emergency_age_seconds", "Duration of the member's oldest emergency in progress.", "member")
	frozenMetric       = newLedgerMetric("schedule_frozen", "1 if the member has frozen its schedule.", "member")
	quarantinedMetric  = newLedgerMetric("quarantined_routers", "Quarantined routers of the member.", "member")
)

func newLedgerMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("pathseal_ledger_"+name, help, labels, nil)
}

// Describe implements prometheus.Collector.
func (c ledgerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		positionMetric, entriesMetric, emergenciesMetric, revocationsMetric, keyAgeMetric, emergencyAgeMetric, frozenMetric,
		quarantinedMetric,
	} {
		descriptions <- description
	}
}

// countEmergencies counts the emergency rollovers, and the keys that their members revoked as compromised outside one.
func countEmergencies(state *ledger.State) int {
	emergencies := state.ListEmergencies(func(emergency ledger.Emergency) bool { return !emergency.Imported })
	return len(emergencies) + len(state.ListUnarchivedKeys(func(key *ledger.Key) bool {
		isWitnessed := key.Cause == ledger.CauseEmergency && state.IsRevocationWitnessed(key)
		return isWitnessed && !slices.ContainsFunc(emergencies, func(emergency ledger.Emergency) bool {
			return emergency.Member == key.Member && emergency.Router == key.Router && emergency.Request.Position < key.Revocation.Position &&
				(!emergency.Finish.IsSet() || key.Revocation.Position < emergency.Finish.Position)
		})
	}))
}

// Collect implements prometheus.Collector.
func (c ledgerCollector) Collect(metrics chan<- prometheus.Metric) {
	state := &c.replica.view.Load().state.Ledger
	now := c.replica.clock.GetTime()
	revocationCount := len(state.GetNotices().Revoked)
	for _, member := range state.ListMembers() {
		revocationCount += len(member.Revocations) - len(member.RepeatedRevocationPositions)
	}
	metrics <- prometheus.MustNewConstMetric(positionMetric, prometheus.GaugeValue, float64(state.GetPosition()))
	metrics <- prometheus.MustNewConstMetric(entriesMetric, prometheus.GaugeValue, float64(state.CountEntries()))
	metrics <- prometheus.MustNewConstMetric(emergenciesMetric, prometheus.CounterValue, float64(countEmergencies(state)))
	metrics <- prometheus.MustNewConstMetric(revocationsMetric, prometheus.CounterValue, float64(revocationCount))

	values := map[*prometheus.Desc]map[uint32]float64{keyAgeMetric: {}, emergencyAgeMetric: {}, frozenMetric: {}, quarantinedMetric: {}}
	raiseAge := func(description *prometheus.Desc, member uint32, since time.Time) {
		values[description][member] = max(values[description][member], now.Sub(since).Seconds())
	}
	for _, use := range state.ListKeyUses(now) {
		raiseAge(keyAgeMetric, use.Key.Member, use.Since)
	}
	for _, emergency := range listOpenEmergencies(state) {
		raiseAge(emergencyAgeMetric, emergency.Member, emergency.GetStart())
	}
	for _, router := range state.ListRouters(0) {
		if router.Quarantine.IsSet() && !router.Decommission.IsSet() {
			values[quarantinedMetric][router.Member]++
		}
	}
	for _, member := range state.ListMembers() {
		if !member.IsCertified() {
			continue
		}
		if member.Freeze.IsSet() {
			values[frozenMetric][member.ASN] = 1
		}
		for description, byMember := range values {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, byMember[member.ASN],
				strconv.FormatUint(uint64(member.ASN), 10))
		}
	}
}
