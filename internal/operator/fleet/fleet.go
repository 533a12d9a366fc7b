// Package fleet owns an operator's access to a set of daemons: finding the one
// that a command concerns, and querying many at once. The set comes from a lab
// directory or from a list of addresses.
package fleet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const maxConcurrentRequests = 128

// Fleet is a set of daemons and the credentials that reach them.
type Fleet struct {
	Endpoints []*Endpoint

	// source names where the list of daemons came from, for error messages.
	source string
	// nodes is nil if the daemons' identities are learned by connecting to them.
	nodes       []Node
	closeClient func()
}

// Node is a daemon whose identity is known in advance.
type Node struct {
	identity.Identity
	Address string
	// Signing is true for a router that signs.
	Signing   bool
	GetClient func() (*httpapi.Client, error)
}

// OpenNodes returns the fleet of nodes, which source names. timeout limits each request.
func OpenNodes(source string, nodes []Node, closeClients func(), timeout time.Duration) *Fleet {
	fleet := &Fleet{source: source, nodes: nodes, closeClient: closeClients}
	for _, node := range nodes {
		endpoint := &Endpoint{Address: node.Address, timeout: timeout, getClient: node.GetClient}
		endpoint.identity.Store(&node.Identity)
		fleet.Endpoints = append(fleet.Endpoints, endpoint)
	}
	return fleet
}

// OpenServers returns the daemons at servers, each "https://host:port" or "host:port".
func OpenServers(servers []string, credentials *identity.Credentials, timeout time.Duration) (*Fleet, error) {
	client := httpapi.NewClient(credentials, identity.AcceptAny)
	getClient := func() (*httpapi.Client, error) { return client, nil }
	fleet := &Fleet{source: "the --server list", closeClient: client.Close}
	listed := map[string]bool{}
	for _, server := range servers {
		address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(server), "https://"), "/")
		if daemon.ValidateAddress("server", address) != nil {
			return nil, config.InputErrorf("invalid server %q: expected https://host:port or host:port", server)
		}
		if !listed[address] {
			listed[address] = true
			fleet.Endpoints = append(fleet.Endpoints, &Endpoint{Address: address, timeout: timeout, getClient: getClient})
		}
	}
	return fleet, nil
}

// Close closes the idle connections.
func (f *Fleet) Close() { f.closeClient() }

// IsMemberCA reports whether node is a CA that manages routers.
func IsMemberCA(node identity.Identity) bool {
	return node.Role == identity.RoleCA && !node.IsFederation()
}

// Query calls fetch concurrently for each daemon that include selects, and
// concatenates the results in the order of Endpoints. The error joins those of
// the daemons that failed; the other daemons' results are returned with it.
func Query[T any](ctx context.Context, f *Fleet, include func(identity.Identity) bool, fetch func(*Endpoint) ([]T, error)) ([]T, error) {
	results, failures := make([][]T, len(f.Endpoints)), make([]error, len(f.Endpoints))
	f.VisitEndpoints(func(index int, endpoint *Endpoint) {
		node, err := endpoint.resolveIdentity(ctx)
		if err == nil && include(node) {
			results[index], err = fetch(endpoint)
		}
		failures[index] = err
	})
	return append([]T{}, slices.Concat(results...)...), errors.Join(failures...)
}

// QueryList is Query for a path that returns a JSON array.
func QueryList[T any](ctx context.Context, f *Fleet, include func(identity.Identity) bool, path string) ([]T, error) {
	return Query(ctx, f, include, func(endpoint *Endpoint) (items []T, err error) {
		err = endpoint.Get(ctx, path, &items)
		return items, err
	})
}

// VisitEndpoints calls visit concurrently for every endpoint and waits for all calls.
func (f *Fleet) VisitEndpoints(visit func(index int, endpoint *Endpoint)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, endpoint := range f.Endpoints {
		group.Go(func() error {
			visit(index, endpoint)
			return nil
		})
	}
	_ = group.Wait()
}

// findEndpoint returns a daemon that include and match select. It returns at
// the first match, so that an unreachable daemon cannot delay an emergency.
func (f *Fleet) findEndpoint(ctx context.Context, notFound error, include func(identity.Identity) bool, match func(context.Context, *Endpoint) (bool, error)) (*Endpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	matches, err := Query(ctx, f, include, func(endpoint *Endpoint) ([]*Endpoint, error) {
		if match != nil {
			if matched, err := match(ctx, endpoint); !matched {
				return nil, err
			}
		}
		cancel()
		return []*Endpoint{endpoint}, nil
	})
	switch {
	case len(matches) > 0:
		return matches[0], nil
	case err != nil:
		return nil, err
	default:
		return nil, notFound
	}
}

// FindRouter returns the router with the given name.
func (f *Fleet) FindRouter(ctx context.Context, name string) (*Endpoint, error) {
	return f.findEndpoint(ctx, f.newUnknownRouterError(name),
		func(node identity.Identity) bool { return node.Role == identity.RoleRouter && node.Name == name }, nil)
}

// FindTrustAnchor returns the federation's CA.
func (f *Fleet) FindTrustAnchor(ctx context.Context) (*Endpoint, error) {
	return f.findEndpoint(ctx, config.InputErrorf("no trust anchor in %s", f.source),
		identity.AcceptRole(identity.FederationASN, identity.RoleCA), nil)
}

// FindRouterCA returns the CA that manages the router with the given name.
func (f *Fleet) FindRouterCA(ctx context.Context, name string) (*Endpoint, error) {
	notFound := config.InputErrorf("no CA in %s manages a router named %q", f.source, name)
	if f.nodes == nil {
		return f.findEndpoint(ctx, notFound, IsMemberCA,
			matchListItem(api.PathRollovers, func(status api.RolloverStatus) bool { return status.Router == name }))
	}
	index := slices.IndexFunc(f.nodes, func(node Node) bool { return node.Role == identity.RoleRouter && node.Name == name })
	if index < 0 {
		return nil, f.newUnknownRouterError(name)
	}
	router := f.nodes[index]
	if !router.Signing {
		return nil, config.InputErrorf("router %q does not sign, so it has no key", name)
	}
	return f.findEndpoint(ctx, notFound, identity.AcceptRole(router.ASN, identity.RoleCA), nil)
}

// FindKeyCA returns the CA that certified the key ski.
func (f *Fleet) FindKeyCA(ctx context.Context, ski model.SKI) (*Endpoint, error) {
	return f.findEndpoint(ctx, config.InputErrorf("no CA in %s has a key with SKI %s", f.source, ski), IsMemberCA,
		matchListItem(api.PathKeys, func(key api.Key) bool { return key.SKI == ski }))
}

func matchListItem[T any](path string, match func(T) bool) func(context.Context, *Endpoint) (bool, error) {
	return func(ctx context.Context, endpoint *Endpoint) (bool, error) {
		var items []T
		err := endpoint.Get(ctx, path, &items)
		return slices.ContainsFunc(items, match), err
	}
}

func (f *Fleet) newUnknownRouterError(name string) error {
	return config.InputErrorf("no router named %q in %s", name, f.source)
}
