package member

import (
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
)

// v0.3.0 stored an unlisted router of an earlier enrolment as unconfirmed.
func TestSeedOmitsAnUnconfirmedRouterUnlessTheFileListsIt(t *testing.T) {
	const asn = 64500
	h := &hostLog{node: newEmptyNode(), author: memberlog.Author{Member: asn}}
	h.node.Ledger = follower.New(filepath.Join(t.TempDir(), "ledger"), asn)
	h.Log = testutil.Must(logclient.Open(logclient.Options[memberlog.State]{
		Fold: memberlog.Fold{}, IsTrustedKey: func(model.SKI) bool { return false },
	}))
	h.file.Store(&memberlog.Version{Routers: []memberlog.Router{{Name: "listed"}}})
	confirmed, unconfirmed := rollover.Enrolment{StartedAt: time.Now()}, rollover.Enrolment{StartedAt: time.Now(), IsUnconfirmed: true}
	h.importState(map[string]rollover.Enrolment{"confirmed": confirmed, "listed": unconfirmed, "unlisted": unconfirmed},
		publisher.ReadBack{ListPayloads: func() memberlog.ROAs { return nil }})
	state, _ := h.getState()
	require.Equal(t, memberlog.Routers{{Name: "confirmed"}, {Name: "listed"}}, state.Routers)
}
