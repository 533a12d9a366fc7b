// Package compliance owns the key report: it compares the ledger with the federation's limits.
// Only complete data can be compliant.
package compliance

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// Verdicts.
const (
	Compliant = "compliant"
	Exceeded  = "exceeded"
	Unknown   = "unknown"
)

// Report covers the keys in use, and the emergencies in progress, at any time between From and To.
type Report struct {
	Compliant bool      `json:"compliant"`
	From      time.Time `json:"from,omitzero"`
	To        time.Time `json:"to"`
	// Position is the ledger's at the read, and ASNs lists the members that the report covers.
	Position    uint64     `json:"position"`
	ASNs        []uint32   `json:"asns"`
	Keys        []Entry    `json:"keys"`
	Emergencies []Entry    `json:"emergencies"`
	Missing     []Omission `json:"missing"`
}

// Entry is a key's time in use, or the duration of an emergency.
type Entry struct {
	model.KeyID
	// Member holds the ASN of the key.
	Member    uint32    `json:"member"`
	Router    string    `json:"router"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// EndedAt is zero if no end is recorded. Seconds then counts until the ledger was read. It does not depend on the period.
	EndedAt      time.Time `json:"ended_at,omitzero"`
	Seconds      float64   `json:"seconds"`
	LimitSeconds float64   `json:"limit_seconds"`
	Verdict      string    `json:"verdict"`
	Note         string    `json:"note,omitempty"`
	// Cause, Actor and Reason describe the revocation or the request.
	Cause  ledger.Cause `json:"cause,omitempty"`
	Actor  string       `json:"actor,omitempty"`
	Reason string       `json:"reason,omitempty"`
	// Imported means that the entry rests on a member's event log, which the repository has not witnessed.
	Imported bool `json:"imported,omitempty"`
	// isUpperBound means that the true duration may be shorter than Seconds.
	isUpperBound bool
	// isInProgress means that the entry continues after EndedAt.
	isInProgress bool
}

func (e *Entry) computeDuration(now time.Time) time.Duration {
	return cmp.Or(e.EndedAt, now).Sub(e.StartedAt)
}

// Omission is data that the report lacks. ASN is 0 if the network is not known.
type Omission struct {
	ASN uint32 `json:"asn,omitempty"`
	ledger.Gap
}

// BuildReport evaluates summary, which covers the time since from. A zero to, or a later one, is the time of the summary.
func BuildReport(summary ledger.Summary, from, to time.Time) *Report {
	r := newReport(from, clock.SelectEarlier(cmp.Or(to, summary.Time), summary.Time))
	r.Position = summary.Position
	r.Keys = make([]Entry, 0, len(summary.Keys))
	// validUntil holds, per member, the last time at which it had a valid key.
	validUntil := map[uint32]time.Time{}
	for index := range summary.Keys {
		key := &summary.Keys[index]
		r.Keys = r.appendEntry(r.Keys, describeKey(key, &summary), ledger.MaxKeyLifetime, summary.Time)
		validUntil[key.Member] = clock.SelectLater(validUntil[key.Member], cmp.Or(findEndOfValidity(key, summary.Time), summary.Time))
	}
	for _, entry := range listEmergencies(&summary) {
		r.Emergencies = r.appendEntry(r.Emergencies, entry, ledger.MaxEmergencyDuration, summary.Time)
	}
	for _, member := range summary.Members {
		r.ASNs = append(r.ASNs, member.ASN)
		gaps := listGaps(member, summary.StartedAt, validUntil[member.ASN])
		for _, gap := range slices.Concat(gaps, listEnrolmentGaps(member, &summary)) {
			if r.overlapsPeriod(gap.From, gap.To) {
				r.Missing = append(r.Missing, Omission{member.ASN, gap})
			}
		}
	}
	for _, gap := range summary.Recoveries {
		if r.overlapsPeriod(gap.From, gap.To) {
			r.Missing = append(r.Missing, Omission{Gap: gap})
		}
	}
	if len(r.Keys) == 0 {
		r.addOmission("the ledger has no key in use in this period")
	}
	r.Compliant = len(r.Missing) == 0 && r.CountEntries(Compliant) == len(r.Keys)+len(r.Emergencies)
	return r
}

// BuildFailedReport returns the report for a ledger that could not be read.
func BuildFailedReport(readErr error, from, to time.Time) *Report {
	r := newReport(from, to)
	for reason := range strings.SplitSeq(readErr.Error(), "\n") {
		r.addOmission(reason)
	}
	return r
}

func newReport(from, to time.Time) *Report {
	return &Report{From: from, To: to, ASNs: []uint32{}, Keys: []Entry{}, Emergencies: []Entry{}, Missing: []Omission{}}
}

func (r *Report) addOmission(reason string) {
	r.Missing = append(r.Missing, Omission{Gap: ledger.Gap{From: r.From, To: r.To, Reason: reason}})
}

// listGaps returns the periods for which the ledger may lack decisions of member. Until its CA has imported its
// history, those are the time before ledgerStart and the time until validUntil, when it last had a valid key.
func listGaps(member ledger.Member, ledgerStart, validUntil time.Time) []ledger.Gap {
	if member.HistoryImport.IsSet() {
		return member.Gaps
	}
	if !member.FirstEntryAt.After(ledgerStart) {
		validUntil = clock.SelectLater(validUntil, ledgerStart)
	}
	if validUntil.IsZero() {
		return nil
	}
	return []ledger.Gap{{To: validUntil, Reason: "the member's CA has not imported its history into the ledger: it must run this release"}}
}

// CountEntries counts the keys and emergencies with verdict.
func (r *Report) CountEntries(verdict string) (count int) {
	for _, entries := range [][]Entry{r.Keys, r.Emergencies} {
		for index := range entries {
			if entries[index].Verdict == verdict {
				count++
			}
		}
	}
	return count
}

// overlapsPeriod treats a zero start or end as unbounded.
func (r *Report) overlapsPeriod(start, end time.Time) bool {
	return !start.After(r.To) && (end.IsZero() || !end.Before(r.From))
}

// appendEntry completes entry, unless it is nil or outside the period.
func (r *Report) appendEntry(entries []Entry, entry *Entry, limit time.Duration, now time.Time) []Entry {
	if entry == nil || entry.StartedAt.After(r.To) || !entry.isInProgress && !r.overlapsPeriod(entry.StartedAt, entry.EndedAt) {
		return entries
	}
	entry.LimitSeconds = limit.Seconds()
	if entry.StartedAt.IsZero() {
		entry.Verdict, entry.Note = Unknown, "the start is not recorded"
		return append(entries, *entry)
	}
	entry.Seconds = entry.computeDuration(now).Seconds()
	switch {
	case entry.Seconds > entry.LimitSeconds && !entry.isUpperBound:
		entry.Verdict = Exceeded
	case entry.Seconds > entry.LimitSeconds:
		entry.Verdict = Unknown
	case entry.Verdict == "":
		entry.Verdict = Compliant
	}
	return append(entries, *entry)
}
