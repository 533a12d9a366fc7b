package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/station"
	"pathseal.example/pathseal/internal/router/transition"
)

// sourceLoadTimeout is how long a reload waits for the ROAs of the sources that it adds.
const sourceLoadTimeout = 20 * time.Second

// loadedConfig is a configuration with the files that it names, parsed completely before anything is applied.
type loadedConfig struct {
	*Config
	originations []api.Origination
	signingKey   *signer.Key
	// blankFileError refuses a reload. It does not refuse a start, which would stop the transit routes too.
	blankFileError error
}

// CheckConfig validates a configuration file and the files that it names.
func CheckConfig(path string) error {
	_, err := loadCompleteConfig(path)
	return err
}

func loadCompleteConfig(path string) (*loadedConfig, error) {
	loaded, err := loadConfigFiles(path)
	if err != nil {
		return nil, err
	}
	return loaded, loaded.blankFileError
}

func loadConfigFiles(path string) (*loadedConfig, error) {
	settings, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	if err := bgp.CheckMD5KeyCount(settings.countMD5Keys()); err != nil {
		return nil, config.InputErrorf("%s: md5_password: %v", path, err)
	}
	loaded := &loadedConfig{Config: settings}
	loaded.originations, err = loadOriginations(settings)
	if errors.Is(err, config.ErrBlankList) {
		loaded.blankFileError = err
	} else if err != nil {
		return nil, err
	}
	if settings.SigningKeyFile == "" {
		return loaded, nil
	}
	loaded.signingKey, err = signer.LoadKeyFile(settings.SigningKeyFile.String())
	return loaded, err
}

// findRestartSetting names a setting that differs in next and takes effect only at a start, or returns "".
func (c *Config) findRestartSetting(next *Config) string {
	switch {
	case (c.SigningKeyFile == "") != (next.SigningKeyFile == ""):
		return "whether there is a signing_key_file"
	case (len(c.Caches) == 0) != (len(next.Caches) == 0):
		return "whether there is a [[cache]]"
	}
	return config.FindRestartSetting(c, next)
}

// reloadConfig applies the whole configuration file or none of it.
// It restarts only the sessions whose SessionConfig changed.
func (r *router) reloadConfig() error {
	next, err := loadCompleteConfig(r.configPath)
	if err != nil {
		return err
	}
	if setting := r.config.findRestartSetting(next.Config); setting != "" {
		return config.InputErrorf("%s: changing %s requires a restart", r.configPath, setting)
	}
	ctx, cancel := context.WithTimeoutCause(r.lifetime, sourceLoadTimeout, fmt.Errorf("no complete answer within %v", sourceLoadTimeout))
	defer cancel()
	defer r.viewClient.DropLoadedSources()
	if err := r.viewClient.LoadSources(ctx, next.Caches, next.ROASources...); err != nil {
		return httpapi.Errorf(http.StatusFailedDependency, "%s: %v", r.configPath, err)
	}
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	if r.peers.isStopping() {
		return errStopping
	}
	if err := r.peers.checkConflicts(next.Config); err != nil {
		return config.InputErrorf("%s: %v", r.configPath, err)
	}
	r.table.Update(transition.CausePolicy, func(tx *rib.Tx) { r.recorder.RecordEvent(tx, transition.KindReload, transition.Event{}) })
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
	for _, warning := range next.ListWarnings() {
		r.logger.Warn("setting adjusted", "reason", warning)
	}
	if next.blankFileError != nil {
		r.restoreOriginateFile(next)
	} else {
		r.storeOriginateFile(next)
	}
	p256.SetTableBudget(cmp.Or(int(next.KeyTableMiB)<<20, p256.DefaultTableBudget))
	if next.signingKey != nil {
		r.signing.signer.SetConfiguredKey(next.signingKey)
		r.applyKeyChange()
	}
	r.caDialer.SetAddresses(next.CAs)
	r.ingress.SetKeepsLoops(slices.ContainsFunc(next.BMPStations, station.Config.IsPrePolicy))
	r.stations.SetStations(r.lifetime, next.BMPStations)
	r.egress.SetBatchSignatures(next.BatchSignatures)
	r.egress.SetMaxSetSize(next.getMaxSetSize())
	if err := r.peerStates.followRenames(next.Peers); err != nil {
		r.logger.Warn("cannot store the names and addresses of drained and shut-down peers", "error", err)
	}
	return errors.Join(r.applyRouting(previous, next), r.peers.connectPeers())
}

// applyRouting replaces the peers, policies, originations and ROA sources.
func (r *router) applyRouting(previous, next *loadedConfig) error {
	configured := next.Peers
	added := map[SessionConfig]*PeerConfig{}
	for index := range configured {
		added[configured[index].SessionConfig] = &configured[index]
	}
	kept := map[*peer]*PeerConfig{}
	var removed []*peer
	for _, p := range r.peers.listPeers() {
		if settings := added[p.config]; settings != nil {
			kept[p] = settings
			delete(added, p.config)
		} else {
			removed = append(removed, p)
		}
	}
	closePeers(removed)
	err := r.switchGeneration(previous, next, kept, removed)
	r.peers.removePeers(removed)
	var created []*peer
	r.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		for index := range configured {
			if settings := added[configured[index].SessionConfig]; settings != nil {
				created = append(created, r.newPeer(tx, settings))
			}
		}
	})
	r.peers.addPeers(created)
	return err
}
