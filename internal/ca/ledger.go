package ca

import (
	"context"
	"errors"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	ledgerFileName = "ledger.jsonl"
	// RecordTimeout bounds the wait until the repository has stored a request.
	RecordTimeout = 10 * time.Second

	// alarmLedgerNotSaved (warning) means that the copy of the ledger cannot be written. Action: Free space, or repair the disk.
	alarmLedgerNotSaved = "ledger_not_saved"
	// AlarmLedgerNotWritten (warning or critical) means that the repository lacks a decision of this CA. The CA retries. Action: Fix the
	// cause in the text.
	AlarmLedgerNotWritten = "ledger_not_written"
)

// followLedger keeps n.Ledger current until ctx ends.
func (n *Node) followLedger(ctx context.Context) error {
	n.Ledger.Run(ctx, model.Cycle(n.Settings.Cycle), func(err error) {
		SetErrorAlarm(n.Daemon.Alarms, alarmLedgerNotSaved, daemon.SeverityWarning, err)
	})
	return nil
}

// maxRequestAge limits api.Justification.AgeSeconds.
const maxRequestAge = 365 * 24 * time.Hour

// CheckJustification returns an error with status 400 unless the ledger can record justification.
func CheckJustification(justification api.Justification) error {
	if err := ledger.ValidateReason(justification.Reason); err != nil {
		return httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	if justification.AgeSeconds < 0 || justification.AgeSeconds > maxRequestAge.Seconds() {
		return httpapi.Errorf(http.StatusBadRequest, "age_seconds must be between 0 and %.0f", maxRequestAge.Seconds())
	}
	if time.Until(justification.SuspectedAt) > ledger.MaxClockLead {
		return httpapi.Errorf(http.StatusBadRequest, "suspected_at %s is in the future", justification.SuspectedAt.Format(time.RFC3339))
	}
	return nil
}

// CommitRequest appends the entry of an operator's request, and returns an error with the HTTP status for the outcome.
func (n *Node) CommitRequest(ctx context.Context, entry ledger.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, RecordTimeout)
	defer cancel()
	return ExplainCommitError(n.Ledger.Commit(ctx, entry))
}

// ExplainCommitError adds the HTTP status to the result of committing an operator's request.
func ExplainCommitError(err error) error {
	refusal, isRefusal := errors.AsType[*ledger.Refusal](err)
	switch {
	case err == nil:
		return nil
	case !isRefusal:
		return httpapi.Errorf(http.StatusServiceUnavailable, "the repository has not acknowledged the request; repeat it: %w", err)
	case refusal.Code == ledger.CodeUnknown:
		return httpapi.Errorf(http.StatusNotFound, "%w", err)
	}
	return httpapi.Errorf(http.StatusPreconditionFailed, "the ledger refuses the request: %w", err)
}

// DescribeRevokedKey returns a revoked key of the ledger as the API shows it.
func DescribeRevokedKey(key ledger.Key) api.Key {
	return api.Key{
		KeyID: key.KeyID, Router: key.Router, State: api.KeyRevoked, ExpiresAt: key.ExpiresAt, RevokedBy: key.Revocation.Actor,
		KeyTimeline: api.KeyTimeline{PublishedAt: key.PublishedAt, ActivatedAt: key.ActivatedAt, RevokedAt: key.GetEndOfValidity()},
	}
}
