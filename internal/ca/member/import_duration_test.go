package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestKeyRevocationFromBeforeTheLedgerKeepsItsDuration(t *testing.T) {
	const asn = 64500
	keyID := model.KeyID{ASN: asn, SKI: model.SKI{1}}
	requestedAt := time.Unix(1_800_000_000, 0)
	acknowledgedAt, now := requestedAt.Add(2*time.Hour), requestedAt.Add(24*time.Hour)

	machine := rollover.NewMachine("r1", rollover.State{}, rollover.Policy{}, func() uint64 { return 1 })
	machine.Recover(rollover.ReadBack{}, now)
	key := &rollover.Key{RevocationRequestedAt: requestedAt, RevokedBy: rollover.Cause{Emergency: true}}
	key.ASN, key.SKI, key.State, key.RevokedAt = asn, keyID.SKI, api.KeyRevoked, acknowledgedAt
	machine.Keys = append(machine.Keys, key)

	index := history.NewIndex()
	index.AddEvent(api.KeyEvent{Type: api.EventRevocationRequested, Time: requestedAt, KeyID: keyID, Emergency: true})
	index.AddEvent(api.KeyEvent{Type: api.EventRevocationAcknowledged, Time: acknowledgedAt, KeyID: keyID, Emergency: true})
	logged := index.BuildHistory(nil, nil, true, now)
	logged.ASN = asn

	for source, entries := range map[string][]ledger.Entry{
		"state":     machine.ListEntries(rollover.NewLedger(new(ledger.State), asn)),
		"event log": convertHistory(logged, index.ListEmergencyKeys()),
	} {
		state, _ := new(ledger.State).AppendEntries(ledger.Writer{Identity: "ca", Member: asn, IsCA: true}, now, entries...)
		imported, _ := state.GetKey(asn, keyID.SKI)
		assert.WithinDuration(t, requestedAt, imported.Revocation.SuspectedAt, 0, source)
		assert.WithinDuration(t, acknowledgedAt, imported.GetEndOfValidity(), 0, source)
	}
}
