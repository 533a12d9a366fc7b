package compliance

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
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
		{"kind", "verdict", "asn", "router", "ski", "start", "end", "hours", "limit_hours", "note"},
		{"report", verdict, "", "", "", formatTime(r.From), formatTime(r.To), "", "",
			fmt.Sprintf("%d keys and %d emergencies of %d CAs", len(r.Keys), len(r.Emergencies), len(r.ASNs))},
	}
	addEntries := func(kind string, entries []Entry) {
		for _, e := range entries {
			rows = append(rows, []string{kind, e.Verdict, formatASN(e.ASN), e.Router, e.SKI.String(), formatTime(e.StartedAt), formatTime(e.EndedAt),
				fmt.Sprintf("%.4f", e.Seconds/3600), fmt.Sprintf("%.4f", e.LimitSeconds/3600), e.Note})
		}
	}
	addEntries("key", r.Keys)
	addEntries("emergency", r.Emergencies)
	for _, o := range r.Missing {
		rows = append(rows, []string{"missing", Unknown, formatASN(o.ASN), o.Router, "", formatTime(o.From), formatTime(o.To), "", "", o.Reason})
	}
	return rows
}

// WriteCSV writes ListRows so that a spreadsheet takes no cell for a formula.
func (r *Report) WriteCSV(output io.Writer) error {
	rows := r.ListRows()
	for _, row := range rows {
		for index, cell := range row {
			row[index] = formulaStart.ReplaceAllString(escape.FormatText(cell, ""), "$1'$2")
		}
	}
	return csv.NewWriter(output).WriteAll(rows)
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
