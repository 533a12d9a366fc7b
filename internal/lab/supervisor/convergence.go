package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	// quiescencePeriod is how long every table must have been unchanged.
	quiescencePeriod = 250 * time.Millisecond
	// stallTimeout is how long a wait lasts without any progress, in addition to stallCycleCount cycles.
	stallTimeout        = time.Minute
	stallCycleCount     = 4
	minPollInterval     = 50 * time.Millisecond
	pollIntervalPerNode = time.Millisecond
	maxListedConditions = 10
)

// Status holds the state of every node, in inventory order.
type Status []NodeStatus

// GetStatus queries every node. The nodes of a supervisor that does not answer have StateUnknown.
func (c *Client) GetStatus(ctx context.Context) Status { return c.getRecentStatus(ctx, 0) }

func (c *Client) getRecentStatus(ctx context.Context, maxAge time.Duration) Status {
	answers := make([][]NodeStatus, len(c.inventory.Supervisors))
	failures := make([]error, len(answers))
	var group sync.WaitGroup
	for index := range answers {
		group.Go(func() { failures[index] = c.sendRequest(ctx, index, pathStatus, statusQuery{maxAge}, &answers[index]) })
	}
	group.Wait()
	status := make(Status, len(c.inventory.Nodes))
	for index, node := range c.inventory.Nodes {
		if remaining := answers[node.SupervisorIndex]; len(remaining) > 0 {
			status[index] = remaining[0]
			answers[node.SupervisorIndex] = remaining[1:]
		} else {
			status[index] = NodeStatus{ID: node.ID, State: StateUnknown, Error: fmt.Sprint(failures[node.SupervisorIndex])}
		}
	}
	return status
}

// ListUnmetConditions returns one line for each node that keeps the lab from being converged.
func (s Status) ListUnmetConditions() []string {
	var latest api.ViewStatus
	for _, node := range s {
		if node.Router != nil && getViewPosition(node.Router.View).Compare(getViewPosition(latest)) > 0 {
			latest = node.Router.View
		}
	}
	return s.ListConditions(func(node NodeStatus) string {
		condition := node.DescribeUnavailability()
		if condition == "" && node.Router != nil {
			condition = node.describeRouting()
		}
		if condition == "" {
			condition = node.describeKeys(latest)
		}
		return condition
	})
}

// ListConditions returns "ID: condition" for each node for which describe is not empty.
func (s Status) ListConditions(describe func(NodeStatus) string) []string {
	var conditions []string
	for _, node := range s {
		if condition := describe(node); condition != "" {
			conditions = append(conditions, node.ID+": "+condition)
		}
	}
	return conditions
}

func getViewPosition(view api.ViewStatus) model.Position {
	return model.Position{Epoch: view.Epoch, Serial: view.Serial}
}

// hasSameContent compares digests where the serials differ. Caches without push read at different times, so
// their serials are never equal while manifests are reissued several times in a cycle.
func hasSameContent(view, latest api.ViewStatus) bool {
	return view.Epoch == latest.Epoch && (view.Serial == latest.Serial || view.Digest != "" && view.Digest == latest.Digest)
}

// DescribeUnavailability returns why the node is not running and ready, or an empty string.
func (n NodeStatus) DescribeUnavailability() string {
	if n.Error != "" || n.State == StateRunning {
		return n.Error
	}
	return string(n.State)
}

func (n NodeStatus) describeRouting() string {
	switch router := n.Router; {
	case router.SynchronizedPeerCount < router.PeerCount:
		return fmt.Sprintf("%d of %d sessions are synchronized", router.SynchronizedPeerCount, router.PeerCount)
	case router.QueuedCount > 0:
		return fmt.Sprintf("%d prefixes are queued", router.QueuedCount)
	case router.Routes.Received.Pending > 0:
		return fmt.Sprintf("%d routes are pending", router.Routes.Received.Pending)
	case n.ObservedAt.Sub(router.LastChangeAt) < quiescencePeriod:
		return "routes are changing"
	}
	return ""
}

func (n NodeStatus) describeKeys(latest api.ViewStatus) string {
	for _, keys := range n.Rollovers {
		if keys.Current != nil {
			return fmt.Sprintf("the rollover of %s is in phase %s", keys.Router, keys.Current.Phase)
		}
		if !keys.StandbyStaged && !keys.StandbyConfirmed { // A CA of release 0.3 has only the former.
			return keys.Router + " has no staged standby key"
		}
	}
	switch router := n.Router; {
	case router == nil || !router.BGPsec:
	case router.View.State != "fresh":
		return "the view is " + router.View.State
	case router.SigningSKI.IsZero():
		return "no signing key"
	case !hasSameContent(router.View, latest):
		return fmt.Sprintf("the view is at serial %d of %d", router.View.Serial, latest.Serial)
	}
	return ""
}

// CheckExits returns an error if the process of a node has ended without a request.
func (s Status) CheckExits() error {
	for _, node := range s {
		if node.State == StateExited {
			return fmt.Errorf("%s ended unexpectedly: %s", node.ID, node.Error)
		}
	}
	return nil
}

// SumCounters adds up the counters of all routers that answered.
func (s Status) SumCounters() (sum api.RouterCounters) {
	for _, node := range s {
		if node.Router != nil {
			counters := node.Router.Counters
			sum.UpdatesReceived += counters.UpdatesReceived
			sum.ResignsReceived += counters.ResignsReceived
			sum.ResignSegments += counters.ResignSegments
			sum.Verifications += counters.Verifications
			sum.Signatures += counters.Signatures
			sum.BestChanges += counters.BestChanges
		}
	}
	return sum
}

// WaitOptions describes what WaitUntil waits for.
type WaitOptions struct {
	// ListUnmetConditions is called after each poll. The wait ends when it returns nothing.
	ListUnmetConditions func(Status) []string
	// StallTimeout ends a wait during which no UPDATE is received and the number of unmet conditions
	// reaches no new minimum. The default is one minute plus four cycles.
	StallTimeout time.Duration
	// MaxPollInterval, unless it is 0, bounds the interval between polls, which grows with the lab.
	MaxPollInterval time.Duration
}

// WaitUntil polls the lab until no condition is unmet, and returns the last status.
// It fails at once if a node exits without a request. Errors name the unmet conditions.
func (c *Client) WaitUntil(ctx context.Context, options WaitOptions) (Status, error) {
	timeout := cmp.Or(options.StallTimeout, stallTimeout+stallCycleCount*c.inventory.Cycle.Duration())
	interval := max(minPollInterval, time.Duration(len(c.inventory.Nodes))*pollIntervalPerNode)
	interval = min(interval, cmp.Or(options.MaxPollInterval, interval))
	var conditions []string
	var updateCount uint64
	minConditionCount := math.MaxInt
	progressTime := time.Now()
	for maxAge := time.Duration(0); ; maxAge = interval / 2 {
		status := c.getRecentStatus(ctx, maxAge)
		if ctx.Err() != nil {
			return status, fmt.Errorf("%w%s", context.Cause(ctx), FormatConditions(conditions))
		}
		if err := status.CheckExits(); err != nil {
			return status, err
		}
		conditions = options.ListUnmetConditions(status)
		if len(conditions) == 0 {
			return status, nil
		}
		if count := status.SumCounters().UpdatesReceived; count != updateCount || len(conditions) < minConditionCount {
			updateCount = count
			minConditionCount = len(conditions)
			progressTime = time.Now()
		} else if time.Since(progressTime) > timeout {
			return status, fmt.Errorf("the lab made no progress for %s%s", timeout, FormatConditions(conditions))
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

// NewConvergenceCheck returns a WaitOptions.ListUnmetConditions for convergence. One poll can miss
// an UPDATE in transit, so it also requires the same counters as in the previous poll.
func NewConvergenceCheck() func(Status) []string {
	var previous *api.RouterCounters
	return func(status Status) []string {
		conditions := status.ListUnmetConditions()
		counters := status.SumCounters()
		if len(conditions) == 0 && (previous == nil || *previous != counters) {
			conditions = []string{"routers are exchanging UPDATEs"}
		}
		previous = &counters
		return conditions
	}
}

// WaitForConvergence waits until every node is ready, all sessions are synchronized, queues are
// empty, tables are quiescent, and each signing router signs and has a staged standby key.
func (c *Client) WaitForConvergence(ctx context.Context) (Status, error) {
	return c.WaitUntil(ctx, WaitOptions{ListUnmetConditions: NewConvergenceCheck()})
}

// FormatConditions returns the first few conditions, each on a new indented line.
func FormatConditions(conditions []string) string {
	var text strings.Builder
	for _, condition := range conditions[:min(len(conditions), maxListedConditions)] {
		text.WriteString("\n  " + condition)
	}
	if omittedCount := len(conditions) - maxListedConditions; omittedCount > 0 {
		fmt.Fprintf(&text, "\n  and %d more", omittedCount)
	}
	return text.String()
}
