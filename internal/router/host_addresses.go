package router

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/router/policy"
)

// addressRefreshDelay lets one refresh serve many events. The kernel reports an address before it adds its routes.
const addressRefreshDelay = 250 * time.Millisecond

// hostAddresses holds the host's addresses by interface index.
type hostAddresses map[uint32][]netip.Addr

func listHostAddresses() (hostAddresses, error) {
	assigned, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		assigned, err = netlink.AddrList(nil, netlink.FAMILY_ALL)
	}
	addresses := hostAddresses{}
	for _, entry := range assigned {
		// RFC 4862 section 5.4: an address is not assigned while duplicate address detection runs, or once that has failed.
		if entry.Flags&unix.IFA_F_DADFAILED != 0 || entry.Flags&(unix.IFA_F_TENTATIVE|unix.IFA_F_OPTIMISTIC) == unix.IFA_F_TENTATIVE {
			continue
		}
		address, _ := netip.AddrFromSlice(entry.IP)
		addresses[uint32(entry.LinkIndex)] = append(addresses[uint32(entry.LinkIndex)], address.Unmap())
	}
	return addresses, err
}

// listOwnAddresses returns the sorted addresses that are the router's for a session. A link-local one is that only on its link.
func (h hostAddresses) listOwnAddresses(session *policy.Session) (own []netip.Addr) {
	for index, addresses := range h {
		isOtherLink := session.Interface != 0 && index != session.Interface
		for _, address := range addresses {
			if !isOtherLink || !address.IsLinkLocalUnicast() || address == session.LocalAddress {
				own = append(own, address)
			}
		}
	}
	slices.SortFunc(own, netip.Addr.Compare)
	return own
}

// isPeerLocal reports whether the peer runs on this host.
func (h hostAddresses) isPeerLocal(session *policy.Session) bool {
	return session.RemoteAddress.IsLoopback() || slices.Contains(h.listOwnAddresses(session), session.RemoteAddress)
}

// findLocalInterface returns an interface that has the session's local address, preferably that of the session, or zero.
func (h hostAddresses) findLocalInterface(session *policy.Session) (localInterface uint32) {
	for index, addresses := range h {
		if slices.Contains(addresses, session.LocalAddress) && (localInterface == 0 || index == session.Interface) {
			localInterface = index
		}
	}
	return localInterface
}

// updateSession sets OwnAddresses, and each of DefaultNextHops and LinkLocalAddress unless its interface still has it.
func (h hostAddresses) updateSession(session *policy.Session, routerID netip.Addr) {
	assigned := h[h.findLocalInterface(session)]
	for family, selected := range selectDefaultNextHops(session.LocalAddress, routerID, assigned) {
		initial, current := &session.InitialNextHops[family], &session.DefaultNextHops[family]
		// The IPv4-mapped address does not replace a removed one, beside which peers can still use the link-local one.
		*current = cmp.Or(*current, selected)
		for _, candidate := range []netip.Addr{*initial, *current, selected} {
			if slices.Contains(assigned, candidate) || candidate == routerID {
				*initial, *current = cmp.Or(*initial, candidate), candidate
				break
			}
		}
	}
	session.OwnAddresses = nil
	if !h.isPeerLocal(session) {
		session.OwnAddresses = h.listOwnAddresses(session)
	}
	if slices.Contains(h[session.Interface], session.LinkLocalAddress) {
		return
	}
	for _, address := range h[session.Interface] {
		if address.Is6() && address.IsLinkLocalUnicast() && session.LinkLocalAddress != session.LocalAddress {
			session.LinkLocalAddress = address
		}
	}
}

// followAddresses applies the host's addresses to the sessions after each signal, until ctx ends.
func (r *router) followAddresses(ctx context.Context, signal chan struct{}) {
	for {
		select {
		case <-ctx.Done():
		case <-signal:
		}
		if !clock.Sleep(ctx, addressRefreshDelay) {
			return
		}
		addresses, err := listHostAddresses()
		if err != nil {
			notify.Send(signal)
			continue
		}
		r.configMutex.Lock()
		for _, p := range r.peers.listPeers() {
			p.applyAddresses(addresses)
		}
		r.configMutex.Unlock()
	}
}

// applyAddresses updates the description of an established session, and evaluates the affected routes again.
func (p *peer) applyAddresses(addresses hostAddresses) {
	p.policyMutex.Lock()
	defer p.policyMutex.Unlock()
	current := p.getLink()
	if current == nil || p.router.peers.isStopping() {
		return
	}
	described := &p.description
	// A session that is bound to no interface survives the move of its address, as to a bridge or bond.
	if current.session.InterfaceIndex == 0 && described.Interface != 0 &&
		!slices.Contains(addresses[described.Interface], described.LocalAddress) {
		index, _ := findPathToPeer(described.RemoteAddress, p.router.kernel.monitor)
		if slices.Contains(addresses[index], described.LocalAddress) {
			described.Interface = index
		}
	}
	addresses.updateSession(described, p.router.config.RouterID)
	p.applyPolicies()
}
