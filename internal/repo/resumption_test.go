package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
)

func TestManifestThatExpiredInAnOutageWithholdsRRDPUntilItsReissue(t *testing.T) {
	c, members := startCluster(t, firstASN)
	validity := rpki.Validity{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(8 * time.Second)}
	files := objectMap{"a.roa": []byte("roa")}
	members[0].publishObjects(t, members[0].issuePointAt(pointContent{manifestNumber: 1, crlNumber: 1, files: files}, validity))
	c.killReplicas(allReplicas...)
	time.Sleep(time.Until(validity.NotAfter))
	for _, replica := range c.replicas {
		replica.settings.Cycle = config.Duration(time.Hour)
	}
	c.startReplicas(allReplicas...)
	mirror := c.newMirror(c.waitForLeader(allReplicas...))
	_, err := mirror.Sync(t.Context())
	require.ErrorContains(t, err, "manifests have expired")
	members[0].publishObjects(t, members[0].issuePoint(pointContent{manifestNumber: 2, crlNumber: 2, files: files}))
	_, err = mirror.Sync(t.Context())
	require.NoError(t, err)
}

func TestOnlyAnOutageOfACycleRestartsTheResumption(t *testing.T) {
	var r resumption
	cycle := model.Cycle(10 * time.Minute)
	require.Zero(t, r.observeAvailability(time.Minute, cycle))
	require.Equal(t, 9*time.Minute, r.observeAvailability(10*time.Minute, cycle))
	require.Zero(t, r.observeAvailability(21*time.Minute, cycle))
}

func TestRetainedOriginsDoNotWithholdRRDP(t *testing.T) {
	anchor := newTestAnchor()
	member := anchor.certifyMember(64500, getTestKeys().member)
	expired := rpki.Validity{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(-time.Minute)}
	for name, expected := range map[string]bool{"member64500-a.roa": false, "member645001-a.roa": true} {
		current := &state{Publishers: map[uint32]*publisher{
			0:     {Objects: anchor.issuePoint(pointContent{files: objectMap{name: []byte("roa")}})},
			64500: {Objects: member.issuePointAt(pointContent{files: objectMap{"a.roa": []byte("roa")}}, expired)},
		}}
		require.Equal(t, expected, new(resumption).hasExpiredOrigins(current, time.Now()), name)
	}
}
