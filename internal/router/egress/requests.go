package egress

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/rib"
)

// MinRequestInterval separates the answers to a peer that repeats a request for one route or for the table,
// because each answer is signed again.
const MinRequestInterval = time.Second

// maxRequestCount is the number of unsent requests of one kind from which one ROUTE-REFRESH replaces them.
const maxRequestCount = 1 << 14

// requests holds what the router has yet to ask the peer to send again.
type requests struct {
	prefixes []bgp.Prefix
	members  []packed.Request
	// answers holds the messages of AnswerQuery.
	answers []byte
}

func appendUpToLimit[T any](requested, added []T) []T {
	return append(requested, added[:min(len(added), maxRequestCount-len(requested))]...)
}

// RequestUpdates asks the peer for full UPDATEs in place of compact re-signs. It does not block.
func (s *Sender) RequestUpdates(prefixes []bgp.Prefix) {
	s.changeQueues(func(*rib.ReadTx) { s.requested.prefixes = appendUpToLimit(s.requested.prefixes, prefixes) })
}

// RequestMembers asks the peer to announce packed routes again. It does not block.
func (s *Sender) RequestMembers(members []packed.Request) {
	s.changeQueues(func(*rib.ReadTx) { s.requested.members = appendUpToLimit(s.requested.members, members) })
}

func (s *Sender) sendRequests(requested *requests) {
	s.writeMessages(requested.answers, false)
	if max(len(requested.prefixes), len(requested.members)) < maxRequestCount {
		s.writeMessages(packed.AppendRequests(bgpsec.AppendUpdateRequests(nil, requested.prefixes), requested.members), false)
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
					s.queueRequested(index)
				}
			}
		})
	}
}

// QueueMembers answers the peer's RequestMembers. If the router no longer has a set, it has replaced the routes on it,
// or has marked them as otherFormat when the session got other originSets.
func (s *Sender) QueueMembers(members []packed.Request) {
	var indexes []rib.Index
	hasUnknownSet := false
	for chunk := range slices.Chunk(members, batchSize/packed.MaxSetSize) {
		s.changeQueues(func(tx *rib.ReadTx) {
			for _, request := range chunk {
				set := tx.FindSet(&request.Set)
				if set != 0 {
					indexes = tx.AppendSetIndexes(indexes[:0], set)
					s.queueMembers(indexes, &request.Members)
				}
				if s.originSets != nil {
					originIndexes := s.originSets.findIndexes(&request.Set)
					s.queueMembers(originIndexes, &request.Members)
					hasUnknownSet = hasUnknownSet || set == 0 && originIndexes == nil
				}
			}
		})
	}
	if hasUnknownSet {
		s.changeQueues(func(*rib.ReadTx) { s.queue.addAdvertisedChanges(&s.queue.otherFormat) })
	}
}

func (s *Sender) queueMembers(indexes []rib.Index, members *packed.Bitmap) {
	for position := range members.Positions(len(indexes)) {
		if s.queue.advertised.Contains(indexes[position]) {
			s.queueRequested(indexes[position])
		}
	}
}

// requestLimit holds the prefixes that the peer has requested in the current MinRequestInterval.
type requestLimit struct {
	// repeated is the subset of answered that waits for the next interval. A timer runs while answered has a member.
	answered, repeated rib.Set
}

// queueRequested answers the first request for a prefix in an interval at once, and all further ones at its end.
func (s *Sender) queueRequested(index rib.Index) {
	limit := &s.requestLimit
	if limit.answered.Contains(index) {
		limit.repeated.Add(index)
		return
	}
	if limit.answered.Len() == 0 {
		time.AfterFunc(MinRequestInterval, s.endRequestInterval)
	}
	limit.answered.Add(index)
	s.queue.addRequested(getIndexWord(index))
}

func (s *Sender) endRequestInterval() {
	s.changeQueues(func(*rib.ReadTx) {
		repeated := s.requestLimit.repeated
		s.requestLimit = requestLimit{}
		for _, index := range repeated.Take(nil, repeated.Len()) {
			s.queueRequested(index)
		}
	})
}
