package anchor

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"path"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// originSelector decides whose ROA payloads the trust anchor publishes. Without its ROAs, a member's prefixes
// inside its provider's would be origin-invalid. It performs no I/O and reads no clock.
type originSelector struct {
	cycle model.Cycle
	// directories mirrors the members' publication points, by ASN.
	directories map[uint32]*memberDirectory
	// decoded holds, by ASN, the last result of decodeOrigins.
	decoded map[uint32]decodedOrigins
}

type decodedOrigins struct {
	encoded  []byte
	payloads []publisher.Payload
}

func newOriginSelector(cycle model.Cycle) *originSelector {
	return &originSelector{cycle: cycle, directories: map[uint32]*memberDirectory{}, decoded: map[uint32]decodedOrigins{}}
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

// newOriginsEnd returns the event that ends the origins of a member's latest publication.
func (s *originSelector) newOriginsEnd(asn uint32, member federation.Member, now time.Time) authority.Event {
	hash, number := s.identifyPublication(asn)
	return authority.Event{Entry: ledger.Entry{
		Kind: ledger.KindOriginsEnded, Member: asn, EnrolmentSKI: member.Enrolment.SKI, ID: hash, Subject: number.String(),
		OccurredAt: clock.SelectLater(now, member.AdmittedAt),
	}}
}

// isPublicationEnded reports whether the federation has ended the origins of a member's publication, or of a later one
// that `repo recover` has lost.
func (s *originSelector) isPublicationEnded(asn uint32, member federation.Member) bool {
	if len(member.OriginsEnds) == 0 {
		return false
	}
	hash, number := s.identifyPublication(asn)
	return slices.ContainsFunc(member.OriginsEnds, func(end federation.OriginsEnd) bool {
		return end.ManifestHash == hash || end.EnrolmentSKI == member.Enrolment.SKI && isBelow(number, end.ManifestNumber)
	})
}

// isBelow reports whether number is below decimal, which may be empty.
func isBelow(number *big.Int, decimal string) bool {
	other, isNumber := new(big.Int).SetString(decimal, 10)
	return isNumber && number.Cmp(other) < 0
}

// originInputs is what an originSelector needs besides the members' objects and the federation's state.
type originInputs struct {
	// certificates holds, by ASN, those of the trust anchor's next publication.
	certificates map[uint32][]*rpki.Certificate
	// withdrawn holds, by ASN, the published certificates whose keys that publication lacks.
	withdrawn map[uint32][]*rpki.Certificate
	issuer    *rpki.Issuer
	// released holds the copies that an earlier release has published or saved.
	released publisher.RetainedROAs
	now      time.Time
}

// listEvents returns the events that give state the copies that the trust anchor should publish.
func (s *originSelector) listEvents(state federation.State, in originInputs) (events []authority.Event, _ error) {
	for _, asn := range state.ListASNs() {
		member := state.Members[asn]
		stored := s.decodeOrigins(asn, member.Origins)
		payloads, origins := stored, member.Origins
		if !state.AreOriginsImported && stored == nil && !s.isPublicationEnded(asn, member) {
			payloads, origins.Cause = in.released[asn], api.OriginsMemberRevoked
		}
		if member.Departed.IsSet() {
			if own, err := s.listDepartedPayloads(asn, member, in); err != nil {
				return nil, fmt.Errorf("read the last ROAs of AS%d: %w", asn, err)
			} else if len(own) > 0 {
				payloads = own
			}
			origins = federation.Origins{Cause: api.OriginsMemberRevoked}
		}
		// The publication may still be that of an earlier state.
		if certificates := in.certificates[asn]; len(certificates) > 0 && member.IsEnrolledAs(certificates[0].GetEnrolmentSKI()) {
			payloads, origins = s.reviewCertifiedMember(asn, member, payloads, origins, in)
		}
		if len(payloads) == 0 {
			origins = federation.Origins{}
		}
		if member.Departed.IsSet() || !slices.Equal(payloads, stored) || origins.Cause != member.Origins.Cause ||
			origins.ManifestNumber != member.Origins.ManifestNumber {
			origins.Payloads = encodePayloads(payloads)
			events = append(events, federation.NewOriginsChange(asn, member, origins))
		}
	}
	if !state.AreOriginsImported {
		events = append(events, federation.NewOriginsImport())
	}
	return events, nil
}

// listDepartedPayloads returns the last ROAs of the member's enrolment that has ended.
// They are selected only once, so an unavailable key store is an error and not an empty result.
func (s *originSelector) listDepartedPayloads(asn uint32, member federation.Member, in originInputs) ([]publisher.Payload, error) {
	var certificates []*rpki.Certificate
	for _, key := range member.Departed.Keys.Value {
		if certificate, err := issueCertificate(in.issuer, asn, member.Departed, key); err == nil {
			certificates = append(certificates, certificate)
		} else if errors.Is(err, keystore.ErrUnavailable) { // After another error it was never published.
			return nil, err
		}
	}
	if _, number := s.identifyPublication(asn); s.isPublicationEnded(asn, member) || isBelow(number, member.Origins.ManifestNumber) {
		return nil, nil
	}
	return s.listPayloads(asn, certificates, in.now), nil
}

// reviewCertifiedMember returns what replaces the copies, which are payloads and origins, of a member that has a certificate.
func (s *originSelector) reviewCertifiedMember(
	asn uint32, member federation.Member, payloads []publisher.Payload, origins federation.Origins, in originInputs,
) ([]publisher.Payload, federation.Origins) {
	certificates := in.certificates[asn]
	isExpiring := s.isExpiring(asn, certificates, in.now)
	// A recovery can bring back objects that only a replaced key has signed.
	if withdrawn := in.withdrawn[asn]; len(withdrawn) > 0 && len(payloads) == 0 && len(s.listPoints(asn, certificates, in.now)) == 0 &&
		member.IsEnrolledAs(withdrawn[0].GetEnrolmentSKI()) && !s.isPublicationEnded(asn, member) {
		payloads = s.listPayloads(asn, withdrawn, in.now)
	}
	if !isExpiring && len(payloads) == 0 {
		return nil, origins
	}
	own := s.listPayloads(asn, certificates, in.now)
	switch _, number := s.identifyPublication(asn); {
	case isBelow(number, origins.ManifestNumber): // A recovery has brought back an earlier publication.
		return selectCovered(payloads, certificates[0].Resources), origins
	case len(own) == 0: // A CA publishes its first manifest before its ROAs.
		return selectCovered(payloads, certificates[0].Resources), federation.Origins{Cause: api.OriginsNotPublished}
	case isExpiring && !s.isPublicationEnded(asn, member):
		return own, federation.Origins{Cause: api.OriginsExpiring, ManifestNumber: number.String()}
	}
	return nil, origins
}

// listRetainedROAs returns the copies of state.
func (s *originSelector) listRetainedROAs(state federation.State) publisher.RetainedROAs {
	retained := publisher.RetainedROAs{}
	for asn, member := range state.Members {
		if payloads := s.decodeOrigins(asn, member.Origins); len(payloads) > 0 {
			retained[asn] = payloads
		}
	}
	return retained
}

func (s *originSelector) decodeOrigins(asn uint32, origins federation.Origins) []publisher.Payload {
	if !bytes.Equal(s.decoded[asn].encoded, origins.Payloads) {
		s.decoded[asn] = decodedOrigins{origins.Payloads, decodePayloads(origins.Payloads)}
	}
	return s.decoded[asn].payloads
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
