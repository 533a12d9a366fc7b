package repo

import (
	"context"
	"crypto/x509"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// These tests check P3 on replicas that run on other machines, where a power loss can discard unsynced writes.
// The caller starts the replicas and applies the faults; see journal/replica-recovery.md.
var (
	remoteDirectory = flag.String("remote-directory", "", "directory of the files of replicas on other machines, and of their clients")
	remoteAddresses = flag.String("remote-addresses", "", "comma-separated HOST:PORT of those five replicas")
	remoteDuration  = flag.Duration("remote-duration", 3*time.Minute, "duration of the load on those replicas")
)

const remoteMemberCount = 10

func getRemotePath(t *testing.T, elements ...string) string {
	if *remoteDirectory == "" {
		t.Skip("-remote-directory is not set")
	}
	return filepath.Join(*remoteDirectory, filepath.Join(elements...))
}

// TestWriteRemoteCluster writes one directory per replica, which can be moved, and the clients' keys.
func TestWriteRemoteCluster(t *testing.T) {
	require.NoError(t, os.Mkdir(getRemotePath(t), 0o700))
	federation := identitytest.NewFederation(t)
	anchor := newTestAnchor()
	require.NoError(t, os.WriteFile(getRemotePath(t, "anchor.cer"), anchor.Certificate.Raw, 0o600))
	require.NoError(t, os.WriteFile(getRemotePath(t, "anchor.key"), x509.MarshalPKCS1PrivateKey(getTestKeys().anchor), 0o600))
	var settings Config
	settings.Cycle = config.Duration(testCycle)
	settings.DataDirectory = "data"
	for index, address := range strings.Split(*remoteAddresses, ",") {
		settings.Replicas = append(settings.Replicas, ReplicaConfig{fmt.Sprint("replica", index), address})
	}
	require.Len(t, settings.Replicas, len(allReplicas), "-remote-addresses")
	var dataDirectories []string
	for _, replica := range settings.Replicas {
		host, _, err := net.SplitHostPort(replica.Address)
		require.NoError(t, err)
		testutil.Must(federation.GetAuthority(0).IssueFiles(getRemotePath(t, replica.Name), identity.RoleRepo, replica.Name, host))
		settings.Name = replica.Name
		settings.APIListen = replica.Address
		settings.TLS = identity.NewFiles(".")
		require.NoError(t, config.Write(getRemotePath(t, replica.Name, "repo.toml"), settings))
		dataDirectories = append(dataDirectories, getRemotePath(t, replica.Name, "data"))
	}
	options := InitOptions{ReplicaNames: settings.ListReplicaNames(), TrustAnchor: anchor.Certificate.Raw}
	require.NoError(t, Init(options, dataDirectories...))
	testutil.Must(federation.GetAuthority(0).IssueFiles(getRemotePath(t, "operator"), identity.RoleOperator, "ann"))
	testutil.Must(federation.GetAuthority(0).IssueFiles(getRemotePath(t, "cache"), identity.RoleCache, "cache"))
	testutil.Must(federation.GetAuthority(0).IssueFiles(getRemotePath(t, "anchor"), identity.RoleCA, "ca"))
	for asn := uint32(firstASN); asn < firstASN+remoteMemberCount; asn++ {
		testutil.Must(federation.GetAuthority(asn).IssueFiles(getRemotePath(t, fmt.Sprint(asn)), identity.RoleCA, "ca"))
	}
}

// newRemoteClient calls construct with the credentials of name and the addresses of the replicas at indexes.
func newRemoteClient[Client interface{ Close() }](
	t *testing.T, construct func(*identity.Credentials, []string, time.Duration) Client, name string, indexes ...int,
) Client {
	addresses := strings.Split(*remoteAddresses, ",")
	credentials := testutil.Must(identity.Load(identity.NewFiles(getRemotePath(t, name))))
	client := construct(credentials, mapIndexes(indexes, func(index int) string { return addresses[index] }), testCycle)
	t.Cleanup(client.Close)
	return client
}

// keyEvent identifies a ledger entry.
type keyEvent struct {
	kind  ledger.Kind
	ski   model.SKI
	cause ledger.Cause
}

// keyHistory replaces one router's key repeatedly, and records the ledger entries that the acknowledgements imply.
type keyHistory struct {
	*testPublisher
	acknowledged []keyEvent
	longestGap   time.Duration
}

func (h *keyHistory) runWriter(ctx context.Context, t *testing.T) {
	asn := h.Certificate.Resources.ListASNs(1)[0]
	for ; ctx.Err() == nil; time.Sleep(rand.N(30 * time.Millisecond)) {
		startedAt := time.Now()
		key := h.certifyRouter("r1")
		// A query names the hashes of the last acknowledged objects, so it is refused if the repository has lost them.
		if !assert.NoError(t, h.publishKeys(t, []routerKey{key})) {
			return
		}
		requireAppended(t, h.client, ledger.Entry{Kind: ledger.KindKeyRevoked, Member: asn, SKI: key.SKI, Cause: ledger.CauseEmergency})
		if !assert.NoError(t, h.publishKeys(t, nil, key)) {
			return
		}
		h.acknowledged = append(h.acknowledged, keyEvent{kind: ledger.KindKeyPublished, ski: key.SKI},
			keyEvent{ledger.KindKeyRevoked, key.SKI, ledger.CauseEmergency}, keyEvent{kind: ledger.KindKeyWithdrawn, ski: key.SKI})
		h.longestGap = max(h.longestGap, time.Since(startedAt))
	}
}

func readLedgerEntries(t *testing.T, client *publication.Client) (entries []ledger.Entry) {
	read := api.LedgerRead{Limit: api.MaxLedgerPageLength}
	for {
		var page api.LedgerPage
		testutil.WaitForSuccess(t, testTimeout, func() (err error) {
			page, err = client.ReadLedgerPage(t.Context(), read)
			return err
		})
		require.EqualValues(t, 1, page.Epoch)
		entries = append(entries, page.Entries...)
		if page.Next >= page.Position {
			return entries
		}
		read.After = page.Next
	}
}

func TestRemoteClusterKeepsAcknowledgedWrites(t *testing.T) {
	anchor := &testPublisher{client: newRemoteClient(t, publication.NewClient, "anchor", allReplicas...)}
	anchor.Issuer = &rpki.Issuer{
		Key:            testutil.Must(x509.ParsePKCS1PrivateKey(testutil.Must(os.ReadFile(getRemotePath(t, "anchor.key"))))),
		Certificate:    testutil.Must(rpki.ParseCertificate(testutil.Must(os.ReadFile(getRemotePath(t, "anchor.cer"))))),
		CertificateURI: publication.FormatTrustAnchorURI(testHost),
	}
	var members []testCA
	for index := range uint32(remoteMemberCount) {
		members = append(members, anchor.certifyMember(firstASN+index, getTestKeys().member))
	}
	anchor.publishObjects(t, anchor.issuePoint(pointContent{manifestNumber: 1, crlNumber: 1, files: listCertificates(members...)}))

	ctx, cancel := context.WithTimeout(t.Context(), *remoteDuration)
	defer cancel()
	var clients sync.WaitGroup
	var keyHistories []*keyHistory
	var registerHistories []*clientHistory
	for index, member := range members {
		newWriter := func() *publication.Client {
			return newRemoteClient(t, publication.NewClient, fmt.Sprint(firstASN+index), rand.Perm(len(allReplicas))...)
		}
		if index%2 == 0 {
			history := &keyHistory{testPublisher: &testPublisher{testCA: member, client: newWriter()}}
			keyHistories = append(keyHistories, history)
			clients.Go(func() { history.runWriter(ctx, t) })
			continue
		}
		history := &clientHistory{member: member}
		registerHistories = append(registerHistories, history)
		for offset := range 2 {
			writer := newWriter()
			reader := newRemoteClient(t, rrdp.NewClient, "cache", (index+offset)%len(allReplicas))
			clients.Go(func() { history.runWriter(ctx, writer) })
			clients.Go(func() { history.runReader(ctx, reader) })
		}
	}
	clients.Wait()

	firstEntries := readLedgerEntries(t, newRemoteClient(t, publication.NewClient, "operator", 0))
	for _, index := range allReplicas {
		entries := readLedgerEntries(t, newRemoteClient(t, publication.NewClient, "operator", index))
		assert.True(t, assert.ObjectsAreEqual(firstEntries, entries), "the ledgers of replicas 0 and %d differ", index)
		mirror := newRemoteClient(t, rrdp.NewClient, "cache", index)
		var update *rrdp.Update
		for _, history := range keyHistories {
			update = (&cluster{t: t}).requireMirrored(mirror, history.testPublisher)
		}
		for _, history := range registerHistories {
			history.recordOperation(update.ReadAt, registerOperation{
				outcome: outcomeRead, newValue: history.hashManifest(mirror.GetObjects()), position: update.Attestation.Position,
			})
		}
		t.Logf("replica %d: position %+v, %d ledger entries", index, update.Attestation.Position, len(entries))
	}
	isServed := map[keyEvent]bool{}
	for _, entry := range firstEntries {
		isServed[keyEvent{entry.Kind, entry.SKI, entry.Cause}] = true
	}
	for _, history := range keyHistories {
		require.NotEmpty(t, history.acknowledged)
		for _, event := range history.acknowledged {
			require.True(t, isServed[event], "the ledger lacks %s of key %s", event.kind, event.ski)
		}
		t.Logf("acknowledged publications, ledger entries and revocations: %d each; the longest three took %s",
			len(history.acknowledged)/3, history.longestGap)
	}
	for _, history := range registerHistories {
		require.NotZero(t, history.countOutcomes()[outcomeAcknowledged])
		history.checkLinearizability(t)
	}
}
