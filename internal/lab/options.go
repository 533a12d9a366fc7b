package lab

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/lab/topology"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/router"
)

const (
	minCycle = 100 * time.Millisecond
	// A lab is small if it is within both limits. It gets ROAs and short BGP timers.
	maxSmallRouterCount = 100
	maxSmallPrefixCount = 20_000
	// sampledRouteCount is the target number of routes, over all signing routers, whose
	// signatures are recorded for the audit. At least minSampledPrefixCount prefixes are sampled.
	sampledRouteCount     = 16_000
	minSampledPrefixCount = 200
)

// TopologyOptions selects a topology and how its routers rank signed routes.
type TopologyOptions struct {
	// Exactly one of Preset and TopologyDirectory is required. Seed and PrefixCount apply to a preset.
	Preset            string
	TopologyDirectory string
	Seed              uint64
	PrefixCount       int
	PreferSigned      string
	// Scale, unless it is nil, multiplies the size of the continental preset.
	Scale *float64
}

// InitOptions describes a lab to create. A zero value that is not required selects a default.
type InitOptions struct {
	TopologyOptions
	FormatOptions
	// AllSigning makes every router of the topology a signing router.
	AllSigning bool

	// Cycle is required.
	Cycle       time.Duration
	Push        bool
	HoldTime    time.Duration
	KeyLifetime time.Duration
	// CertificateLifetime is that of the memberships and of the nodes' TLS certificates.
	CertificateLifetime time.Duration
	ROAs                *bool
	// RouteReflectors replaces the full iBGP mesh of each network with two reflectors.
	RouteReflectors bool
	// ASPA makes each network that has a CA publish its providers.
	ASPA bool
	// StandbyCAs gives each network that has a CA a second one.
	StandbyCAs bool
	// HostedCAs runs the members' CAs in one process of the federation, or two with StandbyCAs.
	HostedCAs bool
	// DialCAs makes each signing router connect to its CAs.
	DialCAs     bool
	SampleOneIn uint32

	Hosts []string
	// FederationHosts, if set, run the replicas, the trust anchor and the backup caches, and nothing else.
	FederationHosts []string
	Ports           PortRange
	// Direct leaves BGP links without proxies, which rules out faults on them.
	Direct bool
	// BFD runs BFD on every BGP link, through the proxies.
	BFD bool
	// Lightweight leaves out the legacy routers, and makes the nodes of all but two networks lightweight: see inventory.Node.
	Lightweight bool
}

func (o *InitOptions) validateSettings() error {
	if err := (identity.Terms{Lifetime: o.CertificateLifetime}).Validate(); err != nil {
		return config.InputErrorf("--certificate-lifetime: %w", err)
	}
	switch {
	case o.BFD && (o.Direct || o.Lightweight):
		return config.InputErrorf("--bfd requires the proxies of the BGP links, so it cannot be combined with --direct")
	case o.Cycle < minCycle:
		return config.InputErrorf("--cycle %s is below the minimum of %s", o.Cycle, minCycle)
	case o.HoldTime != 0 && (o.HoldTime < 3*time.Second || o.HoldTime > time.Hour):
		return config.InputErrorf("--hold-time %s is not between 3s and 1h", o.HoldTime)
	}
	if len(o.FederationHosts) > 0 && len(o.Hosts) == 0 || len(o.FederationHosts) > replicaCount+backupCacheCount {
		return config.InputErrorf("--federation-hosts requires --hosts, and takes at most %d hosts", replicaCount+backupCacheCount)
	}
	hosts := slices.Concat(o.Hosts, o.FederationHosts)
	for index, host := range hosts {
		if _, err := netip.ParseAddr(host); err != nil && (host == "" || strings.ContainsAny(host, " \t:/[]")) {
			return config.InputErrorf("--hosts entry %q is invalid: expected a host name or an IP address, without a port", host)
		}
		if slices.Contains(hosts[:index], host) {
			return config.InputErrorf("--hosts lists %q twice", host)
		}
	}
	return o.Validate()
}

// LoadTopology validates the options, reads or generates the topology, and reports its warnings.
func (o *TopologyOptions) LoadTopology(reporter *progress.Reporter) (*topology.Topology, error) {
	switch {
	case (o.Preset == "") == (o.TopologyDirectory == ""):
		return nil, config.InputErrorf("exactly one of --preset and --topology is required")
	case o.TopologyDirectory != "" && o.PrefixCount != 0:
		return nil, config.InputErrorf("--prefixes applies only to --preset: a topology lists its prefixes in pfx2as.txt")
	case !slices.Contains([]string{"", router.PreferSignedBeforePathLength, router.PreferSignedAfterPathLength}, o.PreferSigned):
		return nil, config.InputErrorf("--prefer-signed %q is invalid: expected %s or %s",
			o.PreferSigned, router.PreferSignedBeforePathLength, router.PreferSignedAfterPathLength)
	case o.Scale != nil:
		return topology.GenerateScaled(o.Preset, *o.Scale, o.Seed, o.PrefixCount)
	case o.Preset != "":
		return topology.Generate(o.Preset, o.Seed, o.PrefixCount)
	}
	shape, err := topology.Load(o.TopologyDirectory)
	if err != nil {
		return nil, err
	}
	for _, warning := range shape.Warnings {
		reporter.Printf("warning: %s", warning)
	}
	return shape, nil
}

// chooseSettings fills in the settings that depend on the cycle and on the size of the lab.
func (p *plan) chooseSettings() {
	m, options := p.inventory, p.options
	m.Preset, m.Seed, m.Push, m.PreferSigned = options.Preset, options.Seed, options.Push, options.PreferSigned
	m.Cycle = config.Duration(options.Cycle)
	m.PrefixCount = p.topology.CountPrefixes()
	m.SignatureFormat = string(options.SignatureFormat)
	m.MaxSetSize = options.MaxSetSize
	m.BatchSignatures = options.BatchSignatures
	isSmall := len(p.topology.Routers) <= maxSmallRouterCount && m.PrefixCount <= maxSmallPrefixCount
	m.ROAs = *cmp.Or(options.ROAs, &isSmall)

	// At the default cycle these are the router's defaults of 90 s and 120 s. The lower bounds
	// keep sessions up while the lab's processes compete for the CPU.
	minHoldTime := 30 * time.Second
	p.connectRetry = time.Second
	if isSmall {
		minHoldTime, p.connectRetry = 6*time.Second, 250*time.Millisecond
	}
	holdTime := cmp.Or(options.HoldTime, min(max(options.Cycle/20*3, minHoldTime), 90*time.Second)).Round(time.Second)
	m.HoldTime = config.Duration(holdTime)
	m.RestartTime = config.Duration(max(min(options.Cycle/5, 120*time.Second), holdTime).Round(time.Second))

	signingRouterCount := 0
	for _, r := range p.topology.Routers {
		if r.Signing {
			signingRouterCount++
		}
	}
	sampledPrefixCount := max(sampledRouteCount/max(signingRouterCount, 1), minSampledPrefixCount)
	m.SampleOneIn = cmp.Or(int(options.SampleOneIn), m.PrefixCount/sampledPrefixCount, 1)
}
