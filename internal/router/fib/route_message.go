package fib

import (
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/clock"
)

// Offsets of rtm_table and rtm_protocol in the body of a route message.
const (
	tableOffset    = 4
	protocolOffset = 5
)

// attributeNexthopID is RTA_NH_ID of linux/rtnetlink.h.
const attributeNexthopID = 30

// path is one next hop of a kernel route.
type path struct {
	// gateway is the zero Addr for a destination on the link.
	gateway        netip.Addr
	interfaceIndex uint32
	table, metric  uint32
	routeType      uint8
	// isDead is true for a hop of an IPv4 multipath route that the kernel does not use.
	isDead bool
	// objectID is that of the nexthop object to which the route refers, or zero. With an
	// object, the fields that describe a gateway are zero.
	objectID uint32
	// expiresAt, a value of clock.Now, is zero unless the kernel has deleted the route.
	expiresAt time.Duration
}

func (p path) isDeleted() bool { return p.expiresAt != 0 }

func (p path) isExpired() bool { return p.isDeleted() && clock.Now() >= p.expiresAt }

// containsPath ignores isDead, which changes without an event.
func containsPath(paths []path, via path) bool {
	return slices.ContainsFunc(paths, func(candidate path) bool {
		candidate.isDead = via.isDead
		return candidate == via
	})
}

// dumpRoutes calls visit with the body of each route message, until it returns false. It leaves the
// parsing to visit, because most of a full table is skipped.
func dumpRoutes(visit func(body []byte) bool) error {
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, unix.NLM_F_DUMP)
	request.AddData(&nl.RtMsg{})
	return request.ExecuteIter(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE, visit)
}

// splitRecords yields the attributes or multipath next hops in data, each of which starts with its 16-bit length.
func splitRecords(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(data) >= unix.SizeofRtAttr {
			length := int(binary.NativeEndian.Uint16(data))
			if length < unix.SizeofRtAttr || length > len(data) || !yield(data[:length]) {
				return
			}
			data = data[min((length+3)&^3, len(data)):]
		}
	}
}

// parseRoute returns no paths for a route of another family, a cached route, or one for a specific source or TOS.
func parseRoute(body []byte) (prefix netip.Prefix, paths []path) {
	header := nl.DeserializeRtMsg(body)
	destination := netip.IPv6Unspecified()
	if header.Family != unix.AF_INET && header.Family != unix.AF_INET6 || header.Flags&unix.RTM_F_CLONED != 0 ||
		header.Src_len > 0 || header.Tos != 0 {
		return prefix, nil
	}
	if header.Family == unix.AF_INET {
		destination = netip.IPv4Unspecified()
	}
	common := path{routeType: header.Type}
	multipath := common.parseAttributes(body[unix.SizeofRtMsg:], &destination)
	if common.objectID != 0 {
		// The kernel may add a copy of the object's gateways, but sends no event for most changes to them.
		common = path{table: common.table, metric: common.metric, routeType: common.routeType, objectID: common.objectID}
		multipath = nil
	}
	for record := range splitRecords(multipath) {
		hop := common
		hop.isDead = header.Family == unix.AF_INET && record[2]&unix.RTNH_F_DEAD != 0
		hop.interfaceIndex = binary.NativeEndian.Uint32(record[4:])
		hop.parseAttributes(record[unix.SizeofRtNexthop:], &destination)
		paths = append(paths, hop)
	}
	if paths == nil {
		paths = []path{common}
	}
	return netip.PrefixFrom(destination, int(header.Dst_len)), paths
}

func (p *path) parseAttributes(data []byte, destination *netip.Addr) (multipath []byte) {
	order := binary.NativeEndian
	for record := range splitRecords(data) {
		switch value := record[unix.SizeofRtAttr:]; order.Uint16(record[2:]) &^ unix.NLA_F_NESTED {
		case unix.RTA_DST:
			*destination, _ = netip.AddrFromSlice(value)
		case unix.RTA_GATEWAY:
			p.gateway, _ = netip.AddrFromSlice(value)
		case unix.RTA_VIA:
			p.gateway, _ = netip.AddrFromSlice(value[2:])
		case unix.RTA_OIF:
			p.interfaceIndex = order.Uint32(value)
		case unix.RTA_TABLE:
			p.table = order.Uint32(value)
		case unix.RTA_PRIORITY:
			p.metric = order.Uint32(value)
		case attributeNexthopID:
			p.objectID = order.Uint32(value)
		case unix.RTA_MULTIPATH:
			multipath = value
		}
	}
	return multipath
}
