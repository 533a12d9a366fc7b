package rib

import "slices"

type sourceWatcher struct {
	changed *Set
	signal  chan<- struct{}
}

// WatchSource returns a set that gets each prefix to which the route of source changes, other than by a re-sign or the end of
// its retention. signal is notified when the set stops being empty. One goroutine may also change it in a ReadTx.
func (t *Tx) WatchSource(source *Source, signal chan<- struct{}) *Set {
	changed := t.NewSet()
	source.watchers = append(source.watchers, sourceWatcher{changed, signal})
	return changed
}

// UnwatchSource frees a result of WatchSource.
func (t *Tx) UnwatchSource(source *Source, changed *Set) {
	source.watchers = slices.DeleteFunc(source.watchers, func(watcher sourceWatcher) bool { return watcher.changed == changed })
	t.FreeSet(changed)
}

func (t *Tx) notifyWatchers(source *Source, index Index) {
	for _, watcher := range source.watchers {
		if watcher.changed.Len() == 0 {
			t.Notify(watcher.signal)
		}
		watcher.changed.Add(index)
	}
}

// changesMoreThanKeys takes a re-sign of the usable route, which can also end its use or replace another route that is pending.
func (t *ReadTx) changesMoreThanKeys(previous, next routePair) bool {
	return previous.usable.isPresent() != next.usable.isPresent() ||
		previous.latest != previous.usable && !t.isEqualExceptKeys(t.getPath(previous.latest), t.getPath(next.latest))
}

// GetUsable returns the route of source that takes part in selection, which precedes a pending one, or the zero Route.
func (t *ReadTx) GetUsable(source *Source, index Index) Route {
	usable, _ := t.findCandidates(source, index)
	return t.describeRoute(usable)
}
