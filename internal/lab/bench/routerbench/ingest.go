// Package routerbench owns the benchmarks of one router process between synthetic peers on
// loopback TCP: "pathseal bench" ingest, peers, customers and route-server.
package routerbench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/cryptobench"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/progress"
)

// maxRouteCount keeps the prefixes within 11.0.0.0 to 126.255.255.0.
const maxRouteCount = 4_000_000

// IngestOptions selects the workloads.
type IngestOptions struct {
	lab.FormatOptions
	Seed       uint64
	RouteCount int
	// Only is "signed", "aged" or "unsigned" to run one table, or empty to run all.
	Only string
	// IsMerged gives the aged packed table one attestation per set, path and hop, as cumulative attestations leave it.
	IsMerged bool
	// ROAs makes the router validate each origin against a ROA for its prefix.
	ROAs bool
	// ASPAs makes the router verify each path, and adds Measurement.ASPA.
	ASPAs bool
	// BIRDPath is a BIRD 2 executable that also gets the unsigned workload.
	BIRDPath string
}

// Measurement is one router's cost from the first UPDATE sent until the sink has the last route.
type Measurement struct {
	Seconds            float64 `json:"seconds"`
	CPUSeconds         float64 `json:"cpu_seconds"`
	RoutesPerCPUSecond float64 `json:"routes_per_cpu_second"`
	// RSSBytes is the whole process afterwards, and IdleRSSBytes the same before the first UPDATE.
	RSSBytes     int64 `json:"rss_bytes"`
	IdleRSSBytes int64 `json:"idle_rss_bytes"`
	// BytesPerRoute is RSSBytes divided by the number of routes.
	BytesPerRoute float64   `json:"bytes_per_route"`
	ASPA          ASPATimes `json:"aspa,omitzero"`
}

// IngestResult holds the measurements of all workloads.
type IngestResult struct {
	SignedRoutesPerCPUSecond   float64 `json:"signed_routes_per_cpu_second"`
	UnsignedRoutesPerCPUSecond float64 `json:"unsigned_routes_per_cpu_second"`
	SignedRSSBytes             int64   `json:"signed_rss_bytes"`
	UnsignedRSSBytes           int64   `json:"unsigned_rss_bytes"`

	Signed Measurement `json:"signed,omitzero"`
	// AgedBGPsec and AgedPacked are the same table in the two formats.
	AgedBGPsec Measurement `json:"aged_bgpsec,omitzero"`
	AgedPacked Measurement `json:"aged_packed,omitzero"`
	Unsigned   Measurement `json:"unsigned,omitzero"`
	BIRD       Measurement `json:"bird,omitzero"`

	Backend        string  `json:"backend"`
	StdlibVerifyNS float64 `json:"stdlib_verify_ns"`
	StdlibSignNS   float64 `json:"stdlib_sign_ns"`
	// StdlibCeiling is the routes per CPU second of 4.5 verifications and one signature with crypto/ecdsa.
	StdlibCeiling float64 `json:"stdlib_ceiling_routes_per_cpu_second"`
	Seed          uint64  `json:"seed"`
	RouteCount    int     `json:"route_count"`
	ROAs          bool    `json:"roas"`
}

// RunIngest measures each workload. It returns an error if the sink receives a wrong route.
func RunIngest(ctx context.Context, options IngestOptions, reporter *progress.Reporter) (*IngestResult, error) {
	if err := cmp.Or(checkRouteCount(options.RouteCount), validateFormat(&options.FormatOptions)); err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"", "signed", "aged", "unsigned"}, options.Only) {
		return nil, config.InputErrorf("--only %q is invalid: expected signed, aged or unsigned", options.Only)
	}
	crypto, err := cryptobench.Calibrate(ctx)
	if err != nil {
		return nil, err
	}
	result := &IngestResult{
		Seed: options.Seed, RouteCount: options.RouteCount, ROAs: options.ROAs,
		Backend: crypto.Backend, StdlibVerifyNS: crypto.StdlibVerifyNS, StdlibSignNS: crypto.StdlibSignNS,
		StdlibCeiling: 1e9 / (4.5*crypto.StdlibVerifyNS + crypto.StdlibSignNS),
	}
	isSelected := func(table string) bool { return options.Only == "" || options.Only == table }
	isPacked := options.SignatureFormat == model.FormatPacked
	for _, run := range []struct {
		name        string
		isSelected  bool
		kind        workloadKind
		configure   configureFunc
		measurement *Measurement
	}{
		{"Signed ingest", isSelected("signed"), kindRandomBGPsec, configurePathseal, &result.Signed},
		{"Aged table, BGPsec", isSelected("aged"), kindAgedBGPsec, configurePathseal, &result.AgedBGPsec},
		{"Aged table, packed", isSelected("aged") && isPacked, kindAgedPacked, configurePathseal, &result.AgedPacked},
		{"Unsigned ingest", isSelected("unsigned"), kindUnsigned, configurePathseal, &result.Unsigned},
		{"Unsigned ingest by BIRD", options.BIRDPath != "", kindUnsigned, configureBIRD, &result.BIRD},
	} {
		if !run.isSelected {
			continue
		}
		step := reporter.Start(run.name+" (routes generated, forwarded and checked)", 3*options.RouteCount)
		w, err := generateWorkload(ctx, options, run.kind, step)
		if err == nil {
			*run.measurement, err = measureRouter(ctx, w, run.configure)
		}
		if err != nil {
			step.Abort()
			return nil, err
		}
		step.Done()
	}
	result.SignedRoutesPerCPUSecond = result.Signed.RoutesPerCPUSecond
	result.SignedRSSBytes = result.Signed.RSSBytes
	result.UnsignedRoutesPerCPUSecond = result.Unsigned.RoutesPerCPUSecond
	result.UnsignedRSSBytes = result.Unsigned.RSSBytes
	return result, nil
}

func validateFormat(options *lab.FormatOptions) error {
	if options.SignatureFormat == lab.FormatMixed {
		return config.InputErrorf("--signature-format mixed applies only to labs: expected packed or bgpsec")
	}
	return options.Validate()
}

func checkRouteCount(routeCount int) error {
	if routeCount < 1 || routeCount > maxRouteCount {
		return config.InputErrorf("--prefixes %d is not between 1 and %d", routeCount, maxRouteCount)
	}
	return nil
}

func measureRouter(ctx context.Context, w *workload, configure configureFunc) (Measurement, error) {
	directory, err := os.MkdirTemp("", "pathseal-ingest-")
	if err != nil {
		return Measurement{}, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	bed := newTestbed(ctx, directory, w)
	measurement, err := bed.measureTransfer(configure)
	var chunks [][]byte
	if err == nil && w.options.ASPAs && bed.cache != nil {
		chunks, _ = bed.sink.takeOutput()
		measurement.ASPA, err = bed.measureASPAChanges()
	}
	bed.stop()
	if err != nil {
		return Measurement{}, err
	}
	if chunks == nil {
		chunks, _ = bed.sink.takeOutput()
	}
	return measurement, w.checkOutput(ctx, sinkASN, chunks)
}

func (t *testbed) measureTransfer(configure configureFunc) (Measurement, error) {
	pid, feeder, err := t.start(configure)
	if err != nil {
		return Measurement{}, err
	}
	before, beforeErr := usage.ReadProcess(pid)
	startTime := time.Now()
	t.tasks.Go(func() { writeChunks(feeder, t.workload.chunks) })
	if err := t.sink.waitForRoutes(t.ctx, t.workload.step); err != nil {
		return Measurement{}, err
	}
	after, afterErr := usage.ReadProcess(pid)
	cpuSeconds := after.CPUSeconds - before.CPUSeconds
	routeCount := float64(len(t.workload.routes))
	return Measurement{
		Seconds: time.Since(startTime).Seconds(), CPUSeconds: cpuSeconds, RoutesPerCPUSecond: routeCount / cpuSeconds,
		RSSBytes: after.RSSBytes, IdleRSSBytes: before.RSSBytes, BytesPerRoute: float64(after.RSSBytes) / routeCount,
	}, errors.Join(beforeErr, afterErr)
}
