package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/keytable"
)

// With the default cycle, the shortest Expire Interval of RFC 8210 empties a standard cache's view while it is still fresh.
func TestRouterLeavesBGPsecBeforeAFreshViewExpires(t *testing.T) {
	const cycle, expireInterval = model.Cycle(10 * time.Minute), 600 * time.Second
	key := model.KeyID{ASN: upstreamASN, SKI: model.SKI{1}}
	table := rib.NewTable()
	t.Cleanup(table.Close)
	table.Update(0, func(tx *rib.Tx) {
		source, attributes := tx.AddSource("upstream", false), &policy.Attributes{Hops: []bgpsec.Hop{{ASN: key.ASN, PCount: 1, SKI: key.SKI}}}
		tx.Announce(source, &rib.Announcement{
			Prefix: makePrefix(0), Path: tx.InternPath(source, attributes, attributes), State: model.RouteValid,
			Signatures: make([]p256.Signature, 1),
		})
	})
	controller := &signingController{isEnabled: true, cycle: cycle}
	offersBGPsecAt := func(age time.Duration) bool {
		readAt := clock.Now() - age
		current := &view.View{ReadAt: readAt, ExpiresAt: readAt + expireInterval, Keys: keytable.New(view.Key{KeyID: key})}
		table.Read(func(tx *rib.ReadTx) { controller.updateOffer(tx, current) })
		return controller.getState().offersBGPsec
	}
	require.True(t, offersBGPsecAt(expireInterval/2), "when the refresh is due")
	// The next poll takes up to one interval, which leaves the other for the sessions to restart.
	require.False(t, offersBGPsecAt(expireInterval-2*cycle.PollInterval()))
	require.True(t, offersBGPsecAt(0), "after a refresh")
}
