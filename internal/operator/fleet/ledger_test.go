package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

func TestEmergencyNamesTheAcceptedKeyOnlyIfItSucceedsTheActiveOne(t *testing.T) {
	const draining, active, standby, revoked, unknown = 1, 2, 3, 4, 5
	summary := ledger.Summary{Routers: []ledger.Router{{Name: "a", ActiveSKI: model.SKI{active}}}}
	for index := range byte(revoked) {
		summary.Keys = append(summary.Keys, ledger.Key{KeyID: model.KeyID{SKI: model.SKI{index + 1}}, Position: uint64(index + 1)})
	}
	summary.Keys[revoked-1].Revocation.Position = 9
	expectedKeys := map[byte]byte{0: active, draining: active, active: active, standby: standby, revoked: active, unknown: active}
	for accepted, expected := range expectedKeys {
		key, err := findUsableKey(summary, "a", model.SKI{accepted})
		require.NoError(t, err)
		require.Equal(t, model.SKI{expected}, key.SKI, "accepted key %d", accepted)
	}
}
