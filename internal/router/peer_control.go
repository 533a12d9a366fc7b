package router

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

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

// peerRecord is a peerState with the settings that identify its peer under another name. Earlier releases stored none of them.
type peerRecord struct {
	peerState
	Address      string     `json:"address,omitempty"`
	ASN          uint32     `json:"asn,omitempty"`
	RouterID     netip.Addr `json:"router_id,omitzero"`
	LocalAddress netip.Addr `json:"local_address,omitzero"`
}

func newPeerRecord(session *SessionConfig, state peerState) peerRecord {
	return peerRecord{state, session.Address, session.ASN, session.RouterID, session.LocalAddress}
}

// findPeer returns the peer of a record that is stored under name, or nil. The address and ASN take precedence over the name.
func (r *peerRecord) findPeer(name string, peers []PeerConfig) (found *SessionConfig) {
	bestRank := 0
	for index := range peers {
		session := &peers[index].SessionConfig
		rank := 0
		if session.Name == name {
			rank++
		}
		isSameEndpoint := session.Address == r.Address && session.ASN == r.ASN &&
			!areDistinct(session.RouterID, r.RouterID) && !areDistinct(session.LocalAddress, r.LocalAddress)
		if isSameEndpoint {
			rank += 2
		}
		if rank > bestRank {
			found, bestRank = session, rank
		}
	}
	return found
}

type peerStatesFile struct {
	Version int                   `json:"version"`
	Peers   map[string]peerRecord `json:"peers"`
}

// peerStates stores the states by peer name. The router's configMutex serializes changes.
type peerStates struct {
	path    string
	current atomic.Pointer[peerStatesFile]
	writer  durable.TimeoutWriter
}

func (s *peerStates) loadFile(dataDirectory string) error {
	s.path = filepath.Join(dataDirectory, peerStatesFileName)
	file := &peerStatesFile{}
	s.current.Store(file)
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		file.Version = peerStatesVersion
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

func (s *peerStates) getState(name string) peerState { return s.current.Load().Peers[name].peerState }

func (s *peerStates) storeState(session *SessionConfig, state peerState) error {
	file := &peerStatesFile{peerStatesVersion, map[string]peerRecord{}}
	maps.Copy(file.Peers, s.current.Load().Peers)
	file.Peers[session.Name] = newPeerRecord(session, state)
	if state == (peerState{}) {
		delete(file.Peers, session.Name)
	}
	err := s.writeFile(file)
	if err == nil {
		s.current.Store(file)
	}
	return err
}

// followRenames stores each state under the name that its peer has in peers. That applies in memory even after an error.
func (s *peerStates) followRenames(peers []PeerConfig) error {
	previous := s.current.Load().Peers
	file := &peerStatesFile{peerStatesVersion, map[string]peerRecord{}}
	for name, record := range previous {
		if session := record.findPeer(name, peers); session != nil {
			name, record = session.Name, newPeerRecord(session, record.peerState)
		} else if record.Address == "" && slices.ContainsFunc(peers, func(peer PeerConfig) bool { return peer.Address == name }) {
			continue // An earlier release left this record under the default name, and did not apply it to the renamed peer.
		}
		// Two records can lead to one peer, and neither may lift the other.
		other := file.Peers[name]
		record.peerState = peerState{
			record.IsShutDown || other.IsShutDown, record.IsDraining || other.IsDraining, max(record.Message, other.Message),
		}
		file.Peers[name] = record
	}
	if maps.Equal(previous, file.Peers) {
		return nil
	}
	s.current.Store(file)
	return s.writeFile(file)
}

// writeFile fails after durable.WriteTimeout. A write that completes later is followed by one of the states in effect.
func (s *peerStates) writeFile(file *peerStatesFile) error {
	var hasTimedOut atomic.Bool
	defer hasTimedOut.Store(true)
	return s.writer.RunWrite(s.path, func() error {
		err := s.replaceFile(file)
		for hasTimedOut.Load() && file != s.current.Load() {
			file = s.current.Load()
			err = s.replaceFile(file)
		}
		return err
	})
}

func (s *peerStates) replaceFile(file *peerStatesFile) error {
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return durable.WriteFile(s.path, data, 0o600)
}

// getSpeakerConfig returns the peer's settings for the speaker, including a stored shutdown.
func (p *peer) getSpeakerConfig() bgp.PeerConfig {
	settings := p.config.getSpeakerConfig(p.router.config)
	state := p.router.peerStates.getState(p.config.Name)
	settings.IsShutDown, settings.ShutdownText = state.IsShutDown, state.Message
	if r := p.router; !isClosed(r.advertising) && p.needsRestartDial() {
		settings.RestartDeadline = time.Now().Add(r.config.RestartTime.Duration())
	}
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
	if err := r.peerStates.storeState(&p.config, state); err != nil {
		return err
	}
	if state.IsShutDown {
		return connector.Shutdown(state.Message)
	}
	p.applyPeerState()
	connector.Enable()
	return nil
}
