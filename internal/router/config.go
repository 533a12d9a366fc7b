package router

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/fib"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/station"
	"pathseal.example/pathseal/internal/router/view"
)

// Values of Config.PreferSigned.
const (
	PreferSignedBeforePathLength = "before-path-length"
	PreferSignedAfterPathLength  = "after-path-length"
)

// MaxPrependCount limits prepend_count and the prepends of one originated prefix, so that their sum fits pCount.
const MaxPrependCount = 127

// Config is a router's configuration file.
type Config struct {
	daemon.Common `reload:"restart"`
	// ASN is the router's AS number.
	ASN uint32 `toml:"asn" reload:"restart"`
	// RouterID is the BGP identifier, an IPv4 address.
	RouterID netip.Addr `toml:"router_id" reload:"restart"`
	// Listen is the `host:port` for BGP connections.
	Listen string `toml:"listen" reload:"restart"`
	// BGPsec makes the router validate and sign paths (RFC 8205). It requires a `[[cache]]`.
	BGPsec bool `toml:"bgpsec" reload:"restart"`
	// SignatureFormat is `bgpsec` or `packed`: the format of the routes that this router signs first. Default: `"bgpsec"`.
	SignatureFormat model.SignatureFormat `toml:"signature_format,omitempty"`
	// MaxSetSize limits the prefixes under one signature, from 1 to the default. It requires the packed format.
	MaxSetSize uint16 `toml:"max_set_size,omitempty"`
	// BatchSignatures lets up to 32 of the router's attestations share a signature. That halves the CPU time of a rollover, and
	// leaves a third with small prefix sets and a ninth with 300 customers. It is off by default, because a router of release 0.3
	// anywhere downstream would get those routes unsigned. Turn it on once the island has no such router.
	// See journal/batch-signatures.md.
	BatchSignatures bool `toml:"batch_signatures,omitempty"`
	// Originate lists the network's own prefixes.
	Originate []netip.Prefix `toml:"originate,omitempty"`
	// OriginateFile lists more of them, one `PREFIX [PREPEND_COUNT]` per line.
	OriginateFile config.Path `toml:"originate_file,omitempty"`
	// PrependCount is the number of extra copies of `asn` on every route sent over eBGP, at most 127.
	PrependCount uint8 `toml:"prepend_count,omitempty" config:"zero"`
	// CAs lists the `api_listen` of the network's active and standby CAs, which the router then dials.
	CAs []string `toml:"ca,omitempty"`
	// SigningKeyFile is a PKCS #8 key, for a router that no Pathseal CA manages. To roll it, publish the new key, replace the file and
	// reload. Adding or removing the setting needs a restart.
	SigningKeyFile config.Path `toml:"signing_key_file,omitempty"`
	// PreferSigned says where selection prefers signed routes: `before-path-length` or `after-path-length`. Keep it uniform within a network,
	// or selection can oscillate.
	PreferSigned string `toml:"prefer_signed,omitempty"`
	// AcceptInvalidOrigins leaves the routes that a ROA contradicts (RFC 6811) to the import policies.
	AcceptInvalidOrigins bool `toml:"accept_invalid_origins,omitempty"`
	// CustomerCommunity is the standard or large community that marks customers' routes for other vendors' routers in the AS.
	CustomerCommunity string `toml:"customer_community,omitempty"`
	// ClusterID is the CLUSTER_ID of a route reflector (RFC 4456). Default: `router_id`.
	ClusterID netip.Addr `toml:"cluster_id,omitempty"`
	// HoldTime is 3 s to 65,535 s, or `0s` for no keepalives. With `bgpsec` it is capped at one cycle or 90 s, whichever is more, `0s` means
	// that cap, and the default is at most a cycle, but at least 3 s.
	HoldTime *config.Duration `toml:"hold_time,omitempty" reload:"restart"`
	// SendHoldTime closes the session of a peer that reads nothing (RFC 9687). It must exceed `hold_time`, and its default is at least twice
	// that.
	SendHoldTime config.Duration `toml:"send_hold_time,omitempty" reload:"restart"`
	// RestartTime is the time of graceful restart (RFC 4724), 1 s to 4,095 s. With `bgpsec` it is capped at half a cycle or, if that is more,
	// at the lesser of two cycles and 2 minutes. Its default is then at most two thirds of what the default `hold_time` leaves of two cycles.
	RestartTime config.Duration `toml:"restart_time,omitempty" reload:"restart"`
	// ConnectRetry is the longest delay between connection attempts.
	ConnectRetry config.Duration `toml:"connect_retry,omitempty" reload:"restart"`
	// AllowLongTimers is for labs with cycles below 3 minutes. Without it, `bgpsec` requires that `hold_time` plus 1.5 times `restart_time`
	// is at most two cycles, which bounds how long legacy peers keep a failed router's revoked routes.
	//
	// Cycles of seconds would otherwise need hold times that a busy machine misses. See journal/bugs/legacy-router-keeps-revoked-route.md.
	AllowLongTimers bool `toml:"allow_long_timers,omitempty"`
	// ViewWait is how long the router waits for its first view, its ROA sources and its signing key before it starts BGP.
	ViewWait config.Duration `toml:"view_wait,omitempty"`
	// KernelTable is the Linux routing table that gets the selected routes. 254 is the main table, and 0 means none.
	KernelTable uint32 `toml:"kernel_table,omitempty" config:"zero" reload:"restart"`
	// MaxPaths limits the equal routes that share a prefix's traffic in `kernel_table`, up to 64.
	MaxPaths uint16 `toml:"max_paths,omitempty" reload:"restart"`
	// KeyTableMiB is the memory for the verifier's precomputed tables, in MiB. A small value costs only speed.
	KeyTableMiB uint16 `toml:"key_table_mib,omitempty"`
	// Transitions enables the log that a lab's audit reads. It grows without limit.
	Transitions TransitionsConfig `toml:"transitions,omitempty" reload:"restart"`
	// Caches names an RTR cache. List your own and both of the federation's. A router without `bgpsec` uses them for ROAs and ASPAs. Adding
	// the first or removing the last needs a restart.
	Caches []view.CacheConfig `toml:"cache,omitempty"`
	// ROASources names a standard RTR server that is used only for ROAs and ASPAs, such as a validator of the global RPKI.
	ROASources []view.ROASourceConfig `toml:"roa_source,omitempty"`
	// BMPStations names a monitoring station (RFC 7854). A router has at most 8.
	BMPStations []station.Config `toml:"bmp_station,omitempty"`
	// PrefixLists is a named list of prefixes. It is the union of at most 4,000,000 entries.
	PrefixLists []policy.PrefixListConfig `toml:"prefix_list,omitempty" config:"included"`
	// Policies is a named list of rules.
	Policies []policy.Config `toml:"policy,omitempty" config:"included"`
	// PeerGroups holds shared settings. It has a `name`, and any setting of `[[peer]]` but `address` and `group`.
	PeerGroups []PeerConfig `toml:"peer_group,omitempty" config:"included"`
	// Peers is a BGP neighbour.
	Peers []PeerConfig `toml:"peer,omitempty" config:"included"`
	// Include names files with more `[[peer]]`, `[[peer_group]]`, `[[prefix_list]]` and `[[policy]]` tables. A file name may have the
	// wildcards `*`, `?` and `[...]`. The limits are 20,000 files and 64 MiB in all.
	Include []config.Path `toml:"include,omitempty"`

	warnings []string
}

// TransitionsConfig enables the transition log that the audit reads.
type TransitionsConfig struct {
	// File receives the log.
	File config.Path `toml:"file,omitempty"`
	// SampleOneIn records the signatures of one prefix in this many.
	SampleOneIn uint32 `toml:"sample_one_in,omitempty"`
}

// LoadConfig reads and validates a configuration file and those that it includes.
func LoadConfig(path string) (*Config, error) {
	settings := &Config{}
	files, err := config.Decode(path, settings)
	if err != nil {
		return settings, err
	}
	if err := files.Include(settings.Include); err != nil {
		return settings, err
	}
	if err := settings.applyPeerGroups(files); err != nil {
		return settings, files.LocateError(err)
	}
	return settings, files.LocateError(settings.Validate())
}

// Validate checks the settings and applies their defaults.
func (c *Config) Validate() error {
	c.PreferSigned = cmp.Or(c.PreferSigned, PreferSignedBeforePathLength)
	c.Transitions.SampleOneIn = max(c.Transitions.SampleOneIn, 1)
	c.MaxPaths = max(c.MaxPaths, 1)
	switch {
	case c.ASN == 0:
		return errors.New("asn is required and must not be 0")
	case c.ASN == 23456:
		return errors.New("asn 23456 is reserved for AS_TRANS (RFC 6793)")
	case !c.RouterID.Is4() || c.RouterID.IsUnspecified():
		return errors.New("router_id is required and must be a non-zero IPv4 address")
	case c.ClusterID.Is6() || c.ClusterID.IsUnspecified():
		return errors.New("cluster_id must be a non-zero IPv4 address")
	case c.PreferSigned != PreferSignedBeforePathLength && c.PreferSigned != PreferSignedAfterPathLength:
		return fmt.Errorf("prefer_signed %q is invalid: expected %s or %s", c.PreferSigned,
			PreferSignedBeforePathLength, PreferSignedAfterPathLength)
	case c.PrependCount > MaxPrependCount:
		return fmt.Errorf("prepend_count %d exceeds %d", c.PrependCount, MaxPrependCount)
	case c.BGPsec && len(c.Caches) == 0:
		return errors.New("bgpsec = true requires at least one [[cache]]")
	case !c.BGPsec && c.SigningKeyFile != "":
		return errors.New("signing_key_file requires bgpsec = true")
	case !c.BGPsec && c.SignatureFormat == model.FormatPacked:
		return errors.New(`signature_format = "packed" requires bgpsec = true`)
	case !c.BGPsec && c.BatchSignatures:
		return errors.New("batch_signatures = true requires bgpsec = true")
	case c.MaxPaths > fib.MaxPathCount:
		return fmt.Errorf("max_paths %d exceeds %d", c.MaxPaths, fib.MaxPathCount)
	case c.MaxPaths > 1 && c.KernelTable == 0:
		return errors.New("max_paths requires kernel_table")
	case c.MaxSetSize > packed.MaxSetSize:
		return fmt.Errorf("max_set_size %d exceeds %d", c.MaxSetSize, packed.MaxSetSize)
	case c.MaxSetSize != 0 && c.SignatureFormat != model.FormatPacked:
		return errors.New(`max_set_size requires signature_format = "packed"`)
	}
	for index, prefix := range c.Originate {
		if err := policy.ValidatePrefix(prefix); err != nil {
			return fmt.Errorf("originate: %w", config.AtIndex(err, "originate", index))
		}
	}
	return cmp.Or(c.Common.Validate(), daemon.ValidateAddress("listen", c.Listen), c.CheckDistinctListeners(c.Listen),
		c.validateTimers(), c.validateCaches(), c.validateStations(), c.validateCAs(), c.validatePeers())
}

// getMaxSetSize returns 0 for the BGPsec format.
func (c *Config) getMaxSetSize() int {
	if c.SignatureFormat != model.FormatPacked {
		return 0
	}
	return cmp.Or(int(c.MaxSetSize), packed.MaxSetSize)
}

func (c *Config) validateTimers() error {
	if cycle := model.Cycle(c.Cycle); c.BGPsec {
		c.HoldTime = cmp.Or(c.HoldTime, new(config.Duration(cycle.DefaultHoldTime())))
		c.RestartTime = cmp.Or(c.RestartTime, config.Duration(cycle.DefaultRestartTime()))
	}
	c.HoldTime = cmp.Or(c.HoldTime, new(config.Duration(90*time.Second)))
	// RFC 9687 section 6 recommends the greater of 8 minutes and twice the hold time.
	c.SendHoldTime = cmp.Or(c.SendHoldTime, max(config.Duration(8*time.Minute), 2**c.HoldTime))
	c.RestartTime = cmp.Or(c.RestartTime, config.Duration(2*time.Minute))
	c.ConnectRetry = cmp.Or(c.ConnectRetry, config.Duration(5*time.Second))
	c.ViewWait = cmp.Or(c.ViewWait, config.Duration(10*time.Second))
	holdTime := c.HoldTime.Duration()
	restartTime := c.RestartTime.Duration()
	if holdTime != 0 && holdTime < 3*time.Second || holdTime > 65535*time.Second {
		return fmt.Errorf("hold_time %s is invalid: expected 0s, or 3s to 65535s", holdTime)
	}
	if c.SendHoldTime <= *c.HoldTime {
		return fmt.Errorf("send_hold_time %s must exceed hold_time %s (RFC 9687 section 4.4)", c.SendHoldTime, holdTime)
	}
	if restartTime < time.Second || restartTime > 4095*time.Second {
		return fmt.Errorf("restart_time %s is invalid: expected 1s to 4095s", restartTime)
	}
	if !c.BGPsec {
		return nil
	}
	cycle := model.Cycle(c.Cycle)
	c.capTimer("hold_time", c.HoldTime, cycle.MaxHoldTime())
	c.capTimer("restart_time", &c.RestartTime, cycle.MaxRestartTime())
	if retention := c.HoldTime.Duration() + c.RestartTime.Duration()*3/2; retention > cycle.FreshnessLimit() && !c.AllowLongTimers {
		return fmt.Errorf("hold_time %s and restart_time %s let a legacy peer keep revoked routes for %s: "+
			"expected hold_time plus 1.5 times restart_time to be at most two cycles (%s), or in a lab allow_long_timers = true",
			c.HoldTime, c.RestartTime, retention, cycle.FreshnessLimit())
	}
	return nil
}

// capTimer limits a timer for which legacy peers keep a failed signing router's routes, revoked or not.
// Zero means that the timer never expires.
func (c *Config) capTimer(name string, value *config.Duration, limit time.Duration) {
	if *value == 0 || value.Duration() > limit {
		c.warnings = append(c.warnings,
			fmt.Sprintf("%s %s is capped at %s, so that a revocation reaches legacy peers in time", name, value, limit))
		*value = config.Duration(limit)
	}
}

// ListWarnings describes the settings that Validate has adjusted.
func (c *Config) ListWarnings() []string { return c.warnings }

func (c *Config) validateStations() error {
	for index, settings := range c.BMPStations {
		err := settings.Validate()
		if slices.ContainsFunc(c.BMPStations[:index], func(other station.Config) bool { return other.Address == settings.Address }) {
			err = fmt.Errorf("bmp_station %s is listed twice", settings.Address)
		} else if index == station.MaxCount {
			err = fmt.Errorf("%d bmp_station tables exceed the limit of %d", len(c.BMPStations), station.MaxCount)
		}
		if err != nil {
			return config.AtIndex(err, "bmp_station", index)
		}
	}
	return nil
}

func (c *Config) validateCaches() error {
	for index, source := range c.ROASources {
		if err := source.Validate(); err != nil {
			return config.AtIndex(err, "roa_source", index)
		}
	}
	for index, cache := range c.Caches {
		err := cache.Validate()
		if err == nil && cache.Transport != view.TransportTCP && c.TLS.IsZero() {
			err = fmt.Errorf("cache %s: transport tls requires a [tls] table", cache.Address)
		}
		if err != nil {
			return config.AtIndex(err, "cache", index)
		}
	}
	return nil
}
