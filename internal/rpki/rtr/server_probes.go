package rtr

import (
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/node/api"
)

// probeLists holds sorted lists of probes. It is immutable.
type probeLists struct {
	byReporterID map[uint64][]api.Probe
	// common is for the routers without an entry in byReporterID.
	common []api.Probe
}

// SetProbes is SetProbeLists with one list for every router.
func (s *Server) SetProbes(probes []api.Probe) { s.SetProbeLists([]api.ProbeList{{Probes: probes}}) }

// SetProbeLists replaces the probes that extended sessions receive. It keeps at most MaxListLength of each list.
func (s *Server) SetProbeLists(lists []api.ProbeList) {
	next := &probeLists{byReporterID: map[uint64][]api.Probe{}}
	for _, list := range lists {
		probes := sortedset.New(list.Probes[:min(len(list.Probes), MaxListLength)], CompareProbes)
		if list.ReporterIDs == nil {
			next.common = probes
		}
		for _, id := range list.ReporterIDs {
			next.byReporterID[id] = probes
		}
	}
	s.probes.Store(next)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		notify.Send(session.wakeup)
	}
}

// listProbes requires s.mutex.
func (s *serverSession) listProbes() []api.Probe {
	if !s.extended {
		return nil
	}
	lists := s.server.probes.Load()
	if s.reporterID == 0 {
		if peer, err := s.getPeer(); err == nil {
			s.reporterID = api.ComputeReporterID(peer.ASN, peer.Name)
		}
	}
	if probes, isListed := lists.byReporterID[s.reporterID]; isListed {
		return probes
	}
	return lists.common
}
