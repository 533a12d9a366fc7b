package rib

import (
	"runtime"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	// A page of ScanSorted has about sampleInterval * samplesPerPage prefixes, which take 2 MiB.
	sampleInterval = 256
	samplesPerPage = 256
	// sortedChunkSize is the number of prefixes that ScanSorted visits in one transaction.
	sortedChunkSize = 512
)

// indexedPrefix is a prefix with the index that it had in an earlier transaction.
type indexedPrefix struct {
	prefix bgp.Prefix
	index  Index
}

// isBefore orders prefixes as netip.Prefix.Compare does.
func isBefore(left, right *bgp.Prefix) bool {
	switch {
	case left.Family != right.Family:
		return left.Family < right.Family
	case left.High != right.High:
		return left.High < right.High
	case left.Low != right.Low:
		return left.Low < right.Low
	}
	return left.Bits < right.Bits
}

func sortPrefixes(prefixes []indexedPrefix) {
	slices.SortFunc(prefixes, func(left, right indexedPrefix) int {
		if isBefore(&left.prefix, &right.prefix) {
			return -1
		}
		if left.prefix == right.prefix {
			return 0
		}
		return 1
	})
}

// ScanSorted is Scan in ascending order of prefix, for the indexes that isSelected accepts. It scans the table
// once for each page of prefixes, so its memory is bounded. A prefix that is selected throughout is visited once.
func (t *Table) ScanSorted(isSelected func(*ReadTx, Index) bool, visit func(*ReadTx, Index), afterChunk func() error) error {
	ends, err := t.findPageEnds(isSelected)
	if err != nil {
		return err
	}
	var start bgp.Prefix
	var page []indexedPrefix
	for _, end := range ends {
		page = page[:0]
		err := t.Scan(WholeTable(), func(tx *ReadTx, index Index) {
			if prefix := tx.GetPrefix(index); isBefore(&prefix, &end) && !isBefore(&prefix, &start) && isSelected(tx, index) {
				page = append(page, indexedPrefix{prefix, index})
			}
		}, nil)
		if err != nil {
			return err
		}
		sortPrefixes(page)
		// A prefix that moved to a higher index during the scan was collected twice.
		page = slices.CompactFunc(page, func(left, right indexedPrefix) bool { return left.prefix == right.prefix })
		if err := t.visitPage(page, isSelected, visit, afterChunk); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// findPageEnds returns the exclusive upper bound of each page, estimated from a sample.
func (t *Table) findPageEnds(isSelected func(*ReadTx, Index) bool) (ends []bgp.Prefix, err error) {
	var samples []indexedPrefix
	selectedCount := 0
	err = t.Scan(WholeTable(), func(tx *ReadTx, index Index) {
		if !isSelected(tx, index) {
			return
		}
		selectedCount++
		if selectedCount%sampleInterval == 0 {
			samples = append(samples, indexedPrefix{tx.GetPrefix(index), index})
		}
	}, nil)
	sortPrefixes(samples)
	for position := samplesPerPage; position < len(samples); position += samplesPerPage {
		ends = append(ends, samples[position].prefix)
	}
	return append(ends, bgp.Prefix{Family: bgp.FamilyCount}), err
}

// findIndexes returns the current indexes of the prefixes in chunk, and loads their routes into the CPU's cache.
func (t *ReadTx) findIndexes(chunk []indexedPrefix) []Index {
	// No branch depends on these loads, so their cache misses overlap.
	var sum uint64
	for _, entry := range chunk {
		if entry.index < t.prefixes.limit {
			sum += t.prefixes.keys.items[entry.index]
		}
	}
	runtime.KeepAlive(sum)
	indexes := make([]Index, 0, len(chunk))
	for _, entry := range chunk {
		if index, found := t.FindPrefix(entry.prefix, entry.index); found {
			indexes = append(indexes, index)
		}
	}
	t.PrefetchRoutes(nil, indexes)
	return indexes
}

func (t *Table) visitPage(
	page []indexedPrefix, isSelected func(*ReadTx, Index) bool, visit func(*ReadTx, Index), afterChunk func() error,
) error {
	for chunk := range slices.Chunk(page, sortedChunkSize) {
		isOpen := t.Read(func(tx *ReadTx) {
			for _, index := range tx.findIndexes(chunk) {
				if isSelected(tx, index) {
					visit(tx, index)
				}
			}
		})
		if !isOpen {
			return ErrClosed
		}
		if err := afterChunk(); err != nil {
			return err
		}
	}
	return nil
}
