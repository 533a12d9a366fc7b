package anchor

import (
	"maps"
	"math"
	"slices"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// originsFileName holds a savedOrigins in the data directory.
	originsFileName      = "retained-origins.json"
	alarmOriginsNotSaved = "origins_not_saved"
)

// savedOrigins holds the copies that the repository acknowledged in Epoch. A recovery
// can lose them together with the originals, which their member can no longer publish.
type savedOrigins struct {
	Epoch uint64                 `json:"epoch"`
	ROAs  publisher.RetainedROAs `json:"roas"`
	// Decisions holds, for each key of ROAs, the result of listDecisions.
	Decisions map[uint32][]string `json:"decisions"`
}

func (o savedOrigins) isEqual(other savedOrigins) bool {
	return (o.Epoch == other.Epoch || len(o.ROAs) == 0) && maps.EqualFunc(o.ROAs, other.ROAs, slices.Equal) &&
		maps.EqualFunc(o.Decisions, other.Decisions, slices.Equal)
}

// listDecisions names each revocation of a member's enrolment and each end of its origins. Unlike
// positions and times, these names stay the same when a decision is repeated or restored.
func (s *originSelector) listDecisions(asn uint32) (names []string) {
	for _, ski := range s.decisions.GetMember(asn).RevokedEnrolments {
		names = append(names, ski.String())
	}
	ends, _ := s.decisions.ListEntries(ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindOriginsEnded}}, math.MaxInt)
	for _, entry := range ends {
		names = append(names, entry.ID)
	}
	return names
}

// listLostROAs returns the saved copies of an earlier epoch than that of input, except those that a later decision outdates.
func (s *originSelector) listLostROAs(input publisher.RetentionInput) publisher.RetainedROAs {
	lost := publisher.RetainedROAs{}
	for asn, payloads := range s.saved.ROAs {
		isLater := func(name string) bool { return !slices.Contains(s.saved.Decisions[asn], name) }
		if s.saved.Epoch != input.Epoch && !slices.ContainsFunc(s.listDecisions(asn), isLater) {
			lost[asn] = payloads
		}
	}
	return lost
}

// resumeDepartures adds the revoked members without copies, since a restart or a takeover may have come between a revocation
// and its copies. revoked holds their certificates. A member that an earlier release revoked gets no copies.
func (s *originSelector) resumeDepartures(input publisher.RetentionInput, revoked []*rpki.Certificate) {
	lost := s.listLostROAs(input)
	for asn, certificates := range groupByMember(revoked) {
		member := s.decisions.GetMember(asn)
		if !member.IsRevoked() || member.OriginsEnd.IsSet() || input.Published[asn] != nil || lost[asn] != nil {
			continue
		}
		certificates = slices.DeleteFunc(certificates, func(certificate *rpki.Certificate) bool {
			return certificate.GetEnrolmentSKI() != member.EnrolmentSKI
		})
		revocations, _ := s.decisions.ListEntries(ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindMemberRevoked}}, math.MaxInt)
		isRecorded := func(entry ledger.Entry) bool { return entry.EnrolmentSKI == member.EnrolmentSKI && !entry.Estimated }
		if len(certificates) > 0 && slices.ContainsFunc(revocations, isRecorded) {
			s.departed[asn] = certificates
		}
	}
}

func (s *originSelector) recordSelection(epoch uint64, retained publisher.RetainedROAs) {
	s.selected = &savedOrigins{Epoch: epoch, ROAs: retained, Decisions: map[uint32][]string{}}
	for asn := range retained {
		s.selected.Decisions[asn] = s.listDecisions(asn)
	}
}

// confirmSelection makes the latest selection the saved one if the repository has it.
func (s *originSelector) confirmSelection(published publisher.RetainedROAs) {
	if s.selected != nil && maps.EqualFunc(s.selected.ROAs, published, slices.Equal) {
		s.saved = *s.selected
	}
}
