package revocations

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

var recordCauses = map[ledger.Cause]revocation.Cause{
	ledger.CauseUnknown: revocation.CauseUnknown, ledger.CauseScheduled: revocation.CauseScheduled,
	ledger.CauseMember: revocation.CauseMember, ledger.CauseEmergency: revocation.CauseEmergency,
	ledger.CauseFederation: revocation.CauseFederation,
}

// State is what the records need of one replicated state.
type State struct {
	Epoch  uint64
	Ledger *ledger.State
	// FindPublicKey returns the key of a certificate that member publishes, or zero.
	FindPublicKey func(member uint32, ski model.SKI) [65]byte
	// IsAdmitting is false until every replica stores records.
	IsAdmitting bool
}

// deriveRecords returns the records of the revocations that current has added to previous, which may be nil.
// They cover every committed revocation, whichever release of a CA has made it.
func deriveRecords(previous, current *State) (records []*revocation.Record) {
	var position uint64
	if previous != nil && previous.Epoch == current.Epoch {
		position = previous.Ledger.GetPosition()
	}
	current.Ledger.VisitRevokedKeys(position, func(key ledger.RevokedKey) {
		publicKey := current.FindPublicKey(key.Member, key.SKI)
		if previous != nil && publicKey == [65]byte{} { // One command can revoke a key and withdraw its certificate.
			publicKey = previous.FindPublicKey(key.Member, key.SKI)
		}
		records = append(records, newRecord(&key.Key, publicKey, recordCauses[key.ViewCause], key.RevokedAt))
	})
	return records
}

func newRecord(key *ledger.Key, publicKey [65]byte, cause revocation.Cause, revokedAt time.Time) *revocation.Record {
	return &revocation.Record{KeyID: key.KeyID, PublicKey: publicKey, Cause: cause, RevokedAt: revocation.TruncateTime(revokedAt),
		ExpiresAt: revocation.TruncateTime(cmp.Or(key.ExpiresAt, revokedAt.Add(revocation.CertificateLifetime)))}
}

// isUrgentRecord is false for the records that come by the thousand: scheduled ones, and those of CAs that carry out an order.
// They accompany the read of their publication, which a cache makes at most once a second.
func isUrgentRecord(state *ledger.State, record *revocation.Record) bool {
	if record.Cause != revocation.CauseEmergency || record.Justification != nil {
		return !record.IsRetired()
	}
	holders := state.ListHolders(record.SKI)
	if len(holders) != 1 || holders[0].IsPublished() || !holders[0].CauseChangedAt.IsZero() {
		return true
	}
	key := &holders[0]
	return !slices.ContainsFunc(state.ListOrders(), func(order ledger.Order) bool {
		return key.Revocation.Actor == order.Request.Actor && key.Revocation.At.Before(order.Deadline) &&
			key.Revocation.Position > order.Request.Position && state.CoversKey(&order, key)
	})
}

// ListMissingEntries returns the entries that tell state of those among records that it lacks, so that their CAs withdraw the
// certificates and the key report has them. A record without a request yields one only while its key is published and unrevoked,
// as after a rollback. Its cause is then unknown, which leaves room for the lost entry. The federation's revocation is always
// restored, because it also bars the key under other ASNs and puts it in the SLURM file.
func ListMissingEntries(state *ledger.State, records []*revocation.Record, now time.Time) (entries []ledger.Entry) {
	for _, record := range records {
		if record.Justification == nil && record.IsExpired(now) {
			continue
		}
		for _, key := range state.ListHolders(record.SKI) {
			if key.KeyID != record.KeyID || !isLasting(record) && (key.IsRevoked() || !key.IsPublished()) {
				continue
			}
			if entry := describeRecord(record, &key, now); entry.AffectsKey(&key) {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

func describeRecord(record *revocation.Record, key *ledger.Key, now time.Time) ledger.Entry {
	entry := ledger.Entry{
		Time: now.Round(0).UTC(), Writer: ledger.WriterRepository, Actor: ledger.WriterRepository, OccurredAt: record.RevokedAt,
		Kind: ledger.KindKeyRevoked, Cause: ledger.CauseUnknown, Member: key.Member, Router: key.Router, ASN: key.ASN, SKI: key.SKI,
	}
	if request := record.Justification; request != nil {
		entry.Actor, entry.Reason, entry.SuspectedAt, entry.OccurredAt = request.Actor, request.Reason, request.SuspectedAt, request.RequestedAt
		entry.Cause = ledger.CauseEmergency
	}
	isByFederation := record.Cause == revocation.CauseFederation
	if record.Justification != nil {
		isByFederation = record.Justification.IsByFederation
	}
	if isByFederation && key.Cause != ledger.CauseFederation {
		entry.Kind, entry.Cause = ledger.KindKeyRevokedByFederation, ""
	}
	return entry
}

// ApplyRecords sets the WithdrawnAt of each revoked element of keys to the time at which its record took it out of the views,
// if its certificate outlasted that.
func ApplyRecords(keys []ledger.Key, records revocation.Set) {
	for index := range keys {
		key := &keys[index]
		if !key.IsRevoked() || key.PublishedAt.IsZero() {
			continue
		}
		record := records.FindRecord(key.KeyID)
		if record != nil && (key.WithdrawnAt.IsZero() || record.RevokedAt.Before(revocation.TruncateTime(key.WithdrawnAt))) {
			key.WithdrawnAt = clock.SelectLater(record.RevokedAt, key.Revocation.At)
		}
	}
}
