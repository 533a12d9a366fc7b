package revocations

import (
	"cmp"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// maxVersionCount bounds what a member adds to the logs by repeating a request with ever earlier times.
const maxVersionCount = 16

// admitRequest returns the key that caller revokes with request, and the records that follow. The first is that key's.
// The others are for its router's retired keys, which become compromised ones, and for the federation its copies under other ASNs.
func admitRequest(
	state *State, log *revocation.Log, caller identity.Identity, request revocation.Request, now time.Time,
) (key ledger.Key, records []*revocation.Record, err error) {
	justification, err := newJustification(caller, request, now)
	if err != nil {
		return key, nil, err
	}
	key, err = findOwnedKey(state, caller, request)
	if err != nil {
		return key, nil, err
	}
	entry := ledger.Entry{Time: now, Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Member: key.Member, SKI: key.SKI}
	if caller.IsFederation() {
		entry.Kind = ledger.KindKeyRevokedByFederation
	}
	next := *state
	next.Ledger = state.Ledger.ApplyEntries(entry)
	var others []*revocation.Record
	for _, record := range deriveRecords(state, &next) {
		switch {
		case record.KeyID == key.KeyID:
			record.Justification = justification
			records = append(records, record)
		case !record.IsExpired(now) && !log.IncludesRecord(record):
			others = append(others, record)
		}
	}
	switch {
	case len(records) == 0:
		return key, nil, httpapi.Errorf(http.StatusForbidden,
			"key %s has no ASN of AS%d, or another member has certified it under the same ASN", key.SKI, key.Member)
	case !caller.IsFederation() && !log.IncludesRecord(records[0]) && log.CountVersions(records[0]) >= maxVersionCount:
		return key, nil, httpapi.Errorf(http.StatusTooManyRequests,
			"key %s is revoked, and its record has reached the limit of %d versions", key.SKI, maxVersionCount)
	}
	return key, append(records, others...), nil
}

// lacksKey reports whether the replica's disk is blank, or older than the key.
func (s *State) lacksKey(ski model.SKI) bool {
	return s.Epoch == 0 || s.IsAdmitting && len(s.Ledger.ListHolders(ski)) == 0
}

// admitClaimedKey is admitRequest for a replica that lacks the key, and takes its ASN and expiry from a peer's record.
// That needs no trust in the peer, since the federation may revoke a key under any ASN, and a member under its own.
func admitClaimedKey(
	claimed *revocation.Record, caller identity.Identity, request revocation.Request, now time.Time,
) ([]*revocation.Record, error) {
	if claimed.SKI != request.SKI || !caller.IsFederation() && claimed.ASN != caller.ASN {
		return nil, httpapi.Errorf(http.StatusNotFound, "the replica cannot tell whether %s may revoke key %s of AS%d",
			caller, claimed.SKI, claimed.ASN)
	}
	justification, err := newJustification(caller, request, now)
	if err != nil {
		return nil, err
	}
	limit := &revocation.Record{KeyID: claimed.KeyID, Cause: revocation.CauseEmergency, RevokedAt: revocation.TruncateTime(now),
		ExpiresAt: revocation.TruncateTime(now.Add(revocation.CertificateLifetime))}
	if caller.IsFederation() {
		limit.Cause = revocation.CauseFederation
	}
	record := limit.Intersect(claimed)
	record.Cause, record.RevokedAt, record.Justification = limit.Cause, limit.RevokedAt, justification
	return []*revocation.Record{record}, nil
}

func newJustification(caller identity.Identity, request revocation.Request, now time.Time) (*revocation.Justification, error) {
	if err := cmp.Or(ledger.ValidateReason(request.Reason), ledger.ValidateReason(request.Actor)); err != nil {
		return nil, httpapi.Errorf(http.StatusBadRequest, "reason or actor is invalid: %w", err)
	}
	writer := ledger.Writer{Identity: caller.String(), Member: caller.ASN, IsCA: caller.Role == identity.RoleCA}
	resolved := api.Justification{SuspectedAt: request.SuspectedAt, AgeSeconds: request.AgeSeconds}.ResolveAge(now)
	return &revocation.Justification{
		IsByFederation: caller.IsFederation(), Actor: writer.SelectActor(request.Actor), Reason: request.Reason,
		RequestedAt: revocation.TruncateTime(clock.SelectEarliestSet(request.RequestedAt, now)),
		SuspectedAt: revocation.TruncateTime(resolved.SuspectedAt),
	}, nil
}

func findOwnedKey(state *State, caller identity.Identity, request revocation.Request) (ledger.Key, error) {
	if !state.IsAdmitting {
		return ledger.Key{}, httpapi.Errorf(http.StatusNotImplemented, "replicas admit revocations once every replica runs this release")
	}
	if caller.IsFederation() {
		if key, isFound := state.Ledger.FindKey(request.SKI); isFound {
			return key, nil
		}
		return ledger.Key{}, httpapi.Errorf(http.StatusNotFound, "no member has certified key %s", request.SKI)
	}
	if state.Ledger.GetMember(caller.ASN).IsRevoked() {
		return ledger.Key{}, httpapi.Errorf(http.StatusForbidden, "the trust anchor has revoked AS%d", caller.ASN)
	}
	if key, isFound := state.Ledger.GetKey(caller.ASN, request.SKI); isFound {
		return key, nil
	}
	return ledger.Key{}, httpapi.Errorf(http.StatusNotFound, "AS%d has not certified key %s", caller.ASN, request.SKI)
}
