package router

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
)

// peerSet owns the configured peers and the speaker that connects them. Its readers need no lock.
// The callers of its changing methods hold router.configMutex.
type peerSet struct {
	// current is immutable.
	current  atomic.Pointer[[]*peer]
	stopping atomic.Bool
	speaker  *bgp.Speaker
}

// listPeers returns a slice that the caller must not change.
func (s *peerSet) listPeers() []*peer {
	if peers := s.current.Load(); peers != nil {
		return *peers
	}
	return nil
}

// findPeer returns the first peer that matches, or nil.
func (s *peerSet) findPeer(matches func(*peer) bool) *peer {
	peers := s.listPeers()
	if index := slices.IndexFunc(peers, matches); index >= 0 {
		return peers[index]
	}
	return nil
}

func (s *peerSet) listLinks() (links []*link) {
	for _, p := range s.listPeers() {
		if current := p.getLink(); current != nil {
			links = append(links, current)
		}
	}
	return links
}

func (s *peerSet) listBGPsecLinks() []*link {
	return slices.DeleteFunc(s.listLinks(), func(current *link) bool { return !current.sender.SendsBGPsec() && !current.receivesBGPsec() })
}

// waitForExpiredSessions returns once the table has no route of a session that did not outlast a pause of this process.
func (s *peerSet) waitForExpiredSessions(cancel <-chan struct{}) {
	for _, p := range s.listPeers() {
		if served := p.servedLink.Load(); served != nil && served.session.HasHoldTimerExpired() {
			select {
			case <-served.ended:
			case <-cancel:
			}
		}
	}
}

func (s *peerSet) isStopping() bool { return s.stopping.Load() }

func (s *peerSet) addPeers(added []*peer) { s.current.Store(new(slices.Concat(s.listPeers(), added))) }

// closePeers ends the sessions of peers, but keeps their routes. It closes them concurrently, because a hung one takes a timeout.
func closePeers(peers []*peer) {
	var group sync.WaitGroup
	for _, removed := range peers {
		removed.isRemoved.Store(true)
		if connector := removed.connector.Load(); connector != nil {
			group.Go(connector.Close)
		}
	}
	group.Wait()
}

// removePeers follows closePeers.
func (s *peerSet) removePeers(peers []*peer) {
	for _, removed := range peers {
		removed.receiver.Remove()
		s.current.Store(new(slices.DeleteFunc(slices.Clone(s.listPeers()), func(p *peer) bool { return p == removed })))
	}
}

func (s *peerSet) startSpeaker(config bgp.SpeakerConfig) error {
	speaker, err := bgp.NewSpeaker(config)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	s.speaker = speaker
	return s.connectPeers()
}

// checkConflicts returns an error if the speaker would refuse a peer of next because a host name has resolved to its address.
func (s *peerSet) checkConflicts(next *Config) error {
	kept := map[*bgp.Peer]bool{}
	for _, p := range s.listPeers() {
		kept[p.connector.Load()] = slices.ContainsFunc(next.Peers, func(other PeerConfig) bool { return other.SessionConfig == p.config })
	}
	for index := 0; s.speaker != nil && index < len(next.Peers); index++ {
		settings := next.Peers[index].getSpeakerConfig(next)
		if err := s.speaker.CheckConflicts(&settings, func(connector *bgp.Peer) bool { return kept[connector] }); err != nil {
			return fmt.Errorf("peer %q: %w", settings.Name, err)
		}
	}
	return nil
}

// connectPeers hands new peers to the speaker, if that has started.
func (s *peerSet) connectPeers() error {
	for _, p := range s.listPeers() {
		if s.speaker == nil || p.connector.Load() != nil {
			continue
		}
		connector, err := s.speaker.AddPeer(p.getSpeakerConfig(), p)
		if err != nil {
			return fmt.Errorf("peer %q: %w", p.config.Name, err)
		}
		p.connector.Store(connector)
	}
	return nil
}

func (s *peerSet) stopSpeaker() {
	s.stopping.Store(true)
	if s.speaker != nil {
		s.speaker.Close()
	}
	for _, p := range s.listPeers() {
		p.receiver.Stop()
	}
}
