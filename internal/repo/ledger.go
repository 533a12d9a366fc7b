package repo

import (
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki"
)

// ledgerCommand appends entries that its proposer has admitted.
type ledgerCommand struct {
	// LastPositions holds, for each member that the proposer's checks concerned, its ledger.Member.LastPosition.
	// Commands about different members therefore never conflict.
	LastPositions map[uint32]uint64
	// Entries get their positions when they are applied.
	Entries []ledger.Entry
	// StartSerial is set by the command that starts the ledger: Entries describe the objects of that serial.
	StartSerial uint64
}

func (s *state) hasLedger() bool { return s.FormatVersion >= ledgerFormatVersion }

// newLedgerCommand returns the command that appends entries unless the ledger has changed for their members or for members.
func (s *state) newLedgerCommand(entries []ledger.Entry, members ...uint32) *ledgerCommand {
	result := &ledgerCommand{LastPositions: map[uint32]uint64{}, Entries: entries}
	for index := range entries {
		entries[index].Position = 0
		members = append(members, entries[index].Member)
	}
	for _, member := range members {
		result.LastPositions[member] = s.Ledger.GetMember(member).LastPosition
	}
	return result
}

// admitEntries applies the ledger's rules. The command is nil if no entry has an effect.
func (s *state) admitEntries(writer ledger.Writer, now time.Time, entries ...ledger.Entry) (*ledgerCommand, []*ledger.Refusal) {
	next, refusals := s.Ledger.AppendEntries(writer, now.Round(0).UTC(), entries...)
	admitted, _ := next.ListEntries(ledger.Query{After: s.Ledger.GetPosition()}, math.MaxInt)
	if len(admitted) == 0 {
		return nil, refusals
	}
	return s.newLedgerCommand(admitted), refusals
}

// acceptsLedgerCommand reports whether the precondition of command, which may be nil, holds.
func (s *state) acceptsLedgerCommand(command *ledgerCommand) bool {
	if command == nil {
		return true
	}
	if command.StartSerial != 0 {
		return !s.hasLedger() && command.StartSerial == s.Position.Serial
	}
	for member, position := range command.LastPositions {
		if s.Ledger.GetMember(member).LastPosition != position {
			return false
		}
	}
	return s.hasLedger()
}

// applyLedgerCommand changes a state under construction. A change of the notices needs a serial of its own, unless
// the same command has advanced previousSerial. An RRDP delta must not be empty, so it repeats the trust anchor's CRL.
func (s *state) applyLedgerCommand(command *ledgerCommand, previousSerial uint64) {
	previousVersion := s.Ledger.GetNoticesVersion()
	s.Ledger = *s.Ledger.ApplyEntries(command.Entries...)
	concernsCaches := s.Ledger.GetNoticesVersion() != previousVersion || slices.ContainsFunc(command.Entries, isTLSRevocation)
	if !concernsCaches || s.Position.Serial != previousSerial {
		return
	}
	objects := s.getPublisher(0).Objects
	for _, uri := range slices.Sorted(maps.Keys(objects)) {
		if path.Ext(uri) == rpki.CRLExtension {
			s.recordRepetition(uri, objects[uri])
			return
		}
	}
}
