package repo

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/cache/archive"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// runArchive runs the archive of a federation cache until it has read the repository and then completed two rounds without a failure.
func (c *cluster) runArchive(directory string) {
	credentials := c.federation.IssueCredentials(0, identity.RoleCache, "cache")
	client := publication.NewClient(credentials, mapIndexes(allReplicas, c.getAddress), testCycle)
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	results := make(chan error)
	held := archive.New(archive.Options{
		Directory: directory, Repository: client, Cycle: model.Cycle(testCycle), MergeTLSUpdates: credentials.MergeTrustUpdates,
		WatchTrust: credentials.WatchTrust, Logger: slog.New(slog.DiscardHandler), ObserveFailure: func(err error) {
			select {
			case results <- err:
			case <-ctx.Done():
			}
		},
	})
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { held.Run(ctx) })
	for mirror := c.newMirror(allReplicas...); ; require.True(c.t, clock.Sleep(ctx, 50*time.Millisecond)) {
		if update, err := mirror.Sync(ctx); err == nil {
			held.ObserveMirror(update.Changes, update.Trust)
			break
		}
	}
	for successCount, lastError := 0, error(nil); successCount < 3; successCount++ {
		select {
		case lastError = <-results:
		case <-ctx.Done():
			c.t.Fatalf("the archive keeps failing: %v", lastError)
		}
		if lastError != nil {
			successCount = -1
		}
	}
}

func TestFederationCacheReturnsWhatARecoveryLostAndUndoesNothingLater(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	stopped, running := members[0], members[1]
	compromised := stopped.certifyRouter("r1")
	require.NoError(t, stopped.publishKeys(t, []routerKey{compromised}))
	backup := c.takeBackup()

	// The lost writes: a revocation, a log, a TLS revocation, a CA key rollover, and a new member with its log and objects.
	require.NoError(t, stopped.publishKeys(t, []routerKey{stopped.certifyRouter("r1")}, compromised))
	require.NoError(t, attemptCommit(t, stopped.openLog(stopped.client), setValue("name", "stopped")))
	running.publishSuccessor(t)
	root := c.federation.GetAuthority(0)
	require.NoError(t, root.RevokeLeaves(identity.RoleOperator, "leaked"))
	anchorCA, memberCA := c.newHTTPClient(0, identity.RoleCA), c.newHTTPClient(firstASN, identity.RoleCA)
	c.requireHTTPStatus(http.StatusOK, anchorCA, http.MethodPut, api.PathTrust, api.Trust{TLSUpdate: root.ExportTrustUpdate()})
	_, rollover := stopped.startKeyRollover()
	c.requireHTTPStatus(http.StatusOK, memberCA, http.MethodPut, api.PathCAKeys, rollover)
	const addedASN = secondASN + 1
	added := &testPublisher{
		testCA: c.anchor.certifyMember(addedASN, getTestKeys().otherMember), client: c.newPublicationClient(addedASN, allReplicas...),
	}
	anchor := &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	anchor.objects = testutil.Must(anchor.client.ReadPoint(t.Context(), nil)).Objects
	anchor.publishObjects(t, c.anchor.issuePoint(pointContent{2, 2, nil, listCertificates(stopped.testCA, running.testCA, added.testCA)}))
	added.publishSuccessor(t)
	require.NoError(t, attemptCommit(t, added.openLog(added.client), setValue("name", "added")))
	directory := t.TempDir()
	c.runArchive(directory)

	c.recoverFromBackup(backup)
	later := running.issuePointAt(pointContent{manifestNumber: 1, crlNumber: 1},
		rpki.Validity{NotBefore: time.Now().Add(-time.Minute), NotAfter: time.Now().Add(time.Hour)})
	running.objects = nil
	running.publishObjects(t, later)
	c.runArchive(directory)

	for _, publisher := range []*testPublisher{anchor, stopped, running, added} {
		c.requireMirrored(c.newMirror(0), publisher)
	}
	for name, publisher := range map[string]*testPublisher{"stopped": stopped, "added": added} {
		require.Equal(t, logtest.Values{"name": name}, synchronizeLog(t, publisher.openLog(publisher.client)).State)
	}
	require.True(t, c.readSummary(0).Keys[0].IsRevoked())
	testutil.WaitForSuccess(t, testTimeout, func() error {
		var keys api.CAKeys
		if err := memberCA.Get(t.Context(), c.getAddress(0)+api.PathCAKeys, &keys); err != nil || keys.Rollover.Version != rollover.Version {
			return fmt.Errorf("rollover has version %d, error %v", keys.Rollover.Version, err)
		}
		return nil
	})
	require.True(t, root.IsPublishedIn(testutil.Must(anchor.client.ReadTrust(t.Context())).TLSUpdate))
}
