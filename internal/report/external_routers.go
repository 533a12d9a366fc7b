package report

import "time"

// ListExternalRouters returns the names of the external routers of each network that has a router which cannot report.
// It omits a network whose CA has not listed them, and returns nil unless this replica is the leader.
func (s *Server) ListExternalRouters() (names map[uint32][]string) {
	_ = s.runWithoutRequest(func(time.Time) {
		names = map[uint32][]string{}
		for _, id := range s.aggregator.nonReporting {
			routers, isDeclared := s.aggregator.externalRouters[id.asn]
			if _, isListed := names[id.asn]; isListed || !isDeclared {
				continue
			}
			names[id.asn] = []string{}
			for _, router := range routers {
				names[id.asn] = append(names[id.asn], router.Name)
			}
		}
	})
	return names
}
