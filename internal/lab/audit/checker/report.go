// Package checker owns the verdict on promises P1 to P5. It reads no file, socket
// or clock, and shares no validation code with the router.
//
// The lab's record of its inputs and the CAs' events form a History. An audit then
// reads each router's log twice. A Scanner reduces the log to the router's
// best-route changes, and a Tracer keeps those that lead back to an input. Then
// a RouterChecker checks every record against the History and its peers' changes,
// and a TableChecker checks the table dump. docs/audit.md states the rules.
package checker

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

// Exemption counts the transitions that one Reason explains.
type Exemption struct {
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
	Exemptions   [ReasonCount]Exemption
	// ExemptedTransitionCount leaves out the Exemptions that concern table dumps and P4.
	ExemptedTransitionCount int
	// LossSeconds holds, by cause, the router-prefix-seconds without a route.
	LossSeconds [ReasonCount]float64
	Forgeries   []ForgeryResult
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
	for reason, exemption := range other.Exemptions {
		f.Exemptions[reason].Count += exemption.Count
		f.Exemptions[reason].LostPrefixCount += exemption.LostPrefixCount
		f.LossSeconds[reason] += other.LossSeconds[reason]
	}
	f.ExemptedTransitionCount += other.ExemptedTransitionCount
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

// addViolation counts violation and, if it is among the first, keeps it with the formatted cause.
func (f *Findings) addViolation(violation Violation, format string, arguments ...any) {
	counts := &f.Counts[violation.Promise]
	counts.Violations++
	if counts.Violations <= MaxExampleCount {
		violation.Cause = fmt.Sprintf(format, arguments...)
		f.Violations = append(f.Violations, violation)
	}
}

func (f *Findings) addWarning(warning Violation, format string, arguments ...any) {
	f.WarningCount++
	if f.WarningCount <= MaxExampleCount {
		warning.Cause = fmt.Sprintf(format, arguments...)
		f.Warnings = append(f.Warnings, warning)
	}
}
