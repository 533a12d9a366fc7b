package repo

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// fetchListedFiles returns the notification of one replica and the files that it names, from another.
func (c *cluster) fetchListedFiles(notifyingIndex, servingIndex int) objectMap {
	c.t.Helper()
	files := objectMap{}
	fetchFile := func(index int, url string) []byte {
		testutil.WaitForSuccess(c.t, testTimeout, func() (err error) { files[url], err = c.fetchFile(index, url); return err })
		return files[url]
	}
	var notification rrdp.Notification
	require.NoError(c.t, xml.Unmarshal(fetchFile(notifyingIndex, api.PathNotification), &notification))
	for _, file := range append(notification.Deltas, notification.Snapshot) {
		if actual := publication.HashObject(fetchFile(servingIndex, file.URI)); actual != file.Hash {
			c.t.Fatalf("%s has hash %s, expected %s", file.URI, actual, file.Hash)
		}
	}
	return files
}

func TestLaggingReplicaNeverServesAnOlderSerial(t *testing.T) {
	c, members := startCluster(t, firstASN)
	lagging := c.waitForLeader(allReplicas...)
	current := listOtherReplicas(lagging)[0]
	mirror := c.newMirror(lagging, current)
	c.isolateReplicas(lagging)
	for range 4 {
		members[0].publishSuccessor(t)
		c.requireMirrored(mirror, members[0])
		mirror.RequestSnapshot() // The next sync begins at the lagging replica again.
	}
	if update, err := c.newMirror(lagging).Sync(t.Context()); err == nil {
		t.Fatalf("a replica without a quorum has confirmed position %+v", update.Attestation.Position)
	}
	c.isolateReplicas()
	c.fetchListedFiles(current, lagging)
}

func TestOnlyRestoreOfWholeRepositoryChangesSession(t *testing.T) {
	c, members := startCluster(t, firstASN)
	members[0].publishSuccessor(t)
	mirror := c.newMirror(allReplicas...)
	initial := c.requireMirrored(mirror, members[0])
	requireSameSession := func() {
		actual := c.requireMirrored(mirror, members[0])
		if actual.FromSnapshot || actual.Attestation.Position != initial.Attestation.Position {
			t.Fatalf("session %s at %+v follows %s at %+v",
				actual.SessionID, actual.Attestation.Position, initial.SessionID, initial.Attestation.Position)
		}
	}
	c.killReplicas(c.waitForLeader(allReplicas...))
	requireSameSession()
	c.killReplicas(allReplicas...)
	backups := mapIndexes(allReplicas, c.backUpDisk)
	backedUp := *members[0]
	c.startReplicas(allReplicas...)
	requireSameSession()

	latest := members[0].publishSuccessor(t)
	for index, backup := range backups {
		c.restoreDisk(index, backup)
	}
	c.startReplicas(allReplicas...)
	c.requireUnavailable(0, "repo recover")
	c.killReplicas(allReplicas...)
	longest := &c.replicas[0].settings
	for _, replica := range c.replicas {
		if testutil.Must(ReadStatus(&replica.settings)).LastLogIndex > testutil.Must(ReadStatus(longest)).LastLogIndex {
			longest = &replica.settings
		}
	}
	require.NoError(t, Recover(longest, nil))
	c.startReplicas(allReplicas...)
	actual := c.requireMirrored(mirror, &backedUp)
	if actual.SessionID == initial.SessionID || actual.Attestation.Position.Compare(latest) <= 0 {
		t.Errorf("restored repository has session %s at %+v, expected a new session after %+v",
			actual.SessionID, actual.Attestation.Position, latest)
	}
}

func TestFilesAreIdenticalAcrossReplicasRestartsAndCompaction(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	const fileBytes = 1 << 20
	for number := int64(1); number <= compactionBytes/fileBytes+1; number++ {
		files := objectMap{"large.roa": bytes.Repeat([]byte{byte(number)}, fileBytes)}
		members[1].publishObjects(t, members[1].issuePoint(pointContent{manifestNumber: number, crlNumber: number, files: files}))
		members[0].publishSuccessor(t)
	}
	expected := c.fetchListedFiles(0, 0)
	if len(expected) < 3 {
		t.Fatal("the notification lists no delta")
	}
	c.killReplicas(allReplicas...)
	c.wipeDisks(0)
	c.startReplicas(allReplicas...)
	for _, index := range allReplicas {
		if !reflect.DeepEqual(c.fetchListedFiles(index, index), expected) {
			t.Errorf("files of replica %d differ", index)
		}
	}
}

func TestCompactionOfLargeEntriesRetainsFewer(t *testing.T) {
	previous := consensus.LogPosition{Index: 1000}
	for entryCount, expected := range map[uint64]uint64{1: 1, 32: 32, compactionEntryCount: retainedEntryCount} {
		if actual := computeRetainedCount(previous, consensus.LogPosition{Index: previous.Index + entryCount}); actual != expected {
			t.Errorf("compaction after %d entries retains %d, expected %d", entryCount, actual, expected)
		}
	}
}

func TestPublicationWithoutChangeKeepsSerial(t *testing.T) {
	_, members := startCluster(t, firstASN)
	member := members[0]
	expected := member.publishSuccessor(t)
	manifest := member.objects[member.Certificate.ManifestURI]
	for name, changes := range map[string][]publication.Change{
		"empty query":      nil,
		"repeated query":   publication.DiffObjects(nil, member.objects),
		"identical object": {{URI: member.Certificate.ManifestURI, OldHash: publication.HashObject(manifest), Content: manifest}},
	} {
		var actual model.Position
		testutil.WaitForSuccess(t, testTimeout, func() (err error) {
			actual, err = member.client.Publish(t.Context(), changes)
			return err
		})
		if actual != expected {
			t.Errorf("%s: position is %+v, expected %+v", name, actual, expected)
		}
	}
	var hashes map[string]string
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { hashes, _, err = member.client.List(t.Context()); return err })
	if len(hashes) != len(member.objects) || hashes[member.Certificate.ManifestURI] != publication.HashObject(manifest) {
		t.Errorf("list reply %v does not match the published objects", hashes)
	}
}

func TestLongPollReturnsOnlyAfterChangeAndLeavesIsolatedReplica(t *testing.T) {
	c, members := startCluster(t, firstASN)
	position := members[0].publishSuccessor(t)
	mirror := c.newMirror(allReplicas...)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := mirror.WaitForChange(ctx, position); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("long-poll without a change returned %v", err)
	}
	c.isolateReplicas(0)
	members[0].publishSuccessor(t)
	testutil.WaitForSuccess(t, testTimeout, func() error { return mirror.WaitForChange(t.Context(), position) })
}

func TestPositionAheadOfRepositoryRaisesAlarm(t *testing.T) {
	c, _ := startCluster(t)
	cursor := rrdp.Cursor{Position: model.Position{Epoch: 1, Serial: 100}}
	testutil.WaitForSuccess(t, testTimeout, func() error { _, err := c.fetchFile(0, rrdp.PathUpdate+"?"+cursor.EncodeQuery()); return err })
	c.waitForAlarm(0, alarmRolledBack)
}

func TestNotificationForFORTListsNoDeltas(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	members[0].publishSuccessor(t)
	client := c.newHTTPClient(firstASN, identity.RoleCache)
	for userAgent, hasDeltas := range map[string]bool{"rpki-client": true, "fort/1.5.4": false} {
		request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet,
			"https://"+c.getAddress(c.waitForLeader(allReplicas...))+api.PathNotification, nil))
		request.Header.Set("User-Agent", userAgent)
		response, err := client.HTTP.Do(request)
		require.NoError(t, err)
		var notification rrdp.Notification
		require.NoError(t, errors.Join(xml.NewDecoder(response.Body).Decode(&notification), response.Body.Close()))
		require.Equal(t, hasDeltas, len(notification.Deltas) > 0, userAgent)
	}
}
