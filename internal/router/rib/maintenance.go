package rib

import (
	"time"

	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// maintenanceDelay lets a burst of changes reuse its own empty pages.
	maintenanceDelay = time.Second
	// Fewer empty or surplus pages than these, 2 and 8 MiB, are not worth releasing or compacting.
	minReleasedPageCount  = 16
	minCompactedPageCount = 64
	// maxReleasedPageCount bounds the pages of one arena that a transaction releases.
	maxReleasedPageCount = 32
)

func (t *ReadTx) countEmptyPages() (count int) {
	for _, arena := range t.listArenas() {
		count += len(arena.residentPages)
	}
	return count
}

// getCompactionThreshold returns the number of surplus pages from which an arena is compacted.
func (a *arena) getCompactionThreshold(minPageCount int) int {
	return max(minPageCount, a.getUsedPageCount()/3)
}

// mayBeFragmented compares a cheap estimate of countSurplusPages with getCompactionThreshold.
func (a *arena) mayBeFragmented(minPageCount int) bool {
	return a.getUsedPageCount()-a.liveWords/pageWords-a.partialSizeCount >= a.getCompactionThreshold(minPageCount)
}

func (t *ReadTx) needsMaintenance() bool {
	for _, arena := range t.listPackedArenas() {
		if arena.mayBeFragmented(minPackedCompactedPageCount) {
			return true
		}
	}
	return t.countEmptyPages() >= minReleasedPageCount || t.words.mayBeFragmented(minCompactedPageCount)
}

// scheduleMaintenance is called at the end of each Tx.
func (t *Table) scheduleMaintenance() {
	if t.maintenanceTimer == nil && t.tx.needsMaintenance() {
		t.maintenanceTimer = time.AfterFunc(maintenanceDelay, t.releaseMemory)
	}
}

// releaseMemory compacts a fragmented table and returns its empty pages to the operating system.
func (t *Table) releaseMemory() {
	for isFinished := false; !isFinished; {
		var scope Scope
		evacuatesPacked := false
		isFinished = true
		t.UpdateBulk(transition.CauseLocal, func(tx *Tx) {
			isFinished = false
			switch {
			case tx.countEmptyPages() > 0:
				for _, arena := range tx.listArenas() {
					arena.releasePages(maxReleasedPageCount)
				}
			case tx.words.countSurplusPages() >= tx.words.getCompactionThreshold(minCompactedPageCount):
				tx.words.startEvacuation()
				scope = WholeTable()
			case tx.startPackedEvacuation():
				evacuatesPacked = true
			case tx.sets.words.releaseTails(maxReleasedPageCount) > 0:
			default:
				t.maintenanceTimer = nil
				isFinished = true
			}
		})
		t.Sweep(transition.CauseLocal, scope, (*Tx).evacuateRoutes)
		if evacuatesPacked {
			t.evacuatePacked()
		}
	}
}

// evacuateRoutes moves everything that a prefix refers to out of evacuating pages.
func (t *Tx) evacuateRoutes(index Index) {
	if entry := &t.entries.items[index]; entry.flags&flagList != 0 {
		entry.reference = t.words.evacuate(entry.reference)
	}
	for position := range len(t.getCandidates(index)) {
		route := t.getCandidates(index)[position]
		path := t.evacuatePath(t.getPath(route))
		switch {
		case route.isPacked():
			t.getGroup(GroupID(route.reference)).path = path
		case route.isBGPsec():
			route.reference = t.words.evacuate(route.reference)
			t.getBlock(route.reference).path = path
		default:
			route.reference = uint32(path)
		}
		t.getCandidates(index)[position] = route
	}
}
