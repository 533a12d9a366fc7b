package router

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/router/fallback"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

// fullSnapshot is what a validationSnapshot must hold. It is computed from every ID.
type fullSnapshot struct {
	view      *view.View
	deadlines map[model.KeyID]time.Duration
	points    map[model.KeyID][][65]byte
}

func (s fullSnapshot) deriveNext(next *view.View, ids []model.KeyID, cycle model.Cycle, now view.Instant) fullSnapshot {
	derived := fullSnapshot{next, map[model.KeyID]time.Duration{}, map[model.KeyID][][65]byte{}}
	for _, id := range ids {
		for _, key := range next.FindKeys(id) {
			derived.points[id] = append(derived.points[id], key.PublicKey)
		}
		previousTime, wasRetired := s.view.FindRetiredKey(id)
		revokedAt, isRetired := next.FindRetiredKey(id)
		deadline := s.deadlines[id] - max(previousTime.Sub(revokedAt), 0)
		if !wasRetired {
			deadline = now.Boot - max(next.RepositoryClock.GetTime(now.Boot, now.Wall).Sub(revokedAt), 0) + cycle.RetiredKeyTimeout()
		}
		if isRetired && deadline > now.Boot {
			derived.deadlines[id] = deadline
			if derived.points[id] = s.points[id]; s.points[id] == nil {
				derived.points[id] = next.ListWithdrawnPoints(id)
			}
		}
	}
	return derived
}

// listMissingKeys returns the latest of ids, which must be sorted, under which s accepts no route.
func (s fullSnapshot) listMissingKeys(ids []model.KeyID, maxRevokedCount, maxCount int) []model.KeyID {
	listLatest := func(find func(model.KeyID) (time.Time, bool), limit int) (latest []model.KeyID) {
		var keys []rtr.RetiredKey
		for _, id := range ids {
			if revokedAt, isFound := find(id); isFound && s.points[id] == nil {
				keys = append(keys, rtr.RetiredKey{KeyID: id, RevokedAt: revokedAt})
			}
		}
		slices.SortStableFunc(keys, func(x, y rtr.RetiredKey) int { return y.RevokedAt.Compare(x.RevokedAt) })
		for _, key := range keys[:min(len(keys), limit)] {
			latest = append(latest, key.KeyID)
		}
		return latest
	}
	revoked := listLatest(s.view.FindRevokedKey, maxRevokedCount)
	return sortedset.New(append(revoked, listLatest(s.view.FindRetiredKey, maxCount-len(revoked))...), model.KeyID.Compare)
}

// startViewSource returns a function that gives the view of a client whose cache serves data.
func startViewSource(t *testing.T) func(data rtr.Data) *view.View {
	h := newHarness(t, time.Hour)
	cache := testutil.Must(rtrtest.StartCache(rtr.ServerOptions{
		Cycle: time.Hour, Credentials: h.federation.IssueCredentials(0, identity.RoleCache, "backup"), GetRepositoryTime: time.Now,
	}))
	t.Cleanup(cache.Close)
	client := view.NewClient(view.Options{Caches: []view.CacheConfig{{Address: cache.Address}}, Cycle: time.Hour,
		Credentials: h.federation.IssueCredentials(routerASN, identity.RoleRouter, "client")})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	t.Cleanup(func() { cancel(); group.Wait() })
	return func(data rtr.Data) *view.View {
		h.serial++
		position := model.Position{Epoch: 1, Serial: h.serial}
		data.Attestation, data.ReadAt = testutil.Must(rtrtest.SignPosition(h.replica, position)), clock.Now()
		if cache.Publish(data); client.Current() == nil {
			group.Go(func() { client.Run(ctx) })
		}
		for client.Current() == nil || client.Current().Position != position {
			testutil.ReceiveValue(t, time.Minute, client.Changed())
		}
		return client.Current()
	}
}

func TestIncrementalSnapshotsEqualFullComputations(t *testing.T) {
	const networkCount, keysPerNetwork, cycle = 40, 100, model.Cycle(time.Hour)
	random, now, publishView := rand.New(rand.NewPCG(1, 2)), view.ReadClocks(), startViewSource(t)
	points := [][65]byte{newTestKey(t, 1).point, newTestKey(t, 1).point}
	var ids []model.KeyID
	for index := range networkCount * keysPerNetwork {
		ids = append(ids, model.KeyID{ASN: uint32(index / keysPerNetwork * 1024), SKI: model.SKI{byte(index % keysPerNetwork)}})
	}
	data := rtr.Data{Revocations: &revocation.Log{}}
	current, expected, ranking := &validationSnapshot{cycle: cycle}, fullSnapshot{}, &missingKeyRanking{}
	received, sent := fallback.MissingKeys{}, keyIDTable{}
	for step := range 40 {
		now = view.Instant{Boot: now.Boot + 5*time.Minute, Wall: now.Wall.Add(5 * time.Minute)}
		var records []*revocation.Record
		data.Keys = slices.DeleteFunc(slices.Clone(data.Keys), func(rtr.Key) bool { return random.IntN(10) == 0 })
		for range random.IntN(300) {
			data.Keys = append(data.Keys, rtr.Key{KeyID: ids[random.IntN(len(ids))], PublicKey: points[random.IntN(2)]})
			record := &revocation.Record{KeyID: ids[random.IntN(len(ids))], PublicKey: points[0], Cause: revocation.CauseScheduled,
				RevokedAt: revocation.TruncateTime(now.Wall.Add(-time.Duration(random.IntN(120)) * time.Minute)), ExpiresAt: time.Unix(1<<32, 0)}
			if random.IntN(3) == 0 {
				record.Cause = revocation.CauseEmergency
			}
			records = append(records, record)
		}
		next := current.view
		if step%4 != 3 { // Otherwise only time passes.
			data.Revocations, _ = data.Revocations.AppendRecords(records)
			next = publishView(data)
		}
		previous := current
		derived, changes := previous.deriveNext(next, nil, now, ranking, slog.Default())
		current, expected = derived, expected.deriveNext(next, ids, cycle, now)

		require.Len(t, expected.points, current.keys.Len())
		for _, id := range ids {
			key, previousKey := current.getKey(id), previous.getKey(id)
			require.Equal(t, expected.deadlines[id], current.retired.FindItem(id).deadline)
			require.Equal(t, key != nil && key != previousKey, slices.Contains(changes.added, id))
			require.True(t, key != nil || previousKey == nil || slices.Contains(changes.removed, id))
			require.True(t, key == nil || slices.Equal(expected.points[id], key.Points()))
			require.True(t, !current.isRetired(id) || current.computeRetirementDelay(now.Boot) <= expected.deadlines[id]-now.Boot)
		}
		announced := expected.listMissingKeys(ids, maxAnnouncedKeyCount/2, maxAnnouncedKeyCount)
		require.Equal(t, announced, current.missingKeys.ListIDs())
		named := current.listNamedKeys(0, nil)
		for messages := appendNamedKeyChanges(nil, sent, named); len(messages) > 0; {
			length, headerLength := int(binary.BigEndian.Uint16(messages[16:])), len(bgp.AppendExtension(nil, bgp.SubtypeMissingKeys, nil))
			require.NoError(t, received.ApplyMessage(messages[headerLength:length]))
			messages = messages[length:]
		}
		sent = named
		ownKeys := expected.listMissingKeys(ids[:keysPerNetwork], keysPerNetwork, keysPerNetwork)
		require.Equal(t, sortedset.Union(announced, ownKeys, model.KeyID.Compare), received.ListKeys())
	}
	require.Greater(t, len(ranking.all[classRevoked]), maxAnnouncedKeyCount/2)
	require.Greater(t, len(ranking.all[classRetired]), maxAnnouncedKeyCount/2)
}
