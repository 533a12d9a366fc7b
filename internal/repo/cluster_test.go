package repo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/proxy"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	// replicaConfigVariable makes the test binary run a replica instead of the tests.
	replicaConfigVariable = "PATHSEAL_TEST_REPLICA_CONFIG"
	testCycle             = 3 * time.Second
)

var allReplicas = []int{0, 1, 2, 3, 4}

func TestMain(m *testing.M) {
	if path := os.Getenv(replicaConfigVariable); path == "" {
		m.Run()
	} else if _, err := os.Stat(path + slowDiskSuffix); err == nil {
		runReplicaOnSlowDisk(path)
	} else if err := Run(context.Background(), path); err != nil {
		panic(err)
	}
}

// cluster is five replica processes, with a TCP proxy for each ordered pair of them.
type cluster struct {
	t          testing.TB
	federation *identitytest.Federation
	anchor     testCA
	operator   *httpapi.Client
	proxies    *proxy.Set
	replicas   []*replicaProcess
}

type replicaProcess struct {
	settings   Config
	configPath string
	// executable is a pathseal binary, or empty for the test binary.
	executable string
	command    *exec.Cmd
	log        bytes.Buffer
}

// newCluster writes the configurations. It neither initializes nor starts a replica.
func newCluster(t testing.TB, cycle time.Duration) *cluster {
	c := &cluster{t: t, federation: identitytest.NewFederation(t), anchor: newTestAnchor()}
	c.operator = c.newHTTPClient(0, identity.RoleOperator)
	// A loopback address of its own keeps the ports of a stopped replica free.
	host := fmt.Sprintf("127.%d.%d.%d", 200+rand.N(50), rand.N(256), 1+rand.N(254))
	formatAddress := func(source, destination int) string { return fmt.Sprintf("%s:%d", host, 7100+10*source+destination) }
	var connections []inventory.Connection
	for _, index := range allReplicas {
		directory := t.TempDir()
		replica := &replicaProcess{configPath: filepath.Join(directory, "repo.toml")}
		settings := &replica.settings
		settings.Name = fmt.Sprint("replica",
			index)
		settings.APIListen = formatAddress(index, index)
		settings.Cycle = config.Duration(cycle)
		settings.DataDirectory = config.Path(filepath.Join(directory, "data"))
		settings.TLS = c.federation.IssueFiles(0, identity.RoleRepo,
			settings.Name)
		for _, peer := range allReplicas {
			settings.Replicas = append(settings.Replicas, ReplicaConfig{fmt.Sprint("replica", peer), formatAddress(index, peer)})
			if peer != index {
				connections = append(connections, inventory.Connection{
					Listen: formatAddress(index, peer), Target: formatAddress(peer, peer),
				})
			}
		}
		c.replicas = append(c.replicas, replica)
	}
	c.proxies = testutil.Must(proxy.Listen(connections))
	t.Cleanup(func() {
		c.killReplicas(allReplicas...)
		c.proxies.Close()
		for index, replica := range c.replicas {
			if log := replica.log.String(); t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic") {
				t.Errorf("log of replica %d:\n%s", index, log)
			}
		}
	})
	return c
}

// startCluster returns a serving cluster whose trust anchor has certified the networks asns.
func startCluster(t *testing.T, asns ...uint32) (*cluster, []*testPublisher) {
	t.Parallel()
	c := newCluster(t, testCycle)
	c.initRepository(allReplicas...)
	c.startReplicas(allReplicas...)
	c.waitForLeader(allReplicas...)
	return c, c.enrolMembers(asns...)
}

func (c *cluster) getDirectory(index int) string {
	return c.replicas[index].settings.DataDirectory.String()
}

func (c *cluster) getAddress(index int) string { return c.replicas[index].settings.APIListen }

func mapIndexes(indexes []int, convert func(int) string) (results []string) {
	for _, index := range indexes {
		results = append(results, convert(index))
	}
	return results
}

func listOtherReplicas(excluded ...int) []int {
	return slices.DeleteFunc(slices.Clone(allReplicas), func(index int) bool { return slices.Contains(excluded, index) })
}

func (c *cluster) initRepository(indexes ...int) {
	options := InitOptions{ReplicaNames: c.replicas[0].settings.ListReplicaNames(), TrustAnchor: c.anchor.Certificate.Raw}
	require.NoError(c.t, Init(options, mapIndexes(indexes, c.getDirectory)...))
}

func (c *cluster) startReplicas(indexes ...int) {
	for _, index := range indexes {
		replica := c.replicas[index]
		require.NoError(c.t, config.Write(replica.configPath, replica.settings))
		replica.command = exec.Command(cmp.Or(replica.executable, testutil.Must(os.Executable())), "repo", "run", "--config",
			replica.configPath)
		replica.command.Env = append(os.Environ(), replicaConfigVariable+"="+replica.configPath)
		replica.command.Stderr = &replica.log
		replica.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(c.t, replica.command.Start())
	}
}

func (c *cluster) signalReplicas(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		if command := c.replicas[index].command; command != nil {
			require.NoError(c.t, command.Process.Signal(signal))
		}
	}
}

func (c *cluster) killReplicas(indexes ...int) {
	c.signalReplicas(syscall.SIGKILL, indexes...)
	for _, index := range indexes {
		if replica := c.replicas[index]; replica.command != nil {
			_ = replica.command.Wait() // The error is the signal.
			replica.command = nil
		}
	}
}

// backUpDisk copies the data directory of a stopped replica.
func (c *cluster) backUpDisk(index int) (backupDirectory string) {
	backupDirectory = c.t.TempDir()
	require.NoError(c.t, os.CopyFS(backupDirectory, os.DirFS(c.getDirectory(index))))
	return backupDirectory
}

func (c *cluster) restoreDisk(index int, backupDirectory string) {
	c.wipeDisks(index)
	require.NoError(c.t, os.CopyFS(c.getDirectory(index), os.DirFS(backupDirectory)))
}

// wipeDisks kills the replicas and deletes their data directories.
func (c *cluster) wipeDisks(indexes ...int) {
	c.killReplicas(indexes...)
	for _, index := range indexes {
		require.NoError(c.t, os.RemoveAll(c.getDirectory(index)))
	}
}

// isolateReplicas separates the given replicas from the others, but not from clients. Without arguments it heals.
func (c *cluster) isolateReplicas(isolated ...int) {
	for source, replica := range c.replicas {
		for _, destination := range listOtherReplicas(source) {
			isBlocked := slices.Contains(isolated, source) != slices.Contains(isolated, destination)
			require.NoError(c.t, c.proxies.SetBlocked("partition", []string{replica.settings.Replicas[destination].Address}, isBlocked))
		}
	}
}

func (c *cluster) waitForStatus(index int, condition func(api.RepoStatus) bool) (status api.RepoStatus) {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, testTimeout, func() error {
		status = api.RepoStatus{}
		if err := c.operator.Get(c.t.Context(), c.getAddress(index)+api.PathRepoStatus, &status); err != nil || condition(status) {
			return err
		}
		return fmt.Errorf("replica %d has status %+v", index, status)
	})
	return status
}

// waitForLeader waits until each of the replicas serves under a leader among them, and returns its index.
func (c *cluster) waitForLeader(indexes ...int) (leader int) {
	c.t.Helper()
	for _, index := range indexes {
		c.waitForStatus(index, func(status api.RepoStatus) bool {
			leader = slices.Index(status.Replicas, status.Leader)
			return slices.Contains(indexes, leader)
		})
	}
	return leader
}

// requireUnavailable waits until the replica states reason, and checks that it serves no data.
func (c *cluster) requireUnavailable(index int, reason string) {
	c.t.Helper()
	c.waitForStatus(index, func(status api.RepoStatus) bool { return strings.Contains(status.Reason, reason) })
	if _, err := c.fetchFile(index, api.PathNotification); httpapi.GetStatus(err) != http.StatusServiceUnavailable {
		c.t.Fatalf("notification of replica %d: error is %v, expected status 503", index, err)
	}
}

func (c *cluster) fetchFile(index int, url string) ([]byte, error) {
	body, err := c.operator.Stream(c.t.Context(), http.MethodGet, c.getAddress(index)+strings.TrimPrefix(url, testBaseURL), nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	return io.ReadAll(body)
}

func (c *cluster) newHTTPClient(asn uint32, role identity.Role) *httpapi.Client {
	client := httpapi.NewClient(c.federation.IssueCredentials(asn, role, "client"), identity.AcceptAny)
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) newPublicationClient(asn uint32, indexes ...int) *publication.Client {
	client := publication.NewClient(c.federation.IssueCredentials(asn, identity.RoleCA, "ca"), mapIndexes(indexes, c.getAddress),
		c.replicas[0].settings.Cycle.Duration())
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) newMirror(indexes ...int) *rrdp.Client {
	client := rrdp.NewClient(c.federation.IssueCredentials(0, identity.RoleCache, "cache"), mapIndexes(indexes, c.getAddress),
		c.replicas[0].settings.Cycle.Duration())
	c.t.Cleanup(client.Close)
	return client
}

// requireMirrored syncs mirror once successfully and checks that it holds the objects of publisher.
func (c *cluster) requireMirrored(mirror *rrdp.Client, publisher *testPublisher) (update *rrdp.Update) {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, testTimeout, func() (err error) { update, err = mirror.Sync(c.t.Context()); return err })
	actual := objectMap{}
	for uri, content := range mirror.GetObjects() {
		if strings.HasPrefix(uri, publisher.Certificate.RepositoryURI) {
			actual[uri] = content
		}
	}
	if !reflect.DeepEqual(actual, publisher.objects) {
		c.t.Fatalf("mirror at %+v differs from the last acknowledged publication", update.Attestation.Position)
	}
	return update
}

// testPublisher is a CA with a client and its last acknowledged objects.
type testPublisher struct {
	testCA
	client  *publication.Client
	objects objectMap
}

func (c *cluster) enrolMembers(asns ...uint32) (members []*testPublisher) {
	var certified []testCA
	for index, asn := range asns {
		certified = append(certified, c.anchor.certifyMember(asn, getTestKeys().member))
		members = append(members, &testPublisher{testCA: certified[index],
			client: c.newPublicationClient(asn, rand.Perm(len(allReplicas))...)})
	}
	anchor := &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	anchor.publishObjects(c.t, c.anchor.issuePoint(pointContent{manifestNumber: 1, crlNumber: 1, files: listCertificates(certified...)}))
	return members
}

func (p *testPublisher) publishObjects(t testing.TB, objects objectMap) (position model.Position) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() (err error) {
		position, err = p.client.Publish(t.Context(), publication.DiffObjects(p.objects, objects))
		return err
	})
	p.objects = objects
	return position
}

func (p *testPublisher) publishSuccessor(t testing.TB) model.Position {
	t.Helper()
	return p.publishObjects(t, p.issueSuccessor(p.objects))
}
