package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

const (
	// LedgerTimeout limits FetchLedgerReport.
	LedgerTimeout = 5 * time.Second
	// phaseRequested is the phase of an emergency that only the ledger reports.
	phaseRequested      = "requested"
	maxNamedRouterCount = 8
)

// LedgerReport is what the ledger says about the present. It covers the members whose CAs are down or not listed.
type LedgerReport struct {
	// Error is why the other fields are empty. NotListed means that no listed daemon leads to the repository.
	Error     string `json:"error,omitempty"`
	NotListed bool   `json:"not_listed,omitempty"`
	// Keys has one element per enrolled router. Its limit is the federation's.
	Keys []KeyStatus `json:"keys,omitempty"`
	// Orders has those orders of "rollover status --all" in which a member is not done.
	Orders []api.OrderProgress `json:"-"`
	// Time is the repository's clock at the read.
	Time time.Time `json:"-"`
	// RevocationTimes and FinishedEmergencies, which is by member, cover the last key lifetime.
	RevocationTimes     map[model.SKI]time.Time   `json:"-"`
	FinishedEmergencies map[uint32][]api.Rollover `json:"-"`
	// LatestCompromiseAt is the time of the latest revocation of a compromised key or of a member.
	LatestCompromiseAt time.Time `json:"-"`
	// CompromisedKeys covers the last key lifetime too, the latest revocation first.
	CompromisedKeys []ledger.Key `json:"-"`
}

// KeyStatus is the key state of one router.
type KeyStatus struct {
	api.RolloverStatus
	// Member is the network whose CA manages the router.
	Member uint32 `json:"member"`
}

// FetchLedgerReport reads the ledger from any replica.
func FetchLedgerReport(ctx context.Context, daemons *fleet.Fleet) LedgerReport {
	ctx, cancel := context.WithTimeout(ctx, LedgerTimeout)
	defer cancel()
	summary, err := daemons.FetchLedgerSummary(ctx, time.Now().Add(-ledger.MaxKeyLifetime))
	if err != nil {
		return LedgerReport{Error: err.Error(), NotListed: errors.Is(err, fleet.ErrNoRepository)}
	}
	report := NewLedgerReport(summary)
	isUnfinished := func(emergency ledger.Emergency) bool { return emergency.IsOrdered() && !emergency.Finish.IsSet() }
	if len(summary.PendingOrders) > 0 || slices.ContainsFunc(summary.Emergencies, isUnfinished) {
		report.Orders, err = fetchUnfinishedOrders(ctx, daemons.FetchOrderProgress, summary.PendingOrders)
		if err != nil {
			return LedgerReport{Error: err.Error()}
		}
	}
	return report
}

// fetchUnfinishedOrders asks by ID for each of pending that the first response lacks. A leader on v0.4.0 lists no earlier order.
func fetchUnfinishedOrders(
	ctx context.Context, fetchProgress func(context.Context, string) (api.OrderProgress, error), pending []ledger.PendingOrder,
) ([]api.OrderProgress, error) {
	latest, err := fetchProgress(ctx, "")
	if err != nil {
		return nil, err
	}
	orders := listUnfinishedOrders(latest)
	for _, order := range pending {
		if slices.ContainsFunc(orders, func(listed api.OrderProgress) bool { return listed.ID == order.ID }) {
			continue
		}
		progress, err := fetchProgress(ctx, order.ID)
		if err != nil {
			return nil, err
		}
		orders = append(orders, listUnfinishedOrders(progress)...)
	}
	return orders, nil
}

func listUnfinishedOrders(latest api.OrderProgress) []api.OrderProgress {
	earlier := latest.EarlierUnfinished
	if latest.AreMembersDone() {
		return earlier
	}
	latest.EarlierUnfinished = nil
	return append([]api.OrderProgress{latest}, earlier...)
}

// NewLedgerReport converts summary.
func NewLedgerReport(summary ledger.Summary) LedgerReport {
	report := LedgerReport{
		Time: summary.Time, RevocationTimes: map[model.SKI]time.Time{}, FinishedEmergencies: map[uint32][]api.Rollover{},
	}
	members := map[uint32]ledger.Member{}
	for _, member := range summary.Members {
		members[member.ASN] = member
		for _, revocation := range member.Revocations {
			report.LatestCompromiseAt = clock.SelectLater(report.LatestCompromiseAt, revocation.At)
		}
	}
	keys := map[model.KeyID]ledger.Key{}
	for _, key := range summary.Keys {
		keys[model.KeyID{ASN: key.Member, SKI: key.SKI}] = key
	}
	type routerID struct {
		member uint32
		name   string
	}
	oldestEmergencies := map[routerID]*api.Rollover{}
	for _, emergency := range summary.Emergencies {
		rollover := convertEmergency(emergency, keys[model.KeyID{ASN: emergency.Member, SKI: emergency.SKI}])
		id := routerID{emergency.Member, emergency.Router}
		if rollover.IsFinished() {
			report.FinishedEmergencies[id.member] = append(report.FinishedEmergencies[id.member], rollover)
		} else if members[id.member].Certification.Position < emergency.Request.Position {
			oldestEmergencies[id] = cmp.Or(oldestEmergencies[id], &rollover)
		}
	}
	for _, key := range summary.Keys {
		// Anyone can certify and then revoke another member's public key, which does not affect its owner.
		if key.IsRevoked() && !key.ActivatedAt.IsZero() {
			report.RevocationTimes[key.SKI] = key.Revocation.At
		}
		if key.Cause == ledger.CauseEmergency || key.Cause == ledger.CauseFederation {
			report.LatestCompromiseAt = clock.SelectLater(report.LatestCompromiseAt, key.Revocation.At)
		}
		if key.IsRevoked() && key.Cause != ledger.CauseScheduled {
			report.CompromisedKeys = append(report.CompromisedKeys, key)
		}
	}
	slices.SortFunc(report.CompromisedKeys, func(left, right ledger.Key) int { return right.Revocation.At.Compare(left.Revocation.At) })
	for _, router := range summary.Routers {
		if router.Decommission.IsSet() || !members[router.Member].IsCertified() {
			continue
		}
		key := keys[model.KeyID{ASN: router.Member, SKI: router.ActiveSKI}]
		status := api.RolloverStatus{
			ASN: cmp.Or(key.ASN, router.Member), Router: router.Name, Current: oldestEmergencies[routerID{router.Member, router.Name}],
			Frozen: members[router.Member].Freeze.IsSet(), Quarantined: router.Quarantine.IsSet(),
		}
		if key.IsInViews() {
			status.ActiveSKI = key.SKI
			status.ActivatedAt = key.ActivatedAt
			status.OverdueAt = key.ActivatedAt.Add(ledger.MaxKeyLifetime)
			status.Overdue = summary.Time.After(status.OverdueAt)
		}
		if slices.ContainsFunc(report.FinishedEmergencies[router.Member], func(rollover api.Rollover) bool {
			return rollover.SignerNotStopped && rollover.OldSKI == router.ActiveSKI
		}) {
			status.RevokedSigningSKI = router.ActiveSKI
		}
		report.Keys = append(report.Keys, KeyStatus{status, router.Member})
	}
	return report
}

func convertEmergency(emergency ledger.Emergency, oldKey ledger.Key) api.Rollover {
	rollover := api.Rollover{
		ID: emergency.ID, Router: emergency.Router, Emergency: true, Durable: true, Actor: emergency.Request.Actor,
		Phase: phaseRequested, OldSKI: emergency.SKI, StartedAt: emergency.GetStart(), RevocationAcknowledgedAt: oldKey.Revocation.At,
	}
	if emergency.Finish.IsSet() {
		rollover.Phase = api.PhaseDone
		rollover.SignerNotStopped = emergency.Finish.Reason == ledger.ReasonSignerNotStopped
		rollover.TotalSeconds = emergency.Finish.At.Sub(rollover.StartedAt).Seconds()
	}
	return rollover
}

// listAlarms returns the federation's alarms about keys, for an operator who reads no replica's health.
func (r LedgerReport) listAlarms(reports []Report) (alarms []daemon.Alarm) {
	if r.Error != "" && !r.NotListed {
		return []daemon.Alarm{{Code: alarmLedgerUnavailable, Severity: daemon.SeverityWarning, Text: r.Error}}
	}
	if index := slices.IndexFunc(r.Orders, func(order api.OrderProgress) bool { return order.RemainingKeyCount > 0 }); index >= 0 {
		order := &r.Orders[index]
		alarms = append(alarms, daemon.Alarm{Code: alarmLedgerOrder, Severity: daemon.SeverityCritical, Text: fmt.Sprintf(
			"a federation-wide emergency has %s left until %s, and %s must act by hand; see 'pathseal rollover status --all'",
			formatCount(order.RemainingKeyCount, "key"), order.Deadline.Format(time.RFC3339),
			formatCount(len(order.ListManualMembers()), "member"))})
	}
	addAlarm := func(code string, severity daemon.Severity, text string, isRaised func(KeyStatus) bool) {
		var names []string
		for _, key := range r.Keys {
			if isRaised(key) {
				names = append(names, fmt.Sprintf("AS%d router %s", key.Member, key.Router))
			}
		}
		if len(names) > 0 {
			text = fmt.Sprintf("%s (%d): %s", text, len(names), strings.Join(names[:min(len(names), maxNamedRouterCount)], ", "))
			alarms = append(alarms, daemon.Alarm{Code: code, Severity: severity, Text: text})
		}
	}
	addAlarm("ledger_key_overdue", daemon.SeverityCritical, "keys in use for more than 30 days",
		func(key KeyStatus) bool { return key.Overdue })
	addAlarm("ledger_key_due", daemon.SeverityWarning, "keys that reach the limit of 30 days within two days",
		func(key KeyStatus) bool {
			return !key.Overdue && !key.ActiveSKI.IsZero() && r.Time.Sub(key.ActivatedAt) > ledger.KeyWarningAge
		})
	addAlarm("ledger_emergency", daemon.SeverityCritical, "emergencies in progress for more than an hour",
		func(key KeyStatus) bool {
			return key.Current != nil && r.Time.Sub(key.Current.StartedAt) > ledger.MaxEmergencyDuration
		})
	addAlarm("ledger_emergency", daemon.SeverityWarning, "emergencies in progress, which must finish within an hour",
		func(key KeyStatus) bool { return key.Current != nil })
	// Only its CA learns that such a router has since stopped, and raises revoked_key_in_use until then.
	addAlarm(alarmLedgerSignerNotStopped, daemon.SeverityWarning, "routers that were not told to stop signing, and have had no key since",
		func(key KeyStatus) bool {
			return !key.RevokedSigningSKI.IsZero() && !slices.ContainsFunc(reports, func(report Report) bool {
				return report.Ready && report.Role == identity.RoleCA && report.ASN == key.Member
			})
		})
	addAlarm("ledger_schedule_frozen", daemon.SeverityWarning, "routers whose member has frozen its rollover schedule",
		func(key KeyStatus) bool { return key.Frozen })
	return alarms
}
