package daemon

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// The endpoints of every role.
const (
	HealthPath  = "/v1/health"
	ReloadPath  = "/v1/reload"
	MetricsPath = "/metrics"
	ReadyPath   = "/readyz"
	// RoutesPath returns the daemon's httpapi.Routes.
	RoutesPath = "/debug/routes"
)

// AddGauge exports the result of getValue, called at each scrape, as a gauge.
func (d *Daemon) AddGauge(name, help string, getValue func() float64) {
	d.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
}

// AddCounter exports the result of getValue, called at each scrape, as a counter.
func (d *Daemon) AddCounter(name, help string, getValue func() float64) {
	d.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getValue))
}

func (d *Daemon) registerMetrics() {
	info := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "pathseal_info", Help: "Role, name and version of this node.",
		ConstLabels: prometheus.Labels{"role": string(d.role), "name": d.Name, "version": GetVersion()},
	})
	info.Set(1)
	d.Registry.MustRegister(info, d.Alarms.gauge)
	d.AddGauge("pathseal_ready", "1 if the node is ready.", func() float64 {
		if d.IsReady() {
			return 1
		}
		return 0
	})
	d.AddGauge("pathseal_cycle_seconds", "Configured cycle.", d.settings.Cycle.Duration().Seconds)
	if d.Credentials != nil {
		d.AddGauge("pathseal_tls_expiry_timestamp_seconds", "Earliest expiry along the node's TLS certificate chain.",
			func() float64 { return float64(d.Credentials.Expiry().Unix()) })
	}
}

// listCriticalAlarmCodes is all that the operators of a revoked member learn from its daemons, which refuse their credentials.
func (d *Daemon) listCriticalAlarmCodes() string {
	var codes []string
	for _, alarm := range d.Alarms.List() {
		if alarm.Severity == SeverityCritical {
			codes = append(codes, alarm.Code)
		}
	}
	return fmt.Sprintf("critical alarms %v", codes)
}

func (d *Daemon) registerRoutes() {
	d.Mux.DescribeOwnRevocation = d.listCriticalAlarmCodes
	operatorOnly := httpapi.AllowSameNetwork(identity.RoleOperator)
	httpapi.HandleQuery(d.Mux, "GET "+HealthPath, httpapi.AllowRead, func(*http.Request) (Health, error) {
		return d.GetHealth(), nil
	})
	httpapi.HandleQuery(d.Mux, "POST "+ReloadPath, operatorOnly, func(*http.Request) (struct{}, error) {
		return struct{}{}, d.reloadConfig()
	})
	httpapi.HandleQuery(d.Mux, "GET "+RoutesPath, httpapi.AllowRead, func(*http.Request) ([]httpapi.Route, error) {
		return d.Mux.ListRoutes(), nil
	})
	d.registerMonitoringRoutes(d.Mux, httpapi.AllowRead)
}

// registerProcessRoutes adds the metrics and the profiles that describe the whole process.
func (d *Daemon) registerProcessRoutes() {
	d.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	d.AddCounter("pathseal_log_dropped_lines_total", "Log lines dropped because standard error blocked or failed.",
		func() float64 { return float64(d.logQueue.droppedCount.Load()) })
	operatorOnly := httpapi.AllowSameNetwork(identity.RoleOperator)
	d.Mux.HandleFunc("GET /debug/pprof/", operatorOnly, pprof.Index)
	d.Mux.HandleFunc("GET /debug/pprof/profile", operatorOnly, pprof.Profile)
	d.Mux.HandleFunc("GET /debug/pprof/trace", operatorOnly, pprof.Trace)
}

func (d *Daemon) registerMonitoringRoutes(mux *httpapi.Mux, metricsRule httpapi.Rule) {
	// A gzip writer would cost each process about 1 MB.
	mux.Handle("GET "+MetricsPath, metricsRule, promhttp.HandlerFor(d.Registry, promhttp.HandlerOpts{DisableCompression: true}))
	httpapi.HandleQuery(mux, "GET "+ReadyPath, httpapi.AllowPublic, func(*http.Request) (map[string]bool, error) {
		if !d.IsReady() {
			return nil, httpapi.Errorf(http.StatusServiceUnavailable, "not ready")
		}
		return map[string]bool{"ready": true}, nil
	})
}
