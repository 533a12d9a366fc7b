package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
)

// signaturesPerCore is how many recorded signatures a host verifies per core by
// default. Most of them are memoized, so this is about a second's work.
const signaturesPerCore = 30_000

// host is the part of an audit that runs where the logs are.
type host interface {
	collectEvidence(context.Context) (*checker.Evidence, error)
	// scanLogs passes the result for each router to consume, which must be safe for concurrent use.
	scanLogs(ctx context.Context, request *checkRequest, consume func(routerScan) error) error
	// evaluateLogs reads from traced the changes of the peers of the host's routers.
	evaluateLogs(ctx context.Context, request *checkRequest, traced changeSource) (*checker.Findings, error)
	evaluateTables(context.Context, *checkRequest) (*tableResult, error)
}

// routerScan is a router's checker.Activity in JSON, and its Changes.
type routerScan struct {
	Router   string
	Activity []byte
	Changes  []encodedPartition
}

// decodeActivity returns the activity with its Changes.
func (s routerScan) decodeActivity() (activity checker.Activity, err error) {
	if err = json.Unmarshal(s.Activity, &activity); err == nil {
		activity.Changes, err = decodePartitions(s.Changes)
	}
	return activity, err
}

// changeSource returns the scan of a router, with its traced changes in the order of their partitions.
type changeSource func(router string) (routerScan, error)

// checkRequest is the same for all hosts.
type checkRequest struct {
	Evidence []*checker.Evidence
	// Activities lacks Changes, ExternalUpdates and prefix ranges, which only a router's peers need. It is nil in a request to scan.
	Activities    checker.Activities
	AllSignatures bool
	// getEncoding returns the result of encodeRequest, which all remote hosts share.
	getEncoding func() ([]byte, error)
}

func newCheckRequest(evidence []*checker.Evidence, activities checker.Activities, allSignatures bool) *checkRequest {
	request := &checkRequest{Evidence: evidence, Activities: activities, AllSignatures: allSignatures}
	request.getEncoding = sync.OnceValues(func() ([]byte, error) { return encodeRequest(request) })
	return request
}

// getCutoffTime returns the time up to which the evidence of every host is complete.
func (r *checkRequest) getCutoffTime() time.Time {
	return slices.MinFunc(r.Evidence, func(a, b *checker.Evidence) int { return a.Time.Compare(b.Time) }).Time
}

type tableResult struct {
	Findings *checker.Findings
	Tables   []*checker.Table
}

// localHost audits the nodes whose files are on this machine. It serves one audit.
type localHost struct {
	inventory   *inventory.Inventory
	fabric      *checker.Fabric
	nodes       []*inventory.Node
	routers     []*inventory.Node
	loadOrigins func() (*checker.Origins, error)
	verifier    *checker.Verifier
}

func newLocalHost(m *inventory.Inventory, nodes []*inventory.Node) *localHost {
	h := &localHost{inventory: m, fabric: checker.NewFabric(m), nodes: nodes}
	h.routers = slices.DeleteFunc(slices.Clone(nodes), func(node *inventory.Node) bool { return node.Role != identity.RoleRouter })
	h.loadOrigins = sync.OnceValues(h.readOrigins)
	return h
}

func (h *localHost) readOrigins() (*checker.Origins, error) {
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
	return checker.NewOrigins(h.fabric, prefixesByASN), nil
}

func (h *localHost) getVerifier(request *checkRequest) *checker.Verifier {
	if h.verifier == nil {
		signatureCount := 0
		for _, router := range h.routers {
			if !request.AllSignatures {
				signatureCount += request.Activities[router.Name].SignatureCount
			}
		}
		h.verifier = checker.NewVerifier(1 + signatureCount/(signaturesPerCore*runtime.GOMAXPROCS(0)))
	}
	return h.verifier
}

func (h *localHost) newHistory(request *checkRequest) (*checker.History, error) {
	origins, err := h.loadOrigins()
	if err != nil {
		return nil, err
	}
	return checker.NewHistory(h.fabric, origins, request.Evidence), nil
}

func (h *localHost) collectEvidence(ctx context.Context) (*checker.Evidence, error) {
	statuses, err := fetchStatuses(ctx, h.inventory, h.nodes)
	if err != nil {
		return nil, err
	}
	evidence := &checker.Evidence{Time: time.Now(), ManifestLifetimes: map[uint32]time.Duration{}}
	time.Sleep(flushDelay)
	for _, node := range h.nodes {
		if node.EventLog == "" {
			continue
		}
		events, err := h.inventory.ReadKeyEvents(node)
		if err != nil {
			return nil, err
		}
		evidence.KeyEvents = append(evidence.KeyEvents, events...)
		if settings, err := ca.LoadConfig(h.inventory.ResolvePath(node.ConfigFile)); err == nil { // Otherwise no expiry is exempt.
			evidence.ManifestLifetimes[node.ASN] = settings.ManifestLifetime.Duration()
		}
	}
	var errs [3]error
	evidence.Faults, errs[0] = h.inventory.ReadFaults()
	evidence.Requests, errs[1] = h.inventory.ReadRequests()
	evidence.Statuses, errs[2] = h.inventory.ReadStatuses()
	evidence.Statuses = append(evidence.Statuses, statuses...)
	return evidence, errors.Join(errs[:]...)
}

// sortByLogSize returns the routers with the longest log first, because one core reads each log.
func (h *localHost) sortByLogSize() []*inventory.Node {
	sizes := map[*inventory.Node]int64{}
	for _, router := range h.routers {
		if info, err := os.Stat(h.inventory.ResolvePath(router.TransitionLog)); err == nil { // Otherwise the read fails.
			sizes[router] = info.Size()
		}
	}
	return slices.SortedStableFunc(slices.Values(h.routers), func(a, b *inventory.Node) int { return cmp.Compare(sizes[b], sizes[a]) })
}

// readLogs passes each router's log to its consumer, and returns the consumers' results.
func readLogs[Result any](ctx context.Context, h *localHost, cutoff time.Time,
	newConsumer func(*inventory.Node) (func(*transition.Record), func(time.Time) Result)) ([]Result, error) {
	return mapConcurrently(ctx, h.sortByLogSize(), runtime.GOMAXPROCS(0), func(_ context.Context, router *inventory.Node) (Result, error) {
		addRecord, finishLog := newConsumer(router)
		err := ReadTransitionLog(h.inventory.ResolvePath(router.TransitionLog), cutoff, addRecord)
		return finishLog(cutoff), err
	})
}

func (h *localHost) scanLogs(ctx context.Context, request *checkRequest, consume func(routerScan) error) error {
	history, err := h.newHistory(request)
	if err != nil {
		return err
	}
	// With clock skew, a change at a peer can have a later time than its effect.
	errs, err := readLogs(ctx, h, request.getCutoffTime().Add(flushDelay),
		func(router *inventory.Node) (func(*transition.Record), func(time.Time) error) {
			scanner := checker.NewScanner(history, router)
			return scanner.AddRecord, func(end time.Time) error {
				activity := scanner.FinishScan(end)
				encoded, err := json.Marshal(activity)
				if err != nil {
					return err
				}
				return consume(routerScan{router.Name, encoded, encodePartitions(activity.Changes)})
			}
		})
	return cmp.Or(err, cmp.Or(errs...))
}

func (h *localHost) evaluateLogs(ctx context.Context, request *checkRequest, traced changeSource) (*checker.Findings, error) {
	activities := checker.Activities{}
	for _, name := range h.fabric.ListPeerNames(h.routers) {
		scan, err := traced(name)
		if err == nil {
			activities[name], err = scan.decodeActivity()
		}
		if err != nil {
			return nil, fmt.Errorf("read the changes of router %s: %w", name, err)
		}
	}
	history, err := h.newHistory(request)
	if err != nil {
		return nil, err
	}
	verifier := h.getVerifier(request)
	parts, err := readLogs(ctx, h, request.getCutoffTime(),
		func(router *inventory.Node) (func(*transition.Record), func(time.Time) *checker.Findings) {
			routerChecker := checker.NewRouterChecker(history, activities, router, verifier)
			return routerChecker.AddRecord, routerChecker.FinishLog
		})
	return mergeFindings(parts), err
}

func (h *localHost) evaluateTables(ctx context.Context, request *checkRequest) (*tableResult, error) {
	history, err := h.newHistory(request)
	if err != nil {
		return nil, err
	}
	verifier := h.getVerifier(request)
	cutoff := request.getCutoffTime()
	expectation := checker.NewExpectation(history, request.Activities, cutoff)
	routers := slices.DeleteFunc(slices.Clone(h.routers), func(router *inventory.Node) bool { return history.IsImpaired(router, cutoff) })
	parts, err := mapConcurrently(ctx, routers, runtime.GOMAXPROCS(0), func(ctx context.Context, router *inventory.Node) (tableResult, error) {
		ctx, cancel := context.WithTimeout(ctx, history.GetRecoveryTime())
		defer cancel()
		tableChecker := checker.NewTableChecker(history, expectation, router, verifier)
		findings, table := tableChecker.FinishDump(h.readTable(ctx, router, tableChecker))
		return tableResult{findings, []*checker.Table{table}}, nil
	})
	result := &tableResult{Findings: &checker.Findings{}}
	for _, part := range parts {
		result.Findings.Merge(part.Findings)
		result.Tables = append(result.Tables, part.Tables...)
	}
	return result, err
}

func (h *localHost) readTable(ctx context.Context, router *inventory.Node, tableChecker *checker.TableChecker) error {
	client, err := h.inventory.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return err
	}
	body, err := client.Stream(ctx, http.MethodGet, router.APIAddress+api.PathTable+"?best=true", nil)
	if err != nil {
		return fmt.Errorf("%s: %w", router.ID, err)
	}
	defer func() { _ = body.Close() }()
	return readRecords(body, time.Time{}, tableChecker.AddRecord)
}
