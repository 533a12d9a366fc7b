package repo

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// BenchmarkFederationLoad has 420 members publish at once, each with 2 kB of other objects,
// while 500 mirrors long-poll. One operation is a publication by every member.
func BenchmarkFederationLoad(b *testing.B) {
	const memberCount, mirrorCount = 420, 500
	c := newCluster(b, daemon.DefaultCycle)
	c.initRepository(allReplicas...)
	c.startReplicas(allReplicas...)
	asns := make([]uint32, memberCount)
	for index := range asns {
		asns[index] = firstASN + uint32(index)
	}
	members := c.enrolMembers(asns...)
	files := objectMap{"prefixes.roa": make([]byte, 2000)}
	_, _ = rand.Read(files["prefixes.roa"])

	ctx, stopMirrors := context.WithCancel(b.Context())
	var mirrors sync.WaitGroup
	defer mirrors.Wait()
	defer stopMirrors()
	mirroredSerials := make([]atomic.Uint64, mirrorCount)
	for index := range mirroredSerials {
		mirror := c.newMirror(mathrand.Perm(len(allReplicas))...)
		mirrors.Go(func() {
			for ctx.Err() == nil {
				if update, err := mirror.Sync(ctx); err == nil {
					mirroredSerials[index].Store(update.Attestation.Position.Serial)
					_ = mirror.WaitForChange(ctx, update.Attestation.Position)
				}
			}
		})
	}
	var publishingTime time.Duration
	for number := int64(1); b.Loop(); number++ {
		var publishers sync.WaitGroup
		startedAt := time.Now()
		serials := make([]uint64, memberCount)
		for index, member := range members {
			publishers.Go(func() {
				serials[index] = member.publishObjects(b, member.issuePoint(pointContent{number, number, nil, files})).Serial
			})
		}
		publishers.Wait()
		publishingTime += time.Since(startedAt)
		for index := range mirroredSerials {
			testutil.WaitForSuccess(b, testTimeout, func() error {
				if mirroredSerials[index].Load() < slices.Max(serials) {
					return errors.New("a mirror is behind")
				}
				return nil
			})
		}
	}
	b.ReportMetric(float64(b.N*memberCount)/publishingTime.Seconds(), "publications/s")
	c.reportLeaderUsage(b)
}

func (c *cluster) reportLeaderUsage(b *testing.B) {
	leader := c.waitForLeader(allReplicas...)
	var health daemon.Health
	require.NoError(b, c.operator.Get(b.Context(), c.getAddress(leader)+daemon.HealthPath, &health))
	var diskBytes int64
	for _, file := range testutil.Must(os.ReadDir(c.getDirectory(leader))) {
		if info, err := file.Info(); err == nil {
			diskBytes += info.Size()
		}
	}
	b.ReportMetric(float64(diskBytes)/1e6, "disk-MB")
	b.ReportMetric(float64(health.RSSBytes)/1e6, "RSS-MB")
	b.ReportMetric(health.CPUSeconds, "CPU-s")
	b.ReportMetric(float64(c.waitForStatus(leader, func(api.RepoStatus) bool { return true }).Term), "term")
}

// BenchmarkStartAndFailover times the first start, a leader's crash and its return, at a 3-second cycle.
func BenchmarkStartAndFailover(b *testing.B) {
	durations := map[string][]time.Duration{}
	measureStep := func(name string, step func()) {
		startedAt := time.Now()
		step()
		durations[name] = append(durations[name], time.Since(startedAt))
	}
	for b.Loop() {
		c := newCluster(b, testCycle)
		leader := 0
		c.initRepository(allReplicas...)
		measureStep("start", func() { c.startReplicas(allReplicas...); leader = c.waitForLeader(allReplicas...) })
		measureStep("failover", func() { c.killReplicas(leader); c.waitForLeader(listOtherReplicas(leader)...) })
		measureStep("rejoin", func() { c.startReplicas(leader); c.waitForLeader(allReplicas...) })
		c.killReplicas(allReplicas...)
	}
	for name, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds(), name+"-median-s")
		b.ReportMetric(slices.Max(samples).Seconds(), name+"-max-s")
	}
}
