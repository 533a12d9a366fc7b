package scenario

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/signer"
)

// injection is a forged or replayed UPDATE on the link from sender to receiver.
type injection struct {
	*runner
	event            *eventRun
	sender, receiver *inventory.Node
	message          []byte
}

func (r *runner) planInjection(e *eventRun) (err error) {
	in := &injection{runner: r, event: e}
	in.sender, err = r.getRouter(e.Sender)
	if err != nil {
		return err
	}
	in.receiver, err = r.getRouter(e.Receiver)
	if err != nil {
		return err
	}
	e.Sender, e.Receiver = in.sender.Name, in.receiver.Name
	if !slices.ContainsFunc(r.lab.Links, func(link inventory.Link) bool {
		return link.RouterA == e.Sender && link.RouterB == e.Receiver || link.RouterA == e.Receiver && link.RouterB == e.Sender
	}) {
		return fmt.Errorf("sender %q has no BGP session with receiver %q", e.Sender, e.Receiver)
	}
	if slices.Contains(forge.PackedMutations, e.Mutation) && (!in.sender.Signing || !in.receiver.Signing) {
		return fmt.Errorf("mutation %q needs a signing sender and receiver, but %q or %q does not sign", e.Mutation, e.Sender, e.Receiver)
	}
	if e.Type == TypeReplayedUpdate {
		e.prepareAt = e.CapturedAt
		e.prepare = func(ctx context.Context) error { return r.retryRequest(ctx, in.captureMessage) }
	}
	e.execute = func(ctx context.Context) error {
		return r.runFault(ctx, e, fault{apply: in.injectMessage, undo: in.restoreRoute})
	}
	return nil
}

// injectMessage waits for the session if it is down or blocked.
func (in *injection) injectMessage(ctx context.Context) error {
	return in.retryRequest(ctx, func(ctx context.Context) error {
		if in.event.Type == TypeForgedUpdate {
			if err := in.forgeMessage(ctx); err != nil {
				return err
			}
		}
		return in.supervisor.InjectMessage(ctx, in.sender.Name, in.receiver.Name, in.message)
	})
}

// restoreRoute withdraws the injected route and has the sender advertise its
// own again. Injecting a saved copy instead could overwrite a newer UPDATE. If
// another fault has cut the link, it waits for that fault to end.
func (in *injection) restoreRoute(cleanup context.Context) error {
	if !in.event.hasReached(PhaseStarted) {
		return nil
	}
	prefix := bgp.PrefixFrom(in.event.Prefix)
	inject := func(ctx context.Context) error {
		withdrawal := bgp.AppendWithdrawals(nil, []bgp.Prefix{prefix})
		if err := in.supervisor.InjectMessage(ctx, in.sender.Name, in.receiver.Name, withdrawal); err != nil {
			return err
		}
		return in.supervisor.InjectMessage(ctx, in.receiver.Name, in.sender.Name, bgp.AppendRouteRefresh(nil, prefix.Family))
	}
	if inject(cleanup) == nil {
		return nil
	}
	return in.retryRequest(in.completion, inject)
}

func (in *injection) captureMessage(ctx context.Context) error {
	announcement, err := in.fetchAnnouncement(ctx, in.event.Prefix)
	if err == nil {
		in.message, err = announcement.EncodeMessage()
	}
	return err
}

func (in *injection) forgeMessage(ctx context.Context) error {
	signedPrefix := in.event.Prefix
	if in.event.Mutation == forge.ChangePrefix || in.event.Mutation == forge.ResignAbsentRoute {
		signedPrefix = in.findOtherPrefix()
	}
	if in.event.Mutation == forge.ResignAbsentRoute {
		if _, isFound, err := in.findReceivedRoute(ctx, in.event.Prefix); isFound || err != nil {
			return cmp.Or(err, fmt.Errorf("%s has a route to %v from %s, expected none", in.receiver.Name, in.event.Prefix, in.sender.Name))
		}
	}
	announcement, err := in.fetchAnnouncement(ctx, signedPrefix)
	if err != nil {
		return err
	}
	parameters := forge.Parameters{Prefix: bgp.PrefixFrom(in.event.Prefix), NetworkKeys: map[uint32]*forge.Key{}}
	if !announcement.IsInternal {
		parameters.SenderKey = in.readKey(in.sender)
	}
	for _, node := range in.lab.ListNodes(identity.RoleRouter) {
		hops := announcement.Path.Hops
		if parameters.OtherKey == nil && node.ASN != in.sender.ASN && (len(hops) == 0 || node.ASN != hops[0].ASN) {
			parameters.OtherKey = in.readKey(node)
		}
		isOnPath := slices.ContainsFunc(hops, func(hop bgpsec.Hop) bool { return hop.ASN == node.ASN })
		if isOnPath && parameters.NetworkKeys[node.ASN] == nil {
			parameters.NetworkKeys[node.ASN] = in.readKey(node)
		}
	}
	// An attacker with an unsigned route can invent signatures for it, or alter its plain AS_PATH.
	staysUnsigned := !announcement.IsSigned && in.event.Expected == ExpectedUnsigned
	err = announcement.ApplyMutation(in.event.Mutation, parameters)
	if err == nil {
		announcement.IsSigned = announcement.IsSigned && !staysUnsigned
		in.message, err = announcement.EncodeMessage()
	}
	return err
}

// readKey returns the signing key of node, or nil if it has none on this host.
func (in *injection) readKey(node *inventory.Node) *forge.Key {
	key, err := signer.ReadStoredKey(in.lab.ResolvePath(node.DataDirectory))
	if err != nil {
		return nil
	}
	return &forge.Key{SKI: key.SKI, PrivateKey: key.PrivateKey}
}

// fetchAnnouncement returns what the sender advertises to the receiver for
// prefix. If policy withholds the prefix, it returns what the sender would
// advertise. If the sender has no loop-free route, it returns an unsigned one
// that claims a direct link to the origin.
func (in *injection) fetchAnnouncement(ctx context.Context, prefix netip.Prefix) (*forge.Announcement, error) {
	holder := in.receiver
	route, isFound, err := in.findReceivedRoute(ctx, prefix)
	if err == nil && !isFound {
		holder = in.sender
		// ASPath omits a hop with a pCount of 0, which another injection may have given the sender.
		isLoopFree := func(route api.Route) bool {
			return !slices.ContainsFunc(route.Hops, func(hop api.RouteHop) bool { return hop.ASN == in.receiver.ASN })
		}
		route, isFound, err = in.findRoute(ctx, holder, prefix, isLoopFree)
	}
	if err != nil {
		return nil, err
	}
	if !isFound {
		if asn, _ := in.findOrigin(); asn != in.sender.ASN && asn != in.receiver.ASN {
			route.Hops = []api.RouteHop{{ASN: asn, Count: 1}}
		}
	}
	announcement := forge.NewAnnouncement(prefix, route, holder.ASN)
	announcement.IsInternal = in.sender.ASN == in.receiver.ASN
	if holder.ASN != in.receiver.ASN {
		announcement.AddHop(in.readKey(in.sender), in.receiver.ASN)
	}
	announcement.IsSigned = announcement.IsSigned && in.receiver.Signing && len(announcement.Path.Hops) > 0
	if holder == in.sender {
		announcement.NextHop, err = netip.ParseAddr(in.sender.RouterID)
	}
	return announcement, err
}

func (in *injection) findReceivedRoute(ctx context.Context, prefix netip.Prefix) (api.Route, bool, error) {
	return in.findRoute(ctx, in.receiver, prefix, func(route api.Route) bool { return route.Peer == in.sender.Name })
}

// findRoute returns the first usable route of node, best first, that matches.
func (in *injection) findRoute(
	ctx context.Context, node *inventory.Node, prefix netip.Prefix, matches func(api.Route) bool,
) (api.Route, bool, error) {
	var detail api.RouteDetail
	err := in.lab.Get(ctx, node, api.PathRoutes+"?prefix="+prefix.String(), &detail)
	for _, route := range detail.Routes {
		if route.State != "invalid" && route.State != "pending" && matches(route) {
			return route, true, err
		}
	}
	return api.Route{}, false, err
}

// findOtherPrefix returns the prefix whose route a mutation reuses: if
// possible, another one of the same origin and family.
func (in *injection) findOtherPrefix() netip.Prefix {
	prefix := in.event.Prefix
	_, originations := in.findOrigin()
	for _, origination := range originations {
		if other := origination.Prefix; other != prefix && other.Addr().Is4() == prefix.Addr().Is4() {
			return other
		}
	}
	return netip.PrefixFrom(prefix.Addr(), prefix.Bits()%prefix.Addr().BitLen()+1).Masked()
}

// findOrigin returns the network that is configured with the event's prefix,
// and all of its prefixes. For any other prefix it returns the sender's ASN.
func (in *injection) findOrigin() (uint32, []api.Origination) {
	for _, network := range in.lab.Networks {
		// An unreadable file counts as not listing the prefix.
		originations, _ := in.lab.ReadPrefixes(network)
		if slices.ContainsFunc(originations, func(origination api.Origination) bool { return origination.Prefix == in.event.Prefix }) {
			return network.ASN, originations
		}
	}
	return in.sender.ASN, nil
}
