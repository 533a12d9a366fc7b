package checker

import (
	"slices"
	"sort"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// endOfTime ends an interval that is still open.
var endOfTime = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// Interval is a period that includes both bounds.
type Interval struct{ Start, End time.Time }

func (i Interval) overlapsPeriod(start, end time.Time) bool {
	return !i.End.Before(start) && !i.Start.After(end)
}

// Intervals is a sorted list of disjoint periods.
type Intervals []Interval

// addPeriod adds a period in any order; it is fastest in chronological order.
func (s *Intervals) addPeriod(start, end time.Time) {
	first := s.findIndex(start)
	last := first
	for ; last < len(*s) && (*s)[last].overlapsPeriod(start, end); last++ {
		start, end = clock.SelectEarlier(start, (*s)[last].Start), clock.SelectLater(end, (*s)[last].End)
	}
	*s = slices.Replace(*s, first, last, Interval{start, end})
}

// findIndex returns the index of the first period that does not end before at.
func (s Intervals) findIndex(at time.Time) int {
	return sort.Search(len(s), func(index int) bool { return !s[index].End.Before(at) })
}

func (s Intervals) overlapsPeriod(start, end time.Time) bool {
	index := s.findIndex(start)
	return index < len(s) && !s[index].Start.After(end)
}

func (s Intervals) containsTime(at time.Time) bool { return s.overlapsPeriod(at, at) }

// hasLongPeriod reports whether a period had lasted for duration at some time from start to end.
func (s Intervals) hasLongPeriod(duration time.Duration, start, end time.Time) bool {
	return slices.ContainsFunc(s[s.findIndex(start):], func(period Interval) bool {
		return clock.SelectEarlier(period.End, end).Sub(period.Start) >= duration
	})
}
