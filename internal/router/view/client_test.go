package view

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func startCache(t *testing.T, options rtr.ServerOptions) *rtrtest.Cache {
	cache, err := rtrtest.StartCache(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cache.Close)
	return cache
}

func startClient(t *testing.T, credentials *identity.Credentials, caches ...*rtrtest.Cache) *Client {
	options := Options{Cycle: time.Second, Credentials: credentials}
	for _, cache := range caches {
		config := CacheConfig{Address: cache.Address}
		if credentials == nil {
			config.Transport = TransportTCP
		}
		options.Caches = append(options.Caches, config)
	}
	client := NewClient(options)
	done := make(chan struct{})
	go func() {
		defer close(done)
		client.Run(t.Context())
	}()
	t.Cleanup(func() { <-done })
	return client
}

// clientFixture is a Client with a member cache and a backup cache.
type clientFixture struct {
	*Client
	t            *testing.T
	federation   *identitytest.Federation
	caches       [2]*rtrtest.Cache
	refreshCount atomic.Int64
	sequences    [2]atomic.Uint64
}

func newClientFixture(t *testing.T) *clientFixture {
	f := &clientFixture{t: t, federation: identitytest.NewFederation(t)}
	for index, asn := range []uint32{64500, identity.FederationASN} {
		f.caches[index] = startCache(t, rtr.ServerOptions{
			Credentials:      f.federation.IssueCredentials(asn, identity.RoleCache, "cache"),
			OnRefreshRequest: func() { f.refreshCount.Add(1) },
			OnReport:         func(report api.RouterReport) { f.sequences[index].Store(report.Sequence) },
		})
	}
	f.Client = startClient(t, f.federation.IssueCredentials(64500, identity.RoleRouter, "r1"), f.caches[:]...)
	return f
}

func (f *clientFixture) createData(signerRole identity.Role, serial uint64, numbers ...byte) rtr.Data {
	signer := f.federation.IssueCredentials(identity.FederationASN, signerRole, "signer")
	attestation, err := rtrtest.SignPosition(signer, model.Position{Epoch: 1, Serial: serial})
	if err != nil {
		f.t.Fatal(err)
	}
	return rtr.Data{Keys: createKeys(numbers...), Attestation: attestation, ReadAt: clock.Now()}
}

func TestHealthySessionDoesNotRenewAge(t *testing.T) {
	f := newClientFixture(t)
	data := f.createData(identity.RoleRepo, 1, 1)
	f.caches[0].Publish(data)
	waitUntil(t, "the view is two cycles old on a connected session", func() bool {
		view := f.Current()
		if view != nil && view.ReadAt > data.ReadAt {
			t.Fatalf("ReadAt is %s, after the cache's read at %s", view.ReadAt, data.ReadAt)
		}
		return view != nil && clock.Now()-view.ReadAt >= 2*f.options.Cycle && f.CacheStatuses()[0].Connected
	})
	f.caches[1].Publish(f.createData(identity.RoleRepo, 1, 1))
	waitUntil(t, "the fresher cache is selected", func() bool { return f.CacheStatuses()[1].Selected && f.Current().ReadAt > data.ReadAt })
}

func TestForgedPositionIsRefused(t *testing.T) {
	f := newClientFixture(t)
	altered := f.createData(identity.RoleRepo, 1, 9)
	altered.Attestation.Position.Serial = 1000
	f.caches[0].Publish(altered)
	f.caches[1].Publish(f.createData(identity.RoleCache, 1000, 9))
	for index := range f.caches {
		waitUntil(t, "the attestation is refused", func() bool {
			return strings.Contains(f.CacheStatuses()[index].LastError, "attestation")
		})
	}
	if view := f.Current(); view != nil {
		t.Fatalf("view is %+v, expected none", view)
	}
	f.caches[0].Publish(f.createData(identity.RoleRepo, 2, 1))
	waitUntil(t, "the attested position is used", func() bool { return hasKeys(f.Current(), 1) })
}

func TestRouterKeepsKeysWhileCacheHasNoData(t *testing.T) {
	f := newClientFixture(t)
	f.caches[0].Publish(f.createData(identity.RoleRepo, 1, 1))
	waitUntil(t, "key 1 is in the view", func() bool { return hasKeys(f.Current(), 1) })
	f.caches[0].Close()
	waitUntil(t, "only the cache without data is connected", func() bool {
		statuses := f.CacheStatuses()
		return !statuses[0].Connected && statuses[1].Connected
	})
	if !hasKeys(f.Current(), 1) {
		t.Errorf("keys are %v, expected key 1", f.Current().Keys.ListItems())
	}
}

func TestFailoverOntoIdenticalDataChangesNothing(t *testing.T) {
	primary, secondary := startCache(t, rtr.ServerOptions{}), startCache(t, rtr.ServerOptions{})
	payloads := []roa.Payload{{Prefix: netip.MustParsePrefix("192.0.2.0/24"), MaxLength: 24, ASN: 64500}}
	primary.SetData(createKeys(1, 2), payloads)
	secondary.SetData(createKeys(1, 2), payloads)
	client := startClient(t, nil, primary, secondary)
	waitUntil(t, "the primary cache is selected", func() bool { return client.CacheStatuses()[0].Selected })
	before := client.Current()
	primary.Close()
	waitUntil(t, "the secondary cache is selected", func() bool { return client.CacheStatuses()[1].Selected })
	if after := client.Current(); after.KeysVersion != before.KeysVersion || after.ROAs != before.ROAs {
		t.Errorf("view changed from %+v to %+v", before, after)
	}
}

func TestProbesAreUnionOverConfiguredAndConnectedCaches(t *testing.T) {
	f := newClientFixture(t)
	probes := []api.Probe{{ProbeRound: 1}, {ProbeRound: 2}, {ProbeRound: 3}}
	f.caches[0].SetProbes(probes[:2])
	f.caches[1].SetProbes(probes[1:])
	waitUntil(t, "all probes are listed", func() bool { return slices.Equal(f.Probes(), probes) })
	f.SetCaches([]CacheConfig{{Address: f.caches[1].Address}})
	if actual := f.Probes(); !slices.Equal(actual, probes[1:]) {
		t.Errorf("probes are %v, expected %v", actual, probes[1:])
	}
	f.caches[1].Close()
	waitUntil(t, "no probe is listed", func() bool { return len(f.Probes()) == 0 })
}

func TestLatestReportAndDeferredRefreshReachEveryCache(t *testing.T) {
	f := newClientFixture(t)
	for sequence := range uint64(1001) {
		f.Report(api.RouterReport{Sequence: sequence})
	}
	waitUntil(t, "both caches have the last report", func() bool { return f.sequences[0].Load() == 1000 && f.sequences[1].Load() == 1000 })
	for requestCount := int64(1); requestCount <= 8; requestCount++ {
		f.RequestRefresh()
		waitUntil(t, "both caches have the request", func() bool { return f.refreshCount.Load() >= 2*requestCount })
	}
}
