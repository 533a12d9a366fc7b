package repo

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// appendEntries returns the refusal code of each entry, or "".
func appendEntries(t testing.TB, client *publication.Client, entries ...ledger.Entry) (codes []string) {
	t.Helper()
	var result api.LedgerResult
	testutil.WaitForSuccess(t, testTimeout, func() (err error) {
		result, err = client.AppendEntries(t.Context(), entries...)
		return err
	})
	codes = make([]string, len(entries))
	for index, refusal := range result.Refusals {
		if refusal != nil {
			codes[index] = refusal.Code
		}
	}
	return codes
}

func requireAppended(t testing.TB, client *publication.Client, entries ...ledger.Entry) {
	t.Helper()
	require.Equal(t, make([]string, len(entries)), appendEntries(t, client, entries...))
}

func updateCopy(t testing.TB, client *publication.Client, previous publication.LedgerCopy) (next publication.LedgerCopy) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() (err error) {
		next, err = client.UpdateLedgerCopy(t.Context(), previous, 0)
		return err
	})
	return next
}

func findKey(t testing.TB, summary ledger.Summary, ski model.SKI) ledger.Key {
	index := slices.IndexFunc(summary.Keys, func(key ledger.Key) bool { return key.SKI == ski })
	require.GreaterOrEqual(t, index, 0, "the ledger lacks key %s", ski)
	return summary.Keys[index]
}

// loadAnchor returns the publisher of the trust anchor after enrolMembers.
func (c *cluster) loadAnchor() *testPublisher {
	anchor := &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	testutil.WaitForSuccess(c.t, testTimeout, func() (err error) {
		anchor.objects, _, err = anchor.client.ReadBack(c.t.Context())
		return err
	})
	return anchor
}

func (c *cluster) newFederationRevocation(key routerKey) ledger.Entry {
	proof := testutil.Must(ledger.SignKeyRevocation(c.anchor.Key, key.SKI))
	return ledger.Entry{Kind: ledger.KindKeyRevokedByFederation, SKI: key.SKI, Proof: proof, Reason: "found in a backup"}
}

func TestRevokedRouterKeyIsNeverPublishedAgain(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	testutil.WaitForSuccess(t, testTimeout, func() error {
		return member.client.PutRouterList(t.Context(), []api.EnrolledRouter{{ASN: firstASN, Name: "r1"}})
	})
	leaked, decided, other := member.certifyRouter("r1"), member.certifyRouter("r1"), member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{leaked, decided, other}))
	require.NoError(t, member.publishKeys(t, []routerKey{decided, other}, leaked))
	c.killReplicas(allReplicas...)
	c.startReplicas(allReplicas...)

	recertify := func(key routerKey) routerKey { return member.certifyPublicKey("r1", key.PublicKey, newValidity()) }
	require.ErrorContains(t, member.publishKeys(t, []routerKey{recertify(leaked), decided, other}),
		"revoked router key "+leaked.getSKI().String())
	// A revoked key cannot be renewed, but its certificate does not hold up another revocation.
	requireAppended(t, member.client, ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: decided.SKI, Cause: ledger.CauseEmergency,
	})
	require.ErrorContains(t, member.publishKeys(t, []routerKey{recertify(decided), other}), "revoked router key")
	require.NoError(t, member.publishKeys(t, []routerKey{decided}, other))

	key := findKey(t, c.readSummary(0), leaked.SKI)
	assert.Equal(t, "r1", key.Router)
	assert.Equal(t, ledger.CauseUnknown, key.Cause)
	assert.True(t, key.WithdrawnAt.After(key.PublishedAt))
	c.waitForAlarm(1, alarmRevocationUnpublished, decided.getSKI().String())
}

func TestRevokedMemberAndReplacedCAKeyAreNeverCertifiedAgain(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	anchor := c.loadAnchor()
	revoked := members[0]
	rolled := members[1].Certificate
	key := revoked.certifyRouter("r1")
	require.NoError(t, revoked.publishKeys(t, []routerKey{key}))
	publish := func(certificates []*rpki.Certificate, revoked ...*rpki.Certificate) error {
		return anchor.attemptPublication(t, anchor.issueCertificates(anchor.objects, certificates, revoked...))
	}
	renew := func(certificate *rpki.Certificate) *rpki.Certificate {
		return testutil.Must(anchor.IssueCACertificate(certificate.GetCAKey(), certificate.GetCATemplate()))
	}
	template := rolled.GetCATemplate()
	template.KeyLabel = rpki.NewKeyLabel(rolled)
	successor := testutil.Must(anchor.IssueCACertificate(&getTestKeys().otherMember.PublicKey, template))
	require.NoError(t, publish([]*rpki.Certificate{rolled, successor}, revoked.Certificate))
	require.NoError(t, publish([]*rpki.Certificate{successor}, rolled))

	require.ErrorContains(t, publish([]*rpki.Certificate{successor, renew(revoked.Certificate)}), "of AS64500")
	require.ErrorContains(t, publish([]*rpki.Certificate{renew(rolled)}, successor), "of AS64501")
	enrolment := anchor.certifyMember(firstASN, getTestKeys().otherMember).Certificate
	require.NoError(t, publish([]*rpki.Certificate{renew(successor), enrolment}, successor))

	summary := c.readSummary(0)
	assert.Len(t, summary.Members[0].Revocations, 1)
	assert.Equal(t, []model.SKI{enrolment.SKI}, summary.Members[0].CAKeys)
	assert.Equal(t, []model.SKI{successor.SKI}, summary.Members[1].CAKeys)
	assert.Equal(t, ledger.CauseMember, findKey(t, summary, key.SKI).Cause)
	assert.False(t, findKey(t, summary, key.SKI).WithdrawnAt.IsZero())
}

func TestObjectsFromAWrongClockAreRefused(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	now := time.Now()
	key := member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{key}))
	for text, offset := range map[string]time.Duration{"clock is or was ahead": 2 * time.Hour, "clock is or was behind": -48 * time.Hour} {
		validity := rpki.Validity{NotBefore: now.Add(offset - time.Hour), NotAfter: now.Add(offset + 24*time.Hour)}
		template := rpki.ObjectTemplate{Key: getTestKeys().endEntity, Validity: validity}
		roa := testutil.Must(c.anchor.IssueROA("origin.roa",
			firstASN, []rpki.ROAPrefix{{Prefix: netip.MustParsePrefix("192.0.2.0/24")}}, template))
		certificate := member.certifyPublicKey("r1", member.certifyRouter("r1").PublicKey, validity)
		for _, objects := range []objectMap{
			member.issuePointAt(pointContent{manifestNumber: 2, crlNumber: 2}, validity),
			member.issuePoint(pointContent{2, 2, nil, objectMap{"router.cer": certificate.Raw}}),
			member.issuePoint(pointContent{2, 2, nil, objectMap{"origin.roa": roa}}),
		} {
			err := member.attemptPublication(t, objects)
			require.ErrorContains(t, err, text)
			require.Equal(t, publication.StatusWrongClock, httpapi.GetStatus(err))
		}
	}
	require.NoError(t, member.publishKeys(t, nil, key))
}

func TestNoticesArriveWithALaterViewAndLeaveStandardRRDPValid(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	mirror := c.newMirror(allReplicas...)
	federation := c.newOperatorClient(0, allReplicas...)
	retired, leaked := member.certifyRouter("r1"), member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{retired, leaked}))
	before := c.requireMirrored(mirror, member)
	requireAppended(t, member.client, ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: retired.SKI, Cause: ledger.CauseScheduled,
	})
	require.NoError(t, member.publishKeys(t, []routerKey{leaked}, retired))
	after := c.requireMirrored(mirror, member)
	require.Equal(t, before.Attestation.Position.Serial+1, after.Attestation.Position.Serial)
	require.Len(t, c.readPreviousNotices(0).Retired, 1)
	require.Equal(t, model.KeyID{ASN: firstASN, SKI: retired.SKI}, c.readPreviousNotices(0).Retired[0].KeyID)
	require.Same(t, after.Notices, c.requireMirrored(mirror, member).Notices)

	revocation := c.newFederationRevocation(leaked)
	forged := revocation
	forged.Proof = testutil.Must(ledger.SignKeyRevocation(member.Key, leaked.SKI))
	require.Equal(t, []string{ledger.CodeForbidden}, appendEntries(t, member.client, revocation))
	require.Equal(t, []string{ledger.CodeForbidden, ""}, appendEntries(t, federation, forged, revocation))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, mirror.WaitForChange(ctx, after.Attestation.Position))
	last := c.requireMirrored(mirror, member)
	require.Empty(t, last.Changes)
	for _, notices := range []ledger.Notices{c.readPreviousNotices(0), c.readPreviousNotices(4)} {
		require.Empty(t, notices.Retired)
		require.Len(t, notices.Revoked, 1)
		require.NoError(t, notices.Revoked[0].Verify(c.anchor.Certificate.Certificate))
	}

	// In the schema of RFC 8182 a delta has at least one element.
	url := fmt.Sprintf("%s/rrdp/%s/%d/%s", testBaseURL, last.SessionID, last.Attestation.Position.Serial, deltaFileName)
	delta := testutil.Must(rrdp.DecodeDocument(bytes.NewReader(c.fetchListedFiles(0, 1)[url])))
	require.Len(t, delta.Changes, 1)
	require.NoError(t, delta.Changes[0].CheckOldHash(mirror.GetObjects()[delta.Changes[0].URI]))
	require.Equal(t, mirror.GetObjects()[delta.Changes[0].URI], delta.Changes[0].Content)
	// A cache of an earlier release does not ask for notices, and gets a bare document.
	require.Equal(t, byte('<'), testutil.Must(c.fetchFile(0, rrdp.PathUpdate))[0])
}

func TestOnlyTheTrustAnchorAppendsAnOrderAndNothingElseWithoutItsLease(t *testing.T) {
	c, members := startCluster(t, firstASN)
	synchronizeLog(t, members[0].openLog(members[0].client))
	anchor := &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	anchor.requestLease(t, createLeaseRequest(anchor.Key, 1))
	withoutLease := c.newPublicationClient(0, allReplicas...)
	order := ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "o", ExpiresAt: time.Now().Add(time.Hour)}
	revocation := ledger.Entry{Kind: ledger.KindMemberRevoked, Member: firstASN}
	for _, client := range []*publication.Client{members[0].client, c.newOperatorClient(0, allReplicas...)} {
		require.Equal(t, http.StatusForbidden, httpapi.GetStatus(client.AppendEntry(t.Context(), order)))
	}
	_, err := withoutLease.AppendEntries(t.Context(), order, revocation)
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
	require.ErrorContains(t, withoutLease.AppendEntry(t.Context(), revocation), "superseded")
	requireAppended(t, withoutLease, order)
	require.Len(t, updateCopy(t, members[0].client, publication.LedgerCopy{}).State.ListOrders(), 1)
}

func TestLedgerIsFencedAndPrivateToEachMember(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	member := members[0]
	superseded := c.newPublicationClient(firstASN, allReplicas...)
	other := c.newOperatorClient(secondASN,
		allReplicas...)
	key := member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{key}))
	member.requestLease(t, createLeaseRequest(member.Key, 1))
	revocation := ledger.Entry{Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: key.SKI, Cause: ledger.CauseEmergency, Reason: "private"}
	_, err := superseded.AppendEntries(t.Context(), revocation)
	require.ErrorContains(t, err, "superseded")
	requireAppended(t, member.client, revocation)

	quarantine := ledger.Entry{Kind: ledger.KindQuarantined, Member: firstASN, Router: "r1"}
	require.Equal(t, []string{ledger.CodeForbidden}, appendEntries(t, other, quarantine))
	unsigned := ledger.Entry{Kind: ledger.KindTLSRevoked, Member: secondASN, Subject: "pathseal://as64501/operator/bob"}
	require.Equal(t, []string{ledger.CodeForbidden}, appendEntries(t, other, unsigned))
	requireAppended(t, c.newOperatorClient(firstASN, allReplicas...), quarantine)

	_, err = other.ReadLedgerSummary(t.Context(), ledger.SummaryQuery{Member: firstASN})
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
	require.Empty(t, testutil.Must(other.ReadLedgerSummary(t.Context(), ledger.SummaryQuery{})).Keys)
	require.Len(t, updateCopy(t, other, publication.LedgerCopy{}).State.ListMembers(), 1)
	for client, expectedReason := range map[*publication.Client]string{other: "", member.client: "private"} {
		found := testutil.Must(client.FindLedgerKeys(t.Context(), key.getSKI().String()[:9]))
		require.Len(t, found, 1)
		require.True(t, found[0].IsRevoked())
		require.Equal(t, expectedReason, found[0].Revocation.Reason)
	}
	_, err = other.FindLedgerKeys(t.Context(), "12x4")
	require.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err))
}

func TestCopyFollowsTheLedgerAndRestoresWhatARecoveryLost(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	key := member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{key}))
	c.readSummary(0) // Replica 0 has applied the publication.
	c.killReplicas(0)
	backup := c.backUpDisk(0)
	c.waitForLeader(1, 2, 3, 4)

	earlier := updateCopy(t, member.client, publication.LedgerCopy{})
	polled := make(chan publication.LedgerCopy)
	go func() {
		next := earlier
		for t.Context().Err() == nil && next.Position == earlier.Position {
			next, _ = member.client.UpdateLedgerCopy(t.Context(), earlier, rrdp.MaxWait)
		}
		polled <- next
	}()
	requireAppended(t, member.client,
		ledger.Entry{Kind: ledger.KindQuarantined, Member: firstASN, Router: "r1", ID: "q1"},
		ledger.Entry{Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: key.SKI, Cause: ledger.CauseEmergency})
	known := <-polled
	require.True(t, known.State.IsKeyRevoked(firstASN, key.SKI))

	c.wipeDisks(allReplicas...)
	c.restoreDisk(0, backup)
	require.NoError(t, Recover(&c.replicas[0].settings, nil))
	c.startReplicas(allReplicas...)
	recovered := updateCopy(t, member.client, known)
	require.NotEqual(t, known.Epoch, recovered.Epoch)
	require.False(t, recovered.State.IsKeyRevoked(firstASN, key.SKI))
	requireAppended(t, member.client, known.State.ListLostEntries(recovered.State)...)

	lift := ledger.Entry{Kind: ledger.KindQuarantineLifted, Member: firstASN, Router: "r1", Basis: known.Position}
	require.Equal(t, []string{ledger.CodeSuperseded}, appendEntries(t, member.client, lift))
	require.True(t, updateCopy(t, member.client, recovered).State.IsKeyRevoked(firstASN, key.SKI))
}

func TestEveryReplicaWarnsBeforeDay30AndShowsFreezesAndEmergencies(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	const day = 24 * time.Hour
	activate := func(member *testPublisher, asn uint32, age time.Duration) {
		key := member.certifyRouter("r1")
		require.NoError(t, member.publishKeys(t, []routerKey{key}))
		requireAppended(t, member.client,
			ledger.Entry{Kind: ledger.KindKeyActivated, Member: asn, Router: "r1", SKI: key.SKI, OccurredAt: time.Now().Add(-age)})
	}
	activate(members[0], firstASN, 28*day+time.Hour)
	activate(members[1], secondASN, 30*day+time.Hour)
	emergency := ledger.Entry{Kind: ledger.KindEmergencyRequested, Member: secondASN, Router: "r1", ID: "e1"}
	requireAppended(t, members[0].client, ledger.Entry{Kind: ledger.KindFrozen, Member: firstASN})
	requireAppended(t, members[1].client, emergency)
	for _, index := range allReplicas {
		c.waitForAlarm(index, alarmKeyDue, "(1): AS64500 router r1")
		c.waitForAlarm(index, alarmKeyOverdue, "(1): AS64501 router r1")
		c.waitForAlarm(index, alarmScheduleFrozen, "(1): AS64500")
		require.Equal(t, daemon.SeverityWarning, findAlarm(c.waitForAlarm(index, alarmEmergency, "AS64501"), alarmEmergency).Severity)
	}
	metrics := string(testutil.Must(c.fetchFile(2, daemon.MetricsPath)))
	for _, line := range []string{`schedule_frozen{member="64500"} 1`, `key_age_seconds{member="64500"} 2.42`, "emergencies_total 1"} {
		require.Contains(t, metrics, "pathseal_ledger_"+line)
	}

	late := emergency
	late.ID = "e2"
	late.SuspectedAt = time.Now().Add(-2 * time.Hour)
	requireAppended(t, members[1].client, late)
	require.Equal(t, daemon.SeverityCritical, findAlarm(c.waitForAlarm(0, alarmEmergency, "(2)"), alarmEmergency).Severity)
	emergency.Kind, late.Kind = ledger.KindEmergencyFinished, ledger.KindEmergencyFinished
	requireAppended(t, members[1].client, emergency, late)
	activate(members[0], firstASN, 0)
	c.waitForNoAlarm(0, alarmEmergency)
	c.waitForNoAlarm(0, alarmKeyDue)
}

func TestThreeReplicasGrowToFive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, testCycle)
	original := []int{0, 1, 2}
	setReplicaCount := func(count int) {
		for _, index := range original {
			c.replicas[index].settings.Replicas = c.replicas[index].settings.Replicas[:count]
		}
	}
	setReplicaCount(3)
	c.initRepository(0)
	c.startReplicas(original...)
	c.waitForLeader(original...)
	member := c.enrolMembers(firstASN)[0]
	key := member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{key}))
	c.readSummary(1) // Replica 1 has the longest log.
	mirror := c.newMirror(original...)
	require.Equal(t, 3, c.requireMirrored(mirror, member).ReplicaCount)

	// The old quorums do not apply to five replicas, so without a new epoch nothing is served.
	c.killReplicas(original...)
	setReplicaCount(5)
	c.startReplicas(allReplicas...)
	c.requireUnavailable(0, "the data directory is that of 3 replicas")
	c.requireUnavailable(4, "pathseal repo recover")
	c.killReplicas(1)
	require.NoError(t, Recover(&c.replicas[1].settings, nil))
	c.startReplicas(1)
	c.waitForLeader(allReplicas...)
	require.Equal(t, 5, c.requireMirrored(mirror, member).ReplicaCount)

	c.killReplicas(0, 1)
	require.NoError(t, member.publishKeys(t, nil, key))
	require.Equal(t, ledger.CauseUnknown, findKey(t, c.readSummary(4), key.SKI).Cause)
}
