package anchor

import (
	"maps"
	"math"
	"math/big"
	"path"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// originSelector decides whose ROA payloads the trust anchor publishes. Without its ROAs, a member's prefixes
// inside its provider's would be origin-invalid. It performs no I/O and reads no clock.
type originSelector struct {
	cycle model.Cycle
	// directories mirrors the members' publication points, by ASN.
	directories map[uint32]*memberDirectory
	// decisions holds the ledger's entries of ledger.FederationKinds.
	decisions *ledger.State
	// departed holds, by ASN, the certificates of an ended enrolment until its payloads are published.
	departed map[uint32][]*rpki.Certificate
	// causes holds api.RetainedOrigins.Cause for the result of selectROAs.
	causes map[uint32]string
	// selected is the latest result of selectROAs, or nil, and saved the latest that the repository has acknowledged.
	selected *savedOrigins
	saved    savedOrigins
	// returns tells a former holder of the lease that its saved copies are outdated, although the member has no ROA any more.
	returns returnNumbers
}

func newOriginSelector(cycle model.Cycle) *originSelector {
	return &originSelector{cycle: cycle, directories: map[uint32]*memberDirectory{}, decisions: &ledger.State{},
		departed: map[uint32][]*rpki.Certificate{}}
}

// memberDirectory is one member's publication point.
type memberDirectory struct {
	files map[string][]byte
	// points holds what has been read from files, by the signature of the CA's certificate.
	points map[string]*memberPoint
}

// memberPoint is what one CA key publishes. CAPoint is nil if that is nothing or inconsistent.
type memberPoint struct {
	*rpki.CAPoint
	// retainFrom is when the point is about to expire.
	retainFrom time.Time
	// payloads is nil until it is needed.
	payloads []publisher.Payload
}

func (s *originSelector) applyChanges(changes []publication.Change) {
	for _, change := range changes {
		pointURI, name := path.Split(change.URI)
		_, asn, err := publication.ParsePointURI(pointURI)
		if err != nil || asn == 0 {
			continue
		}
		directory := s.getDirectory(asn)
		clear(directory.points)
		directory.files[name] = change.Content
		if len(change.Content) == 0 {
			delete(directory.files, name)
		}
	}
}

func (s *originSelector) getDirectory(asn uint32) *memberDirectory {
	if s.directories[asn] == nil {
		s.directories[asn] = &memberDirectory{files: map[string][]byte{}, points: map[string]*memberPoint{}}
	}
	return s.directories[asn]
}

// identifyPublication returns the hash and the highest number of a member's manifests.
func (s *originSelector) identifyPublication(asn uint32) (hash string, number *big.Int) {
	manifests := maps.Clone(s.getDirectory(asn).files)
	maps.DeleteFunc(manifests, func(name string, _ []byte) bool { return path.Ext(name) != rpki.ManifestExtension })
	number = new(big.Int)
	for _, content := range manifests {
		if manifest, err := rpki.ParseManifest(content); err == nil && manifest.Number.Cmp(number) > 0 {
			number = manifest.Number
		}
	}
	return publication.HashObjects(manifests), number
}

// newOriginsEnd returns the entry that ends the origins of a member's latest publication.
func (s *originSelector) newOriginsEnd(asn uint32) ledger.Entry {
	hash, number := s.identifyPublication(asn)
	return ledger.Entry{Kind: ledger.KindOriginsEnded, Member: asn, ID: hash, Subject: number.String()}
}

// isPublicationEnded reports whether the federation has ended the origins of a member's publication, or of a later one
// that `repo recover` has lost.
func (s *originSelector) isPublicationEnded(asn uint32) bool {
	ends, _ := s.decisions.ListEntries(ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindOriginsEnded}}, math.MaxInt)
	if len(ends) == 0 {
		return false
	}
	hash, number := s.identifyPublication(asn)
	return slices.ContainsFunc(ends, func(end ledger.Entry) bool {
		return end.ID == hash || end.EnrolmentSKI == s.decisions.GetMember(asn).EnrolmentSKI && number.Cmp(end.GetEndedManifestNumber()) < 0
	})
}

func groupByMember(certificates []*rpki.Certificate) map[uint32][]*rpki.Certificate {
	groups := map[uint32][]*rpki.Certificate{}
	for _, certificate := range certificates {
		if asn := ca.GetMemberASN(certificate); asn != 0 {
			groups[asn] = append(groups[asn], certificate)
		}
	}
	return groups
}

// recordDepartures reports whether input ends an enrolment.
func (s *originSelector) recordDepartures(input publisher.RetentionInput) (hasDeparture bool) {
	next := groupByMember(input.Next)
	lost := s.listLostROAs(input)
	for asn, current := range groupByMember(input.Current) {
		if lost[asn] != nil {
			delete(s.departed, asn) // The recovered repository may have older ROAs of the member.
		} else if len(next[asn]) == 0 || next[asn][0].GetEnrolmentSKI() != current[0].GetEnrolmentSKI() {
			s.departed[asn] = current
			hasDeparture = true
		}
	}
	return hasDeparture
}

// selectROAs returns what the trust anchor should publish with input.Next.
func (s *originSelector) selectROAs(input publisher.RetentionInput, now time.Time) publisher.RetainedROAs {
	certified := groupByMember(input.Next)
	retained := s.copyDepartedROAs(input, now)
	s.causes = map[uint32]string{}
	for asn, certificates := range certified {
		isExpiring := s.isExpiring(asn, certificates, now)
		if !isExpiring && retained[asn] == nil {
			continue
		}
		switch own := s.listPayloads(asn, certificates, now); {
		case len(own) == 0: // A CA publishes its first manifest before its ROAs.
			retained[asn] = selectCovered(retained[asn], certificates[0].Resources)
			s.causes[asn] = api.OriginsNotPublished
		case isExpiring:
			retained[asn] = own
			s.causes[asn] = api.OriginsExpiring
		default:
			delete(retained, asn)
			_, number := s.identifyPublication(asn)
			s.returns = mergeReturns(s.returns, returnNumbers{asn: number.String()})
		}
	}
	return s.finishSelection(input, retained)
}

// selectDepartedROAs is selectROAs for a mirror that has only the departed members' objects.
func (s *originSelector) selectDepartedROAs(input publisher.RetentionInput, now time.Time) publisher.RetainedROAs {
	retained := s.copyDepartedROAs(input, now)
	for asn, certificates := range groupByMember(input.Next) {
		if s.departed[asn] != nil {
			retained[asn] = selectCovered(retained[asn], certificates[0].Resources)
		}
	}
	return s.finishSelection(input, retained)
}

// copyDepartedROAs returns the existing copies with those of the departed members.
func (s *originSelector) copyDepartedROAs(input publisher.RetentionInput, now time.Time) publisher.RetainedROAs {
	retained := publisher.RetainedROAs{}
	maps.Copy(retained, input.Published)
	maps.Copy(retained, s.listLostROAs(input))
	for asn, certificates := range s.departed {
		if s.isEndedAfterRevocation(asn, certificates[0].GetEnrolmentSKI()) {
			delete(retained, asn)
		} else if payloads := s.listPayloads(asn, certificates, now); len(payloads) > 0 {
			retained[asn] = payloads
		}
	}
	return retained
}

// finishSelection removes the ended origins from retained, and records the result.
func (s *originSelector) finishSelection(input publisher.RetentionInput, retained publisher.RetainedROAs) publisher.RetainedROAs {
	maps.DeleteFunc(retained, func(asn uint32, payloads []publisher.Payload) bool {
		return len(payloads) == 0 || s.isPublicationEnded(asn)
	})
	maps.DeleteFunc(s.departed, func(asn uint32, _ []*rpki.Certificate) bool { return slices.Equal(retained[asn], input.Published[asn]) })
	s.recordSelection(input.Epoch, retained)
	return retained
}

// isEndedAfterRevocation reports whether the federation has revoked an enrolment and then ended its origins. After
// `repo recover`, the enrolment departs again with another publication than the one that the end names.
func (s *originSelector) isEndedAfterRevocation(asn uint32, enrolmentSKI model.SKI) bool {
	entries, _ := s.decisions.ListEntries(ledger.Query{Member: asn}, math.MaxInt)
	isRevoked := false
	for _, entry := range entries {
		switch {
		case entry.EnrolmentSKI != enrolmentSKI:
		case entry.Kind == ledger.KindMemberRevoked:
			isRevoked = true
		case entry.Kind == ledger.KindOriginsEnded && isRevoked:
			return true
		}
	}
	return false
}

func selectCovered(payloads []publisher.Payload, resources rpki.Resources) []publisher.Payload {
	return slices.DeleteFunc(slices.Clone(payloads), func(payload publisher.Payload) bool {
		return !resources.ContainsPrefix(payload.Prefix)
	})
}

// listPoints returns the consistent points of a member's CA keys, of which there are two during a key rollover.
func (s *originSelector) listPoints(asn uint32, certificates []*rpki.Certificate, now time.Time) (points []*memberPoint) {
	directory := s.getDirectory(asn)
	for _, certificate := range certificates {
		point := directory.points[string(certificate.Signature)]
		if point == nil {
			point = &memberPoint{}
			if loaded, err := rpki.LoadCAPoint(certificate, directory.files); err == nil {
				// Every fresh view has the copies before the originals expire, even if the trust anchor is down for a while.
				point = &memberPoint{CAPoint: loaded, retainFrom: loaded.ComputeRetentionStart(s.cycle.ExpiryMargin(), now)}
			}
			directory.points[string(certificate.Signature)] = point
		}
		if point.CAPoint != nil {
			points = append(points, point)
		}
	}
	return points
}

func (s *originSelector) isExpiring(asn uint32, certificates []*rpki.Certificate, now time.Time) bool {
	return slices.ContainsFunc(s.listPoints(asn, certificates, now), func(point *memberPoint) bool { return !now.Before(point.retainFrom) })
}

// listPayloads returns a sorted slice that the caller must not modify.
func (s *originSelector) listPayloads(asn uint32, certificates []*rpki.Certificate, now time.Time) []publisher.Payload {
	var union []publisher.Payload
	for _, point := range s.listPoints(asn, certificates, now) {
		if point.payloads == nil {
			point.payloads = publisher.SortPayloads(publisher.ConvertPayloads(point.ListPayloads(now)))
		}
		if union == nil {
			union = point.payloads
		} else {
			union = publisher.SortPayloads(slices.Concat(union, point.payloads))
		}
	}
	return union
}
