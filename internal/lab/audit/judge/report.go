// Package judge owns the verdict on promises P1 to P5. It reads no file, socket
// or clock, and shares no validation code with the router.
//
// An audit has two passes. A Scanner reduces each router's log to the Activity
// that can explain changes at other routers; with the CAs' events and the
// injected faults this forms a History. Then a RouterJudge checks every record
// of one router against the History, a TableJudge checks its table dump, and
// the resulting Findings are merged. docs/promises.md states the rules.
package judge

import (
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// Promise names one of the five promises.
type Promise uint8

// The promises.
const (
	P1 Promise = iota
	P2
	P3
	P4
	P5
	PromiseCount
)

func (p Promise) String() string { return fmt.Sprintf("P%d", uint8(p)+1) }

// MarshalText implements encoding.TextMarshaler.
func (p Promise) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Promise) UnmarshalText(text []byte) error {
	for *p = range PromiseCount {
		if p.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("promise %.16q is not one of P1 to P5", text)
}

// Reason says why an adverse transition is not a violation.
type Reason string

// The reasons.
const (
	ReasonChurn       Reason = "route_churn"
	ReasonForgery     Reason = "injected_update"
	ReasonEmergency   Reason = "emergency"
	ReasonOverride    Reason = "gate_overridden"
	ReasonCutOff      Reason = "router_cut_off"
	ReasonPredecessor Reason = "predecessor_in_use"
	ReasonFault       Reason = "router_fault"
	ReasonSession     Reason = "session_change"
	ReasonUpgrade     Reason = "bgpsec_upgrade"
	ReasonSigning     Reason = "signing_change"
	ReasonUpstream    Reason = "upstream_rejection"
	ReasonPolicy      Reason = "policy_change"
	ReasonConverging  Reason = "still_converging"
)

// MaxExampleCount is how many violations of each promise, and how many warnings, are kept in full.
const MaxExampleCount = 20

// Violation describes one violation or warning.
type Violation struct {
	Promise Promise `json:"promise"`
	// Router is a router's name, or a replica's node ID.
	Router string       `json:"router"`
	Prefix netip.Prefix `json:"prefix,omitzero"`
	Time   time.Time    `json:"time"`
	Cause  string       `json:"cause"`
}

// CheckCounts counts the checks of one promise and those that failed.
type CheckCounts struct {
	Checked    int `json:"checked"`
	Violations int `json:"violations"`
}

// Excusal counts the transitions that one Reason explains.
type Excusal struct {
	Count int `json:"count"`
	// LostPrefixCount counts those after which a router had no route to the prefix.
	LostPrefixCount int `json:"lost_prefix_count"`
}

// Values of ForgeryResult.Outcome.
const (
	OutcomeRejected = "rejected"
	OutcomeUnsigned = "unsigned"
	OutcomeAccepted = "accepted"
	// OutcomeNoEffect means that the receiver recorded no change to the route.
	OutcomeNoEffect = "no_effect"
)

// ForgeryResult is what a router did with an injected UPDATE.
type ForgeryResult struct {
	ID       string       `json:"id"`
	Receiver string       `json:"receiver"`
	Prefix   netip.Prefix `json:"prefix"`
	Mutation string       `json:"mutation,omitempty"`
	Expected string       `json:"expected"`
	Outcome  string       `json:"outcome"`
}

// Findings is a verdict of bounded size on any part of a lab.
type Findings struct {
	Counts [PromiseCount]CheckCounts
	// Violations holds the earliest MaxExampleCount violations of each promise.
	Violations []Violation
	// Warnings are anomalies that no promise covers.
	Warnings     []Violation
	WarningCount int
	Excused      map[Reason]*Excusal
	Forgeries    []ForgeryResult
	// RecordedSignatureCount counts the signatures that accepted routes were recorded with.
	RecordedSignatureCount int
	VerifiedSignatureCount int
	// CutOffRouteCount counts selected routes that stale routers kept on a revoked
	// key beyond two cycles; LegacyExposedRouteCount counts their exports to legacy peers.
	CutOffRouteCount        int
	LegacyExposedRouteCount int
}

// Merge adds other to f.
func (f *Findings) Merge(other *Findings) {
	for promise, counts := range other.Counts {
		f.Counts[promise].Checked += counts.Checked
		f.Counts[promise].Violations += counts.Violations
	}
	for reason, excusal := range other.Excused {
		f.getExcusal(reason).Count += excusal.Count
		f.getExcusal(reason).LostPrefixCount += excusal.LostPrefixCount
	}
	f.Violations = selectEarliest(append(f.Violations, other.Violations...))
	f.Warnings = selectEarliest(append(f.Warnings, other.Warnings...))
	f.WarningCount += other.WarningCount
	f.Forgeries = append(f.Forgeries, other.Forgeries...)
	f.RecordedSignatureCount += other.RecordedSignatureCount
	f.VerifiedSignatureCount += other.VerifiedSignatureCount
	f.CutOffRouteCount += other.CutOffRouteCount
	f.LegacyExposedRouteCount += other.LegacyExposedRouteCount
}

func selectEarliest(violations []Violation) []Violation {
	slices.SortStableFunc(violations, func(a, b Violation) int { return a.Time.Compare(b.Time) })
	var counts [PromiseCount]int
	return slices.DeleteFunc(violations, func(violation Violation) bool {
		counts[violation.Promise]++
		return counts[violation.Promise] > MaxExampleCount
	})
}

func (f *Findings) getExcusal(reason Reason) *Excusal {
	excusal := f.Excused[reason]
	if excusal == nil {
		if f.Excused == nil {
			f.Excused = map[Reason]*Excusal{}
		}
		excusal = &Excusal{}
		f.Excused[reason] = excusal
	}
	return excusal
}

// addViolation counts violation and, if it is among the first, keeps it with the formatted cause.
func (f *Findings) addViolation(violation Violation, format string, arguments ...any) {
	counts := &f.Counts[violation.Promise]
	if counts.Violations++; counts.Violations <= MaxExampleCount {
		violation.Cause = fmt.Sprintf(format, arguments...)
		f.Violations = append(f.Violations, violation)
	}
}

func (f *Findings) addWarning(warning Violation, format string, arguments ...any) {
	if f.WarningCount++; f.WarningCount <= MaxExampleCount {
		warning.Cause = fmt.Sprintf(format, arguments...)
		f.Warnings = append(f.Warnings, warning)
	}
}
