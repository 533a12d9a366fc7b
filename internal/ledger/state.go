package ledger

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// State is a sequence of entries and what follows from them. It is immutable, so it is safe for concurrent use,
// and callers must not modify the slices that it returns. A State of the entries that one Query selects answers
// correctly about them. The zero State is empty.
type State struct {
	// position is that of the last entry, or the start of a later epoch.
	position    uint64
	log         entryLog
	keys        keyTable
	memberKeys  table[uint32, *keyNode]
	routers     table[memberName, *ownedValue[Router]]
	emergencies table[memberName, Emergency]
	members     table[uint32, Member]
	// requests holds the position of each entry with an ID.
	requests table[requestID, uint64]

	// exemptionPosition is that of the last KindGatesExempted.
	exemptionPosition uint64
	// membershipPosition is that of the last KindMemberCertified or KindMemberRevoked.
	membershipPosition uint64

	orders []Order
	// endedManifests is immutable.
	endedManifests map[uint32]*big.Int

	notices Notices
	retired []retirement
	// tlsRevocations holds the latest Entry.IssuedUntil of each subject.
	tlsRevocations table[string, time.Time]
	retiredRoots   []model.SKI
}

type memberName struct {
	member uint32
	name   string
}

type requestID struct {
	memberName
	kind Kind
}

// GetPosition returns the Basis for a request that is made now.
func (s *State) GetPosition() uint64 { return s.position }

// CountEntries returns the number of entries.
func (s *State) CountEntries() int { return s.log.countEntries() }

// GetStartTime returns when a repository of an earlier release started its ledger, or zero if it has always had one.
func (s *State) GetStartTime() time.Time {
	if s.CountEntries() > 0 && s.log.getEntry(0).Kind == KindStarted {
		return s.log.getEntry(0).Time
	}
	return time.Time{}
}

// ListEntries returns the first limit entries that query selects, and the Query.After that continues the list.
func (s *State) ListEntries(query Query, limit int) (entries []Entry, next uint64) {
	for entry := range s.log.iterateEntries(query) {
		if len(entries) == limit {
			return entries, entry.Position - 1
		}
		listed := *entry
		listed.OccurredAt = clock.NormalizeTime(listed.OccurredAt)
		entries = append(entries, listed)
	}
	return entries, s.position
}

// FindRequest returns the position of the entry with the given ID, or 0.
func (s *State) FindRequest(member uint32, kind Kind, id string) uint64 {
	return s.requests.getValue(requestID{memberName{member, id}, kind})
}

// FindKey returns the key ski of whichever member published it first, or else named it first.
func (s *State) FindKey(ski model.SKI) (key Key, found bool) {
	for _, holder := range s.keys.listHolders(ski) {
		if !found || !holder.PublishedAt.IsZero() && (key.PublishedAt.IsZero() || holder.PublishedAt.Before(key.PublishedAt)) {
			key = holder
			found = true
		}
	}
	return key, found
}

// GetKey returns the key ski of member. Anyone can certify a public key, so no member's entries affect another's key.
func (s *State) GetKey(member uint32, ski model.SKI) (key Key, found bool) {
	for _, holder := range s.keys.listHolders(ski) {
		if holder.Member == member {
			return holder, true
		}
	}
	return Key{}, false
}

// IsKeyRevoked reports whether member may never certify the router key ski again.
func (s *State) IsKeyRevoked(member uint32, ski model.SKI) bool {
	return slices.ContainsFunc(s.keys.listHolders(ski), func(key Key) bool {
		return key.Cause == CauseFederation || key.Member == member && key.IsRevoked()
	})
}

// GetRouter returns the state of a router, which is empty if no entry names it.
func (s *State) GetRouter(member uint32, name string) Router {
	if stored := s.routers.getValue(memberName{member, name}); stored != nil {
		return stored.value
	}
	return Router{Member: member, Name: name}
}

// ListRouters returns the routers of member, or of every member for 0, sorted by member and name.
func (s *State) ListRouters(member uint32) []Router {
	routers := []Router{}
	for name, stored := range s.routers.iterateItems() {
		if member == 0 || name.member == member {
			routers = append(routers, stored.value)
		}
	}
	slices.SortFunc(routers, func(left, right Router) int {
		return cmp.Or(cmp.Compare(left.Member, right.Member), cmp.Compare(left.Name, right.Name))
	})
	return routers
}

// GetEmergency returns the emergency that member requested under id.
func (s *State) GetEmergency(member uint32, id string) (emergency Emergency, found bool) {
	emergency = s.emergencies.getValue(memberName{member, id})
	return emergency, emergency.Request.IsSet()
}

// ListEmergencies returns, in order of position, the emergencies that isSelected accepts.
func (s *State) ListEmergencies(isSelected func(Emergency) bool) []Emergency {
	return selectSorted(s.emergencies, isSelected,
		func(left, right Emergency) int { return cmp.Compare(left.Request.Position, right.Request.Position) })
}

// GetMember returns the state of a member, which is empty if no entry concerns it.
func (s *State) GetMember(asn uint32) Member {
	member := s.members.getValue(asn)
	member.ASN = asn
	return member
}

// ListMembers returns, sorted by ASN, every member that an entry concerns.
func (s *State) ListMembers() []Member {
	return selectSorted(s.members, func(member Member) bool { return member.ASN != 0 },
		func(left, right Member) int { return cmp.Compare(left.ASN, right.ASN) })
}

// IsTLSRevoked reports whether a TLS certificate of subject with the given notBefore is revoked.
func (s *State) IsTLSRevoked(subject string, notBefore time.Time) bool {
	issuedUntil := s.tlsRevocations.getValue(subject)
	return !issuedUntil.IsZero() && !notBefore.After(issuedUntil)
}

// IsRootRetired reports whether the TLS root with the subject key identifier ski is retired.
func (s *State) IsRootRetired(ski model.SKI) bool { return slices.Contains(s.retiredRoots, ski) }

func selectSorted[K comparable, V any](source table[K, V], isSelected func(V) bool, compare func(V, V) int) []V {
	selected := []V{}
	for _, value := range source.iterateItems() {
		if isSelected(value) {
			selected = append(selected, value)
		}
	}
	slices.SortFunc(selected, compare)
	return selected
}
