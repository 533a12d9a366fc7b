package anchor

import (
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
	"pathseal.example/pathseal/internal/rpki/publication"
)

// handleKeyRevocation revokes a router key of any member, without that member's CA. Pathseal caches drop
// the key as soon as the ledger has the entry, and the member's CA withdraws its certificate when it reads that.
func (a *anchorDaemon) handleKeyRevocation(request *http.Request, input api.KeyRevocation) (api.Key, error) {
	if err := ca.CheckJustification(input.Justification); err != nil {
		return api.Key{}, err
	}
	input.Justification = input.ResolveAge(time.Now())
	ctx, cancel := context.WithTimeout(request.Context(), ca.AcknowledgementTimeout)
	defer cancel()
	key, err := a.findKey(ctx, input.SKI)
	if err != nil {
		return api.Key{}, err
	}
	if input.ASN != 0 && input.ASN != key.ASN {
		return api.Key{}, httpapi.Errorf(http.StatusBadRequest, "key %s belongs to AS%d, not to AS%d", key.SKI, key.ASN, input.ASN)
	}
	issuer, err := a.GetCertifiedIssuer()
	if err != nil {
		return api.Key{}, err
	}
	proof, err := ledger.SignKeyRevocation(issuer.Key, key.SKI)
	if err != nil {
		return api.Key{}, err
	}
	entry := ledger.Entry{
		Kind: ledger.KindKeyRevokedByFederation, SKI: key.SKI, Proof: proof,
		Actor: httpapi.GetCaller(request).String(), Reason: input.Reason, SuspectedAt: input.SuspectedAt,
	}
	if err := a.CommitRequest(ctx, entry); err != nil {
		return api.Key{}, err
	}
	a.Daemon.Logger.Info("router key revoked", "ski", key.SKI, "asn", key.ASN, "router", key.Router, "actor", entry.Actor, "reason",
		entry.Reason)
	key, err = a.findKey(ctx, input.SKI)
	return ca.DescribeRevokedKey(key), err
}

// findKey returns the key of the member that published ski first.
func (a *anchorDaemon) findKey(ctx context.Context, ski model.SKI) (ledger.Key, error) {
	keys, err := a.Repository.FindLedgerKeys(ctx, ski.String())
	switch {
	case errors.Is(err, publication.ErrNoLedger):
		return ledger.Key{}, httpapi.Errorf(http.StatusPreconditionFailed, "%w", publication.ErrNoLedger)
	case err != nil:
		return ledger.Key{}, httpapi.Errorf(http.StatusServiceUnavailable, "the repository does not answer; repeat the request: %w", err)
	case len(keys) == 0:
		return ledger.Key{}, httpapi.Errorf(http.StatusNotFound, "no member has certified key %s", ski)
	}
	index := slices.IndexFunc(keys, func(key ledger.Key) bool { return !key.PublishedAt.IsZero() })
	return keys[max(index, 0)], nil
}

// signKeyRevocations returns the events for the revocations that the replicas have admitted from the federation's operators.
// Only with the trust anchor's signature can any holder of the log restore them.
func (a *anchorDaemon) signKeyRevocations(state federation.State) (signed []authority.Event) {
	for _, event := range state.ListKeyRevocations(a.Ledger.GetView().State) {
		var err error
		if event.Proof, err = ledger.SignKeyRevocation(a.getLogSigner(), event.SKI); err == nil { // The next pass repeats a failure.
			signed = append(signed, event)
		}
	}
	return signed
}
