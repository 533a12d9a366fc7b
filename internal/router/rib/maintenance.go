package rib

import (
	"time"

	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// maintenanceDelay lets a burst of changes reuse its own empty pages.
	maintenanceDelay = time.Second
	// Fewer empty or surplus pages than these, 4 and 8 MiB, are not worth releasing or compacting.
	minReleasedPageCount  = 32
	minCompactedPageCount = 64
)

func (t *ReadTx) countEmptyPages() (count int) {
	for _, arena := range t.listArenas() {
		count += len(arena.residentPages)
	}
	return count
}

// getCompactionThreshold returns the number of surplus pages from which the table is compacted.
func (t *ReadTx) getCompactionThreshold() int {
	return max(minCompactedPageCount, t.words.getUsedPageCount()/3)
}

// scheduleMaintenance is called at the end of each Tx.
func (t *Table) scheduleMaintenance() {
	tx := &t.tx
	if t.maintenanceTimer == nil && (tx.countEmptyPages() >= minReleasedPageCount ||
		tx.words.getUsedPageCount()-tx.words.liveWords/pageWords >= tx.getCompactionThreshold()) {
		t.maintenanceTimer = time.AfterFunc(maintenanceDelay, t.releaseMemory)
	}
}

// releaseMemory compacts a fragmented table and returns its empty pages to the operating system.
func (t *Table) releaseMemory() {
	for isFinished := false; !isFinished; {
		var scope Scope
		isFinished = true
		t.UpdateBulk(transition.CauseLocal, func(tx *Tx) {
			switch {
			case tx.countEmptyPages() > 0:
				for _, arena := range tx.listArenas() {
					arena.releasePages(minReleasedPageCount)
				}
				isFinished = false
			case tx.words.countSurplusPages() >= tx.getCompactionThreshold():
				tx.words.startEvacuation()
				scope = WholeTable()
				isFinished = false
			default:
				t.maintenanceTimer = nil
			}
		})
		t.Sweep(transition.CauseLocal, scope, (*Tx).evacuateRoutes)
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
