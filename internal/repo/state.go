package repo

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// state is the replicated content of the repository. It is immutable: a command yields a new
// state that shares all unchanged parts, so readers take no lock.
type state struct {
	// FormatVersion is the highest of any applied command, or 0 while that is the initial one.
	FormatVersion byte
	Position      model.Position
	SessionID     string
	// TrustAnchor is the DER certificate from which RsyncHost and RRDPBaseURL derive.
	TrustAnchor []byte
	RsyncHost   string
	RRDPBaseURL string

	// ReplicaNames is indexed by Raft ID minus 1. RetiredNames may never take part again.
	ReplicaNames []string
	RetiredNames []string
	// ReplacementNames maps each retired name to the one that replaced it, and PreviousReplicaNames lists the replicas that served
	// before the last recovery. Earlier releases store neither, so applying a command must not depend on them.
	ReplacementNames     map[string]string
	PreviousReplicaNames []string

	// Publishers is keyed by ASN; the trust anchor has ASN 0.
	Publishers map[uint32]*publisher
	// RosterVersion changes whenever the publishers' part of listRouters may have. Gob stores this name, and Roster below.
	RosterVersion uint64
	// ArchiveVersion increases with each change of a log or of a CA key rollover. No command depends on it.
	ArchiveVersion uint64
	History        history
	Trust          trustState
	Ledger         ledger.State
	// HostingLease selects the active one among the processes that host members' CAs.
	HostingLease leaseState
	// ForeignPeerRouters holds sorted reporter IDs; see storeForeignPeers.
	ForeignPeerRouters []uint64
	// IsRepublishing withholds RRDP after `repo recover`; see checkServable.
	IsRepublishing bool
	// RecoveredAt is the last recovery of a state without a ledger, which may have lost one. No command depends on it.
	RecoveredAt time.Time
}

// publisher is what the repository holds for one CA.
type publisher struct {
	// Objects is keyed by rsync URI. LastSerial is the serial of their last change.
	Objects    map[string][]byte
	LastSerial uint64
	Roster     api.RouterList
	Membership membership
	Lease      leaseState
	Record     api.MemberRecord
	Log        logState
	// ArchiveVersion is that of the state at the last change of Log or of the CA key rollover.
	ArchiveVersion uint64
	// UploadVersion increases with each batch of an Upload.
	Upload        api.Upload
	UploadVersion uint64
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
	// Lease must be the current lease of ASN, except in a Replacement.
	Lease api.LeaseID
	// ExpectedRevision, unless it is nil, must be the current one of ASN.
	ExpectedRevision *memberRevision
	// Ledger is applied together with the rest of the command.
	Ledger *ledgerCommand
	// Log may come with a Publication, a Roster and a Record. Otherwise at most one of the following is set.
	Log         *logCommand
	Publication *publicationCommand
	Roster      *api.RouterList
	Replacement *api.ReplicaReplacement
	// ServingNames, unless it is empty, lists the replicas that served before a Replacement. A majority of them must remain.
	ServingNames []string
	LeaseChange  *leaseCommand
	Record       *api.MemberRecord
	Upload       *api.Upload
	Trust        *trustCommand
	// EndsRepublication clears state.IsRepublishing.
	EndsRepublication  bool
	ForeignPeers       *foreignPeersCommand
	HostingLeaseChange *leaseCommand
	// StartsAuthorityLogs, which only stored logs have, and StartsHostingFormat only raise the format version.
	StartsAuthorityLogs, StartsHostingFormat bool
}

type publicationCommand struct {
	LastSerial uint64
	Changes    []publication.Change
	// UploadVersion, unless it is 0, identifies an upload whose objects are published with Changes.
	UploadVersion uint64
	// MemberASNs is set by the trust anchor: the sorted networks that it certifies after Changes.
	MemberASNs []uint32
}

func (s *state) getPublisher(asn uint32) publisher {
	if existing := s.Publishers[asn]; existing != nil {
		return *existing
	}
	return publisher{}
}

// applyCommand returns the next state, or s itself if the command's precondition does not hold.
func (s *state) applyCommand(command *command) *state {
	// A publication that was validated before the ledger started would be missing from it.
	isUnobserved := command.Publication != nil && command.Ledger == nil && s.hasLedger()
	isOutdated := command.ExpectedRevision != nil && *command.ExpectedRevision != s.getMemberRevision(command.ASN)
	if command.Epoch != s.Position.Epoch || isUnobserved || isOutdated || !s.acceptsLedgerCommand(command.Ledger) {
		return s
	}
	next := s.applyChange(command, copyMap)
	if next != s && command.Ledger != nil {
		next.applyLedgerCommand(command.Ledger, s.Position.Serial)
	}
	return next
}

// applyChange is applyCommand without command.Ledger. It may modify the result of editPublishers.
func (s *state) applyChange(command *command, editPublishers func(map[uint32]*publisher) map[uint32]*publisher) *state {
	next := *s
	owner := s.getPublisher(command.ASN)
	if version := command.getFormatVersion(); version > s.getFormatVersion() {
		next.FormatVersion = version
	}
	switch {
	case command.Log != nil:
		return s.applyLogCommand(command)
	case command.ForeignPeers != nil:
		next.ForeignPeerRouters = command.ForeignPeers.ReporterIDs
		return &next
	case command.HostingLeaseChange != nil:
		if command.HostingLeaseChange.Expected != s.HostingLease {
			return s
		}
		next.HostingLease = command.HostingLeaseChange.Next
		return &next
	case command.StartsAuthorityLogs || command.StartsHostingFormat:
		return &next
	case command.EndsRepublication:
		next.IsRepublishing = false
		return &next
	case command.Replacement != nil:
		if s.checkReplacement(*command.Replacement) != nil || len(command.ServingNames) > 0 && !s.isMajority(command.ServingNames) {
			return s
		}
		next.ReplicaNames = slices.Clone(s.ReplicaNames)
		next.ReplicaNames[slices.Index(s.ReplicaNames, command.Replacement.OldName)] = command.Replacement.NewName
		next.RetiredNames = append(slices.Clip(s.RetiredNames), command.Replacement.OldName)
		next.ReplacementNames = map[string]string{command.Replacement.OldName: command.Replacement.NewName}
		maps.Copy(next.ReplacementNames, s.ReplacementNames)
		return &next
	case owner.Membership == membershipRevoked || command.Lease != owner.Lease.ID:
		return s
	case command.LeaseChange != nil && command.LeaseChange.Expected == owner.Lease:
		owner.Lease = command.LeaseChange.Next
		if owner.Lease.ID != command.Lease {
			owner.Record.Sequence = 0
			owner.Upload = api.Upload{}
		}
	case command.Record != nil && command.Record.Sequence > owner.Record.Sequence:
		owner.Record = *command.Record
	case command.Trust != nil && s.Trust.acceptsCommand(command.ASN, command.Trust):
		next.Trust = s.Trust.applyCommand(command.ASN, command.Trust)
		next.markArchiveChange(&owner)
	case command.Upload != nil:
		owner.Upload = mergeUpload(owner.Upload, *command.Upload)
		owner.UploadVersion++
	case command.Roster != nil && command.Roster.Version == owner.Roster.Version+1:
		owner.Roster = *command.Roster
		next.RosterVersion++
	case command.Publication != nil && command.Publication.LastSerial == owner.LastSerial:
		changes := command.Publication.Changes
		if version := command.Publication.UploadVersion; version != 0 && version != owner.UploadVersion {
			return s
		} else if version != 0 {
			changes = owner.addUploadedChanges(changes)
			owner.Upload = api.Upload{}
		}
		next.recordDelta(owner.Objects, changes)
		owner.Objects = copyMap(owner.Objects)
		owner.LastSerial = next.Position.Serial
		publication.ApplyChanges(owner.Objects, changes)
	case command.Ledger != nil && command.Publication == nil && command.Trust == nil:
		return &next
	default:
		return s
	}
	next.Publishers = editPublishers(s.Publishers)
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

// listRouters returns the router lists of all networks that neither the trust anchor nor the ledger has revoked.
func (s *state) listRouters() (routers []api.EnrolledRouter) {
	for _, asn := range slices.Sorted(maps.Keys(s.Publishers)) {
		if member := s.Publishers[asn]; member.Membership != membershipRevoked && !s.Ledger.GetMember(asn).IsRevoked() {
			routers = append(routers, member.Roster.Routers...)
		}
	}
	return routers
}
