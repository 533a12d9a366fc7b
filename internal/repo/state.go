package repo

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// recordVersion is the first byte of an encoded state or command.
const recordVersion = 1

// state is the replicated content of the repository. It is immutable: a command yields a new
// state that shares all unchanged parts, so readers take no lock.
type state struct {
	Position  model.Position
	SessionID string
	// TrustAnchor is the DER certificate from which RsyncHost and RRDPBaseURL derive.
	TrustAnchor []byte
	RsyncHost   string
	RRDPBaseURL string

	// ReplicaNames is indexed by Raft ID minus 1. RetiredNames may never take part again.
	ReplicaNames []string
	RetiredNames []string

	// Publishers is keyed by ASN; the trust anchor has ASN 0.
	Publishers map[uint32]*publisher
	// RosterVersion changes whenever the result of listRouters may have.
	RosterVersion uint64
	History       history
}

// publisher is what the repository holds for one CA.
type publisher struct {
	// Objects is keyed by rsync URI. LastSerial is the serial of their last change.
	Objects    map[string][]byte
	LastSerial uint64
	Roster     api.Roster
	Membership membership
}

type membership uint8

const (
	membershipUnknown   membership = iota // the trust anchor has never certified the network
	membershipCertified                   // it publishes an unrevoked certificate for the network
	membershipRevoked                     // it no longer does
)

// command is one entry of the Raft log. The proposing replica validates it, and it states the
// version of the state that it was validated against. Applying it therefore needs no clock and no
// cryptography, and cannot differ between releases.
type command struct {
	RequestID uint64
	Epoch     uint64
	ASN       uint32
	// Exactly one of the following is set.
	Publication *publicationCommand
	Roster      *api.Roster
	Replacement *api.ReplicaReplacement
}

type publicationCommand struct {
	LastSerial uint64
	Changes    []publication.Change
	// MemberASNs is set by the trust anchor: the sorted networks that it certifies after Changes.
	MemberASNs []uint32
}

func encodeRecord(value any) ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{recordVersion})
	err := gob.NewEncoder(buffer).Encode(value)
	return buffer.Bytes(), err
}

// decodeRecord returns the zero Record for empty data.
func decodeRecord[Record any](data []byte) (*Record, error) {
	record := new(Record)
	if len(data) == 0 {
		return record, nil
	}
	if data[0] != recordVersion {
		return nil, fmt.Errorf("repository record has format version %d, expected %d", data[0], recordVersion)
	}
	return record, gob.NewDecoder(bytes.NewReader(data[1:])).Decode(record)
}

func (s *state) getPublisher(asn uint32) publisher {
	if existing := s.Publishers[asn]; existing != nil {
		return *existing
	}
	return publisher{}
}

// applyCommand returns the next state, or s itself if the command's precondition does not hold.
func (s *state) applyCommand(command *command) *state {
	if command.Epoch != s.Position.Epoch {
		return s
	}
	next, owner := *s, s.getPublisher(command.ASN)
	switch {
	case command.Replacement != nil:
		if s.checkReplacement(*command.Replacement) != nil {
			return s
		}
		next.ReplicaNames = slices.Clone(s.ReplicaNames)
		next.ReplicaNames[slices.Index(s.ReplicaNames, command.Replacement.OldName)] = command.Replacement.NewName
		next.RetiredNames = append(slices.Clip(s.RetiredNames), command.Replacement.OldName)
		return &next
	case owner.Membership == membershipRevoked:
		return s
	case command.Roster != nil && command.Roster.Version == owner.Roster.Version+1:
		owner.Roster = *command.Roster
		next.RosterVersion++
	case command.Publication != nil && command.Publication.LastSerial == owner.LastSerial:
		next.recordDelta(owner.Objects, command.Publication.Changes)
		owner.Objects, owner.LastSerial = copyMap(owner.Objects), next.Position.Serial
		publication.ApplyChanges(owner.Objects, command.Publication.Changes)
	default:
		return s
	}
	next.Publishers = copyMap(s.Publishers)
	next.Publishers[command.ASN] = &owner
	if command.ASN == 0 && command.Publication != nil {
		next.setMembers(command.Publication.MemberASNs)
	}
	return &next
}

// copyMap is maps.Clone with a result that is never nil.
func copyMap[Key comparable, Value any](source map[Key]Value) map[Key]Value {
	if source == nil {
		return map[Key]Value{}
	}
	return maps.Clone(source)
}

func (s *state) setMembers(memberASNs []uint32) {
	setMembership := func(asn uint32, value membership) {
		member := s.getPublisher(asn)
		member.Membership = value
		s.Publishers[asn] = &member
	}
	for asn, member := range s.Publishers {
		if member.Membership == membershipCertified {
			setMembership(asn, membershipRevoked)
		}
	}
	for _, asn := range memberASNs {
		setMembership(asn, membershipCertified)
	}
	s.RosterVersion++
}

func (s *state) isRetired(name string) bool { return slices.Contains(s.RetiredNames, name) }

func (s *state) checkReplacement(replacement api.ReplicaReplacement) error {
	if !slices.Contains(s.ReplicaNames, replacement.OldName) {
		return fmt.Errorf("%q is not among the replicas %q", replacement.OldName, s.ReplicaNames)
	}
	if slices.Contains(s.ReplicaNames, replacement.NewName) || s.isRetired(replacement.NewName) {
		return fmt.Errorf("%q is the name of a current or retired replica", replacement.NewName)
	}
	return nil
}

// listRouters returns the rosters of all networks that the trust anchor has not revoked.
func (s *state) listRouters() (routers []api.EnrolledRouter) {
	for _, asn := range slices.Sorted(maps.Keys(s.Publishers)) {
		if member := s.Publishers[asn]; member.Membership != membershipRevoked {
			routers = append(routers, member.Roster.Routers...)
		}
	}
	return routers
}
