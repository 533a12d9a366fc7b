package daemon

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Severity ranks an alarm.
type Severity string

// The severities.
const (
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// Alarm is a condition that needs an operator's attention.
type Alarm struct {
	// Code is a stable snake_case name, such as "view_stale".
	Code     string    `json:"code"`
	Severity Severity  `json:"severity"`
	Text     string    `json:"text"`
	Since    time.Time `json:"since"`
}

// Alarms is the set of active alarms, one per code. It logs each change, exports
// the set as pathseal_alarm, and is safe for concurrent use.
type Alarms struct {
	logger *slog.Logger
	gauge  *prometheus.GaugeVec
	mutex  sync.Mutex
	active map[string]Alarm
}

// NewAlarms returns an empty set.
func NewAlarms(logger *slog.Logger) *Alarms {
	options := prometheus.GaugeOpts{Name: "pathseal_alarm", Help: "1 for each active alarm."}
	return &Alarms{logger: logger, gauge: prometheus.NewGaugeVec(options, []string{"code", "severity"}), active: map[string]Alarm{}}
}

// Raise activates the alarm code. Raising it again with the same severity only
// replaces its text.
func (a *Alarms) Raise(code string, severity Severity, text string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous, exists := a.active[code]
	if !exists {
		previous.Since = time.Now()
	}
	a.active[code] = Alarm{Code: code, Severity: severity, Text: text, Since: previous.Since}
	if previous.Severity == severity {
		return
	}
	a.gauge.DeleteLabelValues(code, string(previous.Severity))
	a.gauge.WithLabelValues(code, string(severity)).Set(1)
	level := slog.LevelWarn
	if severity == SeverityCritical {
		level = slog.LevelError
	}
	a.logger.Log(context.Background(), level, "alarm raised", "code", code, "severity", severity, "text", text)
}

// Clear deactivates the alarm code if it is active.
func (a *Alarms) Clear(code string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if alarm, exists := a.active[code]; exists {
		delete(a.active, code)
		a.gauge.DeleteLabelValues(code, string(alarm.Severity))
		a.logger.Info("alarm cleared", "code", code)
	}
}

// Set calls Raise if active is true, and Clear otherwise.
func (a *Alarms) Set(active bool, code string, severity Severity, text string) {
	if active {
		a.Raise(code, severity, text)
	} else {
		a.Clear(code)
	}
}

// List returns the active alarms, sorted by code.
func (a *Alarms) List() []Alarm {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	alarms := slices.AppendSeq([]Alarm{}, maps.Values(a.active))
	slices.SortFunc(alarms, func(left, right Alarm) int { return strings.Compare(left.Code, right.Code) })
	return alarms
}
