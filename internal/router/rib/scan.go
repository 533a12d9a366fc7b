package rib

import (
	"errors"

	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// Block numbers wrap at scopeBlockCount, so a Scope has a fixed size however large the table is.
	scopeBlockSize  = 2048
	scopeBlockCount = 512
	// chunkSize is the number of prefixes plus routes after which a transaction of Scan or Sweep ends.
	chunkSize = 4096
)

// ErrClosed is the error of a Scan during which the table was closed.
var ErrClosed = errors.New("the routing table is closed")

// Scope is a set of blocks of prefixes. It covers at least the prefixes for which it was requested.
// The zero value is empty.
type Scope [scopeBlockCount / 64]uint64

// WholeTable returns the scope of all prefixes.
func WholeTable() (scope Scope) {
	for position := range scope {
		scope[position] = ^uint64(0)
	}
	return scope
}

func (s *Scope) add(index Index) {
	block := index / scopeBlockSize % scopeBlockCount
	s[block/64] |= 1 << (block % 64)
}

func (s *Scope) contains(index Index) bool {
	block := index / scopeBlockSize % scopeBlockCount
	return s[block/64]>>(block%64)&1 != 0
}

// Merge adds the blocks of other.
func (s *Scope) Merge(other Scope) {
	for position := range s {
		s[position] |= other[position]
	}
}

// visitChunk visits prefixes from *cursor, advances it, and reports whether any remain.
func (t *ReadTx) visitChunk(scope *Scope, cursor *Index, visit func(Index)) (hasMore bool) {
	index := *cursor
	for size := 0; size < chunkSize && index < t.prefixes.limit; index++ {
		if scope.contains(index) {
			size += 1 + len(t.getCandidates(index))
			visit(index)
		} else {
			index |= scopeBlockSize - 1
		}
	}
	*cursor = index
	return index < t.prefixes.limit
}

// Scan calls visit for each Index in scope, with or without routes, in a series of transactions.
// After each it calls afterChunk, if that is not nil, and stops at its error.
func (t *Table) Scan(scope Scope, visit func(*ReadTx, Index), afterChunk func() error) error {
	for cursor, hasMore := Index(0), true; hasMore; {
		if !t.ReadBulk(func(tx *ReadTx) { hasMore = tx.visitChunk(&scope, &cursor, func(index Index) { visit(tx, index) }) }) {
			return ErrClosed
		}
		if afterChunk != nil {
			if err := afterChunk(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Sweep calls visit for each Index in scope, with or without routes, in a series of UpdateBulk transactions.
func (t *Table) Sweep(cause transition.Cause, scope Scope, visit func(*Tx, Index)) {
	for cursor, hasMore := Index(0), scope != (Scope{}); hasMore; {
		hasMore = false
		t.UpdateBulk(cause, func(tx *Tx) { hasMore = tx.visitChunk(&scope, &cursor, func(index Index) { visit(tx, index) }) })
	}
}
