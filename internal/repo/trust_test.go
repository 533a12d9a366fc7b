package repo

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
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
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/repo/store"
	"pathseal.example/pathseal/internal/rpki"
)

// startKeyRollover returns the next instance of c and the first record of its rollover.
func (c testCA) startKeyRollover() (testCA, api.CARolloverRecord) {
	key := testutil.Must(rpki.GenerateKey())
	template := c.Certificate.GetCATemplate()
	template.KeyLabel = rpki.NewKeyLabel(c.Certificate)
	succession := testutil.Must(c.IssueSuccession(key, template))
	return testCA{&rpki.Issuer{Key: key, Certificate: testutil.Must(succession.Verify()).Next, CertificateURI: c.CertificateURI}},
		api.CARolloverRecord{CARollover: api.CARollover{Phase: api.CAPhasePrepare}, Version: 1, Succession: api.Succession(succession)}
}

func TestSecondCAKeyNeedsARolloverAndKeepsEveryRevocation(t *testing.T) {
	anchor := newTestAnchor()
	now := time.Now()
	member := anchor.certifyMember(firstASN, getTestKeys().member)
	s := &validatedState{state: newEmptyState()}
	next, record := member.startKeyRollover()
	revocations := []rpki.Revocation{{SerialNumber: big.NewInt(7), RevokedAt: now}}
	require.NoError(t, s.setTrustAnchor(anchor.Certificate.Raw))
	require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{1, 1, nil, listCertificates(member)}), now))
	require.NoError(t, s.publishObjects(firstASN, member.issuePoint(pointContent{1, 1, revocations, nil}), now))
	publishBoth := func(nextRevocations []rpki.Revocation) error {
		objects := member.issuePoint(pointContent{2, 2, revocations, nil})
		maps.Copy(objects, next.issuePoint(pointContent{2, 2, nextRevocations, nil}))
		return s.publishObjects(firstASN, objects, now)
	}

	require.ErrorContains(t, publishBoth(revocations), "do not belong")
	s.state = s.applyCommand(&command{Epoch: s.Position.Epoch, ASN: firstASN, Trust: &trustCommand{Rollover: &record}})
	require.ErrorContains(t, publishBoth(nil), "drops the revocation")
	require.NoError(t, publishBoth(revocations))
}

func TestManifestThatValidatorsWouldIgnoreIsRefused(t *testing.T) {
	anchor := newTestAnchor()
	first := anchor.issueSuccessor(nil)
	previous := testutil.Must(checkPoint(first))[0]
	next := testutil.Must(checkPoint(anchor.issueSuccessor(first)))[0]
	previous.Manifest.Validity.NotBefore = time.Now().Add(-time.Minute)
	require.ErrorContains(t, checkInstanceOrder(previous, next, time.Now()), "thisUpdate")
	previous.Manifest.Validity.NotBefore = time.Now().Add(time.Hour)
	require.NoError(t, checkInstanceOrder(previous, next, time.Now()), "no validator has accepted a premature manifest")
}

func TestOnlyItsOwnerReplacesACAKey(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	_, record := members[0].startKeyRollover()
	trust := api.Trust{Successions: []api.Succession{record.Succession}}
	otherCA := c.newHTTPClient(secondASN, identity.RoleCA)
	c.requireHTTPStatus(http.StatusForbidden, otherCA, http.MethodPut, api.PathCAKeys, record)
	c.requireHTTPStatus(http.StatusForbidden, otherCA, http.MethodPut, api.PathTrust, trust)
	c.requireHTTPStatus(http.StatusBadRequest, c.newHTTPClient(0, identity.RoleCA), http.MethodPut, api.PathTrust, trust)
	c.requireHTTPStatus(http.StatusOK, c.newHTTPClient(firstASN, identity.RoleCA), http.MethodPut, api.PathCAKeys, record)
}

func TestReplacedTrustAnchorKeyNeverReturns(t *testing.T) {
	anchor := newTestAnchor()
	current := newEmptyState()
	require.NoError(t, current.setTrustAnchor(anchor.Certificate.Raw))
	next, record := anchor.startKeyRollover()
	current = current.applyCommand(&command{Epoch: 1,
		Trust: testutil.Must(current.buildTrustCommand(nil, []api.Succession{record.Succession}))})
	template := next.Certificate.GetCATemplate()
	template.KeyLabel = rpki.NewKeyLabel(next.Certificate)
	_, err := current.buildTrustCommand(nil, []api.Succession{api.Succession(testutil.Must(next.IssueSuccession(anchor.Key, template)))})
	require.ErrorContains(t, err, "earlier key")
}

func TestTLSRevocationsOfEachNetworkEnterTheLedgerOnce(t *testing.T) {
	c, _ := startCluster(t, firstASN, secondASN)
	root, member := c.federation.GetAuthority(0), c.federation.GetAuthority(firstASN)
	operator := c.newOperatorClient(0, allReplicas...)
	anchorClient := c.newHTTPClient(0, identity.RoleCA)
	memberClient := c.newHTTPClient(firstASN, identity.RoleCA)
	require.NoError(t, member.RevokeLeaves(identity.RoleOperator, "bertil"))
	require.NoError(t, root.RevokeLeaves(identity.RoleCache, "backup"))
	for range 2 {
		c.requireHTTPStatus(http.StatusOK, memberClient, http.MethodPut, api.PathTrust, api.Trust{TLSUpdate: member.ExportTrustUpdate()})
		c.requireHTTPStatus(http.StatusOK, anchorClient, http.MethodPut, api.PathTrust, api.Trust{TLSUpdate: root.ExportTrustUpdate()})
	}
	read := api.LedgerRead{Query: ledger.Query{Kinds: []ledger.Kind{ledger.KindTLSRevoked}}, Limit: 10}
	var subjects []string
	for _, entry := range testutil.Must(operator.ReadLedgerPage(t.Context(), read)).Entries {
		subjects = append(subjects, entry.Subject)
	}
	require.Equal(t, []string{fmt.Sprintf("pathseal://as%d/operator/bertil", firstASN), "pathseal://federation/cache/backup"}, subjects)
}

func TestRetirementOfATLSRootEntersTheLedger(t *testing.T) {
	root := testutil.Must(identity.NewRoot())
	block, _ := pem.Decode(root.RootPEM())
	expected := model.SKI(testutil.Must(x509.ParseCertificate(block.Bytes)).SubjectKeyId)
	require.NoError(t, errors.Join(root.ReplaceRoot(), root.RetirePreviousRoot()))
	current := &state{FormatVersion: maxFormatVersion}
	admitted := testutil.Must(current.admitTLSRevocations(ledger.Writer{IsCA: true}, time.Now(), root.ExportTrustUpdate()))
	require.Len(t, admitted.Entries, 1)
	require.Equal(t, []any{ledger.KindRootRetired, expected}, []any{admitted.Entries[0].Kind, admitted.Entries[0].SKI})
}

func TestLedgerSeesWhatLeavesAPointWhoseCAKeyWasReplaced(t *testing.T) {
	for _, asn := range []uint32{0, firstASN} {
		anchor := newTestAnchor()
		member := anchor.certifyMember(firstASN, getTestKeys().member)
		s := &validatedState{state: newEmptyState()}
		s.FormatVersion = ledgerFormatVersion
		require.NoError(t, s.setTrustAnchor(anchor.Certificate.Raw))
		require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{1, 1, nil, listCertificates(member)}), time.Now()))
		proposal, key := s.buildKeyPublication(member)
		s.state = s.applyCommand(proposal)

		next, record := map[uint32]testCA{0: anchor, firstASN: member}[asn].startKeyRollover()
		if asn == 0 {
			s.state = s.applyCommand(&command{Epoch: s.Position.Epoch,
				Trust: testutil.Must(s.buildTrustCommand(nil, []api.Succession{record.Succession}))})
		} else {
			next.Certificate = testutil.Must(anchor.IssueCACertificate(next.Key.Public(), next.Certificate.GetCATemplate()))
			objects := anchor.issueCertificates(s.getPublisher(0).Objects, []*rpki.Certificate{next.Certificate}, member.Certificate)
			require.NoError(t, s.publishObjects(0, objects, time.Now()))
		}
		require.NoError(t, s.publishObjects(asn, next.issuePoint(pointContent{9, 9, nil, nil}), time.Now()))
		recorded, _ := s.Ledger.GetKey(firstASN, key.SKI)
		require.False(t, recorded.WithdrawnAt.IsZero(), "the point of AS%d", asn)
	}
}

func TestIssuersDoNotDependOnEarlierReadsOfAReplica(t *testing.T) {
	anchor := newTestAnchor()
	member := anchor.certifyMember(firstASN, getTestKeys().member)
	s := &validatedState{state: newEmptyState()}
	require.NoError(t, s.setTrustAnchor(anchor.Certificate.Raw))
	require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{1, 1, nil, listCertificates(member)}), time.Now()))
	_, record := anchor.startKeyRollover()
	finished := record
	finished.Version, finished.Phase = record.Version+1, api.CAPhaseDone
	var running validator
	// A returning replica restores the succession before the record.
	succession := testutil.Must(s.buildTrustCommand(nil, []api.Succession{record.Succession}))
	for index, change := range []*trustCommand{succession, {Rollover: &record}, {Rollover: &finished}} {
		s.state = s.applyCommand(&command{Epoch: s.Position.Epoch, Trust: change})
		expected := testutil.Must(new(validator).getIssuers(s.state))
		require.Len(t, testutil.Must(running.getIssuers(s.state))[firstASN], len(expected[firstASN]), "change %d", index)
	}
}

func TestInitWithALaterAnchorKeyStoresItsSuccessions(t *testing.T) {
	t.Parallel()
	first, directory := newTestAnchor(), t.TempDir()
	second, firstRecord := first.startKeyRollover()
	third, secondRecord := second.startKeyRollover()
	options := InitOptions{ReplicaNames: []string{"a", "b", "c"}, TrustAnchor: third.Certificate.Raw}
	for _, record := range []api.CARolloverRecord{firstRecord, secondRecord} {
		require.ErrorContains(t, Init(options, directory), "anchor-successions.json")
		options.Successions = append(options.Successions, record.Succession)
	}
	require.NoError(t, Init(options, directory))
	require.NoError(t, useDirectory(directory, func(_ *store.Store, disk consensus.DiskState) error {
		content := testutil.Must(replayLog(disk))
		require.Equal(t, first.Certificate.Raw, content.TrustAnchor)
		require.Equal(t, options.Successions, content.Trust.Successions)
		return nil
	}))
}

func TestSuccessionsAreComparedByPublicKey(t *testing.T) {
	t.Parallel()
	anchor, current := newTestAnchor(), newEmptyState()
	require.NoError(t, current.setTrustAnchor(anchor.Certificate.Raw))
	next, lost := anchor.startKeyRollover()
	repeated := api.Succession(testutil.Must(anchor.IssueSuccession(next.Key, next.Certificate.GetCATemplate())))
	current = current.applyCommand(&command{Epoch: 1, Trust: testutil.Must(current.buildTrustCommand(nil, []api.Succession{repeated}))})
	_, later := next.startKeyRollover()
	change, err := current.buildTrustCommand(nil, []api.Succession{lost.Succession, later.Succession})
	require.NoError(t, err)
	require.Equal(t, []api.Succession{repeated, later.Succession}, change.Successions)
}
