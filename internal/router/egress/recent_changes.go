package egress

// recentChanges holds the prefixes of the last ordinary changes. A restarted peer gets them before the table,
// because the routers behind it retain their older routes. A Pathseal peer advertises prefixes
// in the order in which it learned them, so it passes them on first too. See journal/update-path.md.
type recentChanges struct {
	// words is a ring, in which nextPosition is the oldest.
	words        [maxUrgentCount]setWord
	nextPosition int
}

func (r *recentChanges) addWord(word setWord) {
	r.words[r.nextPosition] = word
	r.nextPosition = (r.nextPosition + 1) % len(r.words)
}

// queueNewest adds the prefixes that are in laneBulk to laneUrgent, the newest first, until that is half full.
func (r *recentChanges) queueNewest(queue *outputQueue) {
	for age := 1; age <= len(r.words) && queue.countLane(laneUrgent) < maxUrgentCount/2; age++ {
		word := r.words[(r.nextPosition-age+len(r.words))%len(r.words)]
		if word.mask &= queue.lanes[laneBulk].GetWord(word.index); word.mask != 0 {
			queue.addChanges(laneUrgent, word)
		}
	}
}
