package repo

import (
	"crypto/ecdsa"
	"math/big"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func TestLedgerOmitsACertificatesASNThatItsIssuerLacks(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	own := member.certifyRouter("r1").Certificate
	template := rpki.RouterTemplate{SerialNumber: big.NewInt(7), Validity: newValidity(), ASN: secondASN}
	member.Certificate.Resources = rpki.NewResources([]uint32{secondASN}, nil) // The published certificate is unchanged.
	foreign := testutil.Must(member.IssueRouterCertificate(member.certifyRouter("r2").PublicKey.(*ecdsa.PublicKey), template))
	require.NoError(t, s.publishObjects(firstASN, member.issueCertificates(nil, []*rpki.Certificate{own, foreign}), time.Now()))
	for ski, expectedASN := range map[model.SKI]uint32{own.SKI: firstASN, foreign.SKI: 0} {
		key, found := s.Ledger.GetKey(firstASN, ski)
		require.True(t, found)
		require.Equal(t, expectedASN, key.ASN)
	}
}

func TestLedgerOmitsAnEntrysASNThatItsMemberLacks(t *testing.T) {
	c, _ := startCluster(t, firstASN, secondASN)
	requireAppended(t, c.newOperatorClient(firstASN, 0),
		ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: "a", ASN: firstASN},
		ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: firstASN, Router: "r1", ID: "b", ASN: secondASN})
	emergencies := c.readSummary(0).Emergencies
	require.Equal(t, []uint32{firstASN, 0}, []uint32{emergencies[0].ASN, emergencies[1].ASN})
}

func TestCARolloverWithAnInvalidZoneOffsetStaysReadable(t *testing.T) {
	c, members := startCluster(t, firstASN)
	_, record := members[0].startKeyRollover()
	request := map[string]any{
		"phase": record.Phase, "version": record.Version, "succession": record.Succession, "started_at": "2027-01-01T00:00:00+24:00",
	}
	memberCA := c.newHTTPClient(firstASN, identity.RoleCA)
	c.requireHTTPStatus(http.StatusOK, memberCA, http.MethodPut, api.PathCAKeys, request)
	c.requireHTTPStatus(http.StatusOK, memberCA, http.MethodGet, api.PathCAKeys, nil)
	c.requireHTTPStatus(http.StatusOK, c.newHTTPClient(0, identity.RoleCA), http.MethodGet, api.PathMemberRollovers, nil)
}
