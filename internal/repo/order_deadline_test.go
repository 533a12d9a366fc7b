package repo

import (
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestDeadlineRevokesALatePublishedKeyOnlyIfItPrecedesTheOrder(t *testing.T) {
	for _, clockOffset := range []time.Duration{-3 * time.Hour, 0, 30 * time.Minute} {
		for keyAge, isCovered := range map[time.Duration]bool{61 * time.Minute: true, 59 * time.Minute: false} {
			s, member := newCertifiedState(t, ledgerFormatVersion)
			now := time.Now()
			order := ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "o", Time: now.Add(-time.Hour), ExpiresAt: now.Add(-time.Minute)}
			s.Ledger = *s.Ledger.ApplyEntries(order)

			validity := newValidity()
			validity.NotAfter = now.Add(clockOffset - keyAge + model.RouterCertificateLifetime)
			key := member.certifyPublicKey("r1", member.certifyRouter("r1").PublicKey, validity)
			files := objectMap{"r1.cer": key.Raw, member.GetCRLName(): testutil.Must(member.IssueCRL(big.NewInt(1), newValidity(), nil))}
			template := rpki.ObjectTemplate{Key: getTestKeys().endEntity, Validity: newValidity(), SigningTime: now.Add(clockOffset)}
			files[member.GetManifestName()] = testutil.Must(member.IssueManifest(big.NewInt(1), files, template))
			var changes []publication.Change
			for name, content := range files {
				changes = append(changes, publication.Change{URI: member.formatURI(name), Content: content})
			}
			proposal := testutil.Must(s.validator.buildCommand(s.state, firstASN, changes, now))
			proposal.Epoch = s.Position.Epoch
			published := s.applyCommand(proposal)

			require.Nil(t, published.buildOverdueCommand(order.ExpiresAt.Add(-time.Second)))
			revocation := published.buildOverdueCommand(now)
			require.Equal(t, isCovered, revocation != nil, "clock offset %s, key age %s", clockOffset, keyAge)
			if isCovered {
				revocation.Epoch = s.Position.Epoch
				revoked := published.applyCommand(revocation)
				require.True(t, revoked.Ledger.IsKeyRevoked(firstASN, key.SKI))
				require.Nil(t, revoked.buildOverdueCommand(now))
			}
		}
	}
}
