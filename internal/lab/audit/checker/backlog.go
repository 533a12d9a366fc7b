package checker

import (
	"slices"
	"sort"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file matches an UPDATE that took longer than the settle time. Its sender's log must show that the receiver had not yet
// acknowledged the output from that long ago, and that the sender's route to the same prefix changed in that period.

// Backlog is a period in which a session had not delivered the changes that its sender made since the period's start.
type Backlog struct {
	Interval
	// ChangedPrefixes holds the sorted index ranges, each from its first element to before its second, of the prefixes of those changes.
	ChangedPrefixes [][2]int32
}

func (b *Backlog) containsPrefix(index int32) bool {
	position := sort.Search(len(b.ChangedPrefixes), func(position int) bool { return b.ChangedPrefixes[position][1] > index })
	return position < len(b.ChangedPrefixes) && b.ChangedPrefixes[position][0] <= index
}

// Backlogs belongs to one session, and is sorted by both start and end. The periods can overlap.
type Backlogs []Backlog

// findBacklog returns the earliest backlog at receivedAt, or nil. The output of any earlier one had been processed by then.
func (s Backlogs) findBacklog(receivedAt time.Time) *Backlog {
	index := sort.Search(len(s), func(index int) bool { return !s[index].End.Before(receivedAt) })
	if index == len(s) || s[index].Start.After(receivedAt) {
		return nil
	}
	return &s[index]
}

// getBacklogStart returns the earlier of earliest and the start of the backlog at receivedAt.
func (s Backlogs) getBacklogStart(receivedAt, earliest time.Time) time.Time {
	if backlog := s.findBacklog(receivedAt); backlog != nil && backlog.Start.Before(earliest) {
		return backlog.Start
	}
	return earliest
}

// FindLongestBacklog returns the length of the longest Backlog, or 0.
func (a Activities) FindLongestBacklog() (longest time.Duration) {
	for _, activity := range a {
		for _, backlogs := range activity.Backlogs {
			for _, backlog := range backlogs {
				longest = max(longest, backlog.End.Sub(backlog.Start))
			}
		}
	}
	return longest
}

// addBacklog takes a KindBacklog record. It omits a backlog that the settle time or a fault already covers.
func (s *Scanner) addBacklog(event *transition.Event) {
	peer := s.peerStates[event.Peer]
	if peer == nil {
		return
	}
	addKeyedPeriod(s.loggedBacklogs, event.Peer, event.QueuedAt, s.now.Add(s.clockSkew))
	period := Interval{event.QueuedAt.Add(-s.processingTime), s.now.Add(s.clockSkew)}
	if event.Pending {
		period.End = s.now.Add(s.settleTime) // The next record replaces this one, unless the session or the log ends first.
	}
	backlogs := s.activity.Backlogs[event.Peer]
	if last := len(backlogs) - 1; last >= 0 && backlogs[last].Start.Equal(period.Start) {
		backlogs = backlogs[:last]
	}
	if period.Start.Before(peer.getEarliestSendTime(period.End)) {
		for index := len(backlogs) - 1; index >= 0 && backlogs[index].End.After(period.End); index-- {
			backlogs[index].End = period.End
		}
		backlogs = append(backlogs, Backlog{period, s.listChangedPrefixes(peer.node, period.Start)})
	}
	s.activity.Backlogs[event.Peer] = slices.Clip(backlogs)
}

// listChangedPrefixes returns the prefixes for which a change can have queued an UPDATE to peer since start.
func (s *Scanner) listChangedPrefixes(peer *inventory.Node, start time.Time) (ranges [][2]int32) {
	if s.router.Signing && peer.ASN == s.router.ASN {
		start = start.Add(-s.getExternalRouteLifetime())
	}
	for index, changedAt := range s.lastChangeSeconds {
		switch last := len(ranges) - 1; {
		case int64(changedAt) < start.Unix():
		case last >= 0 && ranges[last][1] == int32(index):
			ranges[last][1]++
		default:
			ranges = append(ranges, [2]int32{int32(index), int32(index) + 1})
		}
	}
	return ranges
}

// getEarliestChangeTime returns, in Unix milliseconds, the earliest change at the peer that can have caused the UPDATE of
// a prefix at p.receivedAt.
func (p *peerState) getEarliestChangeTime(prefixIndex int32) int64 {
	if p.earliestSendTime < p.earliestTimelySendTime && p.backlogs.findBacklog(p.receivedAt).containsPrefix(prefixIndex) {
		return p.earliestSendTime
	}
	return p.earliestTimelySendTime
}
