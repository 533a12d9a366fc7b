package ca

import (
	"fmt"
	"strings"

	"pathseal.example/pathseal/internal/node/daemon"
)

// SetErrorAlarm raises an alarm with the text of err, or clears it if err is nil.
func SetErrorAlarm(alarms *daemon.Alarms, code string, severity daemon.Severity, err error) {
	if err == nil {
		alarms.Clear(code)
	} else {
		alarms.Raise(code, severity, err.Error())
	}
}

// SetListAlarm raises a warning that names the first few subjects, or clears it if there are none.
func (n *Node) SetListAlarm(code, text string, subjects []string) {
	n.Daemon.Alarms.Set(len(subjects) > 0, code, daemon.SeverityWarning, FormatAlarmText(text, subjects))
}

// FormatAlarmText appends the first few subjects to text.
func FormatAlarmText(text string, subjects []string) string {
	const maxNamedCount = 8
	if count := len(subjects); count > maxNamedCount {
		subjects = append(subjects[:maxNamedCount], fmt.Sprintf("and %d more", count-maxNamedCount))
	}
	return text + ": " + strings.Join(subjects, ", ")
}
