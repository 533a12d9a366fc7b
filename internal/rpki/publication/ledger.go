package publication

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// summaryBuildTime extends the hedge delay by what a replica takes to summarize ten years.
const summaryBuildTime = 500 * time.Millisecond

// ErrNoLedger reports a repository that has no ledger yet, because a replica runs an earlier release.
var ErrNoLedger = errors.New("the repository has no ledger until every replica is upgraded")

// classifyLedgerError marks the errors of a ledger request that mean the same at every replica.
func classifyLedgerError(err error) error {
	switch httpapi.GetStatus(err) {
	case http.StatusNotFound, http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", ErrNoLedger, err)
	case http.StatusBadRequest, http.StatusForbidden:
		return failover.MarkFinal(err)
	}
	return err
}

// callLedger is callJSON for a request that a replica may hold for expectedDelay.
func callLedger[Output any](ctx context.Context, c *Client, expectedDelay time.Duration, method, path string, input any) (Output, error) {
	return callReplicas(ctx, c, expectedDelay, func(ctx context.Context, attempt failover.Attempt) (Output, error) {
		output, err := exchangeJSON[Output](ctx, c, attempt, method, path, input)
		return output, classifyLedgerError(err)
	})
}

// AppendEntries appends entries in order; see ledger.State.AppendEntries. A CA needs its lease. After an error
// any of them may be recorded, and repeating the call is safe.
func (c *Client) AppendEntries(ctx context.Context, entries ...ledger.Entry) (result api.LedgerResult, err error) {
	for batch := range slices.Chunk(entries, api.MaxLedgerAppendCount) {
		answer, err := callLedger[api.LedgerResult](ctx, c, 0, http.MethodPost, api.PathLedgerAppend, api.LedgerAppend{Entries: batch})
		if err != nil {
			return api.LedgerResult{}, err
		}
		if len(answer.Refusals) != len(batch) {
			return api.LedgerResult{}, fmt.Errorf("the replica answered for %d of %d entries", len(answer.Refusals), len(batch))
		}
		result.Position = answer.Position
		result.Refusals = append(result.Refusals, answer.Refusals...)
	}
	return result, nil
}

// AppendEntry is AppendEntries for one entry, whose refusal is an error of type *ledger.Refusal.
func (c *Client) AppendEntry(ctx context.Context, entry ledger.Entry) error {
	result, err := c.AppendEntries(ctx, entry)
	if err == nil && result.Refusals[0] != nil {
		return result.Refusals[0]
	}
	return err
}

// PushEntries returns lost, a result of ledger.State.ListLostEntries, to the repository. It needs no lease.
func (c *Client) PushEntries(ctx context.Context, lost []ledger.Entry) error {
	for batch := range slices.Chunk(lost, api.MaxLedgerAppendCount) {
		_, err := callLedger[struct{}](ctx, c, 0, http.MethodPost, api.PathLedgerPush, api.LedgerAppend{Entries: batch})
		if httpapi.GetStatus(err) == http.StatusNotFound { // A replica of v0.3.0 takes them from the lease's holder.
			_, err = c.AppendEntries(ctx, batch...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadLedgerPage returns one page of entries.
func (c *Client) ReadLedgerPage(ctx context.Context, read api.LedgerRead) (api.LedgerPage, error) {
	c.Watch.replaceLongPoll(ctx, &c.ledgerChanged, &read.WaitSeconds)
	return callLedger[api.LedgerPage](ctx, c, convertSeconds(read.WaitSeconds), http.MethodPost, api.PathLedgerEntries, read)
}

// ReadLedgerPosition returns the ledger.Entry.Basis for a request that is made now.
func (c *Client) ReadLedgerPosition(ctx context.Context) (uint64, error) {
	page, err := c.ReadLedgerPage(ctx, api.LedgerRead{})
	return page.Position, err
}

// ReadLedgerSummary returns the members, routers, keys and emergencies that query selects.
func (c *Client) ReadLedgerSummary(ctx context.Context, query ledger.SummaryQuery) (ledger.Summary, error) {
	content, err := json.Marshal(query)
	if err != nil {
		return ledger.Summary{}, err
	}
	return callReplicas(ctx, c, summaryBuildTime,
		func(ctx context.Context, attempt failover.Attempt) (summary ledger.Summary, err error) {
			response, err := c.sendRequest(ctx, attempt, http.MethodPost, api.PathLedgerSummary, "application/json", content)
			if err != nil {
				return summary, classifyLedgerError(err)
			}
			err = gob.NewDecoder(bytes.NewReader(response.body)).Decode(&summary)
			return summary, err
		})
}

// FindLedgerKeys returns the first api.MaxLedgerMatchCount keys, of any member, whose SKI starts with the hexadecimal
// digits skiPrefix. Only the federation and the key's member see who revoked a key, and why.
func (c *Client) FindLedgerKeys(ctx context.Context, skiPrefix string) ([]ledger.Key, error) {
	return callLedger[[]ledger.Key](ctx, c, 0, http.MethodGet, api.PathLedgerKeys+url.PathEscape(skiPrefix), nil)
}

// LedgerCopy holds the entries that Query selects, as of one quorum-confirmed read. It is immutable.
// To start one, set only Query.
type LedgerCopy struct {
	Query ledger.Query
	Epoch uint64
	// Position is the ledger's at the read, and so the Basis of a request that is made then.
	Position uint64
	// Time is the repository's clock at the read.
	Time time.Time
	// State is nil before the first read.
	State *ledger.State
	// RestartCount increases whenever the repository has lost entries, so that the copy had to start again.
	RestartCount int
	// IsUnconfirmed makes the next update check that the repository still has the last entry. A rollback of its disks keeps the epoch,
	// and the position may have caught up. Set it after any interruption.
	IsUnconfirmed bool
}

func (c LedgerCopy) restartCopy() LedgerCopy {
	return LedgerCopy{Query: c.Query, State: &ledger.State{}, RestartCount: c.RestartCount + 1}
}

// UpdateLedgerCopy returns previous brought up to date. With wait above 0 it long-polls that long, at most 20 seconds, for a new entry.
// If the result has another RestartCount, the caller should push previous.State.ListLostEntries(result.State).
func (c *Client) UpdateLedgerCopy(ctx context.Context, previous LedgerCopy, wait time.Duration) (LedgerCopy, error) {
	next := previous
	if next.State == nil {
		next, wait = LedgerCopy{Query: previous.Query, State: &ledger.State{}}, 0
	} else if last := next.State.GetPosition(); next.IsUnconfirmed && last > 0 {
		read := api.LedgerRead{Query: next.Query, Limit: 1, Epoch: next.Epoch}
		read.After = last - 1
		page, err := c.ReadLedgerPage(ctx, read)
		if err != nil {
			return previous, err
		}
		next.Position = last // After a rollback, the positions since then may have other entries.
		if page.Position < previous.Position || len(page.Entries) == 0 || !next.State.HasEntry(page.Entries[0]) {
			next, wait = next.restartCopy(), 0
		}
	}
	for {
		read := api.LedgerRead{Query: next.Query, Limit: api.MaxLedgerPageLength, WaitSeconds: wait.Seconds(), Epoch: next.Epoch}
		read.After = next.Position
		wait = 0
		page, err := c.ReadLedgerPage(ctx, read)
		switch {
		case err != nil:
			return previous, err
		case next.Position != 0 && page.Epoch != next.Epoch || page.Position < next.Position:
			next = next.restartCopy()
		default:
			next.Epoch, next.Position, next.Time, next.IsUnconfirmed = page.Epoch, page.Next, page.Time, false
			next.State = next.State.ApplyEntries(page.Entries...)
			if page.Next >= page.Position {
				return next, nil
			}
		}
	}
}
