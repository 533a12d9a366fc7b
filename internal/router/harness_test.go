package router

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

// The router under test has the customers "upstream", "signed" and "legacy" unless a test changes them.
const (
	originASN = 64500 + iota
	upstreamASN
	routerASN
	signedASN
	legacyASN
)

// waitForValue polls until getValue returns expected.
func waitForValue[T comparable](t testing.TB, name string, expected T, getValue func() T) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(2 * time.Millisecond) {
		if actual := getValue(); actual == expected {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
		}
	}
}

type signingKey struct {
	ski        model.SKI
	point      [65]byte
	privateKey *p256.PrivateKey
	der        []byte
}

type testKey struct {
	*signingKey
	asn       uint32
	expiresAt time.Time
}

func newTestKey(t testing.TB, asn uint32) *testKey {
	generated, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	der, err := x509.MarshalPKCS8PrivateKey(generated)
	require.NoError(t, err)
	key, err := signer.ParseKey(der)
	require.NoError(t, err)
	return &testKey{signingKey: &signingKey{key.SKI, key.Point, key.PrivateKey, der}, asn: asn}
}

func (k *testKey) getID() model.KeyID { return model.KeyID{ASN: k.asn, SKI: k.ski} }

// harness runs one router on real sockets behind a cache that the test controls.
type harness struct {
	// editCapabilities, unless it is nil, changes the capabilities of the peers that connect next.
	editCapabilities func(*bgp.Capabilities)

	t            testing.TB
	config       Config
	configPath   string
	federation   *identitytest.Federation
	cache        *rtrtest.Cache
	replica      *identity.Credentials
	operator, ca *httpapi.Client
	serial       uint64
	roas         []roa.Payload
	aspas        []aspa.Record
	retiredKeys  []rtr.RetiredKey
	// repositoryClockOffset is the repository's time minus the router's. It is set before the router starts.
	repositoryClockOffset       time.Duration
	lostKeys                    []*testKey
	originKey, upstreamKey, key *testKey
	stop                        func()
	// peerFeatures are offered by the peers that connect from now on.
	peerFeatures bgp.Features

	mutex  sync.Mutex
	report api.RouterReport
}

func newHarness(t *testing.T, cycle time.Duration) *harness {
	t.Parallel()
	return newAdditionalHarness(t, cycle)
}

// newAdditionalHarness is newHarness for a test that has already called t.Parallel.
func newAdditionalHarness(t testing.TB, cycle time.Duration) *harness {
	federation := identitytest.NewFederation(t)
	directory := t.TempDir()
	h := &harness{
		t: t, federation: federation, configPath: filepath.Join(directory, "router.toml"),
		replica:   federation.IssueCredentials(0, identity.RoleRepo, "0"),
		operator:  httpapi.NewClient(federation.IssueCredentials(routerASN, identity.RoleOperator, "operator"), identity.AcceptAny),
		ca:        httpapi.NewClient(federation.IssueCredentials(routerASN, identity.RoleCA, "ca"), identity.AcceptAny),
		originKey: newTestKey(t, originASN), upstreamKey: newTestKey(t, upstreamASN), key: newTestKey(t, routerASN),
	}
	var err error
	h.cache, err = rtrtest.StartCache(rtr.ServerOptions{
		Cycle: cycle, Credentials: federation.IssueCredentials(routerASN, identity.RoleCache, "cache"),
		GetRepositoryTime: h.getRepositoryTime,
		OnReport: func(report api.RouterReport) {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.report = report
		},
	})
	require.NoError(t, err)
	t.Cleanup(h.cache.Close)
	host := fmt.Sprintf("127.%d.%d.%d", 1+mathrand.IntN(254), mathrand.IntN(256), 1+mathrand.IntN(254))
	h.config = Config{
		Common: daemon.Common{
			DataDirectory: config.Path(filepath.Join(directory, "data")), Cycle: config.Duration(cycle), LogLevel: "error",
			APIListen: host + ":11443", TLS: federation.IssueFiles(routerASN, identity.RoleRouter, "router"),
		},
		ASN: routerASN, RouterID: netip.MustParseAddr("192.0.2.1"), Listen: host + ":11790", BGPsec: true,
		Caches: []view.CacheConfig{{Address: h.cache.Address}}, ViewWait: config.Duration(time.Hour),
		HoldTime: new(config.Duration(90 * time.Second)), RestartTime: config.Duration(2 * time.Minute), AllowLongTimers: true,
	}
	for _, peer := range []SessionConfig{{Name: "upstream", ASN: upstreamASN}, {Name: "signed", ASN: signedASN},
		{Name: "legacy", ASN: legacyASN}} {
		peer.Address = "127.0.0.1:1"
		peer.Role = RoleCustomer
		peer.Passive = true
		h.config.Peers = append(h.config.Peers, PeerConfig{SessionConfig: peer})
	}
	return h
}

func (h *harness) startRouter() {
	require.NoError(h.t, config.Write(h.configPath, h.config))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, h.configPath) }()
	h.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(h.t, <-result)
	})
	h.t.Cleanup(h.stop)
	waitForValue(h.t, "API error", nil, func() error { return h.operator.Get(ctx, h.config.APIListen+api.PathView, nil) })
}

// startFabric starts a signing router with the three usual keys in its view, and connects its peers.
func (h *harness) startFabric() (upstream, signed, legacy *testPeer) {
	h.startRouter()
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	h.deliverKey(h.key)
	return h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true), h.connectPeer(legacyASN, false)
}

// publishKeys serves a view read just now, and waits until the router reports that it has applied it.
func (h *harness) publishKeys(keys ...*testKey) {
	h.t.Helper()
	h.publishKeysReadAt(clock.Now(), keys...)
}

// publishKeysReadAt is publishKeys for a view that was read at readAt, a value of clock.Now.
func (h *harness) publishKeysReadAt(readAt time.Duration, keys ...*testKey) {
	h.t.Helper()
	h.serial++
	attestation, err := rtrtest.SignPosition(h.replica, model.Position{Epoch: 1, Serial: h.serial})
	require.NoError(h.t, err)
	data := rtr.Data{Attestation: attestation, ReadAt: readAt, ROAs: roa.NewTable(slices.Values(h.roas))}
	data.RetiredKeys, data.ASPAs = h.retiredKeys, aspa.NewTable(h.aspas)
	for _, key := range keys {
		data.Keys = append(data.Keys, rtr.Key{KeyID: key.getID(), PublicKey: key.point, ExpiresAt: key.expiresAt})
	}
	h.addRevocations(&data)
	h.cache.Publish(data)
	waitForValue(h.t, "reported serial", h.serial, func() uint64 {
		serial := h.getReport().Position.Serial
		// The router adds the delay of its query to a view's age, so it can take a first view for one from before
		// its start. A real cache answers its refresh request with a new read.
		if serial != h.serial && h.getStatus().View.Serial == 0 {
			data.ReadAt = clock.Now()
			h.cache.Publish(data)
		}
		return serial
	})
}

func (h *harness) getReport() api.RouterReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.report
}

func (h *harness) postRequest(client *httpapi.Client, path string, input any) error {
	return client.Post(h.t.Context(), h.config.APIListen+path, input, nil)
}

func (h *harness) createActivation(key *testKey) api.KeyActivation {
	activation := api.KeyActivation{PrivateKey: key.der, Lease: api.Lease{ASN: h.config.ASN, LeaseID: api.LeaseID{Epoch: 1, Counter: 1}}}
	require.NoError(h.t, activation.Lease.Sign(h.replica))
	return activation
}

func (h *harness) deliverKey(key *testKey) {
	require.NoError(h.t, h.postRequest(h.ca, api.PathSigningKey, h.createActivation(key)))
}

func (h *harness) reloadConfig() error {
	require.NoError(h.t, config.Write(h.configPath, h.config))
	return h.postRequest(h.operator, api.PathReload, nil)
}

func getJSON[T any](h *harness, path string) (result T) {
	h.t.Helper()
	require.NoError(h.t, h.operator.Get(h.t.Context(), h.config.APIListen+path, &result))
	return result
}

func (h *harness) getStatus() api.RouterStatus {
	return getJSON[api.RouterStatus](h, api.PathRouterStatus)
}

func (h *harness) waitForReceived(expected api.ReceivedCounts) {
	h.t.Helper()
	waitForValue(h.t, "received routes", expected, func() api.ReceivedCounts { return h.getStatus().Routes.Received })
}

// startSigningRouter starts the router, publishes keys together with those of the harness, and delivers h.key.
func (h *harness) startSigningRouter(keys []*testKey) {
	h.startRouter()
	h.publishKeys(append(keys, h.originKey, h.upstreamKey, h.key)...)
	h.deliverKey(h.key)
}
