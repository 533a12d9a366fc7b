package router

import (
	"errors"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// loadedConfig is a configuration with the files that it names, parsed completely before anything is applied.
type loadedConfig struct {
	*Config
	originations []api.Origination
	signingKey   *signingKey
	policies     []*peerPolicy
}

// CheckConfig validates a configuration file and the files that it names.
func CheckConfig(path string) error {
	_, err := loadConfigFiles(path)
	return err
}

func loadConfigFiles(path string) (*loadedConfig, error) {
	settings, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	loaded := &loadedConfig{Config: settings}
	if loaded.originations, err = loadOriginations(settings); err != nil {
		return nil, err
	}
	for index := range settings.Peers {
		policy, err := newPeerPolicy(settings, &settings.Peers[index])
		if err != nil {
			return nil, err
		}
		loaded.policies = append(loaded.policies, policy)
	}
	if settings.SigningKeyFile != "" {
		loaded.signingKey, err = loadSigningKeyFile(settings.SigningKeyFile.String())
	}
	return loaded, err
}

// findRestartSetting names a setting that differs in next and takes effect only at a start, or returns "".
func (c *Config) findRestartSetting(next *Config) string {
	for _, setting := range []struct {
		name    string
		changed bool
	}{
		{"name, data_directory, cycle, api_listen, metrics_listen, log_level or [tls]", c.Common != next.Common},
		{"asn", c.ASN != next.ASN},
		{"router_id", c.RouterID != next.RouterID},
		{"listen", c.Listen != next.Listen},
		{"bgpsec", c.BGPsec != next.BGPsec},
		{"hold_time", *c.HoldTime != *next.HoldTime},
		{"send_hold_time", c.SendHoldTime != next.SendHoldTime},
		{"restart_time", c.RestartTime != next.RestartTime},
		{"connect_retry", c.ConnectRetry != next.ConnectRetry},
		{"kernel_table", c.KernelTable != next.KernelTable},
		{"[transitions]", c.Transitions != next.Transitions},
		{"whether there is a signing_key_file", (c.SigningKeyFile == "") != (next.SigningKeyFile == "")},
		{"whether there is a [[cache]]", (len(c.Caches) == 0) != (len(next.Caches) == 0)},
	} {
		if setting.changed {
			return setting.name
		}
	}
	return ""
}

// reloadConfig applies the whole configuration file or none of it.
// It restarts only the sessions whose SessionConfig changed.
func (r *router) reloadConfig() error {
	next, err := loadConfigFiles(r.configPath)
	if err != nil {
		return err
	}
	if setting := r.config.findRestartSetting(next.Config); setting != "" {
		return config.InputErrorf("%s: changing %s requires a restart", r.configPath, setting)
	}
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	if r.stopping {
		return errStopping
	}
	r.lock(transition.CausePolicy)
	r.recorder.recordEvent(transition.KindReload, transition.Event{})
	r.unlock()
	previous := r.loaded
	if err := r.applyConfig(next); err != nil {
		return errors.Join(err, r.applyConfig(previous))
	}
	return nil
}

// applyConfig is called with configMutex held, or before the router runs.
func (r *router) applyConfig(next *loadedConfig) error {
	previous := r.loaded
	r.loaded = next
	if next.KeyTableMiB > 0 {
		p256.SetTableBudget(int(next.KeyTableMiB) << 20)
	}
	r.viewClient.SetCaches(next.Caches)
	if next.signingKey != nil {
		r.preferSigningKey(next.signingKey)
	}
	r.applyPreferSigned(next.PreferSigned)
	r.applyPeers(next.policies)
	r.importer.setPolicy(newImporterPolicy(next.Config))
	return errors.Join(r.originate(diffOriginations(previous.originations, next.originations), transition.CausePolicy), r.connectPeers())
}

func (r *router) applyPreferSigned(value string) {
	r.lock(transition.CausePolicy)
	defer r.unlock()
	r.table.SetPreferSignedAfterLength(value == PreferSignedAfterPathLength)
}

func (r *router) applyPeers(policies []*peerPolicy) {
	added := slices.Clone(policies)
	for _, p := range r.peers {
		if index := slices.IndexFunc(added, func(policy *peerPolicy) bool { return policy.SessionConfig == p.config }); index >= 0 {
			p.setPolicy(added[index])
			added = slices.Delete(added, index, index+1)
		} else {
			r.removePeer(p)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, policy := range added {
		r.setPeers(append(r.peers, r.newPeer(policy)))
	}
}

func (r *router) removePeer(p *peer) {
	if connector := p.connector.Load(); connector != nil {
		connector.Close()
	}
	p.withInputPaused(func() {
		r.lock(transition.CauseSession)
		defer r.unlock()
		p.removed = true
		p.stopRetentionTimer()
		r.table.RemoveSource(p.source)
		r.table.FreeSet(p.retained)
		r.table.FreeSet(p.deferred.prefixes)
		r.setPeers(slices.DeleteFunc(slices.Clone(r.peers), func(other *peer) bool { return other == p }))
	})
}

// setPolicy needs no ROUTE-REFRESH, because rejected routes stay in Adj-RIB-In.
func (p *peer) setPolicy(policy *peerPolicy) {
	p.router.mutex.Lock()
	previous := p.policy.Swap(policy)
	p.refusedUntil = time.Time{}
	p.router.mutex.Unlock()
	if !policy.hasSameImport(previous) {
		p.revalidateMatching(transition.CausePolicy, func(rib.Index) bool { return true })
	}
	if !policy.hasSameExport(previous) {
		p.readvertise()
	}
}
