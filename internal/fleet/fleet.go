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

	"pathseal.example/pathseal/internal/api"
	"pathseal.example/pathseal/internal/config"
	"pathseal.example/pathseal/internal/daemon"
	"pathseal.example/pathseal/internal/httpapi"
	"pathseal.example/pathseal/internal/identity"
	"pathseal.example/pathseal/internal/lab/manifest"
)

const maxConcurrentRequests = 128

// Fleet is a set of daemons and the credentials that reach them.
type Fleet struct {
	Endpoints []*Endpoint

	lab         *manifest.Manifest // nil outside a lab
	closeClient func()
}

// OpenLab returns every daemon of the lab in directory. timeout limits each request.
func OpenLab(directory string, timeout time.Duration) (*Fleet, error) {
	lab, err := manifest.Load(directory)
	if err != nil {
		return nil, err
	}
	fleet := &Fleet{lab: lab, closeClient: lab.CloseClients}
	for _, node := range lab.Nodes {
		endpoint := &Endpoint{Address: node.APIAddress, timeout: timeout}
		endpoint.getClient = func() (*httpapi.Client, error) { return lab.GetClient(node) }
		endpoint.identity.Store(&identity.Identity{ASN: node.ASN, Role: node.Role, Name: node.Name})
		fleet.Endpoints = append(fleet.Endpoints, endpoint)
	}
	return fleet, nil
}

// OpenServers returns the daemons at servers, each "https://host:port" or "host:port".
func OpenServers(servers []string, credentials *identity.Credentials, timeout time.Duration) (*Fleet, error) {
	client := httpapi.NewClient(credentials, identity.AcceptAny)
	getClient := func() (*httpapi.Client, error) { return client, nil }
	fleet := &Fleet{closeClient: client.Close}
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
	return f.findEndpoint(ctx, config.InputErrorf("no router named %q in %s", name, f.describeSource()),
		func(node identity.Identity) bool { return node.Role == identity.RoleRouter && node.Name == name }, nil)
}

// FindTrustAnchor returns the federation's CA.
func (f *Fleet) FindTrustAnchor(ctx context.Context) (*Endpoint, error) {
	return f.findEndpoint(ctx, config.InputErrorf("no trust anchor in %s", f.describeSource()),
		identity.AcceptRole(identity.FederationASN, identity.RoleCA), nil)
}

// FindRouterCA returns the CA that manages the router with the given name.
func (f *Fleet) FindRouterCA(ctx context.Context, name string) (*Endpoint, error) {
	notFound := config.InputErrorf("no CA in %s manages a router named %q", f.describeSource(), name)
	if f.lab == nil {
		return f.findEndpoint(ctx, notFound, IsMemberCA,
			matchListItem(api.PathRollovers, func(status api.RolloverStatus) bool { return status.Router == name }))
	}
	router, err := f.lab.GetRouter(name)
	if err != nil {
		return nil, err
	}
	if !router.Signing {
		return nil, config.InputErrorf("router %q does not sign, so it has no key", name)
	}
	return f.findEndpoint(ctx, notFound, identity.AcceptRole(router.ASN, identity.RoleCA), nil)
}

// FindKeyCA returns the CA that certified the key ski.
func (f *Fleet) FindKeyCA(ctx context.Context, ski api.SKI) (*Endpoint, error) {
	return f.findEndpoint(ctx, config.InputErrorf("no CA in %s has a key with SKI %s", f.describeSource(), ski), IsMemberCA,
		matchListItem(api.PathKeys, func(key api.Key) bool { return key.SKI == ski }))
}

func matchListItem[T any](path string, match func(T) bool) func(context.Context, *Endpoint) (bool, error) {
	return func(ctx context.Context, endpoint *Endpoint) (bool, error) {
		var items []T
		err := endpoint.Get(ctx, path, &items)
		return slices.ContainsFunc(items, match), err
	}
}

func (f *Fleet) describeSource() string {
	if f.lab != nil {
		return "lab " + f.lab.Directory
	}
	return "the --server list"
}
