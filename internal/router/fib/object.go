package fib

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// From linux/nexthop.h.
const (
	attributeResilientGroup = 12 // NHA_RES_GROUP
	attributeBucketCount    = 1  // NHA_RES_GROUP_BUCKETS
	groupTypeResilient      = 1  // NEXTHOP_GRP_TYPE_RES
	objectProtocolOffset    = 2  // of nh_protocol in struct nhmsg
	objectFlagsOffset       = 4  // of nh_flags
)

// memberWeights gives the bucket of a group to its first gateway.
var memberWeights = [...]uint8{254, 0}

// objectHeader is a struct nhmsg.
type objectHeader [unix.SizeofNhmsg]byte

func (h objectHeader) Len() int          { return len(h) }
func (h objectHeader) Serialize() []byte { return h[:] }

func sendObjectRequest(messageType, flags int, header objectHeader, id uint32, attributes ...*nl.RtAttr) error {
	request := nl.NewNetlinkRequest(messageType, flags|unix.NLM_F_ACK)
	request.AddData(header)
	for _, attribute := range append(attributes, nl.NewRtAttr(unix.NHA_ID, nl.Uint32Attr(id))) {
		request.AddData(attribute)
	}
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// getMemberID returns the ID of the nexthop object for the gateway at position in a group's pair.
func getMemberID(groupID uint32, position int) uint32 { return groupID + 1 + uint32(position) }

// createGroupObjects adds a resilient nexthop group (Linux 5.13) with one bucket. The weights give
// that bucket, and so all traffic, to the first gateway until the kernel removes it with its link.
func createGroupObjects(groupID uint32, pair gatewayPair) (err error) {
	const flags = unix.NLM_F_CREATE | unix.NLM_F_EXCL
	var members []byte
	for position, gateway := range pair {
		id := getMemberID(groupID, position)
		header := objectHeader{getAddressFamily(gateway.Address), 0, Protocol}
		binary.NativeEndian.PutUint32(header[objectFlagsOffset:], unix.RTNH_F_ONLINK)
		err = sendObjectRequest(unix.RTM_NEWNEXTHOP, flags, header, id,
			nl.NewRtAttr(unix.NHA_OIF, nl.Uint32Attr(gateway.Interface)), nl.NewRtAttr(unix.NHA_GATEWAY, gateway.Address.AsSlice()))
		if err != nil {
			return err
		}
		defer func() {
			if err != nil {
				err = errors.Join(err, removeObject(id))
			}
		}()
		members = append(binary.NativeEndian.AppendUint32(members, id), memberWeights[position], 0, 0, 0) // struct nexthop_grp
	}
	resilience := nl.NewRtAttr(attributeResilientGroup|unix.NLA_F_NESTED, nil)
	resilience.AddRtAttr(attributeBucketCount, nl.Uint16Attr(1))
	return sendObjectRequest(unix.RTM_NEWNEXTHOP, flags, objectHeader{objectProtocolOffset: Protocol}, groupID,
		nl.NewRtAttr(unix.NHA_GROUP, members), nl.NewRtAttr(unix.NHA_GROUP_TYPE, nl.Uint16Attr(groupTypeResilient)), resilience)
}

// removeObject also removes the routes that are left without a gateway.
func removeObject(id uint32) error {
	err := sendObjectRequest(unix.RTM_DELNEXTHOP, 0, objectHeader{}, id)
	if !errors.Is(err, unix.ENOENT) {
		return err
	}
	return nil
}

// object is a kernel nexthop object.
type object struct {
	protocol uint8
	// via has only the fields that describe a gateway, and is zero for a group.
	via         path
	isBlackhole bool
	members     []member
}

// member is a struct nexthop_grp, whose weight is one less than the effective one.
type member struct {
	id     uint32
	weight uint8
}

func parseObject(body []byte) (id uint32, parsed object) {
	order := binary.NativeEndian
	parsed.protocol = body[objectProtocolOffset]
	for record := range splitRecords(body[unix.SizeofNhmsg:]) {
		switch value := record[unix.SizeofRtAttr:]; order.Uint16(record[2:]) {
		case unix.NHA_ID:
			id = order.Uint32(value)
		case unix.NHA_OIF:
			parsed.via.interfaceIndex = order.Uint32(value)
		case unix.NHA_GATEWAY:
			parsed.via.gateway, _ = netip.AddrFromSlice(value)
		case unix.NHA_BLACKHOLE:
			parsed.isBlackhole = true
		case unix.NHA_GROUP:
			for entry := range slices.Chunk(value, unix.SizeofNexthopGrp) {
				parsed.members = append(parsed.members, member{order.Uint32(entry), entry[4]})
			}
		}
	}
	return id, parsed
}

// listObjects returns the kernel's nexthop objects by ID. A kernel that does not support them has none.
func listObjects() (map[uint32]object, error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETNEXTHOP, unix.NLM_F_DUMP)
	request.AddData(objectHeader{})
	bodies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEXTHOP)
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) && !errors.Is(err, nl.ErrDumpInterrupted) {
		return nil, err
	}
	objects := map[uint32]object{}
	for _, body := range bodies {
		id, parsed := parseObject(body)
		objects[id] = parsed
	}
	return objects, nil
}
