package rib

// A held prefix may have routes from two generations of policies and ROAs. Its selected route must be neither
// advertised nor installed, so it stays in the queues of peers and of the kernel until its release.

// GetHeld returns the held prefixes. The set lasts as long as the table, and may be read in any transaction.
func (t *ReadTx) GetHeld() *Set { return &t.held }

// HoldPrefixes holds the members of prefixes. It returns the prefixes whose changes are already queued, for a peer or the kernel.
func (t *Tx) HoldPrefixes(prefixes *Set) (queued *Set) {
	t.held.AddSet(prefixes)
	queued = &Set{}
	for _, addQueued := range t.holdSubscribers {
		addQueued(queued)
	}
	return queued
}

// SubscribeToHolds makes HoldPrefixes call addQueued, which adds the subscriber's queued changes to its argument.
func (t *Tx) SubscribeToHolds(addQueued func(queued *Set)) {
	t.holdSubscribers = append(t.holdSubscribers, addQueued)
}

// HoldPrefix holds one prefix.
func (t *Tx) HoldPrefix(index Index) { t.held.Add(index) }

// ReleaseHeld ends the hold of the prefixes in one word of a Set.
func (t *Tx) ReleaseHeld(wordIndex int, mask uint64) {
	if t.held.RemoveWord(wordIndex, mask) != 0 {
		t.hasReleased = true
	}
}

// SubscribeToReleases calls onRelease at the end of each transaction that has released a prefix, before each Subscriber.
func (t *Tx) SubscribeToReleases(onRelease func(*Tx)) {
	t.releaseSubscribers = append(t.releaseSubscribers, onRelease)
}

func (t *Tx) publishReleases() {
	t.hasReleased = false
	for _, onRelease := range t.releaseSubscribers {
		onRelease(t)
	}
}
