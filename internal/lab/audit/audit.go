// Package audit owns the audit of a running lab: it reads transition logs, CA
// event logs, the fault log, table dumps and the replicas' content, and passes
// them to package judge. Each log is read on the host that holds it.
package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/audit/judge"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
)

const stateRetryInterval = time.Second

// Options configures Run.
type Options struct {
	// AllSignatures verifies every recorded signature instead of a sample of about a second's work.
	AllSignatures bool
	// Progress may be nil.
	Progress *progress.Reporter
}

// auditor coordinates one audit.
type auditor struct {
	local   *localHost
	hosts   []host
	options Options
}

// Run audits the running lab that m describes, over its whole life. An error
// means that there is no verdict; a violated promise is reported in Report.
func Run(ctx context.Context, m *inventory.Inventory, options Options) (*Report, error) {
	startedAt := time.Now()
	step := options.Progress.Start("Auditing", 3)
	defer step.Abort()
	a := &auditor{local: newLocalHost(m, m.Nodes), options: options}
	if a.hosts = listRemoteHosts(m); len(a.hosts) <= 1 {
		a.hosts = []host{a.local}
	}
	request, history, err := a.collectHistory(ctx)
	if err != nil {
		return nil, err
	}
	if history.IsLabDown(time.Now()) {
		return nil, errors.New("the lab is stopped or has not converged: run 'pathseal lab up' first")
	}
	step.Add(1)
	parts, err := mapConcurrently(ctx, a.hosts, len(a.hosts), func(ctx context.Context, h host) (*judge.Findings, error) {
		return h.judgeLogs(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	step.Add(1)
	findings, tableCount, err := a.judgeCurrentState(ctx, request, history)
	if err != nil {
		return nil, err
	}
	step.Done()
	report := newReport(mergeFindings(append(parts, findings)), history, m.SampleOneIn)
	report.SkippedTableCount = len(m.ListNodes(identity.RoleRouter)) - tableCount
	report.AuditSeconds = time.Since(startedAt).Seconds()
	return report, nil
}

func (a *auditor) collectHistory(ctx context.Context) (*judgeRequest, *judge.History, error) {
	evidence, err := mapConcurrently(ctx, a.hosts, len(a.hosts), func(ctx context.Context, h host) (*judge.Evidence, error) {
		return h.collectEvidence(ctx)
	})
	if err != nil {
		return nil, nil, err
	}
	return &judgeRequest{evidence, a.options.AllSignatures}, judge.NewHistory(a.local.fabric, evidence), nil
}

// labState is the table dumps and replica contents that were read during period.
type labState struct {
	period   judge.Interval
	parts    []*judge.Findings
	tables   []*judge.Table
	replicas []*judge.ReplicaContent
}

// judgeCurrentState judges the tables and the replicas. It reads them again while
// a difference can be due to changes in progress, for at most twice the recovery time.
func (a *auditor) judgeCurrentState(ctx context.Context, request *judgeRequest, history *judge.History) (findings *judge.Findings, tableCount int, err error) {
	origins, err := a.local.loadOrigins()
	if err != nil {
		return nil, 0, err
	}
	for deadline := time.Now().Add(2 * history.GetRecoveryTime()); ; {
		state, err := a.readState(ctx, request, history)
		if err != nil {
			return nil, 0, err
		}
		if findings = state.judgeAgainst(history, origins); isClean(findings) {
			return findings, len(state.tables), nil
		}
		// Only a later history knows the churn and the keys that came during the reads.
		previous := history
		if request, history, err = a.collectHistory(ctx); err != nil {
			return nil, 0, err
		}
		findings = state.judgeAgainst(history, origins)
		hasNewKeys := findings.Counts[judge.P1].Violations > 0 && history.CountKeys() > previous.CountKeys()
		if findings.Excused[judge.ReasonConverging] == nil && !hasNewKeys || time.Now().After(deadline) {
			return findings, len(state.tables), nil
		}
		select {
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-time.After(stateRetryInterval):
		}
	}
}

func (a *auditor) readState(ctx context.Context, request *judgeRequest, history *judge.History) (*labState, error) {
	state := &labState{period: judge.Interval{Start: request.getCutoffTime()}}
	results, err := mapConcurrently(ctx, a.hosts, len(a.hosts), func(ctx context.Context, h host) (*tableResult, error) {
		return h.judgeTables(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		state.parts, state.tables = append(state.parts, result.Findings), append(state.tables, result.Tables...)
	}
	state.period.End = time.Now()
	state.replicas, err = readReplicas(ctx, a.local.inventory, history)
	return state, err
}

func (s *labState) judgeAgainst(history *judge.History, origins *judge.Origins) *judge.Findings {
	findings := mergeFindings(s.parts)
	findings.Merge(judge.JudgeTables(history, origins, s.tables, s.period))
	for _, content := range s.replicas {
		findings.Merge(judge.JudgeReplica(history, content))
	}
	return findings
}

func isClean(findings *judge.Findings) bool {
	return findings.Excused[judge.ReasonConverging] == nil &&
		!slices.ContainsFunc(findings.Counts[:], func(counts judge.CheckCounts) bool { return counts.Violations > 0 })
}

func mergeFindings(parts []*judge.Findings) *judge.Findings {
	merged := &judge.Findings{}
	for _, part := range parts {
		merged.Merge(part)
	}
	return merged
}

// mapConcurrently applies transform to each input, at most limit at a time, and stops at the first error.
func mapConcurrently[Input, Output any](ctx context.Context, inputs []Input, limit int, transform func(context.Context, Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(limit, 1))
	for index, input := range inputs {
		group.Go(func() (err error) {
			if err = groupContext.Err(); err == nil {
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
