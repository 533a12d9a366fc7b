package ca

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestReplacedKeyIsNoOwnKey(t *testing.T) {
	template := rpki.CATemplate{
		Validity: rpki.Validity{NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}, Resources: rpki.NewAllResources(),
		RepositoryURI: publication.FormatPointURI("rpki.example.net", 64500), NotificationURI: "https://rpki.example.net" + api.PathNotification,
	}
	var issuers []*rpki.Issuer
	for range 3 {
		key := testutil.Must(rpki.GenerateKey())
		issuers = append(issuers, NewIssuer(key, testutil.Must(rpki.IssueTrustAnchor(key, template))))
		template.KeyLabel = rpki.NewKeyLabel(issuers[0].Certificate)
	}
	node := &Node{instance: &instance{keys: newKeyRing(&Config{}, issuers[2])}}
	node.keys.addKey(issuers[1].Certificate.SKI, issuers[1].Key) // This process has run both rollovers.
	var actual []bool
	for _, issuer := range issuers {
		actual = append(actual, node.IsOwnKey(issuer.Certificate.SKI))
	}
	require.Equal(t, []bool{false, false, true}, actual)
}
