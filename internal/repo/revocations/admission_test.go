package revocations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

func TestClaimedKeyIsAdmittedOnlyAsFarAsTheRequestJustifies(t *testing.T) {
	now := time.Unix(1_800_000_000, 0).UTC()
	claimed := &revocation.Record{
		KeyID: model.KeyID{ASN: 1, SKI: model.SKI{1}}, PublicKey: [65]byte{4}, Cause: revocation.CauseFederation, ExpiresAt: now.AddDate(9, 0, 0),
	}
	admitKey := func(callerASN uint32, ski model.SKI) ([]*revocation.Record, error) {
		caller := identity.Identity{ASN: callerASN, Role: identity.RoleOperator, Name: "ann"}
		return admitClaimedKey(claimed, caller, revocation.Request{SKI: ski}, now)
	}
	_, err := admitKey(2, claimed.SKI)
	require.Error(t, err, "another member's ASN")
	_, err = admitKey(identity.FederationASN, model.SKI{2})
	require.Error(t, err, "another key")
	records, err := admitKey(1, claimed.SKI)
	require.NoError(t, err)
	require.Equal(t, []*revocation.Record{{KeyID: claimed.KeyID, Cause: revocation.CauseEmergency, RevokedAt: now,
		ExpiresAt: now.Add(revocation.CertificateLifetime), Justification: records[0].Justification}}, records)
}
