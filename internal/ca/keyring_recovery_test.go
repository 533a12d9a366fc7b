package ca

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRolloverWhoseOldKeyIsDestroyedContinuesInPhaseRevoke(t *testing.T) {
	oldKey, newKey := testutil.Must(rpki.GenerateKey()), testutil.Must(rpki.GenerateKey())
	template := rpki.CATemplate{
		Validity: rpki.Validity{NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}, Resources: rpki.NewAllResources(),
		RepositoryURI: publication.FormatPointURI("rpki.example.net", 0), NotificationURI: "https://rpki.example.net" + api.PathNotification,
	}
	previous := NewIssuer(oldKey, testutil.Must(rpki.IssueTrustAnchor(oldKey, template)))
	template.KeyLabel = rpki.NewKeyLabel(previous.Certificate)
	succession := testutil.Must(previous.IssueSuccession(newKey, template))
	next := NewIssuer(newKey, testutil.Must(succession.Verify()).Next)
	for _, phase := range []string{api.CAPhaseStage, api.CAPhaseDistribute} {
		ring := newKeyRing(&Config{TrustAnchor: true}, next)
		ring.alarms, ring.publisher = daemon.NewAlarms(slog.New(slog.DiscardHandler)), publisher.New(publisher.Options{Issuer: next})
		rollover := api.CARollover{Phase: phase, OldSKI: previous.Certificate.SKI, NewSKI: next.Certificate.SKI}
		require.NoError(t, ring.updateState(func(known *api.CAKeys) {
			known.Certificates = [][]byte{succession.Next}
			known.Rollover = api.CARolloverRecord{CARollover: rollover, Version: 3, Succession: api.Succession(succession)}
		}), phase)
		require.Equal(t, api.CAPhaseRevoke, ring.getState().Rollover.Phase)
		require.Equal(t, uint64(4), ring.getState().Rollover.Version)
		require.Len(t, ring.selectCertificates(), 1)
	}
}
