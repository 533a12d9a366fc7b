package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func (h *harness) getRepositoryTime() time.Time { return time.Now().Add(h.repositoryClockOffset) }

// addRevocations gives data the records of a repository that revokes each key which it withdraws. Those of h.retiredKeys
// are scheduled. A key that leaves that list gets an emergency's, and a key of h.lostKeys none.
func (h *harness) addRevocations(data *rtr.Data) {
	previous := cmp.Or(h.cache.GetData(), &rtr.Data{})
	var records []*revocation.Record
	addRecord := func(key rtr.Key, cause revocation.Cause, revokedAt time.Time) {
		isLost := slices.ContainsFunc(h.lostKeys, func(lost *testKey) bool { return lost.getID() == key.KeyID })
		if !isLost && !slices.ContainsFunc(data.Keys, func(served rtr.Key) bool { return served.KeyID == key.KeyID }) {
			records = append(records, &revocation.Record{KeyID: key.KeyID, PublicKey: key.PublicKey, Cause: cause,
				RevokedAt: revocation.TruncateTime(revokedAt), ExpiresAt: revocation.TruncateTime(time.Now().Add(time.Hour))})
		}
	}
	isRetired := func(key rtr.Key) bool {
		return slices.ContainsFunc(h.retiredKeys, func(retired rtr.RetiredKey) bool { return retired.KeyID == key.KeyID })
	}
	withdrawn := slices.Clone(previous.Keys)
	for _, retired := range previous.RetiredKeys {
		withdrawn = append(withdrawn, rtr.Key{KeyID: retired.KeyID})
	}
	for _, key := range withdrawn {
		if isRetired(key) {
			addRecord(key, revocation.CauseScheduled, h.getRepositoryTime())
		} else {
			addRecord(key, revocation.CauseEmergency, time.Now())
		}
	}
	for _, retired := range h.retiredKeys {
		addRecord(rtr.Key{KeyID: retired.KeyID}, revocation.CauseScheduled, retired.RevokedAt)
	}
	data.Revocations, _ = cmp.Or(previous.Revocations, &revocation.Log{}).AppendRecords(records)
	require.Len(h.t, rtr.RemoveRevokedKeys(data.Keys, data.Revocations.Set), len(data.Keys), "a key that returns must be in h.lostKeys")
}
