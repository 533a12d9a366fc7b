package router

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	peerStatesFileName = "peer-states.json"
	peerStatesVersion  = 1
)

// peerState is what an operator has commanded for a peer. It lasts until "peer enable".
type peerState struct {
	IsShutDown bool   `json:"shut_down,omitempty"`
	IsDraining bool   `json:"draining,omitempty"`
	Message    string `json:"message,omitempty"`
}

type peerStatesFile struct {
	Version int                  `json:"version"`
	Peers   map[string]peerState `json:"peers"`
}

// peerStates stores the states by peer name. The router's configMutex serializes changes.
type peerStates struct {
	path    string
	current atomic.Pointer[peerStatesFile]
}

func (s *peerStates) loadFile(dataDirectory string) error {
	s.path = filepath.Join(dataDirectory, peerStatesFileName)
	file := &peerStatesFile{}
	s.current.Store(file)
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(data, file)
	}
	if err == nil && file.Version != peerStatesVersion {
		err = fmt.Errorf("version %d is not supported: expected %d", file.Version, peerStatesVersion)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; removing the file enables all peers", s.path, err)
	}
	return nil
}

func (s *peerStates) getState(name string) peerState { return s.current.Load().Peers[name] }

func (s *peerStates) storeState(name string, state peerState) error {
	file := &peerStatesFile{peerStatesVersion, map[string]peerState{}}
	maps.Copy(file.Peers, s.current.Load().Peers)
	file.Peers[name] = state
	if state == (peerState{}) {
		delete(file.Peers, name)
	}
	data, err := json.Marshal(file)
	if err == nil {
		err = durable.WriteFile(s.path, data, 0o600)
	}
	if err == nil {
		s.current.Store(file)
	}
	return err
}

// getSpeakerConfig returns the peer's settings for the speaker, including a stored shutdown.
func (p *peer) getSpeakerConfig() bgp.PeerConfig {
	settings := p.config.getSpeakerConfig(p.router.config)
	state := p.router.peerStates.getState(p.config.Name)
	settings.IsShutDown, settings.ShutdownText = state.IsShutDown, state.Message
	return settings
}

func (r *router) findPeer(name string) (*peer, error) {
	if found := r.peers.findPeer(func(p *peer) bool { return p.config.Name == name }); found != nil {
		return found, nil
	}
	return nil, httpapi.Errorf(http.StatusBadRequest, "no peer is named %.80q; 'pathseal peer list' shows the names", name)
}

func (r *router) handlePeerCommand(request *http.Request, command api.PeerCommand) (struct{}, error) {
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	p, err := r.findPeer(command.Peer)
	if err == nil {
		err = p.applyCommand(command)
	}
	if err == nil {
		p.logger.Info("peer command applied", "action", command.Action, "message", command.Message,
			"operator", httpapi.GetCaller(request).Name)
	}
	return struct{}{}, err
}

func (p *peer) applyCommand(command api.PeerCommand) error {
	if err := bgp.CheckShutdownText(command.Message); err != nil {
		return httpapi.Errorf(http.StatusBadRequest, "%v", err)
	}
	r := p.router
	connector := p.connector.Load()
	previous := r.peerStates.getState(p.config.Name)
	state := previous
	switch {
	case connector == nil || r.peers.isStopping():
		return httpapi.Errorf(http.StatusServiceUnavailable, "the router is starting or stopping")
	case command.Action == api.PeerActionReset && previous.IsShutDown:
		return httpapi.Errorf(http.StatusConflict, "peer %q is shut down; use 'pathseal peer enable'", p.config.Name)
	case command.Action == api.PeerActionReset:
		return connector.Reset(command.Message)
	case command.Action == api.PeerActionShutdown:
		state.IsShutDown, state.Message = true, command.Message
	case command.Action == api.PeerActionDrain:
		state.IsDraining = true
	case command.Action == api.PeerActionEnable:
		state = peerState{}
	default:
		return httpapi.Errorf(http.StatusBadRequest, "action %.80q is invalid: expected shutdown, drain, enable or reset", command.Action)
	}
	if err := r.peerStates.storeState(p.config.Name, state); err != nil {
		return err
	}
	if state.IsShutDown {
		return connector.Shutdown(state.Message)
	}
	// This applies or ends a drain, and lifts a refusal after max_prefixes. configMutex keeps p.settings stable.
	p.setSettings(p.settings)
	connector.Enable()
	return nil
}
