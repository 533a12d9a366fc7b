package router

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

const (
	orderCycle       = 10 * time.Minute
	orderSignerCount = 3600
	orderRouterCount = 6
	orderCacheCount  = 3
	// A phase has orderStepCount steps of one second, which the caches deliver at different times.
	orderStepCount = 12
	keysPerStep    = orderSignerCount / orderStepCount
)

// orderFixture is a full mesh of routers behind three scripted caches. The first router receives one route under each signer's key.
type orderFixture struct {
	*harness
	caches           []*rtrtest.Cache
	upstream         *testPeer
	oldKeys, newKeys []*testKey
	data             rtr.Data
	// reports holds the latest one of each network. harness.mutex guards it.
	reports map[uint32]api.RouterReport
}

func newOrderFixture(b *testing.B) *orderFixture {
	f := &orderFixture{harness: newAdditionalHarness(b, orderCycle), reports: map[uint32]api.RouterReport{}}
	f.data.Revocations, f.config.Caches = &revocation.Log{}, nil
	for index := range orderCacheCount {
		cache := testutil.Must(rtrtest.StartCache(rtr.ServerOptions{
			Cycle: orderCycle, Credentials: f.federation.IssueCredentials(0, identity.RoleCache, fmt.Sprint("cache", index)),
			OnReport: func(report api.RouterReport) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				f.reports[report.ASN] = report
			},
		}))
		b.Cleanup(cache.Close)
		f.caches, f.config.Caches = append(f.caches, cache), append(f.config.Caches, view.CacheConfig{Address: cache.Address})
	}
	for index := range uint32(orderSignerCount) {
		f.oldKeys, f.newKeys = append(f.oldKeys, newTestKey(b, 100_000+index/2)), append(f.newKeys, newTestKey(b, 100_000+index/2))
		f.addKeys(f.oldKeys[index], newTestKey(b, 100_000+index/2))
	}
	routers := f.createMesh(b)
	for _, router := range routers {
		router.startRouter()
		f.addKeys(router.key)
	}
	f.addKeys(f.upstreamKey)
	f.runStep(f.advancePosition())
	f.runStep(f.advancePosition())
	for _, router := range routers {
		router.deliverKey(router.key)
	}
	f.upstream = routers[0].connectPeer(upstreamASN, true)
	f.upstream.send(f.encodeRoutes(0, f.oldKeys))
	for _, router := range routers {
		waitForValue(b, "valid best routes", orderSignerCount, func() int { return router.getStatus().Routes.Best.Valid })
	}
	return f
}

func (f *orderFixture) createMesh(b *testing.B) (routers []*harness) {
	for index := range orderRouterCount {
		router, asn := newAdditionalHarness(b, orderCycle), uint32(routerASN+10*index)
		router.replica, router.key = f.replica, newTestKey(b, asn)
		router.operator = httpapi.NewClient(f.federation.IssueCredentials(asn, identity.RoleOperator, "operator"), identity.AcceptAny)
		router.ca = httpapi.NewClient(f.federation.IssueCredentials(asn, identity.RoleCA, "ca"), identity.AcceptAny)
		router.config.TLS = f.federation.IssueFiles(asn, identity.RoleRouter, "router")
		router.config.ASN, router.config.RouterID = asn, netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + index)})
		router.config.Caches, router.config.Peers = f.config.Caches, router.config.Peers[:1]
		router.config.ViewWait = config.Duration(time.Minute)
		for _, provider := range routers {
			router.config.Peers = append(router.config.Peers,
				PeerConfig{SessionConfig: SessionConfig{ASN: provider.config.ASN, Address: provider.config.Listen, Role: RoleProvider}})
			provider.config.Peers = append(provider.config.Peers,
				PeerConfig{SessionConfig: SessionConfig{ASN: asn, Address: router.config.Listen, Role: RoleCustomer, Passive: true}})
		}
		routers = append(routers, router)
	}
	return routers
}

func (f *orderFixture) encodeRoutes(start int, keys []*testKey) (messages []byte) {
	for index, key := range keys {
		messages = append(messages, f.upstream.encodePaths(start+index, signPaths(start+index, start+index+1, key, f.upstreamKey))...)
	}
	return messages
}

func (f *orderFixture) addKeys(keys ...*testKey) {
	for _, key := range keys {
		f.data.Keys = append(f.data.Keys, rtr.Key{KeyID: key.getID(), PublicKey: key.point, ExpiresAt: time.Unix(1<<32, 0)})
	}
}

func (f *orderFixture) revokeKeys(keys []*testKey) {
	var records []*revocation.Record
	for _, key := range keys {
		records = append(records, &revocation.Record{KeyID: key.getID(), PublicKey: key.point, Cause: revocation.CauseEmergency,
			RevokedAt: revocation.TruncateTime(time.Now()), ExpiresAt: revocation.TruncateTime(time.Now().Add(time.Hour))})
	}
	f.data.Revocations, _ = f.data.Revocations.AppendRecords(records)
}

// advancePosition returns the function that makes a cache serve the current keys, at a position of its own.
func (f *orderFixture) advancePosition() func(*rtrtest.Cache) {
	f.data.Keys = slices.SortedFunc(slices.Values(f.data.Keys), rtr.CompareKeyContent)
	f.data.Keys = rtr.RemoveRevokedKeys(f.data.Keys, f.data.Revocations.Set)
	return func(cache *rtrtest.Cache) {
		f.serial++
		f.data.Attestation = testutil.Must(rtrtest.SignPosition(f.replica, model.Position{Epoch: 1, Serial: f.serial}))
		f.data.ReadAt = clock.Now()
		cache.Publish(f.data)
	}
}

func (f *orderFixture) runStep(updateCache func(*rtrtest.Cache)) {
	for _, cache := range f.caches {
		updateCache(cache)
		time.Sleep(time.Second / orderCacheCount)
	}
}

func (f *orderFixture) countRouters(isCounted func(api.RouterReport) bool) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, report := range f.reports {
		if isCounted(report) {
			count++
		}
	}
	return count
}

// measurePhase reports the CPU time and the allocations for each router, and how long the routers take after the last step.
func (f *orderFixture) measurePhase(b *testing.B, name string, runStep func(start, end int), isFinished func(api.RouterReport) bool) {
	readUsage := func() (time.Duration, uint64) {
		var usage syscall.Rusage
		var memory runtime.MemStats
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		runtime.ReadMemStats(&memory)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc
	}
	startCPUTime, startBytes := readUsage()
	for step := range orderStepCount {
		runStep(step*keysPerStep, (step+1)*keysPerStep)
	}
	lastStepAt := time.Now()
	waitForValue(b, "finished routers", orderRouterCount, func() int { return f.countRouters(isFinished) })
	cpuTime, byteCount := readUsage()
	b.ReportMetric(time.Since(lastStepAt).Seconds(), name+"-lag-s")
	b.ReportMetric(float64((cpuTime-startCPUTime).Milliseconds())/orderRouterCount, name+"-cpu-ms")
	b.ReportMetric(float64(byteCount-startBytes)/1e6/orderRouterCount, name+"-MB")
}

// BenchmarkFederationEmergency measures what a router spends on the views and probes of the continental preset's 3,600 signers.
// It runs in real time, once. The figures include the caches' share.
func BenchmarkFederationEmergency(b *testing.B) {
	f := newOrderFixture(b)
	hasLatestView := func(report api.RouterReport) bool { return report.Position.Serial == f.serial }
	f.measurePhase(b, "publish", func(start, end int) {
		f.addKeys(f.newKeys[start:end]...)
		f.runStep(f.advancePosition())
	}, hasLatestView)

	var probes []api.Probe
	setProbes := func(cache *rtrtest.Cache) { cache.SetProbes(probes) }
	hasPassed := func(round uint64) func(api.RouterReport) bool {
		return func(report api.RouterReport) bool {
			zeroCount := 0
			for _, answer := range report.Answers { // Those of an ended probe round stay until the next report.
				if answer.RouteCount == 0 && answer.ProbeRound/orderSignerCount == round {
					zeroCount++
				}
			}
			return zeroCount == orderSignerCount
		}
	}
	for index, key := range f.oldKeys {
		probes = append(probes, api.Probe{Key: key.getID(), ProbeRound: uint64(orderSignerCount + index), KeepsSignatures: true})
	}
	f.measurePhase(b, "resign", func(start, end int) {
		f.upstream.send(f.encodeRoutes(start, f.newKeys[start:end]))
		f.runStep(setProbes)
	}, hasPassed(1))
	f.measurePhase(b, "verify", func(start, end int) {
		for index := start; index < end; index++ {
			probes[index].PreviousProbeRound, probes[index].ProbeRound = probes[index].ProbeRound, probes[index].ProbeRound+orderSignerCount
		}
		f.runStep(setProbes)
	}, hasPassed(2))
	f.measurePhase(b, "revoke", func(start, end int) {
		probes = probes[end-start:]
		f.revokeKeys(f.oldKeys[start:end])
		publish := f.advancePosition()
		f.runStep(func(cache *rtrtest.Cache) { setProbes(cache); publish(cache) })
	}, hasLatestView)
}
