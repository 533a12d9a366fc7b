package cache

import (
	"context"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// refreshTimeout limits how long POST api.PathCacheRefresh waits for its read.
const refreshTimeout = 30 * time.Second

func (p *publisher) getStatus() api.ValidationStatus {
	status := api.ValidationStatus{State: p.getState(), SessionCount: p.server.CountSessions()}
	if data := p.server.GetData(); data != nil {
		status.Position = data.Attestation.Position
		status.AgeSeconds = (clock.Now() - data.ReadAt).Seconds()
		status.KeyCount = len(data.Keys)
		status.ROACount = data.ROAs.Len()
		status.ASPACount = data.ASPAs.Len()
		status.DegradedASNs = data.DegradedASNs
	}
	result, _ := p.getResult()
	for _, problem := range result.Problems {
		status.Problems = append(status.Problems,
			api.ValidationProblem{URI: problem.URI, Kind: string(problem.Kind), Reason: problem.Reason})
	}
	return status
}

func registerAPI(node *daemon.Daemon, reader *fetcher) {
	output := reader.publisher
	node.SetReadyFunc(func() bool { return output.getState() == stateFresh })
	httpapi.HandleQuery(node.Mux, "GET "+api.PathCacheStatus, httpapi.AllowRead,
		func(*http.Request) (api.ValidationStatus, error) { return output.getStatus(), nil })
	httpapi.HandleQuery(node.Mux, "POST "+api.PathCacheRefresh, httpapi.AllowSameNetwork(identity.RoleOperator),
		func(request *http.Request) (api.ValidationStatus, error) {
			ctx, cancel := context.WithTimeout(request.Context(), refreshTimeout)
			defer cancel()
			requestedAt := clock.Now()
			reader.requestRead()
			if output.waitForData(ctx, func(data *rtr.Data) bool { return data.ReadAt >= requestedAt }) == nil {
				return api.ValidationStatus{}, httpapi.Errorf(http.StatusServiceUnavailable,
					"no repository read was validated within %s; see the alarm %s", refreshTimeout, alarmReadFailed)
			}
			return output.getStatus(), nil
		})
}

func registerMetrics(node *daemon.Daemon, reader *fetcher) {
	getStatus := reader.publisher.getStatus
	node.AddGauge("pathseal_cache_view_age_seconds", "Time since the start of the served repository read.",
		func() float64 { return getStatus().AgeSeconds })
	node.AddGauge("pathseal_cache_serial", "Repository serial that the cache serves.",
		func() float64 { return float64(getStatus().Serial) })
	node.AddGauge("pathseal_cache_router_keys", "Validated router keys.",
		func() float64 { return float64(getStatus().KeyCount) })
	node.AddGauge("pathseal_cache_roa_payloads", "Validated ROA payloads.",
		func() float64 { return float64(getStatus().ROACount) })
	node.AddGauge("pathseal_cache_aspas", "Networks with a validated ASPA.",
		func() float64 { return float64(getStatus().ASPACount) })
	node.AddGauge("pathseal_cache_degraded_networks", "Networks whose latest publication is not in effect.",
		func() float64 { return float64(len(getStatus().DegradedASNs)) })
	node.AddGauge("pathseal_cache_validation_problems", "Objects and CAs that failed validation.",
		func() float64 { return float64(len(getStatus().Problems)) })
	node.AddGauge("pathseal_cache_rtr_sessions", "Connected RTR clients.",
		func() float64 { return float64(getStatus().SessionCount) })
	node.AddCounter("pathseal_cache_reads_total", "Validated repository reads.",
		func() float64 { return float64(reader.readCount.Load()) })
	node.AddCounter("pathseal_cache_read_failures_total", "Failed repository reads.",
		func() float64 { return float64(reader.failureCount.Load()) })
}
