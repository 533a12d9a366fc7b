package repo

import (
	"sync"

	"pathseal.example/pathseal/internal/ledger"
)

// maxSignalledEntryCount is the number of new ledger entries from which every member counts as changed.
const maxSignalledEntryCount = 4096

// memberSignals lets a long-poll about one member wait through the commits of the others. The zero value is ready for use.
type memberSignals struct {
	mutex sync.Mutex
	// channels has, by ASN, the results of watchMember that are still open.
	channels map[uint32]chan struct{}
}

// watchMember returns a channel that closes after the publication of a view with another leader, epoch or format,
// or in which the publisher or the ledger entries of network asn have changed.
func (s *memberSignals) watchMember(asn uint32) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channels == nil {
		s.channels = map[uint32]chan struct{}{}
	}
	if s.channels[asn] == nil {
		s.channels[asn] = make(chan struct{})
	}
	return s.channels[asn]
}

// signalChanges must follow the publication of nextView.
func (s *memberSignals) signalChanges(previousView, nextView *replicaView) {
	previous, next := previousView.state, nextView.state
	affectsAll := previousView.leaderID != nextView.leaderID || previous.Position.Epoch != next.Position.Epoch ||
		previous.FormatVersion != next.FormatVersion || next.Ledger.GetPosition()-previous.Ledger.GetPosition() >= maxSignalledEntryCount
	if !affectsAll && previous == next {
		return
	}
	isNamed := map[uint32]bool{}
	if !affectsAll {
		entries, _ := next.Ledger.ListEntries(ledger.Query{After: previous.Ledger.GetPosition()}, maxSignalledEntryCount)
		for index := range entries {
			isNamed[entries[index].Member] = true
			affectsAll = affectsAll || entries[index].Kind == ledger.KindReplacementOrdered
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for asn, channel := range s.channels {
		if affectsAll || isNamed[asn] || previous.Publishers[asn] != next.Publishers[asn] {
			close(channel)
			delete(s.channels, asn)
		}
	}
}
