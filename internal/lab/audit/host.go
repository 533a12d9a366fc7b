package audit

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/audit/judge"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// signaturesPerCore is how many recorded signatures a host verifies per core by
// default. Most of them are memoized, so this is about a second's work.
const signaturesPerCore = 30_000

// host is the part of an audit that runs where the logs are.
type host interface {
	collectEvidence(context.Context) (*judge.Evidence, error)
	judgeLogs(context.Context, *judgeRequest) (*judge.Findings, error)
	judgeTables(context.Context, *judgeRequest) (*tableResult, error)
}

type judgeRequest struct {
	Evidence      []*judge.Evidence
	AllSignatures bool
}

// getCutoffTime returns the time up to which the evidence of every host is complete.
func (r *judgeRequest) getCutoffTime() time.Time {
	return slices.MinFunc(r.Evidence, func(a, b *judge.Evidence) int { return a.Time.Compare(b.Time) }).Time
}

type tableResult struct {
	Findings *judge.Findings
	Tables   []*judge.Table
}

// localHost audits the nodes whose files are on this machine. It serves one audit.
type localHost struct {
	inventory   *inventory.Inventory
	fabric      *judge.Fabric
	nodes       []*inventory.Node
	routers     []*inventory.Node
	loadOrigins func() (*judge.Origins, error)
	verifier    *judge.Verifier
}

func newLocalHost(m *inventory.Inventory, nodes []*inventory.Node) *localHost {
	h := &localHost{inventory: m, fabric: judge.NewFabric(m), nodes: nodes}
	h.routers = slices.DeleteFunc(slices.Clone(nodes), func(node *inventory.Node) bool { return node.Role != identity.RoleRouter })
	h.loadOrigins = sync.OnceValues(h.readOrigins)
	return h
}

func (h *localHost) readOrigins() (*judge.Origins, error) {
	prefixesByASN := map[uint32][]netip.Prefix{}
	for _, network := range h.inventory.Networks {
		originations, err := h.inventory.ReadPrefixes(network)
		if err != nil {
			return nil, err
		}
		for _, origination := range originations {
			prefixesByASN[network.ASN] = append(prefixesByASN[network.ASN], origination.Prefix)
		}
	}
	return judge.NewOrigins(h.fabric, prefixesByASN), nil
}

func (h *localHost) getVerifier(request *judgeRequest) *judge.Verifier {
	if h.verifier == nil {
		signatureCount := 0
		for _, evidence := range request.Evidence {
			for _, router := range h.routers {
				if activity := evidence.Activities[router.Name]; activity != nil && !request.AllSignatures {
					signatureCount += activity.SignatureCount
				}
			}
		}
		h.verifier = judge.NewVerifier(1 + signatureCount/(signaturesPerCore*runtime.GOMAXPROCS(0)))
	}
	return h.verifier
}

func (h *localHost) collectEvidence(ctx context.Context) (*judge.Evidence, error) {
	evidence := &judge.Evidence{Time: time.Now(), Activities: map[string]*judge.Activity{}}
	time.Sleep(flushDelay)
	readUntil := time.Now()
	activities, err := mapConcurrently(ctx, h.routers, runtime.GOMAXPROCS(0), func(_ context.Context, router *inventory.Node) (*judge.Activity, error) {
		scanner := judge.NewScanner(h.fabric)
		err := readTransitionLog(h.inventory.ResolvePath(router.TransitionLog), readUntil, scanner.AddRecord)
		return scanner.FinishScan(), err
	})
	if err != nil {
		return nil, err
	}
	for index, router := range h.routers {
		evidence.Activities[router.Name] = activities[index]
	}
	for _, node := range h.nodes {
		if node.EventLog == "" {
			continue
		}
		if evidence.KeyEvents, err = appendKeyEvents(evidence.KeyEvents, h.inventory.ResolvePath(node.EventLog)); err != nil {
			return nil, err
		}
	}
	evidence.Faults, err = h.inventory.ReadFaults()
	return evidence, err
}

func (h *localHost) judgeLogs(ctx context.Context, request *judgeRequest) (*judge.Findings, error) {
	history, verifier, cutoff := judge.NewHistory(h.fabric, request.Evidence), h.getVerifier(request), request.getCutoffTime()
	parts, err := mapConcurrently(ctx, h.routers, runtime.GOMAXPROCS(0), func(_ context.Context, router *inventory.Node) (*judge.Findings, error) {
		routerJudge := judge.NewRouterJudge(history, router, verifier)
		err := readTransitionLog(h.inventory.ResolvePath(router.TransitionLog), cutoff, routerJudge.AddRecord)
		return routerJudge.FinishLog(cutoff), err
	})
	return mergeFindings(parts), err
}

func (h *localHost) judgeTables(ctx context.Context, request *judgeRequest) (*tableResult, error) {
	origins, err := h.loadOrigins()
	if err != nil {
		return nil, err
	}
	history, verifier, cutoff := judge.NewHistory(h.fabric, request.Evidence), h.getVerifier(request), request.getCutoffTime()
	expectation := judge.NewExpectation(history, origins, cutoff)
	routers := slices.DeleteFunc(slices.Clone(h.routers), func(router *inventory.Node) bool { return history.IsImpaired(router, cutoff) })
	parts, err := mapConcurrently(ctx, routers, runtime.GOMAXPROCS(0), func(ctx context.Context, router *inventory.Node) (tableResult, error) {
		ctx, cancel := context.WithTimeout(ctx, history.GetRecoveryTime())
		defer cancel()
		tableJudge := judge.NewTableJudge(history, expectation, router, verifier)
		findings, table := tableJudge.FinishDump(h.readTable(ctx, router, tableJudge))
		return tableResult{findings, []*judge.Table{table}}, nil
	})
	result := &tableResult{Findings: &judge.Findings{}}
	for _, part := range parts {
		result.Findings.Merge(part.Findings)
		result.Tables = append(result.Tables, part.Tables...)
	}
	return result, err
}

func (h *localHost) readTable(ctx context.Context, router *inventory.Node, tableJudge *judge.TableJudge) error {
	client, err := h.inventory.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return err
	}
	body, err := client.Stream(ctx, http.MethodGet, router.APIAddress+api.PathTable+"?best=true", nil)
	if err != nil {
		return fmt.Errorf("%s: %w", router.ID, err)
	}
	defer func() { _ = body.Close() }()
	return readRecords(body, time.Time{}, tableJudge.AddRecord)
}
