package anchor

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// originsFileName holds a savedOrigins in the data directory.
	originsFileName      = "retained-origins.json"
	alarmOriginsNotSaved = "origins_not_saved"
	// enrolledPrefix distinguishes the name of an enrolment from that of its revocation.
	enrolledPrefix = "enrolled "
)

// savedOrigins holds the copies that the repository acknowledged in Epoch. A recovery
// can lose them together with the originals, which their member can no longer publish.
type savedOrigins struct {
	Epoch uint64                 `json:"epoch"`
	ROAs  publisher.RetainedROAs `json:"roas"`
	// Decisions holds, for each key of ROAs, the result of listDecisions.
	Decisions map[uint32][]string `json:"decisions"`
	// ManifestNumbers holds, for each expiring member, the number of the manifest whose ROAs were copied.
	ManifestNumbers map[uint32]string `json:"manifest_numbers,omitempty"`
	// Returns holds the returns that preceded the copies.
	Returns returnNumbers `json:"returns,omitempty"`
}

// returnNumbers holds, by ASN, the number of the latest manifest whose ROAs replaced a member's copies. It is immutable.
type returnNumbers map[uint32]string

// isLaterThan compares the decimal numbers of asn. A missing one is the earliest.
func (r returnNumbers) isLaterThan(other returnNumbers, asn uint32) bool {
	return cmp.Or(cmp.Compare(len(r[asn]), len(other[asn])), cmp.Compare(r[asn], other[asn])) > 0
}

func mergeReturns(sources ...returnNumbers) returnNumbers {
	merged := returnNumbers{}
	for _, source := range sources {
		for asn, number := range source {
			if source.isLaterThan(merged, asn) {
				merged[asn] = number
			}
		}
	}
	return merged
}

func (o savedOrigins) isEqual(other savedOrigins) bool {
	return (o.Epoch == other.Epoch || len(o.ROAs) == 0) && maps.EqualFunc(o.ROAs, other.ROAs, slices.Equal) &&
		maps.EqualFunc(o.Decisions, other.Decisions, slices.Equal) && maps.Equal(o.ManifestNumbers, other.ManifestNumbers) &&
		maps.Equal(o.Returns, other.Returns)
}

// listDecisions names a member's latest enrolment, each revoked one, and each end of its origins. Unlike
// positions and times, these names stay the same when a decision is repeated or restored.
func (s *originSelector) listDecisions(asn uint32) (names []string) {
	member := s.decisions.GetMember(asn)
	for _, ski := range member.RevokedEnrolments {
		names = append(names, ski.String())
	}
	if member.IsCertified() {
		names = append(names, enrolledPrefix+member.EnrolmentSKI.String())
	}
	ends, _ := s.decisions.ListEntries(ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindOriginsEnded}}, math.MaxInt)
	for _, entry := range ends {
		names = append(names, entry.ID)
	}
	return names
}

// listLostROAs returns the saved copies of an earlier epoch than that of input, except those that a later
// decision or publication outdates. Another host may have held the lease since they were saved.
func (s *originSelector) listLostROAs(input publisher.RetentionInput) publisher.RetainedROAs {
	lost := publisher.RetainedROAs{}
	for asn, payloads := range s.saved.ROAs {
		// A recovered ledger may lack the revocation of an enrolment.
		known := s.saved.Decisions[asn]
		isLater := func(name string) bool {
			return !slices.Contains(known, name) && !slices.Contains(known, strings.TrimPrefix(name, enrolledPrefix))
		}
		if s.saved.Epoch != input.Epoch && !slices.ContainsFunc(s.listDecisions(asn), isLater) && !s.hasLaterManifest(asn) &&
			!s.returns.isLaterThan(s.saved.Returns, asn) {
			lost[asn] = payloads
		}
	}
	return lost
}

func (s *originSelector) hasLaterManifest(asn uint32) bool {
	savedNumber, isSaved := new(big.Int).SetString(s.saved.ManifestNumbers[asn], 10)
	_, number := s.identifyPublication(asn)
	return isSaved && number.Cmp(savedNumber) > 0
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
		// The repository derives the entry itself from the publication of a trust anchor that has no ledger.
		index := slices.IndexFunc(revocations, func(entry ledger.Entry) bool { return entry.EnrolmentSKI == member.EnrolmentSKI })
		if len(certificates) > 0 && index >= 0 && !revocations[index].Estimated && revocations[index].Actor != ledger.WriterRepository {
			s.departed[asn] = certificates
		}
	}
}

func (s *originSelector) recordSelection(epoch uint64, retained publisher.RetainedROAs) {
	s.selected = &savedOrigins{Epoch: epoch, ROAs: retained, Decisions: map[uint32][]string{}, ManifestNumbers: map[uint32]string{}}
	s.selected.Returns = s.returns
	for asn := range retained {
		s.selected.Decisions[asn] = s.listDecisions(asn)
		if s.causes[asn] == api.OriginsExpiring {
			_, number := s.identifyPublication(asn)
			s.selected.ManifestNumbers[asn] = number.String()
		}
	}
}

// confirmSelection makes the latest selection the saved one if the repository has it.
func (s *originSelector) confirmSelection(published publisher.RetainedROAs) {
	if s.selected != nil && maps.EqualFunc(s.selected.ROAs, published, slices.Equal) {
		s.saved = *s.selected
	}
}
