package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// siblingTimeout is how long the other CAs of a network may take to answer after the first one.
	siblingTimeout = 2 * time.Second
	// successorTimeout replaces it after an active CA, which may not yet know that another has taken over.
	successorTimeout = 500 * time.Millisecond
	// takeoverTimeout outlasts the longest lease.
	takeoverTimeout      = 2 * time.Minute
	takeoverPollInterval = 100 * time.Millisecond
	// promotionTimeout is how long a standby may refuse connections while it restarts as the active CA.
	promotionTimeout = 5 * time.Second
	// readRetryTimeout limits the repetition of a read while two CAs exchange their roles.
	readRetryTimeout = 2 * time.Second
	// minRequestAge exceeds successorTimeout, so that a request which has met no fault has no age.
	minRequestAge = time.Second
)

var errTakeoverPending = errors.New("the active CA does not answer, and a standby is waiting for its lease to expire")

// caGroup holds daemons among which there may be several CAs of one network.
type caGroup struct {
	endpoints []*Endpoint
	include   func(identity.Identity) bool
	notify    func(string)
	// createdAt is when the search for the active CA began.
	createdAt time.Time
	// firstPosition is the ledger's position at the group's first query. It is nil before that.
	firstPosition atomic.Pointer[uint64]
}

// groupCAs groups the daemons that are, or may be, CAs which include selects.
// isOneNetwork means that include selects a single network, so that daemons of unknown identity can share its group.
func (f *Fleet) groupCAs(include func(identity.Identity) bool, isOneNetwork bool) (groups []*caGroup) {
	isSelected := func(node identity.Identity) bool { return node.Role == identity.RoleCA && include(node) }
	groupsByASN := map[uint32]*caGroup{}
	for _, endpoint := range f.Endpoints {
		node := endpoint.GetIdentity()
		if node.Role != "" && !isSelected(node) {
			continue
		}
		hasNetwork := isOneNetwork || node.Role != "" || f.operatorASN != identity.FederationASN
		if isOneNetwork || node.Role == "" {
			node.ASN = f.operatorASN // A member's operator can read no other network's CA.
		}
		group := groupsByASN[node.ASN]
		if group == nil || !hasNetwork {
			group = &caGroup{include: isSelected, notify: f.Notify, createdAt: time.Now()}
			groups = append(groups, group)
		}
		if hasNetwork {
			groupsByASN[node.ASN] = group
		}
		group.endpoints = append(group.endpoints, endpoint)
	}
	return groups
}

// fetchLease returns the zero status for a daemon that the group does not select.
func (g *caGroup) fetchLease(ctx context.Context, endpoint *Endpoint) (status api.LeaseStatus, err error) {
	node, err := endpoint.resolveIdentity(ctx)
	if err != nil || !g.include(node) {
		return status, err
	}
	status, err = endpoint.fetchLease(ctx)
	return status, httpapi.ExplainMissingPath(err)
}

func isConfirmedActive(status api.LeaseStatus) bool {
	return status.State == api.LeaseActive && status.Error == ""
}

// selectActive returns the CA that holds the lease, or else one that is cut off from the repository.
// With a standby that will take over, it returns errTakeoverPending as well. It returns nil and no
// error if the group has no CA.
func (g *caGroup) selectActive(ctx context.Context) (*Endpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses := make([]api.LeaseStatus, len(g.endpoints))
	failures := make([]error, len(g.endpoints))
	visitConcurrently(g.endpoints, func(index int, endpoint *Endpoint) {
		statuses[index], failures[index] = g.fetchLease(ctx, endpoint)
		if isConfirmedActive(statuses[index]) {
			time.AfterFunc(successorTimeout, cancel)
		} else if statuses[index].State != "" {
			time.AfterFunc(siblingTimeout, cancel)
		}
	})
	position := slices.MaxFunc(statuses,
		func(x, y api.LeaseStatus) int { return cmp.Compare(x.LedgerPosition, y.LedgerPosition) }).LedgerPosition
	g.firstPosition.CompareAndSwap(nil, &position)
	var unconfirmed *Endpoint
	isHolderRunning := slices.ContainsFunc(statuses,
		func(status api.LeaseStatus) bool { return status.State != "" && status.State != api.LeaseStandby })
	latest := slices.MaxFunc(statuses, func(x, y api.LeaseStatus) int { return x.Compare(y.LeaseID) })
	for index, status := range statuses {
		switch endpoint := g.endpoints[index]; {
		case isConfirmedActive(status) && status.LeaseID == latest.LeaseID:
			return endpoint, nil
		case status.State == api.LeaseStandby && status.Error == "":
			failures[index] = fmt.Errorf("%w: %s reports the holder %s", errTakeoverPending, endpoint, status.Holder)
		case status.State == api.LeaseStandby && !isHolderRunning:
			// The repository may only be slow or electing a leader.
			failures[index] = fmt.Errorf("%w: %s is a standby and cannot reach the repository: %s", errTakeoverPending, endpoint,
				status.Error)
		case status.State == api.LeaseStandby:
			failures[index] = fmt.Errorf("%s is a standby and cannot reach the repository: %s", endpoint, status.Error)
		case status.State != "":
			unconfirmed = endpoint
		}
	}
	return unconfirmed, errors.Join(failures...)
}

// waitForActive is selectActive, but waits for a pending takeover if the holder may be in the group.
func (g *caGroup) waitForActive(ctx context.Context) (*Endpoint, error) {
	notify := sync.OnceFunc(func() { g.notify("Waiting for the standby CA to take over; 'pathseal ca takeover' ends the wait.") })
	var pendingAt time.Time
	mayBePromoting := g.countPossibleCAs() > 1 // The first poll can meet the restart too.
	for deadline := time.Now().Add(takeoverTimeout); ; mayBePromoting = time.Since(pendingAt) < promotionTimeout {
		// While the standby restarts, no answer ends the wait for a holder that hangs, so such a poll is bounded and repeated.
		pollContext, cancel := context.WithCancel(ctx)
		if mayBePromoting {
			time.AfterFunc(promotionTimeout, cancel)
		}
		active, err := g.selectActive(pollContext)
		hasTimedOut := active == nil && pollContext.Err() != nil
		cancel()
		isPending := errors.Is(err, errTakeoverPending)
		mustRepeat := hasTimedOut || (isPending || active == nil && mayBePromoting) && g.countPossibleCAs() > 1
		if !mustRepeat || time.Now().After(deadline) {
			return active, err
		}
		hasWaited := clock.Sleep(ctx, takeoverPollInterval)
		if !hasWaited {
			return active, err
		}
		if isPending {
			pendingAt = time.Now()
			notify()
		}
	}
}

func (g *caGroup) countPossibleCAs() (count int) {
	for _, endpoint := range g.endpoints {
		if node := endpoint.GetIdentity(); node.Role == "" || g.include(node) {
			count++
		}
	}
	return count
}

// QueryActiveCAs is Query for the active CA of each network. It ignores a standby or failed CA
// beside one that holds the lease.
func QueryActiveCAs[T any](
	ctx context.Context, f *Fleet, include func(identity.Identity) bool, fetch func(*Endpoint) ([]T, error),
) ([]T, error) {
	return visitActiveCAs(f, include, func(group *caGroup) (*Endpoint, []T, error) {
		for deadline := time.Now().Add(readRetryTimeout); ; {
			active, err := group.selectActive(ctx)
			var results []T
			if active != nil {
				var fetchErr error
				results, fetchErr = fetch(active.copyForGroup(group))
				err = errors.Join(fetchErr, err)
			}
			if !mayBeTakeover(err) || group.countPossibleCAs() <= 1 || time.Now().After(deadline) || !clock.Sleep(ctx, takeoverPollInterval) {
				return active, results, err
			}
		}
	})
}

// UpdateActiveCAs is QueryActiveCAs for a change. It waits for a pending takeover, and calls update once for each network.
func UpdateActiveCAs[T any](
	ctx context.Context, f *Fleet, include func(identity.Identity) bool, update func(*Endpoint) ([]T, error),
) ([]T, error) {
	return visitActiveCAs(f, include, func(group *caGroup) (*Endpoint, []T, error) {
		active, err := group.waitForActive(ctx)
		if active == nil {
			return nil, nil, err
		}
		results, updateErr := update(active.followTakeovers(group))
		return active, results, errors.Join(updateErr, err)
	})
}

// visitActiveCAs joins the results of visit, which also returns the active CA of its group, or nil.
func visitActiveCAs[T any](f *Fleet, include func(identity.Identity) bool, visit func(*caGroup) (*Endpoint, []T, error)) ([]T, error) {
	groups := f.groupCAs(include, false)
	results := make([][]T, len(groups))
	failures := make([]error, len(groups))
	var activeASNs sync.Map
	visitConcurrently(groups, func(index int, group *caGroup) {
		var active *Endpoint
		active, results[index], failures[index] = visit(group)
		if active != nil {
			activeASNs.Store(active.GetIdentity().ASN, true)
		}
	})
	for index, group := range groups { // A standby of an unknown network had a group of its own.
		if _, hasActive := activeASNs.Load(group.endpoints[0].GetIdentity().ASN); hasActive && len(group.endpoints) == 1 &&
			errors.Is(failures[index], errTakeoverPending) {
			failures[index] = nil
		}
	}
	return append([]T{}, slices.Concat(results...)...), errors.Join(failures...)
}

// findActiveCA returns an active CA that include and match select. The result follows later takeovers.
// Without match, include must select a single network.
func (f *Fleet) findActiveCA(
	ctx context.Context, notFound error, include func(identity.Identity) bool, match matchFunc,
) (*Endpoint, error) {
	ctx, onMatch, cancel := f.createSearchContext(ctx)
	defer cancel()
	groups := f.groupCAs(include, match == nil)
	matches := make([]*Endpoint, len(groups))
	failures := make([]error, len(groups))
	visitConcurrently(groups, func(index int, group *caGroup) {
		active, err := group.waitForActive(ctx)
		isMatch := active != nil
		if isMatch && match != nil {
			isMatch, err = match(ctx, active)
		}
		failures[index] = err
		if isMatch {
			matches[index] = active.followTakeovers(group)
			onMatch()
		}
	})
	return f.selectOnlyNetwork(matches, errors.Join(failures...), notFound)
}

// FindActiveCA returns the CA that holds the lease of network asn, which is 0 for the trust anchor.
func (f *Fleet) FindActiveCA(ctx context.Context, asn uint32) (*Endpoint, error) {
	return f.findActiveCA(ctx, config.InputErrorf("no CA of AS%d in %s", asn, f.source), identity.AcceptRole(asn, identity.RoleCA), nil)
}

// copyForGroup returns a copy of e, the active CA of group, with the group's RequestPosition.
func (e *Endpoint) copyForGroup(group *caGroup) *Endpoint {
	selected := &Endpoint{
		Address: e.Address, RequestPosition: group.firstPosition.Load(), timeout: e.timeout, getClient: e.getClient, trust: e.trust,
		SearchStartedAt: group.createdAt,
	}
	selected.identity.Store(e.identity.Load())
	return selected
}

// followTakeovers returns a copy of e whose requests move to another CA of group when that takes over.
func (e *Endpoint) followTakeovers(group *caGroup) *Endpoint {
	follower := e.copyForGroup(group)
	if group.countPossibleCAs() > 1 {
		follower.group = group
		follower.active.Store(e)
	}
	return follower
}

// CanFollowTakeover reports whether e knows another daemon that may be a CA of its network.
func (e *Endpoint) CanFollowTakeover() bool { return e.group != nil }

// RefreshActive moves later requests to another CA of the network if that has taken over. A CA that is
// cut off from the repository keeps answering, so no failed request would show that it has been superseded.
func (e *Endpoint) RefreshActive(ctx context.Context) {
	if e.group == nil {
		return
	}
	if active, _ := e.group.selectActive(ctx); active != nil {
		e.active.Store(active)
	}
}

// mayBeTakeover reports whether a change of the active CA can have caused err.
func mayBeTakeover(err error) bool {
	return err != nil &&
		slices.Contains([]int{0, http.StatusConflict, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, httpapi.GetStatus(err))
}

// sendToActive repeats a request at the successor only if that cannot carry it out twice.
func (e *Endpoint) sendToActive(ctx context.Context, method, path string, input, output any) error {
	previous := e.active.Load()
	err := previous.sendRequest(ctx, method, path, e.addAge(input), output)
	status := httpapi.GetStatus(err)
	if !mayBeTakeover(err) {
		return err
	}
	if active, _ := e.group.waitForActive(ctx); active != nil && active != previous {
		e.active.Store(active)
		if method == http.MethodGet || status == http.StatusConflict || isRepeatable(input) {
			return active.sendRequest(ctx, method, path, e.addAge(input), output)
		}
	}
	return err
}

// addAge returns an emergency or a revocation with the time that it has waited for an active CA, and any other request unchanged.
func (e *Endpoint) addAge(request any) any {
	age := time.Since(e.SearchStartedAt)
	if e.SearchStartedAt.IsZero() || age < minRequestAge {
		return request
	}
	switch request := request.(type) {
	case api.RolloverRequest:
		if request.Emergency {
			request.AgeSeconds = age.Seconds()
		}
		return request
	case api.KeyRevocation:
		request.AgeSeconds = age.Seconds()
		return request
	}
	return request
}

// isRepeatable reports whether a repetition of request can neither act twice nor undo a later decision.
func isRepeatable(request any) bool {
	switch request := request.(type) {
	case api.RolloverRequest:
		return request.ID != "" && request.Position != nil
	case api.KeyRevocation, api.OrderRequest:
		return true
	}
	return false
}

// FindStandbyCA returns the standby CA with the given name or address, or the only standby if name is empty.
func (f *Fleet) FindStandbyCA(ctx context.Context, name string) (*Endpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	standbys, err := Query(ctx, f, HasLease, func(endpoint *Endpoint) ([]*Endpoint, error) {
		var status api.LeaseStatus
		if !slices.Contains([]string{"", endpoint.GetIdentity().Name, endpoint.Address}, name) {
			return nil, nil
		}
		if err := endpoint.Get(ctx, api.PathLease, &status); err != nil || status.State != api.LeaseStandby {
			return nil, err
		}
		time.AfterFunc(siblingTimeout, cancel)
		return []*Endpoint{endpoint}, nil
	})
	if len(standbys) > 1 {
		return nil, config.InputErrorf("%s has %d such standby CAs: give the name or address of one", f.source, len(standbys))
	}
	return selectFirstMatch(standbys, err, config.InputErrorf("no such standby CA in %s", f.source))
}

// TakeOverLease makes the standby e the active CA. That closes and opens its listener, so it then waits until e serves in its new role.
func (e *Endpoint) TakeOverLease(ctx context.Context) (status api.LeaseStatus, err error) {
	if err := e.Post(ctx, api.PathLease, nil, &status); err != nil {
		return status, err
	}
	ctx, cancel := context.WithTimeout(ctx, promotionTimeout)
	defer cancel()
	for {
		err := e.Get(ctx, api.PathCARollover, new(api.CARollover)) // A standby answers with status 409.
		isRestarting := err != nil && slices.Contains([]int{0, http.StatusConflict}, httpapi.GetStatus(err))
		if !isRestarting || !clock.Sleep(ctx, takeoverPollInterval/10) {
			return status, nil
		}
	}
}
