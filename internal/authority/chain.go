package authority

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// maxHashCount is the number of revisions whose commits a Chain recognizes, and of replays that it remembers.
	maxHashCount = 4096
	// maxForkedBytes limits Chain.Forked.
	maxForkedBytes = MaxCommitBytes * 3 / 2
	// minCheckpointInterval is in bytes of commits.
	minCheckpointInterval = 64 << 10
)

// Link is an encoded commit, with the fields that place it in a log.
type Link struct {
	Revision                 uint64
	Hash, Previous, ReplayOf Hash
	HasCheckpoint            bool
	Content                  []byte
}

// CanFollow reports whether a copy of a log whose head has revision and hash may continue with l.
func (l *Link) CanFollow(revision uint64, hash Hash) bool {
	return l.Revision == revision+1 && l.Previous == hash || l.Revision > revision+1 && l.HasCheckpoint
}

// GetOrigin identifies the decision in l, which is the same for a commit and all of its replays.
func (l *Link) GetOrigin() Hash { return cmp.Or(l.ReplayOf, l.Hash) }

// GetContentID is GetOrigin, except for a checkpoint, which holds more than the decision that it may repeat.
func (l *Link) GetContentID() Hash {
	if l.HasCheckpoint {
		return l.Hash
	}
	return l.GetOrigin()
}

// ForkedLink is a commit that a recovery has lost, of a log that has continued differently since revision Base.
// Only v0.4.0 reads that.
type ForkedLink struct {
	Link
	Base uint64
}

// Chain is the retained part of a log. It is immutable, and its zero value is the empty log.
type Chain struct {
	// Links starts at a checkpoint: the one before the latest, so that a reader that is slightly behind misses no commit.
	Links []Link
	// Hashes has those of the latest consecutive revisions, and ends with the head's.
	Hashes []Hash
	// Forked waits, in order, for a commit whose ReplayOf names its origin. Replayed has the latest values of ReplayOf.
	Forked   []ForkedLink
	Replayed []Hash
}

// GetRevision returns the revision of the head, or 0.
func (c Chain) GetRevision() uint64 {
	if len(c.Links) == 0 {
		return 0
	}
	return c.Links[len(c.Links)-1].Revision
}

// GetHash returns the hash of the head, or the zero Hash.
func (c Chain) GetHash() Hash {
	if len(c.Hashes) == 0 {
		return Hash{}
	}
	return c.Hashes[len(c.Hashes)-1]
}

// Append returns the chain with links, each of which CanFollow the head before it.
func (c Chain) Append(links ...Link) Chain {
	c.Links, c.Hashes, c.Replayed = slices.Clip(c.Links), slices.Clip(c.Hashes), slices.Clip(c.Replayed)
	for _, link := range links {
		if link.Revision != c.GetRevision()+1 {
			c.Links, c.Hashes = nil, nil
		} else if link.HasCheckpoint {
			c.Links = slices.Clone(c.Links[c.findLatestCheckpoint():])
		}
		c.Links = append(c.Links, link)
		c.Hashes = appendBounded(c.Hashes, link.Hash)
		if !link.ReplayOf.IsZero() {
			c.Replayed = appendBounded(c.Replayed, link.ReplayOf)
			if index := slices.IndexFunc(c.Forked, func(forked ForkedLink) bool { return forked.GetOrigin() == link.ReplayOf }); index >= 0 {
				c.Forked = slices.Concat(c.Forked[:index], c.Forked[index+1:])
			}
		}
	}
	return c
}

// HasOrigin reports whether the log has the decision origin, or a replay of it.
func (c Chain) HasOrigin(origin Hash) bool {
	return slices.Contains(c.Hashes, origin) || slices.Contains(c.Replayed, origin)
}

func appendBounded(hashes []Hash, hash Hash) []Hash {
	return append(hashes[max(0, len(hashes)+1-maxHashCount):], hash)
}

// findLatestCheckpoint returns an index of Links, or 0.
func (c Chain) findLatestCheckpoint() int {
	for index, link := range slices.Backward(c.Links) {
		if link.HasCheckpoint {
			return index
		}
	}
	return 0
}

// ListLinksAfter returns what a copy at revision needs to reach the head. That starts at a checkpoint if the next commit is not retained.
func (c Chain) ListLinksAfter(revision uint64) []Link {
	switch {
	case revision >= c.GetRevision():
		return nil
	case revision+1 < c.Links[0].Revision:
		return c.Links
	}
	return c.Links[revision+1-c.Links[0].Revision:]
}

// Head describes a log well enough to compare a copy with it.
type Head struct {
	Revision uint64 `json:"revision"`
	// Hashes is Chain.Hashes.
	Hashes []Hash `json:"hashes,omitempty"`
}

// GetHead returns the description of c.
func (c Chain) GetHead() Head { return Head{c.GetRevision(), c.Hashes} }

// LacksCommit reports whether the log is known not to have the commit with revision and hash.
func (h Head) LacksCommit(revision uint64, hash Hash) bool {
	if revision > h.Revision {
		return true
	}
	age := h.Revision - revision
	return age < uint64(len(h.Hashes)) && h.Hashes[uint64(len(h.Hashes))-1-age] != hash
}

// HasCommit reports whether the log is known to have the commit with revision and hash. Every log has revision 0.
func (h Head) HasCommit(revision uint64, hash Hash) bool {
	return revision == 0 || !h.LacksCommit(revision, hash) && h.Revision-revision < uint64(len(h.Hashes))
}

// SelectMissing returns the links of sequence, from another copy, that the log needs to have all of its decisions.
// If the two may have forked before the log's hashes, the result starts at a checkpoint, which stands for the links before it.
func (h Head) SelectMissing(sequence []Link) []Link {
	for index, link := range slices.Backward(sequence) {
		switch {
		case h.HasCommit(link.Revision, link.Hash):
			return sequence[index+1:]
		case link.HasCheckpoint && link.Revision <= h.Revision && !h.LacksCommit(link.Revision, link.Hash):
			return sequence[index:]
		}
	}
	return sequence
}

// countAppendable returns how many of the first links of missing continue the log without a gap. An empty log starts at any checkpoint.
func (h Head) countAppendable(missing []Link, maySkip bool) (count int) {
	if len(missing) == 0 {
		return 0
	}
	first := missing[0]
	isNext := first.Revision == h.Revision+1 && h.HasCommit(h.Revision, first.Previous)
	if !isNext && (first.Revision <= h.Revision+1 || !first.HasCheckpoint || h.Revision > 0 && !maySkip) {
		return 0
	}
	for count < len(missing) && missing[count].Revision == first.Revision+uint64(count) {
		count++
	}
	return count
}

// LimitFork returns missing without the first forked commits that would not fit into Chain.Forked. A later checkpoint stands for them.
func (h Head) LimitFork(missing []Link) []Link {
	appendedCount := h.countAppendable(missing, false)
	start, byteCount := len(missing), 0
	for index := len(missing) - 1; index >= appendedCount; index-- {
		if byteCount += len(missing[index].Content); byteCount > maxForkedBytes/2 && start < len(missing) {
			return slices.Concat(missing[:appendedCount], missing[start:])
		} else if missing[index].HasCheckpoint {
			start = index
		}
	}
	return missing
}

// Merge is what a chain takes from another copy of its log. At most one field is set.
type Merge struct {
	Appended []Link
	Forked   []ForkedLink
}

// IsEmpty reports whether the chain already has or has replayed everything.
func (m Merge) IsEmpty() bool { return len(m.Appended)+len(m.Forked) == 0 }

// PlanMerge compares c with sequence, a result of DecodeSequence. A checkpoint that skips revisions may descend from the head or not,
// so only an empty log appends it, unless maySkip.
func (c Chain) PlanMerge(sequence []Link, maySkip bool) (merge Merge, err error) {
	missing := c.GetHead().SelectMissing(sequence)
	if len(missing) == 0 {
		return Merge{}, nil
	}
	if count := c.GetHead().countAppendable(missing, maySkip); count > 0 {
		return Merge{Appended: missing[:count]}, nil
	}
	first := missing[0]
	base := first.Revision - 1
	if base > 0 && c.GetHead().LacksCommit(base, first.Previous) {
		base = 0 // The fork precedes the sequence, so any commit of c may be later.
	}
	isKnown, isWaiting := map[Hash]bool{}, map[Hash]bool{}
	for _, origin := range slices.Concat(c.Hashes, c.Replayed) {
		isKnown[origin] = true
	}
	byteCount := 0
	for _, forked := range c.Forked {
		byteCount += len(forked.Content)
		isKnown[forked.GetOrigin()], isKnown[forked.Hash], isWaiting[forked.Hash] = true, true, true
	}
	// A known decision is replayed too if an unknown one follows it. That replay has no events,
	// and shows v0.4.0 that the two are no conflict.
	for len(missing) > 0 && isKnown[missing[len(missing)-1].GetContentID()] {
		missing = missing[:len(missing)-1]
	}
	for _, link := range missing {
		if !isWaiting[link.Hash] {
			byteCount += len(link.Content)
			merge.Forked = append(merge.Forked, ForkedLink{link, base})
		}
	}
	if byteCount > maxForkedBytes {
		return Merge{}, fmt.Errorf("%d bytes of lost commits would wait for their replay; the limit is %d", byteCount, maxForkedBytes)
	}
	return merge, nil
}

// ApplyMerge returns the chain after a result of its PlanMerge.
func (c Chain) ApplyMerge(merge Merge) Chain {
	c.Forked = slices.Concat(c.Forked, merge.Forked)
	return c.Append(merge.Appended...)
}

// ListContents returns the contents of the first links that fit into maxBytes, but at least one.
func ListContents(links []Link, maxBytes int) (contents [][]byte) {
	for _, link := range links {
		if maxBytes -= len(link.Content); maxBytes < 0 && len(contents) > 0 {
			break
		}
		contents = append(contents, link.Content)
	}
	return contents
}

// CountBytes returns the size of the retained and the forked commits.
func (c Chain) CountBytes() (byteCount int) {
	for _, link := range c.Links {
		byteCount += len(link.Content)
	}
	for _, forked := range c.Forked {
		byteCount += len(forked.Content)
	}
	return byteCount
}

// NeedsCheckpoint reports whether the commits since the latest checkpoint have outgrown it.
func (c Chain) NeedsCheckpoint() bool {
	if len(c.Links) == 0 {
		return false
	}
	index := c.findLatestCheckpoint()
	return Chain{Links: c.Links[index+1:]}.CountBytes() > max(minCheckpointInterval, len(c.Links[index].Content))
}

// ListSequences returns everything that c holds, as the sequences to push.
func (c Chain) ListSequences() [][]Link {
	var forked []Link
	for _, element := range c.Forked {
		forked = append(forked, element.Link)
	}
	return slices.Concat(SplitSequences(c.Links), SplitSequences(forked))
}

// SplitSequences splits links before each that does not follow the one before.
func SplitSequences(links []Link) (sequences [][]Link) {
	for index, link := range links {
		if index == 0 || link.Previous != links[index-1].Hash {
			sequences = append(sequences, nil)
		}
		sequences[len(sequences)-1] = append(sequences[len(sequences)-1], link)
	}
	return sequences
}
