package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/router/rib"
)

// maxRequestCount is the number of unsent update requests from which one ROUTE-REFRESH replaces them.
const maxRequestCount = 1 << 14

// RequestUpdates asks the peer for full UPDATEs in place of compact re-signs. It does not block.
func (s *Sender) RequestUpdates(prefixes []bgp.Prefix) {
	s.changeQueues(func(*rib.ReadTx) {
		s.requested = append(s.requested, prefixes[:min(len(prefixes), maxRequestCount-len(s.requested))]...)
	})
}

func (s *Sender) sendRequests(prefixes []bgp.Prefix) {
	if len(prefixes) < maxRequestCount {
		s.writeMessages(bgpsec.AppendUpdateRequests(nil, prefixes), false)
		return
	}
	const safiUnicast = 1
	for family, isNegotiated := range s.families {
		if isNegotiated {
			s.writeMessages(bgp.AppendMessage(nil, bgp.TypeRouteRefresh, []byte{0, bgp.Family(family).AFI(), 0, safiUnicast}), false)
		}
	}
}

// QueueUpdates answers the peer's RequestUpdates.
func (s *Sender) QueueUpdates(prefixes []bgp.Prefix) {
	for chunk := range slices.Chunk(prefixes, batchSize) {
		s.changeQueues(func(tx *rib.ReadTx) {
			for _, prefix := range chunk {
				if index, found := tx.FindPrefix(prefix, 0); found {
					s.queue.addChanges(laneBulk, getIndexWord(index))
				}
			}
		})
	}
}
