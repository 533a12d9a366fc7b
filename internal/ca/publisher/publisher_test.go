package publisher

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const testCycle = 3 * time.Second

func startTask(t *testing.T, task func() error) {
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, task()) })
	t.Cleanup(group.Wait)
}

// createConnected returns a Publisher of the trust anchor's point in a running repository.
func createConnected(t *testing.T) *Publisher {
	return createWithProxy(t, func(replica *repo.Config, _ *identity.Credentials) string { return replica.APIListen })
}

// createWithProxy is createConnected for a client that connects to the address which startProxy returns.
func createWithProxy(t *testing.T, startProxy func(replica *repo.Config, ca *identity.Credentials) string) *Publisher {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	issuer := createIssuer()
	address := fmt.Sprintf("127.%d.%d.%d:7300", 150+rand.N(50), rand.N(256), 1+rand.N(254))
	settings := &repo.Config{Replicas: []repo.ReplicaConfig{{Name: "repo", Address: address}}, Common: daemon.Common{
		DataDirectory: config.Path(t.TempDir()), Cycle: config.Duration(testCycle), LogLevel: "error",
		APIListen: address, TLS: federation.IssueFiles(0, identity.RoleRepo, "repo"),
	}}
	configPath := filepath.Join(t.TempDir(), "repo.toml")
	require.NoError(t, config.Write(configPath, settings))
	require.NoError(t,
		repo.Init(repo.InitOptions{ReplicaNames: []string{"repo"}, TrustAnchor: issuer.Certificate.Raw}, settings.DataDirectory.String()))
	startTask(t, func() error { return repo.Run(t.Context(), configPath) })
	credentials := federation.IssueCredentials(0, identity.RoleCA, "ca")
	client := publication.NewClient(credentials, []string{startProxy(settings, credentials)}, testCycle)
	t.Cleanup(client.Close)
	testutil.WaitForSuccess(t, time.Minute, func() error { _, _, err := client.List(t.Context()); return err })
	return New(Options{
		Client: client, Issuer: issuer, Cycle: testCycle, ManifestLifetime: 7 * day, ReadBackInterval: time.Hour,
		Alarms: daemon.NewAlarms(slog.New(slog.DiscardHandler)), SaveState: func(State) error { return nil },
	})
}

func TestObjectsOfACAWithASkewedClockValidate(t *testing.T) {
	p := createConnected(t)
	var previous rpki.Validity
	for _, skew := range []time.Duration{0, 5 * time.Minute, 0, -5 * time.Minute} {
		now := time.Now().Add(skew)
		testutil.Must(p.readBack(t.Context()))
		desired, _ := createDesired(p.GetIssuer(), now)
		signer := &roaSigner{Publisher: p}
		require.NoError(t,
			signer.signObjects(t.Context(), p.GetIssuer(), groupPayloads(createPayloads(1)), p.point.Load().objects.selectROAs()))
		objects, _, err := p.buildObjects(desired, signer.signed, now)
		require.NoError(t, err)
		// The repository checks that the numbers increase and that no revocation is dropped.
		changes := publication.DiffObjects(p.point.Load().objects.listContents(p.getPointURI()), objects.listContents(p.getPointURI()))
		testutil.Must(p.options.Client.Publish(t.Context(), changes))
		result := p.validatePoint(t)
		require.Len(t, result.RouterKeys, 1)
		require.Len(t, result.ROAs, 1)
		validity := testutil.Must(rpki.CheckPublicationPoint(objects.listContents(""))).Manifest.Validity
		require.True(t, validity.NotBefore.After(previous.NotBefore), "thisUpdate with a skew of %s", skew)
		previous = validity
	}
}

// The rollover simulation assumes this read-back.
func TestPublisherReadsBackPeriodically(t *testing.T) {
	p := createConnected(t)
	testutil.Must(p.readBack(t.Context()))
	p.isReadBackNeeded.Store(false)
	p.point.Load().readAt = time.Now().Add(-p.options.ReadBackInterval - time.Second)
	_, err := p.synchronizePoint(t.Context(), func(context.Context, ReadBack) error { return assert.AnError })
	require.ErrorIs(t, err, assert.AnError)
}

func TestROASetsReplaceEachOtherInOneDeltaWhileCertificatesChange(t *testing.T) {
	p := createConnected(t)
	replaceCertificate := func() {
		var isAcknowledged atomic.Bool
		desired, _ := createDesired(p.GetIssuer(), time.Now())
		desired.Acknowledge = func(context.Context, model.Position) { isAcknowledged.Store(true) }
		p.SetDesired(desired)
		require.Eventually(t, isAcknowledged.Load, time.Minute, time.Millisecond)
	}
	p.SetDesired(&Desired{Acknowledge: func(context.Context, model.Position) {}})
	startTask(t, func() error {
		return p.Run(t.Context(), func(context.Context) bool { return false }, func(context.Context, ReadBack) error { return nil })
	})
	previousCount := 0
	for _, expectedCount := range []int{100, 70_000, 0} {
		p.SetROAs(createPayloads(expectedCount))
		testutil.WaitUntil(t, time.Minute, "the ROAs are published", func() bool {
			replaceCertificate()
			count := len(p.validatePoint(t).ROAs)
			require.Contains(t, []int{previousCount, expectedCount}, count)
			return count == expectedCount
		})
		previousCount = expectedCount
	}
}

// validatePoint validates what the repository holds, and fails the test if that has a problem.
func (p *Publisher) validatePoint(t *testing.T) *rpki.Result {
	objects, _, err := p.options.Client.ReadBack(t.Context())
	require.NoError(t, err)
	anchor := p.GetIssuer().Certificate
	validator := testutil.Must(rpki.NewValidator(rpki.NewTAL(anchor, p.GetIssuer().CertificateURI), anchor.Raw))
	validator.ReplaceObjects(objects)
	result := validator.Validate(time.Now())
	require.Empty(t, result.Problems)
	return result
}
