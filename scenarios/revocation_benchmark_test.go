package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// replaceROAsUntil keeps replacing every ROA within firstOctet.0.0.0/8, as fast as the repository allows.
func (m publishingMember) replaceROAsUntil(isDone *atomic.Bool, firstOctet, payloadCount int) (setCount int) {
	client := m.newPublicationClient()
	for ; !isDone.Load(); setCount++ {
		origin := fmt.Sprint(100_000 + setCount)
		m.writeROAFile(payloadCount, func(index int) string { return formatHostPrefix(firstOctet, index) + " 32 " + origin })
		assert.NoError(m.t, m.reloadConfig())
		for isPublished := false; !isPublished && !isDone.Load(); time.Sleep(500 * time.Millisecond) {
			hashes, _, _ := client.List(m.t.Context())
			isPublished = slices.ContainsFunc(slices.Collect(maps.Keys(hashes)), func(uri string) bool {
				return strings.Contains(uri, "/as"+origin+"-")
			})
		}
	}
	return setCount
}

// BenchmarkRevocationUnderPublicationLoad measures the time from a quarantine, whose revocation is due at
// once, to the repository's acknowledgement. One member holds 950,000 ROA payloads, a second keeps replacing
// its whole quota, and the revoking member's own CA keeps replacing 200,000.
func BenchmarkRevocationUnderPublicationLoad(b *testing.B) {
	lab := labtest.Start(b, "--topology", "topology", "--cycle", "10m")
	holder := newPublishingMember(b, lab, 64500)
	flooder := newPublishingMember(b, lab, 64501)
	revoker := newPublishingMember(b, lab, 64502)
	initialCount := holder.getCacheStatus().ROACount
	for index, member := range []publishingMember{holder, flooder, revoker} {
		member.addPrefix(fmt.Sprintf("%d.0.0.0/8", 11+index))
	}
	holder.writeROAFile(950_000, func(index int) string { return formatHostPrefix(11, index) })
	for _, member := range []publishingMember{holder, flooder, revoker} {
		member.restartCA()
		require.NoError(b, member.reloadConfig()) // Only a reload deletes the earlier payloads.
	}
	holder.waitForROACount(initialCount + 950_000)

	var isDone atomic.Bool
	var load sync.WaitGroup
	var floodedSetCount, ownSetCount int
	load.Go(func() { floodedSetCount = flooder.replaceROAsUntil(&isDone, 12, publication.MaxROAPayloadCount-100) })
	load.Go(func() { ownSetCount = revoker.replaceROAsUntil(&isDone, 13, 200_000) })
	defer load.Wait()
	defer isDone.Store(true)
	var delays []time.Duration
	for b.Loop() {
		rollover := revoker.revokeRouterKey(api.RolloverRequest{Quarantine: true})
		delays = append(delays, rollover.RevocationAcknowledgedAt.Sub(rollover.StartedAt))
		// This lifts the quarantine and publishes the key that the next iteration revokes.
		require.NoError(b, lab.Post(b.Context(), revoker.node, api.PathRollovers, api.RolloverRequest{Router: "r4"}, &rollover))
		testutil.WaitUntil(b, labTimeout, "a key is published", func() bool {
			var current api.Rollover
			require.NoError(b, lab.Get(b.Context(), revoker.node, api.PathRollovers+"/"+rollover.ID, &current))
			return !current.PublicationAcknowledgedAt.IsZero()
		})
		time.Sleep(250 * time.Millisecond)
	}
	isDone.Store(true)
	load.Wait()
	var replica daemon.Health
	require.NoError(b, lab.Get(b.Context(), lab.FindNode("replica:0"), daemon.HealthPath, &replica))
	slices.Sort(delays)
	b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), "max-ms")
	b.ReportMetric(float64(floodedSetCount), "other-sets")
	b.ReportMetric(float64(ownSetCount), "own-sets")
	b.ReportMetric(float64(replica.RSSBytes>>20), "replica-MiB")
}
