package anchor

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// checkOrderRequest returns the time from input to its deadline.
func checkOrderRequest(input api.OrderRequest, cycle model.Cycle) (time.Duration, error) {
	seconds := cmp.Or(input.DurationSeconds, cycle.DefaultOrderDuration().Seconds())
	switch {
	case seconds < cycle.MinOrderDuration().Seconds() || seconds > ledger.MaxOrderDuration.Seconds():
		return 0, httpapi.Errorf(http.StatusBadRequest, "the deadline is %g s after the request, expected from %s (two cycles) to %s",
			seconds, cycle.MinOrderDuration(), ledger.MaxOrderDuration)
	case len(input.Members) > ledger.MaxOrderMemberCount:
		return 0, httpapi.Errorf(http.StatusBadRequest, "the order names %d members; the limit is %d",
			len(input.Members), ledger.MaxOrderMemberCount)
	case input.ID == "":
		return 0, httpapi.Errorf(http.StatusBadRequest, "the order has no id")
	}
	return time.Duration(seconds * float64(time.Second)), ca.CheckJustification(input.Justification)
}

// handleOrder commits the one entry of a federation-wide emergency.
func (a *anchorDaemon) handleOrder(request *http.Request, input api.OrderRequest) (api.OrderProgress, error) {
	cycle := model.Cycle(a.Settings.Cycle)
	duration, err := checkOrderRequest(input, cycle)
	if err != nil {
		return api.OrderProgress{}, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), 2*ca.RecordTimeout)
	defer cancel()
	draft, err := a.readProgress(ctx, api.OrderQuery{IsDraft: true, Members: input.Members})
	if err != nil {
		return draft, err
	}
	for _, asn := range draft.Members {
		if !a.getState().Members[asn].IsCertified() {
			return draft, httpapi.Errorf(http.StatusBadRequest, "AS%d is not a certified member", asn)
		}
	}
	draft.Deadline = draft.Time.Add(duration)
	draft.SigningStopsAt = cycle.ComputeSigningStop(draft.Deadline)
	if input.DryRun {
		return draft, nil
	}
	if repeated, err := a.findRepeatedOrder(ctx, input, draft.Members, duration); err != nil || repeated.ID != "" {
		return repeated, err
	}
	justification := input.ResolveAge(draft.Time)
	entry := ledger.Entry{
		Kind: ledger.KindReplacementOrdered, ID: input.ID, Members: draft.Members, OccurredAt: draft.Time, ExpiresAt: draft.Deadline,
		Actor: httpapi.GetCaller(request).String(), Reason: justification.Reason, SuspectedAt: justification.SuspectedAt,
	}
	if err := a.commitOrder(ctx, entry); err != nil {
		return draft, ca.ExplainCommitError(err)
	}
	a.Daemon.Logger.Info("federation-wide emergency ordered", "id", entry.ID, "deadline", entry.ExpiresAt, "actor", entry.Actor,
		"reason", entry.Reason)
	return a.readProgress(ctx, api.OrderQuery{ID: entry.ID})
}

// commitOrder appends entry to the ledger alone if the key store cannot sign a commit. commitInputs then adds it to the log later.
func (a *anchorDaemon) commitOrder(ctx context.Context, entry ledger.Entry) error {
	_, err := commitToLog(ctx, a.log, func(federation.State) []authority.Event { return []authority.Event{{Entry: entry}} })
	if errors.Is(err, keystore.ErrUnavailable) {
		return a.Repository.AppendEntry(ctx, entry)
	}
	return err
}

// findRepeatedOrder returns the latest order with the same arguments as input if it is unfinished, and otherwise one without an ID.
func (a *anchorDaemon) findRepeatedOrder(
	ctx context.Context, input api.OrderRequest, members []uint32, duration time.Duration,
) (api.OrderProgress, error) {
	if err := a.Ledger.Synchronize(ctx); err != nil {
		return api.OrderProgress{}, explainReadError(err)
	}
	for _, order := range slices.Backward(a.Ledger.GetView().ListOrders()) {
		if !slices.Equal(order.Members, members) || order.Request.Reason != input.Reason ||
			!input.SuspectedAt.IsZero() && !order.Request.SuspectedAt.Equal(input.SuspectedAt) ||
			(order.Deadline.Sub(order.Request.At)-duration).Abs() >= time.Second {
			continue
		}
		progress, err := a.readProgress(ctx, api.OrderQuery{ID: order.ID})
		if err != nil || hasOrderEnded(progress, model.Cycle(a.Settings.Cycle)) {
			return api.OrderProgress{}, err
		}
		progress.IsRepeated = progress.ID != input.ID
		return progress, nil
	}
	return api.OrderProgress{}, nil
}

// hasOrderEnded does not rely on progress.IsFinished alone, because a CA that has stopped in its purge can look as if it ran.
func hasOrderEnded(progress api.OrderProgress, cycle model.Cycle) bool {
	elapsedSeconds := progress.Time.Sub(progress.Request.At).Seconds()
	return progress.IsFinished() || !slices.ContainsFunc(progress.Progress, func(member api.MemberProgress) bool {
		return member.RemainingKeyCount > 0 || elapsedSeconds-member.RevokedSeconds < cycle.FreshnessLimit().Seconds()
	})
}

func explainReadError(err error) error {
	return httpapi.Errorf(http.StatusServiceUnavailable, "the repository does not answer; repeat the request: %w", err)
}

func (a *anchorDaemon) readProgress(ctx context.Context, query api.OrderQuery) (api.OrderProgress, error) {
	progress, err := a.Repository.ReadOrderProgress(ctx, query)
	switch {
	case errors.Is(err, publication.ErrNoOrders):
		return progress, httpapi.Errorf(http.StatusPreconditionFailed, "%w", err)
	case err != nil:
		return progress, explainReadError(err)
	}
	return progress, nil
}
