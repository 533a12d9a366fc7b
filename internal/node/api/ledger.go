package api

import (
	"time"

	"pathseal.example/pathseal/internal/ledger"
)

// Paths of the ledger, which every replica serves from a quorum-confirmed read. The federation reads
// about every member, and a member about itself.
const (
	PathLedgerAppend  = "/v1/ledger/append"  // POST LedgerAppend returns LedgerResult
	PathLedgerPush    = "/v1/ledger/push"    // POST LedgerAppend with the entries that a recovery has lost
	PathLedgerEntries = "/v1/ledger/entries" // POST LedgerRead returns LedgerPage
	PathLedgerSummary = "/v1/ledger/summary" // POST ledger.SummaryQuery returns ledger.Summary, encoded with gob
	PathLedgerKeys    = "/v1/ledger/keys/"   // GET, followed by the start of an SKI, returns []ledger.Key of any member
)

// Limits of one request.
const (
	MaxLedgerAppendCount = 512
	MaxLedgerPageLength  = 4096
	MaxLedgerMatchCount  = 32
)

// LedgerAppend holds entries to admit in order.
type LedgerAppend struct {
	Entries []ledger.Entry `json:"entries"`
}

// LedgerResult is the outcome of a LedgerAppend.
type LedgerResult struct {
	// Position covers the admitted entries.
	Position uint64 `json:"position"`
	// Refusals has one element per entry, which is nil if the entry is in effect.
	Refusals []*ledger.Refusal `json:"refusals"`
}

// LedgerRead asks for a page of entries.
type LedgerRead struct {
	ledger.Query
	// Limit is the length of the page, at most MaxLedgerPageLength. With 0 the page has only the position.
	Limit int `json:"limit,omitempty"`
	// WaitSeconds, at most 20, is how long the replica holds the request while it selects no entry and Epoch is current.
	WaitSeconds float64 `json:"wait_seconds,omitempty"`
	Epoch       uint64  `json:"epoch,omitempty"`
}

// LedgerPage is the answer to a LedgerRead.
type LedgerPage struct {
	// Epoch is the repository's. A new one may lack the last entries of the previous one.
	Epoch uint64 `json:"epoch"`
	// Position is the ledger's.
	Position uint64 `json:"position"`
	// Time is the replica's clock.
	Time    time.Time      `json:"time"`
	Entries []ledger.Entry `json:"entries"`
	// Next is the Query.After of the next page. It equals Position on the last page.
	Next uint64 `json:"next"`
}
