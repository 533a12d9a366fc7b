package anchor

import (
	"maps"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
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
	// DecidedAt holds, for each key of ROAs, the result of findLatestDecision.
	DecidedAt map[uint32]time.Time `json:"decided_at"`
}

func (o savedOrigins) isEqual(other savedOrigins) bool {
	return (o.Epoch == other.Epoch || len(o.ROAs) == 0) && maps.EqualFunc(o.ROAs, other.ROAs, slices.Equal) &&
		maps.EqualFunc(o.DecidedAt, other.DecidedAt, time.Time.Equal)
}

// findLatestDecision returns when the federation last revoked a member or ended its origins, or the zero time.
func (s *originSelector) findLatestDecision(asn uint32) (decidedAt time.Time) {
	query := ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindMemberRevoked, ledger.KindOriginsEnded}}
	entries, _ := s.decisions.ListEntries(query, math.MaxInt)
	for _, entry := range entries {
		decidedAt = clock.SelectLater(decidedAt, entry.GetEventTime())
	}
	return decidedAt
}

// listLostROAs returns the saved copies of an earlier epoch than that of input, except those that a later decision outdates.
func (s *originSelector) listLostROAs(input publisher.RetentionInput) publisher.RetainedROAs {
	lost := publisher.RetainedROAs{}
	for asn, payloads := range s.saved.ROAs {
		if s.saved.Epoch != input.Epoch && !s.findLatestDecision(asn).After(s.saved.DecidedAt[asn]) {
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
	s.selected = &savedOrigins{Epoch: epoch, ROAs: retained, DecidedAt: map[uint32]time.Time{}}
	for asn := range retained {
		s.selected.DecidedAt[asn] = s.findLatestDecision(asn)
	}
}

// confirmSelection makes the latest selection the saved one if the repository has it.
func (s *originSelector) confirmSelection(published publisher.RetainedROAs) {
	if s.selected != nil && maps.EqualFunc(s.selected.ROAs, published, slices.Equal) {
		s.saved = *s.selected
	}
}
