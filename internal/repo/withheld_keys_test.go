package repo

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRestoredPointWithholdsAKeyThatItsReplicaHasRevoked(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	recovered := *s.state
	previous := s.getPublisher(firstASN).Objects
	stolen := member.certifyRouter("r1")
	objects := member.issueCertificates(previous, []*rpki.Certificate{stolen.Certificate})
	require.NoError(t, s.publishObjects(firstASN, objects, time.Now()))
	publications := validator{superseded: s.Ledger.ApplyEntries(ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: stolen.SKI, Cause: ledger.CauseEmergency, Time: time.Now(),
	})}

	recovered.Position.Epoch = NewEpoch() + 1
	var notices noticeCache
	require.Empty(t, notices.getNotices(&recovered).Withheld)
	changes := publication.DiffObjects(previous, objects)
	proposal := testutil.Must(publications.buildCommand(&recovered, firstASN, changes, time.Now().Add(time.Minute)))
	proposal.Epoch = recovered.Position.Epoch
	require.Equal(t, []model.KeyID{{ASN: firstASN, SKI: stolen.SKI}}, notices.getNotices(recovered.applyCommand(proposal)).Withheld)
}

func TestRecoveryThatLosesAWithdrawalWithholdsTheKey(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member, mirror := members[0], c.newMirror(0)
	stolen := member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{stolen, member.certifyRouter("r2")}))
	requireAppended(t, member.client, ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: stolen.SKI, Cause: ledger.CauseEmergency,
	})
	require.Empty(t, c.requireMirrored(mirror, member).Notices.Withheld)

	c.killReplicas(allReplicas...)
	c.wipeDisks(listOtherReplicas(0)...)
	require.NoError(t, Recover(&c.replicas[0].settings, nil))
	c.startReplicas(allReplicas...)
	require.Equal(t, []model.KeyID{{ASN: firstASN, SKI: stolen.SKI}}, c.requireMirrored(mirror, member).Notices.Withheld)
	var slurm []byte
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { slurm, err = c.fetchFile(0, api.PathSLURM); return err })
	require.Contains(t, string(slurm), base64.RawURLEncoding.EncodeToString(stolen.SKI[:]))
}
