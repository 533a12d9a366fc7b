package repo

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestReturningReplicasRestoreWritesThatRecoveryLeftOut(t *testing.T) {
	c, members := startCluster(t, firstASN, firstASN+1)
	stopped, running := members[0], members[1]
	compromisedKey := stopped.certifyRouter("umea")
	require.NoError(t, stopped.publishKeys(t, []routerKey{compromisedKey}))
	c.requireMirrored(c.newMirror(3), stopped)
	c.killReplicas(3)
	c.wipeDisks(4)
	require.NoError(t, stopped.publishKeys(t, []routerKey{stopped.certifyRouter("umea")}, compromisedKey))
	previous := running.publishSuccessor(t)

	c.killReplicas(allReplicas...)
	c.wipeDisks(0)
	require.NoError(t, Recover(&c.replicas[3].settings, []string{"replica1", "replica2"}))
	c.startReplicas(0, 3, 4)
	laterObjects := running.issueSuccessor(running.objects)
	running.objects = nil
	running.publishObjects(t, laterObjects)

	c.startReplicas(1, 2)
	for _, index := range []int{1, 2} {
		c.waitForRestoration(index, previous.Epoch)
	}
	c.requireMirrored(c.newMirror(0), stopped)
	c.requireMirrored(c.newMirror(0), running)
	require.True(t, slices.ContainsFunc(c.readSummary(0).Keys, func(key ledger.Key) bool {
		return key.SKI == compromisedKey.getSKI() && key.IsRevoked() && !key.IsPublished()
	}))
}

func TestReturningReplicaRestoresReplacementTLSRevocationAndRollover(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.waitForStatus(3, func(status api.RepoStatus) bool { return status.MemberCount == 1 })
	c.killReplicas(3, 4)
	_, rollover := members[0].startKeyRollover()
	root := c.federation.GetAuthority(0)
	require.NoError(t, root.RevokeLeaves(identity.RoleOperator, "leaked"))
	anchor, member := c.newHTTPClient(0, identity.RoleCA), c.newHTTPClient(firstASN, identity.RoleCA)
	testutil.WaitForSuccess(t, testTimeout, func() error {
		ctx, address := t.Context(), c.getAddress(1)
		return errors.Join(c.operator.Post(ctx, address+api.PathRepoReplace, api.ReplicaReplacement{OldName: "replica4", NewName: "next"}, nil),
			anchor.Do(ctx, http.MethodPut, address+api.PathTrust, api.Trust{TLSUpdate: root.ExportTrustUpdate()}, nil),
			member.Do(ctx, http.MethodPut, address+api.PathCAKeys, rollover, nil))
	})

	c.killReplicas(allReplicas...)
	c.wipeDisks(0)
	require.NoError(t, Recover(&c.replicas[3].settings, []string{"replica1", "replica2"}))
	c.wipeDisks(4)
	c.startReplicas(0, 3, 4)
	c.waitForLeader(0, 3, 4)
	c.startReplicas(1)
	c.waitForRestoration(1, 1)
	var trust api.Trust
	var keys api.CAKeys
	testutil.WaitForSuccess(t, testTimeout, func() error {
		return errors.Join(member.Get(t.Context(), c.getAddress(0)+api.PathTrust, &trust),
			member.Get(t.Context(), c.getAddress(0)+api.PathCAKeys, &keys))
	})
	require.True(t, root.IsPublishedIn(trust.TLSUpdate))
	require.Equal(t, rollover.Version, keys.Rollover.Version)
	require.Equal(t, "next", c.waitForStatus(0, func(api.RepoStatus) bool { return true }).Replicas[4])
}

func TestLostReplacementsKeepTheirNamesAfterAResize(t *testing.T) {
	t.Parallel()
	superseded := &state{ReplicaNames: []string{"a", "b", "c", "d", "e"}}
	for _, replacement := range []api.ReplicaReplacement{{OldName: "d", NewName: "x"}, {OldName: "x", NewName: "y"}} {
		superseded = superseded.applyCommand(&command{Replacement: &replacement})
	}
	current := &state{ReplicaNames: []string{"c", "d", "e"}}
	for _, name := range superseded.RetiredNames {
		if proposal := testutil.Must(current.buildLostReplacement(superseded, name)); proposal != nil {
			current = current.applyCommand(proposal)
		}
	}
	require.Equal(t, []string{"c", "y", "e"}, current.ReplicaNames)
}

// waitForRestoration waits until a replica has joined an epoch after previousEpoch and has restored its writes.
func (c *cluster) waitForRestoration(index int, previousEpoch uint64) {
	c.waitForStatus(index, func(status api.RepoStatus) bool { return status.Epoch > previousEpoch })
	require.Eventually(c.t, func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(c.getDirectory(index), "superseded-*")))) == 0
	}, testTimeout, 50*time.Millisecond)
}

// A recovery or a resize removes a replica's name without retiring it.
func TestFormerReplicaCannotForwardReports(t *testing.T) {
	c, _ := startCluster(t, firstASN)
	former := c.newHTTPClient(0, identity.RoleRepo)
	body := testutil.Must(json.Marshal(newReportRequest(firstASN)))
	var status int
	testutil.WaitForSuccess(t, testTimeout, func() error {
		url := "https://" + c.getAddress(c.waitForLeader(allReplicas...)) + report.Paths[0]
		request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(body)))
		request.Header.Set(headerCaller, identity.Identity{ASN: firstASN, Role: identity.RoleCache, Name: "cache"}.String())
		response, err := former.HTTP.Do(request)
		if err != nil {
			return err
		}
		if status = response.StatusCode; status >= http.StatusBadGateway {
			err = errors.New(response.Status)
		}
		return errors.Join(err, response.Body.Close())
	})
	require.Equal(t, http.StatusForbidden, status)
}

func TestRestoredPointKeepsItsRevocations(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	compromised, standby := member.certifyRouter("r1"), member.certifyRouter("r1")
	first := member.issueCertificates(s.getPublisher(firstASN).Objects, []*rpki.Certificate{compromised.Certificate})
	require.NoError(t, s.publishObjects(firstASN, first, time.Now()))
	recovered := *s.state
	second := member.issueCertificates(first, []*rpki.Certificate{standby.Certificate}, compromised.Certificate)
	require.NoError(t, s.publishObjects(firstASN, second, time.Now()))
	original, _ := s.Ledger.GetKey(firstASN, compromised.SKI)

	restorePoint := func(delay time.Duration, entries ...ledger.Entry) (*state, error) {
		current := recovered
		current.Ledger = *current.Ledger.ApplyEntries(entries...)
		publications := validator{superseded: &s.Ledger}
		proposal, err := publications.buildCommand(&current, firstASN, publication.DiffObjects(first, second), time.Now().Add(delay))
		if err != nil {
			return nil, err
		}
		proposal.Epoch = current.Position.Epoch
		return current.applyCommand(proposal), nil
	}
	revocation := ledger.Entry{Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: standby.SKI, Cause: ledger.CauseEmergency}
	scheduled := ledger.Entry{Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: standby.SKI, Cause: ledger.CauseScheduled}
	published := ledger.Entry{Kind: ledger.KindKeyPublished, Member: firstASN, ASN: firstASN, SKI: standby.SKI, Time: time.Now()}
	fillers := slices.Repeat([]ledger.Entry{{Kind: ledger.KindUnfrozen, Member: firstASN}}, 2*ledger.InitialEntryQuota)
	for name, test := range map[string]struct {
		delay   time.Duration
		entries []ledger.Entry
	}{
		"expired objects":       {delay: 1000 * 24 * time.Hour},
		"federation revocation": {entries: []ledger.Entry{{Kind: ledger.KindKeyRevokedByFederation, Member: firstASN, SKI: standby.SKI}}},
		"exhausted quota":       {entries: fillers},
		"scheduled revocation":  {entries: []ledger.Entry{scheduled}},
		"published stolen key":  {entries: []ledger.Entry{published, revocation}},
	} {
		restored, err := restorePoint(test.delay, test.entries...)
		require.NoError(t, err, name)
		key, _ := restored.Ledger.GetKey(firstASN, compromised.SKI)
		require.False(t, key.IsPublished(), name)
		require.WithinDuration(t, original.Revocation.At, key.Revocation.At, 0, name)
	}
	_, err := restorePoint(0, revocation)
	require.ErrorIs(t, err, errPointNotRestored, "the replica lags behind the emergency")
	ordinary := recovered
	ordinary.Ledger = *ordinary.Ledger.ApplyEntries(scheduled)
	_, err = new(validator).buildCommand(&ordinary, firstASN, publication.DiffObjects(first, second), time.Now())
	require.ErrorContains(t, err, "the ledger has revoked router key", "only a restored point may add a revoked key")

	s.Ledger = *s.Ledger.ApplyEntries(revocation)
	key, _ := testutil.Must(restorePoint(0, revocation)).Ledger.GetKey(firstASN, compromised.SKI)
	require.False(t, key.IsPublished())
	require.WithinDuration(t, original.Revocation.At, key.Revocation.At, 0)
	_, err = restorePoint(0, revocation, ledger.Entry{Kind: ledger.KindKeyWithdrawn, Member: firstASN, SKI: standby.SKI, Time: time.Now()})
	require.ErrorIs(t, err, errPointNotRestored)
}

func TestRestoredMemberRevocationKeepsItsTimeAndActor(t *testing.T) {
	original := ledger.Entry{
		Kind: ledger.KindMemberRevoked, Member: firstASN, EnrolmentSKI: [20]byte{1}, Time: time.Now().Add(-time.Hour), Actor: "ann",
	}
	o := observer{now: time.Now(), superseded: new(ledger.State).ApplyEntries(original)}
	o.addEntry(ledger.Entry{Kind: original.Kind, Member: original.Member, EnrolmentSKI: original.EnrolmentSKI})
	require.Equal(t, original.Time, o.entries[0].GetEventTime())
	require.Equal(t, original.Actor, o.entries[0].Actor)
}

func TestConflictsOfOneMemberDelayNoRevocation(t *testing.T) {
	conflicting := ledger.Entry{Kind: ledger.KindDecommissioned, Member: firstASN}
	lost := []ledger.Entry{
		conflicting, {Kind: ledger.KindKeyRevokedByFederation, Member: firstASN}, {Kind: ledger.KindKeyRevoked, Member: secondASN},
	}
	var committed []ledger.Entry
	err := restoreEntriesByMember(lost, func(entries []ledger.Entry) error {
		if entries[0].Kind == conflicting.Kind {
			return errMergeConflicts
		}
		committed = append(committed, entries...)
		return nil
	})
	require.ErrorIs(t, err, errMergeConflicts, "the replica must keep its copy and raise its alarm")
	require.Equal(t, lost[1:], committed)
}

func TestRestoredEnrolmentFollowsTheRevocationOfThePreviousOne(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	next := newTestAnchor().certifyMember(firstASN, newTestAnchor().Key)
	crl := &rpki.CRL{Revocations: []rpki.Revocation{{SerialNumber: member.Certificate.SerialNumber}}}
	listKinds := func(lost ...ledger.Entry) (kinds []ledger.Kind) {
		o := observer{current: s.state, now: time.Now(), superseded: s.Ledger.ApplyEntries(lost...)}
		testutil.Must(o.observeAnchorPoint(issuerIndex{0: nil, firstASN: {member.Certificate}}, issuerIndex{firstASN: {next.Certificate}},
			pointVersion{instances: []*rpki.PublicationPoint{{CRL: crl}}}))
		for _, entry := range o.entries {
			kinds = append(kinds, entry.Kind)
		}
		return kinds
	}
	require.Equal(t, []ledger.Kind{ledger.KindMemberCertified}, listKinds())
	require.Equal(t, []ledger.Kind{ledger.KindMemberRevoked, ledger.KindMemberCertified},
		listKinds(ledger.Entry{Kind: ledger.KindMemberRevoked, Member: firstASN, EnrolmentSKI: member.Certificate.GetEnrolmentSKI()}))
}
