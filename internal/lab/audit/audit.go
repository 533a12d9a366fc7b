// Package audit owns the audit of a running lab: it reads transition logs, CA
// event logs, the lab's inputs, table dumps and the replicas' content, and passes
// them to package checker. Each log is read on the host that holds it.
package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	stateRetryInterval = time.Second
	// An audit reads the tables until it has read maxTableRowCount rows, but may read them minTableReadLimit times.
	maxTableRowCount  = 2_000_000_000
	minTableReadLimit = 3
)

// Options configures Run.
type Options struct {
	// AllSignatures verifies every recorded signature instead of a sample of about a second's work.
	AllSignatures bool
	// Since, unless it is zero, limits the verdict and the counts to what happened from then on.
	Since time.Time
	// Progress may be nil.
	Progress *progress.Reporter
}

// auditor coordinates one audit.
type auditor struct {
	local   *localHost
	hosts   []host
	options Options
}

// Run audits the running lab that m describes, by default over its whole life. An error
// means that there is no verdict; a violated promise is reported in Report.
func Run(ctx context.Context, m *inventory.Inventory, options Options) (*Report, error) {
	startedAt := time.Now()
	if options.Since.After(startedAt) {
		return nil, fmt.Errorf("since %s is in the future, so the audit would judge no transition", options.Since.Format(time.RFC3339))
	}
	step := options.Progress.Start("Auditing", 3)
	defer step.Abort()
	a := &auditor{local: newLocalHost(m, m.Nodes), options: options}
	a.hosts = listRemoteHosts(m, a.local.fabric)
	if len(a.hosts) <= 1 {
		a.hosts = []host{a.local}
	}
	trace, err := a.traceCauses(ctx)
	if err != nil {
		return nil, err
	}
	defer trace.changes.closeFile()
	step.Add(1)
	tracedAt := time.Now()
	parts, err := mapConcurrently(ctx, a.hosts, len(a.hosts), func(ctx context.Context, h host) (*checker.Findings, error) {
		return h.evaluateLogs(ctx, trace.checkRequest, trace.changes.readRouter)
	})
	if err != nil {
		return nil, err
	}
	step.Add(1)
	evaluatedAt := time.Now()
	rowCount := int64(len(a.local.routers)) * int64(m.PrefixCount)
	findings, tableCount, err := a.evaluateCurrentState(ctx, trace, max(minTableReadLimit, int(maxTableRowCount/max(rowCount, 1))))
	if err != nil {
		return nil, err
	}
	step.Done()
	parts = append(parts, findings, checker.EvaluateCAs(trace.history, trace.Activities, trace.getCutoffTime()))
	report := newReport(mergeFindings(parts), trace.history, m.SampleOneIn)
	report.SkippedTableCount = len(m.ListNodes(identity.RoleRouter)) - tableCount
	report.LongestBacklogSeconds = trace.Activities.FindLongestBacklog().Seconds()
	report.ErasedLogSeconds = trace.Activities.SumErasedPeriods().Seconds()
	report.AuditSeconds = time.Since(startedAt).Seconds()
	report.StepSeconds = StepSeconds{
		trace.scannedAt.Sub(startedAt).Seconds(), tracedAt.Sub(trace.scannedAt).Seconds(), evaluatedAt.Sub(tracedAt).Seconds(),
		time.Since(evaluatedAt).Seconds(),
	}
	report.Since = options.Since
	return report, nil
}

// causeTrace is the lab's history, and the route changes that it explains.
type causeTrace struct {
	*checkRequest
	history     *checker.History
	changes     *changeStore
	lastChanges checker.Bursts
	scannedAt   time.Time
}

// traceCauses returns a trace whose changes the caller must close.
func (a *auditor) traceCauses(ctx context.Context) (*causeTrace, error) {
	evidence, err := mapConcurrently(ctx, a.hosts, len(a.hosts), func(ctx context.Context, h host) (*checker.Evidence, error) {
		return h.collectEvidence(ctx)
	})
	if err == nil && slices.ContainsFunc(evidence, mentionsOrder) {
		evidence[0].Orders, err = readOrders(ctx, a.local.inventory)
	}
	if err != nil {
		return nil, err
	}
	evidence[0].Since = a.options.Since
	scanRequest := newCheckRequest(evidence, nil, a.options.AllSignatures)
	trace := &causeTrace{checkRequest: newCheckRequest(evidence, checker.Activities{}, a.options.AllSignatures)}
	if trace.changes, err = newChangeStore(); err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		trace.history, err = a.local.newHistory(scanRequest)
		if err == nil && trace.history.IsLabDown(time.Now()) {
			return errors.New("the lab is stopped or has not converged: run 'pathseal lab up' first")
		}
		return err
	})
	var mutex sync.Mutex
	addScan := func(scan routerScan) error {
		var activity checker.Activity
		err := json.Unmarshal(scan.Activity, &activity)
		activity.DropPrefixRanges()
		mutex.Lock()
		trace.Activities[scan.Router] = activity
		mutex.Unlock()
		return errors.Join(err, trace.changes.writeScan(scan))
	}
	for _, h := range a.hosts {
		group.Go(func() error { return h.scanLogs(groupContext, scanRequest, addScan) })
	}
	err = group.Wait()
	trace.scannedAt = time.Now()
	if err == nil {
		tracer := checker.NewTracer(trace.history, trace.Activities)
		trace.lastChanges = tracer.LastChanges
		err = trace.changes.replacePartitions(ctx, trace.history.CountPartitions(), tracer.TracePartition)
	}
	if err != nil {
		trace.changes.closeFile()
		return nil, err
	}
	for name, activity := range trace.Activities {
		activity.ExternalUpdates = nil
		trace.Activities[name] = activity
	}
	return trace, nil
}

// labState is the table dumps and replica contents that were read during period.
type labState struct {
	period   checker.Interval
	parts    []*checker.Findings
	tables   []*checker.Table
	replicas []*checker.ReplicaContent
}

// evaluateCurrentState evaluates the tables and the replicas, and also returns the number of tables. It reads them again while a
// difference can be due to changes in progress: for at most twice the recovery time, and readLimit times in all.
// The last of those reads follows the recovery time.
func (a *auditor) evaluateCurrentState(ctx context.Context, trace *causeTrace, readLimit int) (*checker.Findings, int, error) {
	recoveredAt := trace.getCutoffTime().Add(trace.history.GetRecoveryTime())
	deadline := time.Now().Add(2 * trace.history.GetRecoveryTime())
	for readCount := 1; ; readCount++ {
		state, err := a.readState(ctx, trace)
		if err != nil {
			return nil, 0, err
		}
		findings := state.evaluateAgainst(trace)
		hasNewKeys := false
		// Only a later history knows the churn and the keys that came during the reads. It costs a scan of all logs,
		// which a first read with only transient differences does not need.
		if hasViolations(findings) || countTransient(findings) > 0 && readCount > 1 {
			if readCount == readLimit-1 && countTransient(findings) > 0 && !clock.Sleep(ctx, time.Until(recoveredAt)) {
				return nil, 0, ctx.Err()
			}
			previousKeyCount := trace.history.CountKeys()
			if trace, err = a.traceCauses(ctx); err != nil {
				return nil, 0, err
			}
			trace.changes.closeFile()
			findings = state.evaluateAgainst(trace)
			hasNewKeys = findings.Counts[checker.P1].Violations > 0 && trace.history.CountKeys() > previousKeyCount
		}
		if countTransient(findings) == 0 && !hasNewKeys || readCount == readLimit || time.Now().After(deadline) {
			return findings, len(state.tables), nil
		}
		a.options.Progress.Printf("%d differences may be transient: reading the tables again", countTransient(findings))
		if !clock.Sleep(ctx, stateRetryInterval) {
			return nil, 0, ctx.Err()
		}
	}
}

func (a *auditor) readState(ctx context.Context, trace *causeTrace) (*labState, error) {
	state := &labState{period: checker.Interval{Start: trace.getCutoffTime()}}
	results, err := mapConcurrently(ctx, a.hosts, len(a.hosts), func(ctx context.Context, h host) (*tableResult, error) {
		return h.evaluateTables(ctx, trace.checkRequest)
	})
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		state.parts = append(state.parts, result.Findings)
		state.tables = append(state.tables, result.Tables...)
	}
	state.period.End = time.Now()
	state.replicas, err = readReplicas(ctx, a.local.inventory, trace.history)
	return state, err
}

func (s *labState) evaluateAgainst(trace *causeTrace) *checker.Findings {
	findings := mergeFindings(s.parts)
	findings.Merge(checker.EvaluateTables(trace.history, trace.Activities, trace.lastChanges, s.tables, s.period))
	for _, content := range s.replicas {
		findings.Merge(checker.EvaluateReplica(trace.history, content))
	}
	return findings
}

func countTransient(findings *checker.Findings) int {
	return findings.Exemptions[checker.ReasonConverging].Count
}

func hasViolations(findings *checker.Findings) bool {
	return slices.ContainsFunc(findings.Counts[:], func(counts checker.CheckCounts) bool { return counts.Violations > 0 })
}

func mergeFindings(parts []*checker.Findings) *checker.Findings {
	merged := &checker.Findings{}
	for _, part := range parts {
		merged.Merge(part)
	}
	return merged
}

// mapConcurrently applies transform to each input, at most limit at a time, and stops at the first error.
func mapConcurrently[Input, Output any](
	ctx context.Context, inputs []Input, limit int, transform func(context.Context, Input) (Output, error),
) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(limit, 1))
	for index, input := range inputs {
		group.Go(func() (err error) {
			err = groupContext.Err()
			if err == nil {
				outputs[index], err = transform(groupContext, input)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return outputs, ctx.Err()
}
