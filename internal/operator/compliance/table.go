package compliance

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/escape"
)

// formulaStart matches what a spreadsheet evaluates at the start of a cell. In many locales it
// splits cells at semicolons, whatever the quoting.
var formulaStart = regexp.MustCompile(`(^|;)([\s"]*[=+\-@＝＋－＠])`)

// ListRows returns a header, the overall verdict, and one row for each key, emergency and omission.
func (r *Report) ListRows() [][]string {
	verdict := Unknown
	if r.Compliant {
		verdict = Compliant
	} else if r.CountEntries(Exceeded) > 0 {
		verdict = Exceeded
	}
	rows := [][]string{
		{"kind", "verdict", "asn", "router", "ski", "start", "end", "hours", "limit_hours", "note", "cause", "actor", "reason"},
		{"report", verdict, "", "", "", formatTime(r.From), formatTime(r.To), "", "",
			fmt.Sprintf("%d keys and %d emergencies of %d members", len(r.Keys), len(r.Emergencies), len(r.ASNs)), "", "", ""},
	}
	for index := range r.Keys {
		rows = append(rows, r.Keys[index].formatRow("key"))
	}
	for index := range r.Emergencies {
		rows = append(rows, r.Emergencies[index].formatRow("emergency"))
	}
	for _, o := range r.Missing {
		rows = append(rows, []string{
			"missing", Unknown, formatASN(o.ASN), o.Router, "", formatTime(o.From), formatTime(o.To), "", "", o.Reason, "", "", "",
		})
	}
	return rows
}

func (e *Entry) formatRow(kind string) []string {
	note := e.Note
	ski := ""
	if e.Imported && e.Router == "" && e.SKI.IsZero() { // The revocation of a member.
		note = "imported; " + note
	} else if e.Imported {
		note = strings.TrimSuffix("imported from the member's log; "+note, "; ")
	}
	if !e.SKI.IsZero() {
		ski = e.SKI.String()
	}
	return []string{
		kind, e.Verdict, formatASN(cmp.Or(e.ASN, e.Member)), e.Router, ski, formatTime(e.StartedAt), formatTime(e.EndedAt),
		formatHours(e.Seconds), formatHours(e.LimitSeconds), note, string(e.Cause), e.Actor, e.Reason,
	}
}

func formatHours(seconds float64) string { return strconv.FormatFloat(seconds/3600, 'f', 4, 64) }

// WriteCSV writes ListRows so that a spreadsheet takes no cell for a formula.
func (r *Report) WriteCSV(output io.Writer) error {
	rows := r.ListRows()
	for _, row := range rows {
		for index, cell := range row {
			row[index] = escapeCell(cell)
		}
	}
	return csv.NewWriter(output).WriteAll(rows)
}

func escapeCell(cell string) string {
	cell = escape.FormatText(cell, "")
	// The expression would take a third of the time of a large report, in which almost every cell starts with one of these.
	isPlainStart := cell == "" || cell[0] >= 'a' && cell[0] <= 'z' || cell[0] >= '0' && cell[0] <= '9'
	if isPlainStart && !strings.Contains(cell, ";") {
		return cell
	}
	return formulaStart.ReplaceAllString(cell, "$1'$2")
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}

func formatASN(asn uint32) string {
	if asn == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(asn), 10)
}
