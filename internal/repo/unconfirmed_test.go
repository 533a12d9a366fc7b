package repo

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func TestUnconfirmedWriteHasNoEffectAfterAWriteThatItsValidationLacked(t *testing.T) {
	validated, member := newCertifiedState(t, authorityFormatVersion)
	s := validated.state
	commit := &authority.Commit{Log: member.getLogID(), Revision: 1, Checkpoint: []byte("seed")}
	write := &logWrite{writer: ledger.Writer{Member: firstASN, IsCA: true}}
	write.Log = commit.Log
	write.commit, write.link, _ = authority.DecodeCommit(testutil.Must(commit.Encode(member.Key)).Content)
	proposal := testutil.Must((&writeServer{replica: &replica{}}).buildLogWrite(s, write, new(publication.LogResult)))
	proposal.Epoch = s.Position.Epoch
	require.True(t, s.addExpectedRevision(proposal))
	proposal = testutil.Must(decodeRecord[command](testutil.Must(encodeRecord(proposal))))

	newEntry := func(entry ledger.Entry) *command { return &command{Ledger: s.newLedgerCommand([]ledger.Entry{entry})} }
	anchorPublication := newPublicationCommand(s, 0, objectMap{"a": {1}})
	anchorPublication.Publication.MemberASNs, anchorPublication.Ledger = []uint32{firstASN}, &ledgerCommand{}
	ownPublication := newPublicationCommand(s, firstASN, objectMap{"b": {1}})
	otherPublication := newPublicationCommand(s, secondASN, objectMap{"c": {1}})
	ownPublication.Ledger, otherPublication.Ledger = &ledgerCommand{}, &ledgerCommand{}
	for missed, isConflict := range map[*command]bool{
		anchorPublication: true, ownPublication: true, otherPublication: false,
		{ASN: firstASN, Roster: &api.RouterList{Version: 1}}:                               true,
		{ASN: firstASN, Trust: &trustCommand{Rollover: &api.CARolloverRecord{Version: 1}}}: true,
		{Trust: &trustCommand{}}: true,
		newEntry(ledger.Entry{Kind: ledger.KindKeyRevokedByFederation, Member: secondASN}): true,
		newEntry(ledger.Entry{Kind: ledger.KindFrozen, Member: secondASN}):                 false,
	} {
		missed.Epoch = s.Position.Epoch
		later := s.applyCommand(missed)
		require.NotSame(t, s, later, "%+v", missed)
		require.Equal(t, isConflict, later.applyCommand(proposal) == later, "%+v", missed)
	}
}

func TestRecentReadNeverClaimsAWriteThatItLacks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 10*time.Minute)
	c.initRepository(allReplicas...)
	c.startReplicas(allReplicas...)
	lagging := listOtherReplicas(c.waitForLeader(allReplicas...))[0]
	member, mirror := c.enrolMembers(firstASN)[0], c.newMirror(lagging)
	member.client = c.newPublicationClient(firstASN, listOtherReplicas(lagging)...)
	syncRecent := func() (*rrdp.Update, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		mirror.AllowRecentRead()
		return mirror.Sync(ctx)
	}
	var update *rrdp.Update
	var missed model.Position
	var requestedAt time.Duration
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { // It fails if the replica has noticed its isolation.
		c.isolateReplicas()
		member.publishSuccessor(t)
		held := c.requireMirrored(mirror, member).Attestation.Position
		member.publishSuccessor(t)
		require.NoError(t, mirror.WaitForChange(t.Context(), held))
		c.isolateReplicas(lagging)
		requestedAt, missed = clock.Now(), member.publishSuccessor(t)
		update, err = syncRecent()
		return err
	})
	require.Negative(t, update.Attestation.Position.Compare(missed))
	require.Less(t, update.ReadAt, requestedAt)
	_, err := syncRecent()
	require.Error(t, err, "a read without a change needs a quorum")
}

// A replica that ignores the field would apply what the others reject, or the reverse.
func TestReplicaOfFormatFourStopsAtAFieldThatItLacks(t *testing.T) {
	for _, proposal := range []*command{{Log: &logCommand{}, ExpectedRevision: &memberRevision{}}, {HostingLeaseChange: &leaseCommand{}}} {
		require.Greater(t, testutil.Must(encodeRecord(proposal))[0], authorityFormatVersion, "%+v", proposal)
	}
}

func TestStateOfFormatFourOpensAndIsUpgraded(t *testing.T) {
	validated, _ := newCertifiedState(t, authorityFormatVersion)
	stored := testutil.Must(decodeState(testutil.Must(encodeState(validated.state))))
	step := testutil.Must(new(replica).buildUpgradeStep(stored))
	step.Epoch = stored.Position.Epoch
	upgraded := testutil.Must(decodeState(testutil.Must(encodeState(stored.applyCommand(step)))))
	require.Equal(t, hostingFormatVersion, upgraded.FormatVersion)
	require.Equal(t, validated.Ledger.ListMembers(), upgraded.Ledger.ListMembers())
	require.NotEmpty(t, upgraded.Ledger.ListMembers())
}
