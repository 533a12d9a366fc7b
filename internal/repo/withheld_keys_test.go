package repo

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func TestRestoredPointWithholdsAKeyThatItsReplicaHasRevoked(t *testing.T) {
	s, member := newCertifiedState(t, ledgerFormatVersion)
	recovered := *s.state
	previous := s.getPublisher(firstASN).Objects
	compromised := member.certifyRouter("r1")
	objects := member.issueCertificates(previous, []*rpki.Certificate{compromised.Certificate})
	require.NoError(t, s.publishObjects(firstASN, objects, time.Now()))
	publications := validator{superseded: s.Ledger.ApplyEntries(ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: compromised.SKI, Cause: ledger.CauseEmergency, Time: time.Now(),
	})}

	recovered.Position.Epoch = NewEpoch() + 1
	var revoked []ledger.RevokedKey
	addKey := func(key ledger.RevokedKey) { revoked = append(revoked, key) }
	recovered.Ledger.VisitRevokedKeys(0, addKey)
	require.Empty(t, revoked)
	changes := publication.DiffObjects(previous, objects)
	proposal := testutil.Must(publications.buildCommand(&recovered, firstASN, changes, time.Now().Add(time.Minute)))
	proposal.Epoch = recovered.Position.Epoch
	recovered.applyCommand(proposal).Ledger.VisitRevokedKeys(0, addKey)
	require.Len(t, revoked, 1)
	require.Equal(t, model.KeyID{ASN: firstASN, SKI: compromised.SKI}, revoked[0].KeyID)
}

func TestRecoveryThatLosesAWithdrawalWithholdsTheKey(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member, mirror := members[0], c.newMirror(0)
	compromised := member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{compromised, member.certifyRouter("r2")}))
	requireAppended(t, member.client, ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: compromised.SKI, Cause: ledger.CauseEmergency,
	})
	require.Equal(t, []model.KeyID{{ASN: firstASN, SKI: compromised.SKI}}, c.readPreviousNotices(0).Withheld)

	c.killReplicas(allReplicas...)
	c.wipeDisks(listOtherReplicas(0)...)
	require.NoError(t, Recover(&c.replicas[0].settings, nil))
	c.startReplicas(allReplicas...)
	c.requireMirrored(mirror, member)
	require.Equal(t, []model.KeyID{{ASN: firstASN, SKI: compromised.SKI}}, c.readPreviousNotices(1).Withheld)
	c.waitForRecord(1, compromised, revocation.CauseEmergency)
	var slurm []byte
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { slurm, err = c.fetchFile(0, api.PathSLURM); return err })
	require.Contains(t, string(slurm), base64.RawURLEncoding.EncodeToString(compromised.SKI[:]))
}

func TestEachEndOfOriginsChangesTheVersionOfTheNotices(t *testing.T) {
	first := new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindOriginsEnded, Member: 1, Subject: "7"})
	second := first.ApplyEntries(ledger.Entry{Kind: ledger.KindOriginsEnded, Member: 1, Subject: "9"})
	require.NotEqual(t, buildEndedOrigins(first, nil).Version, buildEndedOrigins(second, nil).Version)
	require.NotEqual(t, buildPreviousNotices(first, nil).Version, buildPreviousNotices(second, nil).Version)
}

// readPreviousNotices reads as a cache of release 0.3.0 does.
func (c *cluster) readPreviousNotices(index int) (notices ledger.Notices) {
	testutil.WaitForSuccess(c.t, testTimeout, func() error {
		content, err := c.fetchFile(index, rrdp.PathUpdate+"?"+rrdp.ParameterNotices+"=0")
		if err != nil {
			return err
		}
		return json.NewDecoder(bytes.NewReader(content)).Decode(&notices)
	})
	return notices
}
