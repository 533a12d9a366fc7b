package publication

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// ErrNoLogs reports a repository that has no authority logs yet, because a replica runs an earlier release.
var ErrNoLogs = errors.New("the repository has no authority logs until every replica is upgraded")

// LogWrite is applied as one Raft entry, or not at all.
type LogWrite struct {
	Log authority.ID `json:"log"`
	// Head is the hash of the expected head, or zero for an empty log.
	Head authority.Hash `json:"head,omitzero"`
	// Commit, unless it is empty, follows Head.
	Commit []byte `json:"commit,omitempty"`
	// WithoutLease excludes the remaining fields.
	WithoutLease bool `json:"without_lease,omitempty"`

	// Objects and UploadID are as for Client.PublishUpload.
	Objects  []Change              `json:"objects,omitempty"`
	UploadID uint64                `json:"upload_id,omitempty"`
	Record   *api.MemberRecord     `json:"record,omitempty"`
	Routers  *[]api.EnrolledRouter `json:"routers,omitempty"`
}

// NeedsLease reports whether w changes more than the log.
func (w *LogWrite) NeedsLease() bool {
	return len(w.Objects) > 0 || w.UploadID != 0 || w.Record != nil || w.Routers != nil
}

// LogResult is the outcome of a LogWrite. The write is in effect at Position if no other field is set.
type LogResult struct {
	Position model.Position `json:"position"`
	// LedgerPosition is at least that of the authority's last ledger entry that the write has caused.
	LedgerPosition uint64          `json:"ledger_position,omitempty"`
	IsConflict     bool            `json:"conflict,omitempty"`
	LedgerRefusal  *ledger.Refusal `json:"ledger_refusal,omitempty"`
	ObjectRefusal  *RefusalError   `json:"object_refusal,omitempty"`
}

// callLog is callJSON for a request that a replica may take expectedDelay to answer.
func callLog[Output any](ctx context.Context, c *Client, expectedDelay time.Duration, path string, input any) (Output, error) {
	output, err := callReplicas(ctx, c, expectedDelay, func(ctx context.Context, attempt failover.Attempt) (Output, error) {
		output, err := exchangeJSON[Output](ctx, c, attempt, http.MethodPost, path, input)
		switch httpapi.GetStatus(err) {
		case http.StatusNotFound, http.StatusNotImplemented:
			err = fmt.Errorf("%w: %w", ErrNoLogs, err)
		case http.StatusBadRequest, http.StatusForbidden:
			err = failover.MarkFinal(err)
		}
		return output, err
	})
	c.Watch.observeFailure(err)
	return output, err
}

// ReadLog returns one page of a log.
func (c *Client) ReadLog(ctx context.Context, read api.LogRead) (api.LogPage, error) {
	c.Watch.replaceLongPoll(ctx, &c.logChanged, &read.WaitSeconds)
	return callLog[api.LogPage](ctx, c, convertSeconds(read.WaitSeconds), api.PathLogRead, read)
}

// WriteLog applies write, and sets the Sequence of its Record. After an error it may still take effect, and repeating it is safe.
func (c *Client) WriteLog(ctx context.Context, write LogWrite) (LogResult, error) {
	if write.Record != nil {
		write.Record.Sequence = c.recordSequence.Add(1)
	}
	if write.UploadID != 0 {
		write.Objects = slices.DeleteFunc(slices.Clone(write.Objects), Change.PublishesROA)
	}
	byteCount := len(write.Commit)
	for _, change := range write.Objects {
		byteCount += len(change.Content)
	}
	return callLog[LogResult](ctx, c, time.Duration(byteCount)*uploadTimePerByte, api.PathLogCommit, write)
}

// PushLog gives the repository commits that it lacks.
func (c *Client) PushLog(ctx context.Context, push api.LogPush) (api.LogPushResult, error) {
	byteCount := 0
	for _, content := range push.Commits {
		byteCount += len(content)
	}
	return callLog[api.LogPushResult](ctx, c, time.Duration(byteCount)*uploadTimePerByte, api.PathLogPush, push)
}
