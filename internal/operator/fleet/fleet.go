// Package fleet owns an operator's access to a set of daemons: finding the one
// that a command concerns, and querying many at once. The set comes from a lab
// directory or from a list of addresses.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const maxConcurrentRequests = 128

// Fleet is a set of daemons and the credentials that reach them.
type Fleet struct {
	Endpoints []*Endpoint
	// Notify receives a line for the operator when a search has to wait.
	Notify func(string)
	// GetCredentials returns the credentials that read the ledger.
	GetCredentials func() (*identity.Credentials, error)
	// RecordRevocation, if set, is called when a revocation request first has a connection to the replicas or to the trust anchor,
	// before it is sent, and with isRefusal if that receiver then refuses it.
	RecordRevocation func(ski model.SKI, isRefusal bool) error
	// GetMemberCredentials is set if the fleet has an operator's credentials for every member.
	GetMemberCredentials func(asn uint32) (*identity.Credentials, error)

	// source names where the list of daemons came from, for error messages.
	source string
	// nodes is nil if the daemons' identities are learned by connecting to them.
	nodes       []Node
	closeClient func()
	// operatorASN is the network of the credentials, if one set of them reaches every daemon.
	operatorASN uint32
	// trust is set for a federation operator's credentials.
	trust *trustReader
	// repository reaches the replicas that answered last. It is nil before the first read of the ledger.
	repository atomic.Pointer[publication.Client]
	// rememberedReplicas is the content of the file at replicaPath, if that is set.
	replicaPath        string
	rememberedReplicas []string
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
	fleet := &Fleet{Notify: func(string) {}, source: source, nodes: nodes, closeClient: closeClients}
	for _, node := range nodes {
		endpoint := &Endpoint{Address: node.Address, timeout: timeout, getClient: node.GetClient}
		endpoint.identity.Store(&node.Identity)
		fleet.Endpoints = append(fleet.Endpoints, endpoint)
	}
	return fleet
}

// OpenServers returns the daemons at servers, each "https://host:port" or "host:port". At a process that hosts CAs, that is the CA of
// the credentials' network, and "AS64500@host:port" is that of AS64500.
func OpenServers(servers []string, credentials *identity.Credentials, timeout time.Duration) (*Fleet, error) {
	var clients []*httpapi.Client
	fleet := OpenNodes("the --server list", nil, func() {
		for _, client := range clients {
			client.Close()
		}
	}, timeout)
	fleet.GetCredentials = func() (*identity.Credentials, error) { return credentials, nil }
	fleet.operatorASN = credentials.Identity().ASN
	if !fleet.HasMemberCredentials() {
		fleet.trust = &trustReader{fleet: fleet, credentials: credentials}
	}
	listed := map[string]bool{}
	for _, server := range servers {
		qualified := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(server), "https://"), "/")
		asn, address := splitServerNetwork(qualified)
		if daemon.ValidateAddress("server", address) != nil || strings.Contains(address, "@") {
			return nil, config.InputErrorf("invalid server %q: expected https://host:port or host:port, or ASNUMBER@host:port", server)
		}
		if !listed[qualified] {
			listed[qualified] = true
			endpoint := &Endpoint{Address: address, timeout: timeout, trust: fleet.trust}
			client := httpapi.NewClient(credentials,
				func(server identity.Identity) bool { return endpoint.acceptServer(server, credentials.Identity()) })
			if asn = cmp.Or(asn, fleet.operatorASN); asn != identity.FederationASN {
				client.GetTransport().TLSClientConfig.ServerName = identity.FormatServerName(asn)
			}
			endpoint.getClient = func() (*httpapi.Client, error) { return client, nil }
			fleet.Endpoints = append(fleet.Endpoints, endpoint)
			clients = append(clients, client)
		}
	}
	return fleet, nil
}

// splitServerNetwork returns 0 and server unless that starts with a network.
func splitServerNetwork(server string) (asn uint32, address string) {
	network, address, _ := strings.Cut(server, "@")
	if number, _ := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(network), "AS"), 10, 32); number != 0 && address != "" {
		return uint32(number), address
	}
	return 0, server
}

// Close closes the idle connections, and saves the known replicas.
func (f *Fleet) Close() {
	f.saveReplicas()
	f.closeClient()
	if client := f.repository.Load(); client != nil {
		client.Close()
	}
}

// IsMemberCA reports whether node is a CA that manages routers.
func IsMemberCA(node identity.Identity) bool {
	return node.Role == identity.RoleCA && !node.IsFederation()
}

// HasLease reports whether node is active or a standby: a CA, or a process that hosts CAs.
func HasLease(node identity.Identity) bool {
	return node.Role == identity.RoleCA || node.Role == identity.RoleHostedCA
}

// Query calls fetch concurrently for each daemon that include selects, and
// concatenates the results in the order of Endpoints. The error joins those of
// the daemons that failed; the other daemons' results are returned with it.
func Query[T any](ctx context.Context, f *Fleet, include func(identity.Identity) bool, fetch func(*Endpoint) ([]T, error)) ([]T, error) {
	results := make([][]T, len(f.Endpoints))
	failures := make([]error, len(f.Endpoints))
	f.VisitEndpoints(func(index int, endpoint *Endpoint) {
		node, err := endpoint.resolveIdentity(ctx)
		if err == nil && include(node) {
			results[index], err = fetch(endpoint)
		}
		failures[index] = err
	})
	return append([]T{}, slices.Concat(results...)...), errors.Join(failures...)
}

// QueryList is QueryActiveCAs for a path that returns a JSON array.
func QueryList[T any](ctx context.Context, f *Fleet, include func(identity.Identity) bool, path string) ([]T, error) {
	return QueryActiveCAs(ctx, f, include, func(endpoint *Endpoint) (items []T, err error) {
		err = endpoint.Get(ctx, path, &items)
		return items, err
	})
}

// VisitEndpoints calls visit concurrently for every endpoint and waits for all calls.
func (f *Fleet) VisitEndpoints(visit func(index int, endpoint *Endpoint)) {
	visitConcurrently(f.Endpoints, visit)
}

func visitConcurrently[T any](items []T, visit func(index int, item T)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, item := range items {
		group.Go(func() error {
			visit(index, item)
			return nil
		})
	}
	_ = group.Wait()
}

// matchFunc reports whether a CA is the one that a search is for.
type matchFunc func(context.Context, *Endpoint) (bool, error)

func selectFirstMatch(matches []*Endpoint, queryErr, notFound error) (*Endpoint, error) {
	if match := cmp.Or(matches...); match != nil {
		return match, nil
	}
	return nil, cmp.Or(queryErr, notFound)
}

// createSearchContext returns the context of a search by a router's name or a key, and the function to call at each match.
// That ends the search, so that an unreachable daemon cannot delay it. Names are unique only within a network,
// so the other daemons first get siblingTimeout if the credentials reach several networks.
func (f *Fleet) createSearchContext(ctx context.Context) (_ context.Context, onMatch, cancel func()) {
	ctx, cancel = context.WithCancel(ctx)
	if f.nodes != nil || f.HasMemberCredentials() {
		return ctx, cancel, cancel
	}
	return ctx, func() { time.AfterFunc(siblingTimeout, cancel) }, cancel
}

// selectOnlyNetwork is selectFirstMatch, but refuses matches in several networks.
func (f *Fleet) selectOnlyNetwork(matches []*Endpoint, queryErr, notFound error) (*Endpoint, error) {
	if err := f.CheckOneNetwork(matches); err != nil {
		return nil, err
	}
	return selectFirstMatch(matches, queryErr, notFound)
}

// CheckOneNetwork returns an error if the daemons in matches, which may be nil, belong to several networks.
func (f *Fleet) CheckOneNetwork(matches []*Endpoint) error {
	var networks []string
	for _, match := range matches {
		if match != nil {
			networks = append(networks, fmt.Sprint("AS", match.GetIdentity().ASN))
		}
	}
	slices.Sort(networks)
	if networks = slices.Compact(networks); len(networks) > 1 {
		return config.InputErrorf("%s has a match in each of %s: list the daemons of only one of them", f.source, strings.Join(networks, ", "))
	}
	return nil
}

// FindRouter returns the router with the given name, which may start with its network, as in "AS64500/umea".
func (f *Fleet) FindRouter(ctx context.Context, qualifiedName string) (*Endpoint, error) {
	name, includeCA := SplitRouterName(qualifiedName)
	ctx, onMatch, cancel := f.createSearchContext(ctx)
	defer cancel()
	include := func(node identity.Identity) bool {
		return node.Role == identity.RoleRouter && name == node.Name &&
			(name == qualifiedName || includeCA(identity.Identity{ASN: node.ASN, Role: identity.RoleCA}))
	}
	matches, err := Query(ctx, f, include, func(endpoint *Endpoint) ([]*Endpoint, error) {
		if name != qualifiedName { // A name with its network is unique.
			cancel()
		}
		onMatch()
		return []*Endpoint{endpoint}, nil
	})
	return f.selectOnlyNetwork(matches, err, f.newUnknownRouterError(qualifiedName))
}

// FindTrustAnchor returns the federation's CA.
func (f *Fleet) FindTrustAnchor(ctx context.Context) (*Endpoint, error) {
	return f.findActiveCA(ctx, config.InputErrorf("no trust anchor in %s", f.source),
		identity.AcceptRole(identity.FederationASN, identity.RoleCA), nil)
}

// SplitRouterName splits a name such as "AS64500/umea". include accepts the CAs of that network, or of every member if it names none.
func SplitRouterName(qualifiedName string) (name string, include func(identity.Identity) bool) {
	network, name, isQualified := strings.Cut(qualifiedName, "/")
	asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(network), "AS"), 10, 32)
	if !isQualified || err != nil || asn == 0 {
		return qualifiedName, IsMemberCA
	}
	return name, identity.AcceptRole(uint32(asn), identity.RoleCA)
}

// FindRouterCA returns the CA that manages a router. See SplitRouterName for qualifiedName.
func (f *Fleet) FindRouterCA(ctx context.Context, qualifiedName string) (*Endpoint, error) {
	name, include := SplitRouterName(qualifiedName)
	notFound := config.InputErrorf("no CA in %s manages a router named %q", f.source, qualifiedName)
	if f.nodes == nil {
		return f.findActiveCA(ctx, notFound, include,
			matchListItem(api.PathRollovers, func(status api.RolloverStatus) bool { return status.Router == name }))
	}
	index := slices.IndexFunc(f.nodes, func(node Node) bool {
		return node.Role == identity.RoleRouter && node.Name == name && include(identity.Identity{ASN: node.ASN, Role: identity.RoleCA})
	})
	if index < 0 {
		return nil, f.newUnknownRouterError(qualifiedName)
	}
	router := f.nodes[index]
	if !router.Signing {
		return nil, config.InputErrorf("router %q does not sign, so it has no key", name)
	}
	return f.findActiveCA(ctx, notFound, identity.AcceptRole(router.ASN, identity.RoleCA), nil)
}

// FindKeyCA returns the CA that certified the key ski.
func (f *Fleet) FindKeyCA(ctx context.Context, ski model.SKI) (*Endpoint, error) {
	path := api.PathKeys + "?" + api.QueryUnconfirmed + "&" + api.QueryIncludeSKI + "=" + ski.String()
	return f.findActiveCA(ctx, config.InputErrorf("no CA in %s has a key with SKI %s", f.source, ski), IsMemberCA,
		matchListItem(path, func(key api.Key) bool { return key.SKI == ski }))
}

func matchListItem[T any](path string, match func(T) bool) matchFunc {
	return func(ctx context.Context, endpoint *Endpoint) (bool, error) {
		var items []T
		err := endpoint.Get(ctx, path, &items)
		return slices.ContainsFunc(items, match), err
	}
}

func (f *Fleet) newUnknownRouterError(name string) error {
	return config.InputErrorf("no router named %q in %s", name, f.source)
}

// FindMemberCA returns the active CA of network asn. With asn 0, that is the network of the credentials or of the only member's CA.
func (f *Fleet) FindMemberCA(ctx context.Context, asn uint32) (*Endpoint, error) {
	if asn = cmp.Or(asn, f.operatorASN); asn != identity.FederationASN {
		return f.FindActiveCA(ctx, asn)
	}
	if f.nodes != nil {
		return nil, config.InputErrorf("%s has several members: select one with --asn", f.source)
	}
	matchAny := func(context.Context, *Endpoint) (bool, error) { return true, nil }
	return f.findActiveCA(ctx, config.InputErrorf("no member's CA in %s", f.source), IsMemberCA, matchAny)
}
