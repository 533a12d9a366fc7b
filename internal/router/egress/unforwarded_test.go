package egress

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestUnforwardedPrefixIsWithdrawnUntilItIsForwardedAgain(t *testing.T) {
	table := rib.NewTable()
	t.Cleanup(table.Close)
	session := &bgp.Session{}
	session.Local.Families, session.Remote.Families = familySet{true}, familySet{true}
	_, export := new(policy.Peer).Bind(policy.Session{})
	var sender *Sender
	var index rib.Index
	table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		sender = NewPipeline(tx, Options{Table: table, ASN: 64500}).AddSender(tx, session, tx.AddSource("peer", false), export)
		sender.isStarted = true
	})
	// A bulk change is left in the queue, where an urgent one would be written at once.
	applyChange := func(change func(*rib.Tx)) (isAdvertised bool, withdrawnCount int) {
		table.UpdateBulk(transition.CauseLocal, change)
		sender.accessState(func(tx *rib.ReadTx) {
			dequeued := sender.dequeueBulk(tx)
			isAdvertised, withdrawnCount = sender.queue.advertised.Contains(index), len(dequeued.withdrawn)
			sender.finishWrite(dequeued.write)
		})
		return isAdvertised, withdrawnCount
	}
	isAdvertised, _ := applyChange(func(tx *rib.Tx) {
		source, attributes := tx.AddSource("local", false), policy.NewLocalAttributes(0)
		index, _ = tx.Announce(source, &rib.Announcement{
			Prefix: bgp.PrefixFrom(netip.MustParsePrefix("192.0.2.0/24")), Path: tx.InternPath(source, &attributes, &attributes),
			State: model.RouteLocal,
		})
	})
	require.True(t, isAdvertised)
	isAdvertised, withdrawnCount := applyChange(func(tx *rib.Tx) { tx.SetUnforwarded(index, true) })
	require.False(t, isAdvertised)
	require.Equal(t, 1, withdrawnCount)
	isAdvertised, _ = applyChange(func(tx *rib.Tx) { tx.SetUnforwarded(index, false) })
	require.True(t, isAdvertised)
}
