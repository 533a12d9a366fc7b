//go:build blackbox

package blackbox

import (
	"crypto/sha256"
	"net/netip"
	"slices"
)

// packedReceiver is the state that a session needs to expand packed messages into one update per prefix.
// Like a router, it forgets a set with its last route.
type packedReceiver struct {
	routes      map[netip.Prefix]update
	sets        map[[sha256.Size]byte]*prefixSet
	routeCounts map[[sha256.Size]byte]int
}

func newPackedReceiver() *packedReceiver {
	return &packedReceiver{map[netip.Prefix]update{}, map[[sha256.Size]byte]*prefixSet{}, map[[sha256.Size]byte]int{}}
}

// storeRoutes must be given every announcement and withdrawal of the session, in order.
func (r *packedReceiver) storeRoutes(updates ...update) {
	for _, u := range updates {
		if previous := r.routes[u.Prefix].Set; previous != nil {
			r.routeCounts[previous.Hash]--
			if r.routeCounts[previous.Hash] == 0 {
				delete(r.sets, previous.Hash)
			}
		}
		r.routes[u.Prefix] = u
		if u.Set != nil {
			r.sets[u.Set.Hash] = u.Set
			r.routeCounts[u.Set.Hash]++
		}
	}
}

// decodeRoutes stores and returns a copy of template for each route of a message of subtype 0x30.
// requests is the body of the reply of subtype 0x31, if one is needed.
func (r *packedReceiver) decodeRoutes(body cursor, template update) (updates []update, requests []byte) {
	var paths []packedPath
	var trees []*merkleTree
	var setHash []byte
	for len(body) > 0 {
		switch recordType := body.readInteger(1); recordType {
		case recordPath:
			paths = append(paths, body.readPath())
		case recordTree:
			trees = append(trees, body.readTree())
		case recordSetDefinition:
			template.Set = body.readSet()
			setHash = template.Set.Hash[:]
		case recordSetReference:
			setHash = body.readBytes(sha256.Size)
			template.Set = r.sets[[sha256.Size]byte(setHash)]
		case recordAnnouncement, recordResign:
			requireFormat(setHash != nil, "record of type %d precedes the first set", recordType)
			routes, missing := r.decodeRecord(&body, recordType == recordResign, paths, trees, template)
			r.storeRoutes(routes...)
			updates = append(updates, routes...)
			if missing != nil {
				requests = slices.Concat(requests, setHash, missing)
			}
		default:
			requireFormat(false, "record has type %d", recordType)
		}
	}
	return updates, requests
}

// decodeRecord reads an announcement or a re-sign on template.Set. missing is nil, or the bitmap of the members to request.
func (r *packedReceiver) decodeRecord(
	body *cursor, isResign bool, paths []packedPath, trees []*merkleTree, template update,
) (updates []update, missing []byte) {
	changedCount := 0
	if isResign {
		changedCount = body.readInteger(1)
		requireFormat(changedCount > 0, "re-sign has 0 changed hops")
	}
	path := paths[body.readInteger(2)]
	if !isResign {
		changedCount = len(path.hops)
	}
	members, changed := body.readAttestations(path.hops, changedCount, trees)
	if template.Set == nil {
		return nil, members
	}
	hasTemplate := path.defaultRoute.IsValid() && getAFI(path.defaultRoute) == getAFI(template.Set.members[0])
	requireFormat(isResign || hasTemplate, "template announces %v for a set that starts with %v", path.defaultRoute,
		template.Set.members[0])
	for _, h := range path.hops {
		template.ASPath = append(template.ASPath, slices.Repeat([]uint32{h.ASN}, int(h.Count))...)
	}
	var missingPositions []int
	for position, prefix := range template.Set.members {
		u := template
		stored := r.routes[prefix]
		u.Prefix = prefix
		switch {
		case !hasBit(members, position):
			continue
		case !isResign:
			u.Hops = changed
		case stored.Set != nil && stored.Set.Hash == u.Set.Hash && differsOnlyInSKIs(stored.Hops, path.hops, changedCount):
			u.Hops = slices.Concat(changed, stored.Hops[changedCount:])
		default:
			missingPositions = append(missingPositions, position)
			continue
		}
		updates = append(updates, u)
	}
	if missingPositions != nil {
		missing = newBitmap(missingPositions...)
	}
	return updates, missing
}

// differsOnlyInSKIs reports whether two paths are equal but for the SKIs of the first changedCount hops.
func differsOnlyInSKIs(stored, received []hop, changedCount int) bool {
	return slices.EqualFunc(stored, received, func(a, b hop) bool { return a.ASN == b.ASN && a.Count == b.Count }) &&
		slices.EqualFunc(stored[changedCount:], received[changedCount:], func(a, b hop) bool { return a.SKI == b.SKI })
}
