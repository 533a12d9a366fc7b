package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

// chainRouters have no caches in a chainLab. Each is the customer of the one before it, and the first that of a.
var chainRouters = []string{"b", "c", "d"}

// chainLab has the default cycle. a originates every prefix, and x, another customer of a, only has a key to revoke.
type chainLab struct {
	*starLab
	prefixCount int
}

func startChain(t testing.TB, prefixCount int, formatFlag string) *chainLab {
	var prefixes strings.Builder
	for index := range prefixCount {
		fmt.Fprintf(&prefixes, "%d.%d.%d.0\t24\t64500\n", 11+index>>16, index>>8&255, index&255)
	}
	directory := t.TempDir()
	for name, content := range map[string]string{
		"as-rel.txt":  "64500|64501|-1\n64501|64502|-1\n64502|64503|-1\n64500|64504|-1\n",
		"routers.csv": "name,asn,signing\na,64500,true\nb,64501,true\nc,64502,true\nd,64503,true\nx,64504,true\n",
		"links.csv":   "router_a,router_b\na,b\nb,c\nc,d\na,x\n",
		"pfx2as.txt":  prefixes.String(),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return &chainLab{&starLab{newTestLab(t, labtest.Start(t, formatFlag, "--topology", directory, "--cycle", "10m"))}, prefixCount}
}

// revokeDuringStorm revokes x's key while a re-signs its table, and returns how long after its neighbour each
// router of the chain applied the revocation. Every router must keep all routes valid.
func (l *chainLab) revokeDuringStorm(beforeRevocation func()) (delays []time.Duration) {
	l.rollKey("x") // It has a key again.
	revoked := testutil.Must(l.fetchStatus("x")).SigningSKI
	var storm api.Rollover
	l.runJSON(&storm, "rollover", "start", "a")
	resignCount := testutil.Must(l.fetchStatus("b")).Counters.ResignsReceived
	for deadline := time.Now().Add(labTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		status := testutil.Must(l.fetchStatus("b"))
		if status.Counters.ResignsReceived > resignCount || status.LastResignAt.After(storm.StartedAt) {
			break
		}
	}
	names := append([]string{"a"}, chainRouters...)
	appliedAt := make([]time.Time, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			for deadline := time.Now().Add(labTimeout); appliedAt[index].IsZero(); time.Sleep(2 * time.Millisecond) {
				var usage api.KeyUsage
				status, err := l.fetchStatus(name)
				if !assert.NoError(l.t, err) || !assert.True(l.t, time.Now().Before(deadline), "%s holds the revoked key", name) ||
					!assert.Equal(l.t, l.prefixCount, status.Routes.Best.Valid+status.Routes.Best.Local, name) {
					return
				}
				if l.Get(l.t.Context(), l.FindNode("router:"+name), api.PathKeyUsage+"?ski="+revoked.String(), &usage) == nil && len(usage.ASNs) == 0 {
					appliedAt[index] = time.Now()
				}
			}
		})
	}
	beforeRevocation()
	l.runJSON(nil, "rollover", "start", "x", "--emergency", "--quarantine")
	group.Wait()
	assert.Equal(l.t, api.DrainComplete, l.waitForResult(storm.ID).DrainResult)
	for index := range chainRouters {
		delays = append(delays, appliedAt[index+1].Sub(appliedAt[index]))
	}
	return delays
}

func TestChainWithoutCachesFollowsARevocationDuringAStorm(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, formatFlag string) {
		t.Parallel()
		skipIfShort(t)
		chain := startChain(t, 10_000, formatFlag)
		chain.blockCaches(chainRouters...)
		chain.revokeDuringStorm(func() {})
		labtest.RunJSON(t, nil, "lab", "audit", chain.Directory)
	})
}

// The rollovers use up the bursts of pings and announcements, and each healed outage ends with a slow answer.
// The delays are virtual time, so they consist of timers only.
func TestSilentLossOfCachesDelaysNoRevocationAfterSustainedChanges(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	} else if !labtest.IsOnVirtualTime() {
		t.Skip("BenchmarkRelayedRevocation measures real processes")
	}
	chain := startChain(t, 20, "--signature-format=packed")
	for outage := range 2 {
		for range 6 {
			chain.rollKey("x")
		}
		var heal func()
		delays := chain.revokeDuringStorm(func() { heal = chain.blockCaches(chainRouters...) })
		assert.Less(t, slices.Max(delays), time.Second, "outage %d: %v", outage, delays)
		heal()
		for _, name := range chainRouters {
			chain.waitForRelayPeers(name)
		}
	}
}

// BenchmarkRelayedRevocation measures how long after its neighbour a router without caches applies a revocation, during a full-table storm.
// It is already relayed, or its connections have just gone silent and it has yet to detect that.
func BenchmarkRelayedRevocation(b *testing.B) {
	for _, format := range []string{"packed", "bgpsec"} {
		b.Run(format, func(b *testing.B) {
			chain := startChain(b, 950_000, "--signature-format="+format)
			var relayed, undetected []time.Duration
			for b.Loop() {
				var heal func()
				undetected = append(undetected, chain.revokeDuringStorm(func() { heal = chain.blockCaches(chainRouters...) })...)
				relayed = append(relayed, chain.revokeDuringStorm(func() {})...)
				heal()
				for _, name := range chainRouters {
					chain.waitForRelayPeers(name)
				}
			}
			for name, delays := range map[string][]time.Duration{"relayed": relayed, "undetected": undetected} {
				slices.Sort(delays)
				b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), name+"-median-ms")
				b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), name+"-max-ms")
			}
		})
	}
}
