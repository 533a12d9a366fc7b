package member

import (
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// v0.3.0 stored an unlisted router of an earlier enrolment as unconfirmed.
func TestSeedOmitsAnUnconfirmedRouterUnlessTheFileListsIt(t *testing.T) {
	h := openUnseededLog(t, memberlog.Version{Routers: []memberlog.Router{{Name: "listed"}}})
	confirmed, unconfirmed := rollover.Enrolment{StartedAt: time.Now()}, rollover.Enrolment{StartedAt: time.Now(), IsUnconfirmed: true}
	h.importState(map[string]rollover.Enrolment{"confirmed": confirmed, "listed": unconfirmed, "unlisted": unconfirmed},
		nil, publisher.ReadBack{ListPayloads: func() memberlog.ROAs { return nil }})
	state, _ := h.getState()
	require.Equal(t, memberlog.Routers{{Name: "confirmed"}, {Name: "listed"}}, state.Routers)
}

// openUnseededLog returns the log of a host whose replicas have no logs yet.
func openUnseededLog(t *testing.T, file memberlog.Version) *hostLog {
	const asn = 64500
	h := &hostLog{node: newEmptyNode(), author: memberlog.Author{Member: asn, Actor: memberlog.ActorConfiguration}}
	h.node.Ledger = follower.New(filepath.Join(t.TempDir(), "ledger"), asn)
	h.Log = testutil.Must(logclient.Open(logclient.Options[memberlog.State]{
		Fold: memberlog.Fold{}, IsTrustedKey: func(model.SKI) bool { return false }, Directory: t.TempDir(),
	}))
	h.file.Store(&file)
	return h
}

func TestTakeoverBeforeTheLogStartsAppliesOnlyTheQueuedEventsThatAreStillInForce(t *testing.T) {
	payload := memberlog.Payload{ROAPrefix: rpki.ROAPrefix{Prefix: netip.MustParsePrefix("192.0.2.0/24"), MaxLength: 24}, ASN: 64999}
	readBack := publisher.ReadBack{IsTakeover: true, HasPublishedROAs: true, ListPayloads: func() memberlog.ROAs { return nil }}
	enrolments := map[string]rollover.Enrolment{"r1": {StartedAt: time.Now()}, "r2": {StartedAt: time.Now()}}
	standby, active := openUnseededLog(t, memberlog.Version{}), openUnseededLog(t, memberlog.Version{})
	require.NoError(t, standby.enqueueEvents(standby.author.RemoveRouter("r1"), standby.author.RemoveRouter("r2")))
	// The file has lost the ROA while the host ran v0.3.0.
	require.NoError(t, standby.enqueueEvents(standby.author.RequestROAs(memberlog.ROAs{payload}, nil)...))
	active.importState(enrolments, nil, readBack)
	require.NoError(t, active.enqueueEvents(active.author.EnrolRouter(memberlog.Router{Name: "r1"})...))

	standby.importState(enrolments, active.listRecordedVersions(), readBack)
	var change logclient.Change[memberlog.State]
	standby.addSeed(&change)
	require.Equal(t, memberlog.Routers{{Name: "r1"}}, change.Seed.Routers)
	require.Empty(t, change.Seed.ROAs)
	require.Equal(t, *change.Seed, standby.predictState())
	drained := standby.SelectNetEffect(*change.Seed, change.SeedVersions, testutil.Must(standby.ListQueued()))
	require.Len(t, drained, 1)
	require.Equal(t, "r2", drained[0].Router)
}
