package rib

import (
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

// Change describes how a source's routes to a prefix changed.
type Change struct {
	Source *Source
	Index  Index
	// Previous and Current are the latest received routes. Previous has no signatures.
	Previous, Current Route
	// SignaturesOnly means that Current equals the previously usable route but for keys and signatures.
	SignaturesOnly    bool
	WasUsable, Usable bool
}

// Observer is told of every change while it happens. It may read the table.
type Observer interface {
	// OnRouteChange directly precedes the OnBestChange that the change causes.
	OnRouteChange(tx *Tx, change Change)
	// OnPackedResign stands for one OnRouteChange for each of source's valid routes in words, which were and stay
	// valid and changed only in signatures. It must not keep words.
	OnPackedResign(tx *Tx, source *Source, words []Word)
	// OnBestChange is not called for a re-sign.
	OnBestChange(tx *Tx, index Index, previousState model.RouteState)
	// OnKeyUsageChange means that the first usable route with the key came, or that the last went.
	OnKeyUsageChange(tx *Tx, id model.KeyID, inUse bool)
	// OnCommit ends each transaction. If it returns true, Flush follows outside the transaction,
	// before the channels given to Notify are signalled.
	OnCommit() (needsFlush bool)
	Flush()
}

// SetObserver sets the table's only observer.
func (t *Tx) SetObserver(observer Observer) { t.observer = observer }

// BestChange names prefixes, as one word of a Set, whose selected routes changed alike.
type BestChange struct {
	WordIndex int
	Mask      uint64
	// Source is nil if the prefixes have no selected route any more.
	Source *Source
	// Flags are those of the accepted attributes. They are set only for ChangeSelection.
	Flags policy.Flags
	Kind  ChangeKind
}

// ChangeKind says what a BestChange changed.
type ChangeKind uint8

// The kinds of BestChange.
const (
	ChangeSelection ChangeKind = iota
	// ChangeSignatures means that the selected routes have new signatures and are otherwise the same.
	ChangeSignatures
	// ChangeAlternative means that the selected route stays, and that another may have changed. Unless SetReportsAlternatives
	// is on, it is published only while an iBGP route is selected.
	ChangeAlternative
	// ChangeFormat is ChangeSignatures for routes that have another signature format or prefix set.
	ChangeFormat
	// ChangeAlternativeSignatures is the re-sign of a usable route that is not selected. It needs SetReportsAlternatives.
	ChangeAlternativeSignatures
)

// IsResign reports whether the routes are the same but for their signatures.
func (k ChangeKind) IsResign() bool { return k == ChangeSignatures || k == ChangeFormat }

// Subscriber is called at the end of each transaction that changed selected routes. isBulk is true
// for a chunk of a large change. It must not change the table or keep changes.
type Subscriber func(tx *Tx, changes []BestChange, isBulk bool)

// Subscribe adds a subscriber for the life of the table.
func (t *Tx) Subscribe(subscriber Subscriber) { t.subscribers = append(t.subscribers, subscriber) }

// WatchBest adds the prefixes whose selected route changes, other than by a re-sign, to changed, or
// to bulkChanged if they are part of a large change, and then notifies signal.
func (t *Tx) WatchBest(changed, bulkChanged *Set, signal chan<- struct{}) {
	t.Subscribe(func(tx *Tx, changes []BestChange, isBulk bool) {
		queue := changed
		if isBulk {
			queue = bulkChanged
		}
		for _, change := range changes {
			if change.Kind == ChangeSelection {
				queue.AddWord(change.WordIndex, change.Mask)
			}
		}
		if queue.Len() > 0 {
			tx.Notify(signal)
		}
	})
}

func (t *Tx) addBestChange(index Index, source *Source, flags policy.Flags, kind ChangeKind) {
	wordIndex := int(index / 64)
	bit := uint64(1) << (index % 64)
	if count := len(t.bestChanges); count > 0 {
		last := &t.bestChanges[count-1]
		if last.WordIndex == wordIndex && last.Mask&bit == 0 && last.Source == source && last.Flags == flags && last.Kind == kind {
			last.Mask |= bit
			return
		}
	}
	t.bestChanges = append(t.bestChanges, BestChange{wordIndex, bit, source, flags, kind})
}

func (t *Tx) publishChanges() (needsFlush bool) {
	if t.hasChangedRoutes {
		t.statistics.LastChangeAt = t.now
		t.hasChangedRoutes = false
	}
	if t.hasResigned {
		t.statistics.LastResignAt = t.now
		t.hasResigned = false
	}
	if t.hasReleased {
		t.publishReleases()
	}
	if len(t.bestChanges) > 0 {
		for _, subscriber := range t.subscribers {
			subscriber(t, t.bestChanges, t.isBulk)
		}
		t.bestChanges = t.bestChanges[:0]
	}
	return t.observer != nil && t.observer.OnCommit()
}
