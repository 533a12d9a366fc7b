// Package ageing owns the changes that bring the tables of a started lab to their state after a month
// of churn: prefixes that were originated one by one, and prefixes whose paths changed in transit.
package ageing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	// regroupWait exceeds the delay after which a first signer merges its sets.
	regroupWait = 2500 * time.Millisecond
	// roundQuiescence is how long no router has signed when a round ends despite queued prefixes.
	roundQuiescence = 500 * time.Millisecond
)

// Run ages the tables and returns once the lab has converged. It first undoes the path changes of an earlier run.
// The audit does not evaluate P2 for this period.
func Run(ctx context.Context, m *inventory.Inventory, seed uint64, reporter *progress.Reporter) error {
	if err := supervisor.NewClient(m).CheckRunning(ctx); err != nil {
		return err
	}
	id := fmt.Sprint("ageing-", time.Now().UnixNano())
	record := inventory.FaultRecord{ID: id, Phase: inventory.FaultStart, Type: inventory.FaultTypeSetup}
	if err := m.AppendFault(record); err != nil {
		return err
	}
	step := reporter.Start("Ageing the tables (rounds of path changes)", roundCount)
	defer step.Abort()
	err := applyChanges(ctx, m, seed, step)
	if err == nil {
		step.Done()
	}
	record.Phase = inventory.FaultEnd
	return errors.Join(err, m.AppendFault(record))
}

func applyChanges(ctx context.Context, m *inventory.Inventory, seed uint64, step *progress.Step) error {
	client := supervisor.NewClient(m)
	for _, action := range []string{actionInstall, actionWithdraw, actionOriginate} {
		if err := sendRequest(ctx, m, request{Seed: seed, Action: action}); err != nil {
			return err
		}
		if action == actionOriginate {
			clock.Sleep(ctx, regroupWait)
		}
		if _, err := client.WaitForConvergence(ctx); err != nil {
			return err
		}
	}
	for round := 1; round <= roundCount; round++ {
		if err := sendRequest(ctx, m, request{Seed: seed, Action: actionChangePaths, RoundCount: round}); err != nil {
			return err
		}
		// Changes of two rounds that met in a queue would share an attestation.
		options := supervisor.WaitOptions{ListUnmetConditions: newRoundCheck(), MaxPollInterval: roundQuiescence}
		if _, err := client.WaitUntil(ctx, options); err != nil {
			return err
		}
		step.Add(1)
	}
	_, err := client.WaitForConvergence(ctx)
	return err
}

// newRoundCheck does not wait for best external routes, which are unsigned and count as queued for up to 6 s.
func newRoundCheck() func(supervisor.Status) []string {
	var signatureCount uint64
	changeTime := time.Now()
	return func(status supervisor.Status) []string {
		if count := status.SumCounters().Signatures; count != signatureCount {
			signatureCount = count
			changeTime = time.Now()
		}
		if time.Since(changeTime) >= roundQuiescence {
			return nil
		}
		return listQueues(status)
	}
}

func listQueues(status supervisor.Status) []string {
	return status.ListConditions(func(node supervisor.NodeStatus) string {
		if node.Router != nil && node.Router.QueuedCount > 0 {
			return fmt.Sprintf("%d prefixes are queued", node.Router.QueuedCount)
		}
		return ""
	})
}

// sendRequest returns once every supervisor has applied r to its routers.
func sendRequest(ctx context.Context, m *inventory.Inventory, r request) error {
	client, err := m.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, settings := range m.Supervisors {
		group.Go(func() error {
			if err := client.Post(ctx, settings.Address+pathAge, r, nil); err != nil {
				return fmt.Errorf("ageing action %s on %s: %w", r.Action, settings.Host, err)
			}
			return nil
		})
	}
	return group.Wait()
}
