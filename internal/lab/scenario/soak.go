package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	maxRolloversPerRound = 100
	maxFaultsPerRound    = 10
)

// SoakOptions sets the totals of a soak, over all of its labs.
type SoakOptions struct {
	Seed                      uint64
	RolloverCount, FaultCount int
}

// RunSoak runs rounds of random rollovers, faults and route churn on started
// labs, which work in parallel. Each round is a scenario, saved in the lab's
// directory for Run to repeat. A lab stops at its first failed round. RunSoak
// does not audit.
func RunSoak(ctx context.Context, labs []*inventory.Inventory, options SoakOptions, reporter *progress.Reporter) error {
	if options.RolloverCount < 1 || options.FaultCount < 0 {
		return config.InputErrorf("%d rollovers and %d faults are invalid: expected at least 1 and 0", options.RolloverCount, options.FaultCount)
	}
	roundCount := 1 + max((options.RolloverCount-1)/maxRolloversPerRound, (options.FaultCount-1)/maxFaultsPerRound)
	step := reporter.Start("Running soak rounds", roundCount)
	defer step.Done()
	var tasks sync.WaitGroup
	errs := make([]error, len(labs))
	for index, lab := range labs {
		tasks.Go(func() {
			for round := index; round < roundCount; round += len(labs) {
				if err := runSoakRound(ctx, lab, options, round, roundCount); err != nil {
					errs[index] = err
					reporter.Printf("%v", err)
					return
				}
				step.Add(1)
			}
		})
	}
	tasks.Wait()
	return errors.Join(errs...)
}

func runSoakRound(ctx context.Context, lab *inventory.Inventory, options SoakOptions, round, roundCount int) error {
	g, err := newGenerator(lab, options.Seed, uint64(round))
	if err != nil {
		return err
	}
	// The shares of all rounds add up to the totals.
	s := g.drawScenario((options.RolloverCount+round)/roundCount, (options.FaultCount+round)/roundCount)
	text, err := json.MarshalIndent(s, "", " ")
	if err != nil {
		return err
	}
	path := lab.ResolvePath(fmt.Sprintf("soak-%d-%d.json", options.Seed, round))
	if err := os.WriteFile(path, text, 0o644); err != nil {
		return err
	}
	if err := Run(ctx, lab, s, nil); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
