// Package relay owns the protocol by which a router reaches its caches through its BGP peers: the messages,
// the choice among the peers' paths, and the flow control of streams. It performs no I/O and reads no clock.
package relay

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

// The subtypes of bgp.FeatureRelay.
const (
	SubtypePaths = bgp.SubtypeRelay + iota
	SubtypeOpen
	SubtypeData
	SubtypeCredit
	SubtypeClose
	SubtypeLimit
)

// With these limits every message fits bgp.MaxMessageLength.
const (
	// MaxHopCount is the largest number of routers that relay one stream.
	MaxHopCount = 8
	// MaxPathCount is the largest number of caches in an Announcement.
	MaxPathCount  = 16
	maxDataLength = 4000
)

// NodeID names a router in paths. Each process draws its own, because BGP identifiers are unique only within a network.
type NodeID uint64

// Path leads through Hops, in order, to Cache. The last hop has a TCP connection with it.
type Path struct {
	Cache identity.Identity
	Hops  []NodeID
}

// Announcement is the state of a router. It replaces the previous one of the session.
type Announcement struct {
	Sender NodeID
	// Position is that of the sender's view. It is only a hint: the receiver adopts nothing but a cache's attested data.
	Position model.Position
	// Paths start at Sender.
	Paths []Path
}

// AppendAnnouncement appends a message with SubtypePaths.
func AppendAnnouncement(dst []byte, announcement Announcement) []byte {
	start := len(dst)
	dst = bgp.BeginExtension(dst, SubtypePaths)
	for _, value := range []uint64{uint64(announcement.Sender), announcement.Position.Epoch, announcement.Position.Serial} {
		dst = binary.BigEndian.AppendUint64(dst, value)
	}
	for _, path := range announcement.Paths {
		dst = appendPath(dst, path)
	}
	return bgp.FinishExtension(dst, start)
}

// ParseAnnouncement decodes the body of a message with SubtypePaths.
func ParseAnnouncement(body []byte) (announcement Announcement, err error) {
	const fixedLength = 24
	if len(body) < fixedLength {
		return Announcement{}, fmt.Errorf("announcement has %d bytes, expected at least %d", len(body), fixedLength)
	}
	announcement.Sender = NodeID(binary.BigEndian.Uint64(body))
	announcement.Position = model.Position{Epoch: binary.BigEndian.Uint64(body[8:]), Serial: binary.BigEndian.Uint64(body[16:])}
	for body = body[fixedLength:]; len(body) > 0; {
		var path Path
		path, body, err = parsePath(body)
		switch {
		case err != nil:
			return Announcement{}, err
		case path.Hops[0] != announcement.Sender:
			return Announcement{}, fmt.Errorf("path to %s does not start at the sender", path.Cache)
		case len(announcement.Paths) == MaxPathCount:
			return Announcement{}, fmt.Errorf("announcement has more than %d paths", MaxPathCount)
		}
		announcement.Paths = append(announcement.Paths, path)
	}
	return announcement, nil
}

func appendPath(dst []byte, path Path) []byte {
	dst = append(binary.BigEndian.AppendUint32(dst, path.Cache.ASN), byte(len(path.Cache.Name)), byte(len(path.Hops)))
	dst = append(dst, path.Cache.Name...)
	for _, hop := range path.Hops {
		dst = binary.BigEndian.AppendUint64(dst, uint64(hop))
	}
	return dst
}

var errTruncatedPath = errors.New("path is truncated")

// parsePath returns a path with at least one hop.
func parsePath(body []byte) (path Path, rest []byte, err error) {
	const fixedLength = 6
	if len(body) < fixedLength {
		return Path{}, nil, errTruncatedPath
	}
	nameEnd, hopCount := fixedLength+int(body[4]), int(body[5])
	if hopCount == 0 || hopCount > MaxHopCount {
		return Path{}, nil, fmt.Errorf("path has %d hops, expected 1 to %d", hopCount, MaxHopCount)
	}
	if len(body) < nameEnd+8*hopCount {
		return Path{}, nil, errTruncatedPath
	}
	path.Cache = identity.Identity{ASN: binary.BigEndian.Uint32(body), Role: identity.RoleCache, Name: string(body[fixedLength:nameEnd])}
	for rest = body[nameEnd:]; len(path.Hops) < hopCount; rest = rest[8:] {
		path.Hops = append(path.Hops, NodeID(binary.BigEndian.Uint64(rest)))
	}
	return path, rest, path.Cache.Validate()
}

// appendStreamMessage appends a message of any subtype but SubtypePaths and SubtypeLimit.
func appendStreamMessage(dst []byte, subtype bgp.ExtensionSubtype, id streamID, payload []byte) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(bgp.BeginExtension(dst, subtype), uint32(id))
	return bgp.FinishExtension(append(dst, payload...), start)
}
