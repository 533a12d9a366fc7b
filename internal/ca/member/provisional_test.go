package member

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

type ledgerlessRepository struct{ follower.Repository }

func (ledgerlessRepository) UpdateLedgerCopy(context.Context, publication.LedgerCopy, time.Duration) (publication.LedgerCopy, error) {
	return publication.LedgerCopy{}, publication.ErrNoLedger
}

func TestKeyRevocationFromBeforeTheLedgerKeepsItsDuration(t *testing.T) {
	const asn = 64500
	keyID := model.KeyID{ASN: asn, SKI: model.SKI{1}}
	f := follower.New(filepath.Join(t.TempDir(), "ledger"), asn)
	f.SetRepository(ledgerlessRepository{})
	require.NoError(t, f.Synchronize(t.Context()))
	require.NoError(t, f.Commit(t.Context(),
		ledger.Entry{Kind: ledger.KindKeyRevoked, Member: asn, SKI: keyID.SKI, Cause: ledger.CauseEmergency}))
	recorded, _ := f.GetView().GetKey(asn, keyID.SKI)
	requestedAt := recorded.Revocation.At
	acknowledgedAt, now := requestedAt.Add(2*time.Hour), requestedAt.Add(day)

	machine := rollover.NewMachine("r1", rollover.State{}, rollover.Policy{}, func() uint64 { return 1 })
	machine.Recover(rollover.ReadBack{}, now)
	key := &rollover.Key{RevocationRequestedAt: requestedAt, RevokedBy: rollover.Cause{Emergency: true}}
	key.ASN, key.SKI, key.State, key.RevokedAt = asn, keyID.SKI, api.KeyRevoked, acknowledgedAt
	machine.Keys = append(machine.Keys, key)
	m := &member{routers: map[string]*managedRouter{"r1": {machine: machine}}, ledger: rollover.NewLedger(f.GetView().State, asn)}
	f.ExtendProvisionalEmergencies(m.listUnrecordedAcknowledgements())

	index := history.NewIndex()
	index.AddEvent(api.KeyEvent{Type: api.EventRevocationRequested, Time: requestedAt, KeyID: keyID, Emergency: true})
	index.AddEvent(api.KeyEvent{Type: api.EventRevocationAcknowledged, Time: acknowledgedAt, KeyID: keyID, Emergency: true})
	logged := index.BuildHistory(nil, nil, true, now)
	logged.ASN = asn

	for source, entries := range map[string][]ledger.Entry{
		"state":              machine.ListEntries(rollover.NewLedger(new(ledger.State), asn)),
		"provisional ledger": f.GetView().ListLostEntries(new(ledger.State)),
		"event log":          convertHistory(logged, index.ListEmergencyKeys()),
	} {
		state, _ := new(ledger.State).AppendEntries(ledger.Writer{Identity: "ca", Member: asn, IsCA: true}, now, entries...)
		imported, _ := state.GetKey(asn, keyID.SKI)
		assert.WithinDuration(t, requestedAt, imported.Revocation.SuspectedAt, 0, source)
		assert.WithinDuration(t, acknowledgedAt, imported.GetEndOfValidity(), 0, source)
	}
}
