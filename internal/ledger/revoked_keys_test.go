package ledger

import (
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestRevokedKeysHaveTheCauseThatViewsNeed(t *testing.T) {
	now := time.Now()
	newEntry := func(kind Kind, cause Cause, member uint32, router string) Entry {
		return Entry{Kind: kind, Cause: cause, Member: member, ASN: 1, Router: router, SKI: model.SKI{1}, Time: now, EnrolmentSKI: model.SKI{2}}
	}
	emergency, scheduled := newEntry(KindKeyRevoked, CauseEmergency, 1, "r1"), newEntry(KindKeyRevoked, CauseScheduled, 1, "r1")
	otherKey := Entry{Kind: KindKeyRevoked, Cause: CauseEmergency, Member: 1, Router: "r1", SKI: model.SKI{3}, Time: now}
	copied := newEntry(KindKeyPublished, "", 2, "r1")
	publication, request := otherKey, otherKey
	publication.Kind, request.Kind = KindKeyPublished, KindEmergencyRequested
	activation := Entry{Kind: KindKeyActivated, Member: 1, Router: "r1", SKI: model.SKI{4}, Time: now}
	for name, test := range map[string]struct {
		entries  []Entry
		expected Cause
	}{
		"unrevoked":                      {},
		"withdrawn only":                 {entries: []Entry{newEntry(KindKeyWithdrawn, "", 1, "r1")}},
		"emergency":                      {[]Entry{emergency}, CauseEmergency},
		"unknown cause":                  {[]Entry{newEntry(KindKeyRevoked, CauseUnknown, 1, "r1")}, CauseUnknown},
		"scheduled":                      {[]Entry{scheduled}, CauseScheduled},
		"earlier quarantine":             {[]Entry{newEntry(KindQuarantined, "", 1, "r1"), scheduled}, CauseScheduled},
		"later quarantine":               {[]Entry{scheduled, newEntry(KindQuarantined, "", 1, "r1")}, CauseEmergency},
		"quarantine of another router":   {[]Entry{scheduled, newEntry(KindQuarantined, "", 1, "r2")}, CauseScheduled},
		"emergency on another key":       {[]Entry{scheduled, otherKey}, CauseEmergency},
		"revocation of the standby":      {[]Entry{scheduled, activation, publication, otherKey}, CauseScheduled},
		"emergency that drains":          {[]Entry{scheduled, publication, request}, CauseScheduled},
		"emergency that has drained":     {[]Entry{scheduled, publication, request, otherKey}, CauseEmergency},
		"emergency without a valid key":  {[]Entry{scheduled, request}, CauseEmergency},
		"emergency without a router":     {[]Entry{scheduled, newEntry(KindEmergencyRequested, "", 1, "")}, CauseEmergency},
		"later revocation of the member": {[]Entry{scheduled, newEntry(KindMemberRevoked, "", 1, "")}, CauseMember},
		"revocation of the member":       {[]Entry{newEntry(KindMemberRevoked, "", 1, "")}, CauseMember},
		"federation":                     {[]Entry{newEntry(KindKeyRevokedByFederation, "", 1, "")}, CauseFederation},
		"other member's copy":            {entries: []Entry{copied, newEntry(KindKeyRevoked, CauseEmergency, 2, "r1")}},
	} {
		state := new(State).ApplyEntries(newEntry(KindMemberCertified, "", 1, ""), newEntry(KindKeyPublished, "", 1, "r1"))
		var latest Cause
		for _, entry := range test.entries {
			position := state.GetPosition()
			state = state.ApplyEntries(entry)
			for _, key := range listRevokedKeys(state, position) {
				latest = key.ViewCause
			}
		}
		require.Equal(t, test.expected, latest, name)
		whole := append(listRevokedKeys(state, 0), RevokedKey{})
		require.Equal(t, test.expected, whole[0].ViewCause, "%s, from the first entry", name)
	}
}

func TestEveryScheduledRevocationOfAMemberIsRetired(t *testing.T) {
	state := new(State)
	for index := range 2 * maxRetiredPerMember {
		entry := Entry{Cause: CauseScheduled, Member: 1, ASN: 1, Router: "r1", SKI: model.SKI{1, byte(index >> 8), byte(index)}, Time: time.Now()}
		for _, entry.Kind = range []Kind{KindKeyPublished, KindKeyRevoked, KindKeyWithdrawn} {
			state = state.ApplyEntries(entry)
		}
	}
	keys := listRevokedKeys(state, 0)
	require.Len(t, keys, 2*maxRetiredPerMember)
	for _, key := range keys {
		require.Equal(t, CauseScheduled, key.ViewCause)
	}
}

func TestRestoredScheduledRevocationKeepsItsTime(t *testing.T) {
	revokedAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	entry := Entry{Kind: KindKeyPublished, Time: revokedAt.Add(-time.Hour), Member: 1, ASN: 1, Router: "r1", SKI: model.SKI{1}}
	state := new(State).ApplyEntries(entry)
	entry.Time = revokedAt.Add(time.Hour)
	restored := entry
	restored.Kind, restored.Cause, restored.OccurredAt, restored.Imported = KindKeyRevoked, CauseScheduled, revokedAt, true
	entry.Kind = KindKeyWithdrawn
	for _, next := range []Entry{restored, entry} {
		state = state.ApplyEntries(next)
		require.Equal(t, revokedAt, listRevokedKeys(state, 0)[0].RevokedAt, "after %s", next.Kind)
	}
}

func TestLatestEndOfOriginsCounts(t *testing.T) {
	// A returning replica restores an earlier end.
	state := new(State).ApplyEntries(Entry{Kind: KindOriginsEnded, Member: 1, Subject: "7"},
		Entry{Kind: KindOriginsEnded, Member: 1, Subject: "9"}, Entry{Kind: KindOriginsEnded, Member: 1, Subject: "8"})
	require.Equal(t, map[uint32]*big.Int{1: big.NewInt(9)}, state.ListEndedManifests())
	require.Zero(t, state.GetNoticesVersion(), "replicas of earlier releases do not advance the serial")
}

func listRevokedKeys(state *State, position uint64) (keys []RevokedKey) {
	state.VisitRevokedKeys(position, func(key RevokedKey) { keys = append(keys, key) })
	return keys
}

func TestEmergencyVisitsTheRetiredKeysThatHaveNotExpired(t *testing.T) {
	now, state := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), new(State)
	for id, expiryDay := range []int{-400, 10, -300, -1, -200} {
		entry := Entry{Time: now.AddDate(-2, 0, 0), Member: 1, ASN: 1, Router: "r", SKI: model.SKI{byte(id + 1)}, Cause: CauseScheduled}
		for _, entry.Kind = range []Kind{KindKeyPublished, KindKeyRevoked, KindKeyWithdrawn} {
			entry.ExpiresAt = now.AddDate(0, 0, expiryDay)
			state = state.ApplyEntries(entry)
		}
	}
	position := state.GetPosition()
	state = state.ApplyEntries(Entry{Time: now, Kind: KindEmergencyRequested, Member: 1, Router: "r", ID: "e"})
	for _, start := range []uint64{0, position} {
		causesByID := map[byte]Cause{}
		for _, key := range listRevokedKeys(state, start) {
			causesByID[key.SKI[0]] = key.ViewCause
		}
		require.Equal(t, map[byte]Cause{2: CauseEmergency, 4: CauseEmergency}, causesByID, "after position %d", start)
	}
}

func TestRevocationOfAKeyEndsOnlyItsOwnAndEarlierRetirements(t *testing.T) {
	for _, kind := range []Kind{KindKeyRevoked, KindKeyRevokedByFederation} {
		for revokedIndex := range byte(4) {
			now := time.Now()
			state := new(State).ApplyEntries(Entry{Kind: KindMemberCertified, Member: 1, ASN: 1, Time: now, EnrolmentSKI: model.SKI{9}})
			addEntry := func(kind Kind, cause Cause, index byte) {
				now = now.Add(time.Second)
				state = state.ApplyEntries(Entry{Kind: kind, Cause: cause, Member: 1, ASN: 1, Router: "r1", SKI: model.SKI{1, index}, Time: now})
			}
			for index := range byte(4) {
				addEntry(KindKeyPublished, "", index)
				addEntry(KindKeyActivated, "", index)
				if index > 0 {
					addEntry(KindKeyRevoked, CauseScheduled, index-1)
				}
			}
			addEntry(kind, CauseEmergency, revokedIndex)
			keys := listRevokedKeys(state, 0)
			require.GreaterOrEqual(t, len(keys), 3)
			for _, key := range keys {
				require.Equal(t, key.SKI[1] > revokedIndex, key.ViewCause == CauseScheduled, "key %d after %s of %d", key.SKI[1], kind, revokedIndex)
			}
		}
	}
}
