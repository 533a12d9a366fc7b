package fib

import (
	"encoding/binary"
	"errors"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// From linux/nexthop.h.
const (
	attributeResilientGroup = 12 // NHA_RES_GROUP
	attributeBucketCount    = 1  // NHA_RES_GROUP_BUCKETS
	groupTypeResilient      = 1  // NEXTHOP_GRP_TYPE_RES
	objectProtocolOffset    = 2  // of nh_protocol in struct nhmsg
)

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
		id, header := getMemberID(groupID, position), objectHeader{getAddressFamily(gateway.Address), 0, Protocol}
		if gateway.isOnLink {
			binary.NativeEndian.PutUint32(header[4:], unix.RTNH_F_ONLINK)
		}
		if err := sendObjectRequest(unix.RTM_NEWNEXTHOP, flags, header, id,
			nl.NewRtAttr(unix.NHA_OIF, nl.Uint32Attr(gateway.Interface)), nl.NewRtAttr(unix.NHA_GATEWAY, gateway.Address.AsSlice())); err != nil {
			return err
		}
		defer func() {
			if err != nil {
				err = errors.Join(err, removeObject(id))
			}
		}()
		members = append(binary.NativeEndian.AppendUint32(members, id), [...]byte{254, 0}[position], 0, 0, 0) // struct nexthop_grp
	}
	resilience := nl.NewRtAttr(attributeResilientGroup|unix.NLA_F_NESTED, nil)
	resilience.AddRtAttr(attributeBucketCount, nl.Uint16Attr(1))
	return sendObjectRequest(unix.RTM_NEWNEXTHOP, flags, objectHeader{objectProtocolOffset: Protocol}, groupID,
		nl.NewRtAttr(unix.NHA_GROUP, members), nl.NewRtAttr(unix.NHA_GROUP_TYPE, nl.Uint16Attr(groupTypeResilient)), resilience)
}

// removeObject also removes the routes that are left without a gateway.
func removeObject(id uint32) error {
	if err := sendObjectRequest(unix.RTM_DELNEXTHOP, 0, objectHeader{}, id); !errors.Is(err, unix.ENOENT) {
		return err
	}
	return nil
}

func parseObjectID(body []byte) uint32 {
	for record := range splitRecords(body[unix.SizeofNhmsg:]) {
		if binary.NativeEndian.Uint16(record[2:]) == unix.NHA_ID {
			return binary.NativeEndian.Uint32(record[unix.SizeofRtAttr:])
		}
	}
	return 0
}

// removeObjectsExcept removes the nexthop objects with Pathseal's protocol for which isKept is false.
func removeObjectsExcept(isKept func(id uint32) bool) error {
	request := nl.NewNetlinkRequest(unix.RTM_GETNEXTHOP, unix.NLM_F_DUMP)
	request.AddData(objectHeader{})
	bodies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEXTHOP)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	for _, body := range bodies {
		if id := parseObjectID(body); body[objectProtocolOffset] == Protocol && !isKept(id) {
			err = errors.Join(err, removeObject(id))
		}
	}
	return err
}
