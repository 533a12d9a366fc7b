package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/bench/storm"
	"pathseal.example/pathseal/internal/lab/inventory"
)

const (
	// settleDuration follows each rollover, so that its cost includes the staging of the next standby key, and the
	// next rollover finds the caches' rate limit of one read per second unused.
	settleDuration = 3 * time.Second
	// allKeysProfileDuration is the length of the profiles of rollovers that start together.
	allKeysProfileDuration = 15 * time.Second
)

func (b *benchmark) measureIdleCosts(ctx context.Context) (Costs, error) {
	b.reporter.Printf("Measuring the idle load for %s", b.options.IdleDuration)
	clock.Sleep(ctx, settleDuration)
	p, err := b.measurePhase(ctx, "idle", b.options.IdleDuration, func() error {
		clock.Sleep(ctx, b.options.IdleDuration)
		return ctx.Err()
	})
	return p.costs.divideBy(p.duration.Seconds()), err
}

// drawRouters returns RolloverCount batches of one lightweight router each.
func (b *benchmark) drawRouters(stream uint64) (batches [][]*inventory.Node) {
	routers := b.inventory.FilterNodes(func(node *inventory.Node) bool { return node.Signing && node.Lightweight })
	random := rand.New(rand.NewPCG(b.options.Seed, stream))
	for range b.options.RolloverCount {
		batches = append(batches, []*inventory.Node{routers[random.IntN(len(routers))]})
	}
	return batches
}

// measureRollovers runs the batches in turn, and the rollovers of one batch at once.
func (b *benchmark) measureRollovers(
	ctx context.Context, name string, batches [][]*inventory.Node, isEmergency bool,
) (result Rollovers, err error) {
	keyCount, profileDuration := len(batches)*len(batches[0]), time.Duration(len(batches))*settleDuration
	if len(batches[0]) > 1 {
		profileDuration = allKeysProfileDuration
	}
	b.reporter.Printf("Measuring %d rollovers: %s", keyCount, name)
	var seconds []float64
	p, err := b.measurePhase(ctx, name, profileDuration, func() error {
		for _, routers := range batches {
			var ranks []lab.KeyRank
			for _, node := range routers {
				ranks = append(ranks, lab.KeyRank{Router: node.Name, ASN: node.ASN})
			}
			var measurement storm.Measurement
			if err := storm.TimeRollovers(ctx, b.inventory, ranks, isEmergency, &measurement, nil); err != nil {
				return err
			}
			seconds = append(seconds, measurement.Seconds)
			result.IncompleteCount += measurement.IncompleteCount
			clock.Sleep(ctx, settleDuration)
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	slices.Sort(seconds)
	result.MedianSeconds, result.MaxSeconds = seconds[len(seconds)/2], seconds[len(seconds)-1]
	result.Costs, result.TermCount = p.costs.divideBy(float64(keyCount)), p.termCount
	return result, nil
}
