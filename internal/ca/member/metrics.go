package member

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
)

// routerCollector exports gauges with one sample per router.
type routerCollector struct {
	member *member
	gauges map[*prometheus.Desc]func(api.RolloverStatus) float64
}

func (m *member) registerRouterMetrics() {
	describeGauge := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("pathseal_ca_"+name, help, []string{"router"}, nil)
	}
	m.eventCounter = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "pathseal_ca_events_total", Help: "Key events by type."},
		[]string{"type"})
	m.Daemon.Registry.MustRegister(m.eventCounter, &routerCollector{m, map[*prometheus.Desc]func(api.RolloverStatus) float64{
		describeGauge("key_age_seconds", "Time since the switch to the key, or 0 without one."): func(status api.RolloverStatus) float64 {
			return ca.ConvertBool(!status.ActivatedAt.IsZero()) * time.Since(status.ActivatedAt).Seconds()
		},
		describeGauge("key_overdue", "1 if the router's key is older than key_lifetime."): func(status api.RolloverStatus) float64 {
			return ca.ConvertBool(status.Overdue)
		},
		describeGauge("standby_staged", "1 if the standby key has passed the stage gate."): func(status api.RolloverStatus) float64 {
			return ca.ConvertBool(status.StandbyStaged)
		},
		describeGauge("rollover_in_progress", "1 if the router has an unfinished rollover."): func(status api.RolloverStatus) float64 {
			return ca.ConvertBool(status.Current != nil)
		},
		describeGauge("gate_holdouts", "Routers that hold the gate of the current rollover."): func(status api.RolloverStatus) float64 {
			if status.Current == nil {
				return 0
			}
			return float64(status.Current.BlockingRouterCount)
		},
	}})
	m.Daemon.AddGauge("pathseal_ca_schedule_frozen", "1 if the rollover schedule is frozen.",
		func() float64 { return ca.ConvertBool(readLocked(m, m.isFrozen)) })
}

// Describe implements prometheus.Collector.
func (c *routerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for description := range c.gauges {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *routerCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, status := range readLocked(c.member, c.member.listStatuses) {
		for description, getValue := range c.gauges {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, getValue(status), status.Router)
		}
	}
}
