package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/router"
)

// initIslands returns a lab with the signing routers a - b, and x - y, whose islands the legacy router l separates.
// files adds lines to the topology. a originates every prefix.
func initIslands(t *testing.T, files map[string]string, initArguments ...string) *starLab {
	t.Parallel()
	skipIfShort(t)
	base := map[string]string{
		"routers.csv": "name,asn,signing\na,64500,true\nb,64501,true\nl,64502,false\nx,64503,true\ny,64504,true\n",
		"links.csv":   "router_a,router_b\na,b\nb,l\nl,x\nx,y\n",
		"as-rel.txt":  "64501|64500|-1\n64501|64502|-1\n64502|64503|-1\n64503|64504|-1\n",
	}
	for index := range starPrefixCount {
		base["pfx2as.txt"] += fmt.Sprintf("10.0.%d.0\t24\t64500\n", index)
	}
	directory := t.TempDir()
	for name, content := range base {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content+files[name]), 0o600))
	}
	return &starLab{newTestLab(t, labtest.InitLab(t, append(initArguments, "--topology", directory)...))}
}

// stubCustomer adds c, a signing customer of b without prefixes.
var stubCustomer = map[string]string{"routers.csv": "c,64505,true\n", "links.csv": "b,c\n", "as-rel.txt": "64501|64505|-1\n"}

// requireCompleteRollover fails after labTimeout, which is below every timer of a gate with the default cycle.
func (s *starLab) requireCompleteRollover(flags ...string) {
	s.t.Helper()
	result := s.waitForResult(s.startRollover(flags...))
	require.Equal(s.t, api.DrainComplete, result.DrainResult)
	require.Zero(s.t, result.BlockingRouterCount)
	s.t.Logf("the rollover took %.2f s", result.TotalSeconds)
}

func (s *starLab) reloadMemberCA(id string, edit func(*ca.Config)) {
	node := s.FindNode(id)
	editSettings(s.testLab, node, edit)
	s.runJSON(nil, "config", "reload", "ca", node.Name)
}

func TestRouterOfAnotherIslandDelaysNoRolloverWithDefaultTimers(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, applyFault := range map[string]func(*starLab){
		"killed":  func(s *starLab) { s.crashNode("router:y") },
		"paused":  func(s *starLab) { require.NoError(s.t, s.supervisor.PauseNodes(s.t.Context(), s.FindNode("router:y"))) },
		"cut off": func(s *starLab) { s.cutOffRouters("router:y") },
		"killed with its cache, and a new leader": func(s *starLab) {
			s.crashNode("router:y")
			s.crashNode("cache:64504")
			s.restartLeader()
		},
		"killed beside require_bgpsec": func(s *starLab) {
			s.editConfig("router:x", "name = 'y'\n", "name = 'y'\nrequire_bgpsec = true\n")
			s.runJSON(nil, "config", "reload", "router", "x")
			s.crashNode("router:y")
		},
		"external": func(s *starLab) {
			s.reloadMemberCA("ca:64504", func(settings *ca.Config) {
				settings.Routers = append(settings.Routers, ca.RouterConfig{Name: "external", External: true})
			})
		},
		"behind a standard cache": func(s *starLab) {
			s.useStandardRTR("y", starUnsigned)
			s.reloadMemberCA("ca:64504", func(settings *ca.Config) { settings.Routers[0].StandardRTR = true })
		},
		"restarting": func(s *starLab) {
			var group sync.WaitGroup
			ctx, cancel := context.WithCancel(s.t.Context())
			s.t.Cleanup(func() { cancel(); group.Wait() })
			group.Go(func() {
				for node := s.FindNode("router:y"); s.supervisor.KillNodes(ctx, node) == nil && clock.Sleep(ctx, time.Second); {
					if s.supervisor.StartNodes(ctx, node) == nil {
						clock.Sleep(ctx, 200*time.Millisecond)
					}
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := initIslands(t, nil)
			labtest.UpLab(t, s.Inventory)
			applyFault(s)
			s.requireCompleteRollover()
			s.requireCompleteRollover() // y lacks this standby.
			result, risks := s.runDryRun("a")
			assert.Empty(t, risks)
			assert.Less(t, result.EstimatedSeconds, labTimeout.Seconds())
		})
	}
}

func TestFirstKeyAndEndOfQuarantineDoNotWaitForAnotherIsland(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	s := initIslands(t, stubCustomer)
	labtest.UpLab(t, s.Inventory)
	s.crashNode("router:y")
	// An emergency's purge waits for y, which may have a view with the revoked key.
	waitForRevocation := func(flags ...string) api.Rollover {
		return s.waitForRollover(s.startRollover(flags...), "it has revoked", func(r api.Rollover) bool {
			return !r.RevocationAcknowledgedAt.IsZero()
		})
	}
	for _, flags := range [][]string{nil, {"--emergency"}} {
		waitForRevocation("--emergency", "--quarantine")
		lifting := waitForRevocation(flags...)
		assert.Equal(t, api.SwitchSigning, lifting.SwitchResult)
		t.Logf("lifting the quarantine with flags %q took %.2f s", flags, lifting.SigningSwitchedAt.Sub(lifting.RequestedAt).Seconds())
		s.waitForBest(starValid, "b")
	}

	var routers []ca.RouterConfig
	s.reloadMemberCA("ca:64505", func(settings *ca.Config) { routers, settings.Routers = settings.Routers, nil })
	s.waitForRouter("c", "no key", func(status api.RouterStatus) bool { return status.SigningSKI.IsZero() })
	startedAt := time.Now()
	s.reloadMemberCA("ca:64505", func(settings *ca.Config) { settings.Routers = routers })
	s.waitForRouter("c", "a key", func(status api.RouterStatus) bool { return !status.SigningSKI.IsZero() })
	t.Logf("the first key took %.2f s", time.Since(startedAt).Seconds())
}

func TestStoppedRouterOfTheIslandDelaysNoRolloverThatItsPeersRetainNoRouteOf(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	s := initIslands(t, stubCustomer)
	labtest.UpLab(t, s.Inventory)
	s.crashNode("router:c")
	s.requireCompleteRollover()
	result, risks := s.runDryRun("a")
	assert.Empty(t, risks)
	assert.Less(t, result.EstimatedSeconds, labTimeout.Seconds())
	s.requireCompleteRollover()
}

func TestFederationExemptsARouterThatHoldsAGate(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	s := initIslands(t, stubCustomer)
	labtest.UpLab(t, s.Inventory)
	s.cutOffRouters("router:c")
	waitForBlockingRouter := func(id string) {
		s.waitForRollover(id, "only c holds it",
			func(r api.Rollover) bool { return r.BlockingRouterCount == 1 && r.BlockingRouters[0].Router == "c" })
	}
	id := s.startRollover()
	waitForBlockingRouter(id)
	assert.Contains(t, s.runCommand("rollover", "exempt", "AS64505/typo", "--for", "1h").Stderr, `no enrolled router "typo"`)
	assert.Contains(t, s.runCommand("rollover", "exempt", "c").Stderr, "--for or --end")
	s.runJSON(nil, "rollover", "exempt", "c", "--for", "1h", "--reason", "ticket 1")
	result := s.waitForResult(id)
	assert.Equal(t, api.DrainUnconfirmed, result.DrainResult)
	assert.Equal(t, map[string]string{"c": api.CauseExempt}, mapCauses(result.Skipped))

	s.restartLeader()
	s.waitForResult(s.startRollover())
	var exemptions []fleet.Exemption
	s.runJSON(&exemptions, "rollover", "exempt")
	require.Len(t, exemptions, 1)
	assert.Equal(t, "ticket 1", exemptions[0].Reason)

	s.runJSON(nil, "rollover", "exempt", "c", "--end")
	s.runJSON(&exemptions, "rollover", "exempt")
	assert.Empty(t, exemptions)
	waitForBlockingRouter(s.startRollover())
}

// addObserver adds a standard customer to a router and waits for its routes.
func (s *starLab) addObserver(name string, asn uint32, receivesBGPsec bool) *standardSpeaker {
	node := s.FindNode("router:" + name)
	editSettings(s.testLab, node, func(settings *router.Config) {
		settings.Peers = append(settings.Peers, router.PeerConfig{SessionConfig: router.SessionConfig{
			Name: "observer", Address: "127.0.0.1:1", ASN: asn, Role: router.RoleCustomer, Passive: true,
		}})
	})
	s.runJSON(nil, "config", "reload", "router", name)
	observer := &standardSpeaker{
		asn: asn, address: node.ProtocolAddress, gracefulRestart: birdGracefulRestart, receivesBGPsec: receivesBGPsec,
		isLegacy: !receivesBGPsec, received: map[bgp.Prefix]bool{},
	}
	var group sync.WaitGroup
	s.t.Cleanup(group.Wait)
	group.Go(func() { observer.run(s.t.Context()) })
	testutil.WaitUntil(s.t, starTimeout, "the observer has all routes", func() bool { return observer.countReceived() == starPrefixCount })
	return observer
}

// The session between b and x merges the two islands. x has its routes over l too, so it loses none with that session.
// b2 gets its routes from b over two reflectors, and its customer c requires BGPsec.
func TestObserversSeeNoWithdrawalWhileIslandsSplitAndMergeInEveryPhase(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for _, test := range []struct {
		format          string
		hasStandardPeer bool
		rolloverCount   int
	}{{"packed", false, 20}, {"bgpsec", false, 20}, {"bgpsec", true, 3}} {
		t.Run(fmt.Sprintf("%s/standard peer=%t", test.format, test.hasStandardPeer), func(t *testing.T) {
			s := initIslands(t, map[string]string{
				"routers.csv": "0-reflector,64501,true\n1-reflector,64501,true\nb2,64501,true\nc,64505,true\n",
				"links.csv":   "b,x\nb2,c\n", "as-rel.txt": "64501|64503|-1\n64501|64505|-1\n",
			}, "--cycle", starCycle.String(), "--hold-time", "30s", "--route-reflectors", "--signature-format", test.format)
			s.editConfig("router:c", "[[peer]]", "[[peer]]\nrequire_bgpsec = true")
			labtest.UpLab(t, s.Inventory)
			observers := []*standardSpeaker{s.addObserver("y", 65001, false), s.addObserver("c", 65002, test.hasStandardPeer)}

			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			stopFaults := func() { cancel(); group.Wait() }
			t.Cleanup(stopFaults)
			for index, injectFault := range s.listIslandFaults() {
				random := rand.New(rand.NewPCG(1, uint64(index)))
				drawPause := func() time.Duration { return time.Duration(random.Int64N(int64(1+2*index) * int64(time.Second) / 2)) }
				group.Go(func() {
					for clock.Sleep(ctx, drawPause()) {
						endFault := injectFault()
						clock.Sleep(ctx, min(drawPause(), time.Second))
						endFault()
					}
				})
			}
			drainResults := map[string]int{}
			for range test.rolloverCount {
				result := s.waitForResult(s.startRollover())
				require.False(t, result.Overridden)
				require.Equal(t, api.SwitchSigning, result.SwitchResult)
				drainResults[result.DrainResult]++
			}
			stopFaults()
			t.Logf("drain results: %v", drainResults)
			for _, observer := range observers {
				assert.Zero(t, observer.withdrawalCount.Load())
				assert.Equal(t, starPrefixCount, observer.countReceived())
				assert.EqualValues(t, 1, observer.sessionCount.Load())
			}
			s.waitForBest(starValid, "b", "b2", "c", "x", "y")
		})
	}
}

// listIslandFaults returns faults that cost no route, the most frequent first.
func (s *starLab) listIslandFaults() []func() (endFault func()) {
	return []func() func(){
		func() func() {
			s.runJSON(nil, "peer", "shutdown", "x", "b")
			return func() { s.runJSON(nil, "peer", "enable", "x", "b") }
		},
		func() func() { return s.crashNode("cache:64501") },
		func() func() { return s.partitionNodes(scenario.ScopeCacheRouter, "router:x") },
		func() func() { return s.crashNode("router:0-reflector") },
		func() func() { return s.restartLeader },
	}
}
