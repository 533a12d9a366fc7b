package api

import (
	"time"

	"pathseal.example/pathseal/internal/authority"
)

// Paths of the authorities' logs. A member reads its own log and the federation's, and the federation reads all.
const (
	PathLogRead   = "/v1/log/read"   // POST LogRead returns LogPage
	PathLogCommit = "/v1/log/commit" // POST publication.LogWrite returns publication.LogResult
	PathLogPush   = "/v1/log/push"   // POST LogPush returns LogPushResult
)

// logPageBytes ends a page of commits.
const logPageBytes = 8 << 20

// LogRead asks for the commits after the head of the caller's copy.
type LogRead struct {
	Log      authority.ID   `json:"log"`
	Revision uint64         `json:"revision,omitempty"`
	Hash     authority.Hash `json:"hash,omitzero"`
	// WaitSeconds, at most 20, is how long the replica holds the request while the head, Epoch and ForkedCount are the caller's.
	WaitSeconds float64 `json:"wait_seconds,omitempty"`
	Epoch       uint64  `json:"epoch,omitempty"`
	ForkedCount int     `json:"forked_count,omitempty"`
	// IncludesForked asks for LogPage.Forked.
	IncludesForked bool `json:"includes_forked,omitempty"`
	// CanPushCheckpoint asks for LogPage.IsDiverged also if the head precedes the log's hashes. v0.4.0 could not resolve that.
	CanPushCheckpoint bool `json:"can_push_checkpoint,omitempty"`
}

// LogPage is the answer to a LogRead, from a quorum-confirmed read.
type LogPage struct {
	Epoch uint64 `json:"epoch"`
	// Time is the replica's clock.
	Time time.Time `json:"time"`
	// Head has Hashes only if IsDiverged, which means that the log lacks the caller's head.
	Head       authority.Head `json:"head"`
	IsDiverged bool           `json:"diverged,omitempty"`
	// Commits may end before the head.
	Commits [][]byte `json:"commits,omitempty"`
	// ForkedCount is the number of lost commits that wait for their replay. Only a page without Commits lists them.
	ForkedCount int            `json:"forked_count,omitempty"`
	Forked      []ForkedCommit `json:"forked,omitempty"`
}

// ForkedCommit is an authority.ForkedLink.
type ForkedCommit struct {
	Base    uint64 `json:"base"`
	Content []byte `json:"content"`
}

// BuildPage returns the answer to r from chain.
func (r *LogRead) BuildPage(chain authority.Chain, epoch uint64, now time.Time) LogPage {
	page := LogPage{Epoch: epoch, Time: now, Head: chain.GetHead(), ForkedCount: len(chain.Forked)}
	page.IsDiverged = page.Head.LacksCommit(r.Revision, r.Hash) || r.CanPushCheckpoint && !page.Head.HasCommit(r.Revision, r.Hash)
	if page.IsDiverged {
		return page
	}
	page.Head.Hashes = nil
	page.Commits = authority.ListContents(chain.ListLinksAfter(r.Revision), logPageBytes)
	if r.IncludesForked && len(page.Commits) == 0 {
		for _, forked := range chain.Forked {
			page.Forked = append(page.Forked, ForkedCommit{forked.Base, forked.Content})
		}
	}
	return page
}

// IsCurrent reports whether the caller's copy equals chain, so that a long-poll continues.
func (r *LogRead) IsCurrent(chain authority.Chain, epoch uint64) bool {
	return r.Epoch == epoch && r.Hash == chain.GetHash() && r.ForkedCount == len(chain.Forked)
}

// LogPush holds consecutive commits that the repository lacks.
type LogPush struct {
	Log     authority.ID `json:"log"`
	Commits [][]byte     `json:"commits"`
}

// LogPushResult acknowledges a LogPush: its commits are in the log, wait for their replay, or are refused.
type LogPushResult struct {
	Epoch uint64 `json:"epoch"`
	// Refusal, unless it is empty, says why the repository will never accept the commits.
	Refusal string `json:"refusal,omitempty"`
}
