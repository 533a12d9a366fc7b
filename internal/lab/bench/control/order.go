package control

import (
	"context"
	"slices"

	"pathseal.example/pathseal/internal/lab/scenario"
)

// measureOrder runs a federation-wide emergency. Its times end at a member's last revocation, and its costs include the purges.
func (b *benchmark) measureOrder(ctx context.Context) (result Rollovers, err error) {
	b.reporter.Printf("Measuring a federation-wide emergency")
	p, err := b.measurePhase(ctx, "order", allKeysProfileDuration, func() error {
		if err := scenario.RunEvent(ctx, b.inventory, scenario.Event{Type: scenario.TypeFederationEmergency}, nil); err != nil {
			return err
		}
		return b.waitForConvergence(ctx)
	})
	if err != nil {
		return result, err
	}
	progress, err := scenario.FetchLatestOrder(ctx, b.inventory)
	if err != nil {
		return result, err
	}
	seconds := make([]float64, len(progress.Progress))
	for index, member := range progress.Progress {
		seconds[index] = member.RevokedSeconds
	}
	slices.Sort(seconds)
	return Rollovers{
		MedianSeconds: seconds[len(seconds)/2], MaxSeconds: seconds[len(seconds)-1], IncompleteCount: progress.OverdueKeyCount,
		Costs: p.costs.divideBy(float64(b.result.RouterCount)), TermCount: p.termCount,
	}, nil
}
