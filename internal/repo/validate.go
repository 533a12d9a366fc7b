package repo

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const maxURILength = 1024

func newRefusal(code, format string, arguments ...any) error {
	return &publication.RefusalError{Code: code, Text: fmt.Sprintf(format, arguments...)}
}

// issuerIndex lists, by ASN, the certificates that may sign a publication point.
type issuerIndex map[uint32][]*rpki.Certificate

// issuerInputs identifies all that indexIssuers reads: the trust anchor's publication point, its key and its rollover record.
type issuerInputs struct {
	position        model.Position
	successionCount int
	rolloverVersion uint64
}

// validator decides whether a publication is acceptable. It is safe for concurrent use.
type validator struct {
	mutex sync.Mutex
	// issuerInputs identifies the state from which issuers was derived.
	issuerInputs issuerInputs
	issuers      issuerIndex
	certificates certificateCache
	// superseded is set if the publications are those of an earlier epoch, and is the ledger of that epoch.
	// They were acknowledged, so the checks of dates, removals and quotas do not apply again.
	superseded *ledger.State
}

func (v *validator) getIssuers(current *state) (issuerIndex, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	anchor := current.getPublisher(0)
	position := model.Position{Epoch: current.Position.Epoch, Serial: anchor.LastSerial}
	if inputs := (issuerInputs{position, len(current.Trust.Successions), current.Trust.Rollovers[0].Version}); inputs != v.issuerInputs {
		issuers, err := indexIssuers(current, anchor.Objects, false)
		if err != nil {
			return nil, err
		}
		v.issuerInputs = inputs
		v.issuers = issuers
	}
	return v.issuers, nil
}

// indexIssuers returns the current trust anchor and the unrevoked member certificates among anchorObjects.
// includesReplacedKeys adds those under an earlier key of the trust anchor, which a recovery can have left published.
func indexIssuers(current *state, anchorObjects map[string][]byte, includesReplacedKeys bool) (issuerIndex, error) {
	anchor, err := rpki.ParseCertificate(current.getCurrentAnchor())
	if err != nil {
		return nil, err
	}
	issuers := issuerIndex{0: {anchor}}
	if len(anchorObjects) == 0 {
		return issuers, nil
	}
	instances, err := checkPoint(anchorObjects)
	if err != nil {
		return nil, err
	}
	for _, instance := range instances {
		signer := findSigner(instance, current.addRolloverKeys(0, issuers[0]))
		for name := range instance.Manifest.Hashes {
			if signer == nil && !includesReplacedKeys || !strings.HasSuffix(name, rpki.CertificateExtension) {
				continue
			}
			certificate, err := rpki.ParseCertificate(anchorObjects[anchor.RepositoryURI+name])
			if err != nil || signer != nil && certificate.CheckIssuer(signer) != nil || instance.CRL.IsRevoked(certificate.SerialNumber) {
				continue
			}
			if host, asn, _ := publication.ParsePointURI(certificate.RepositoryURI); host == current.RsyncHost && asn != 0 {
				issuers[asn] = append(issuers[asn], certificate)
			}
		}
	}
	return issuers, nil
}

// checkPoint returns what each of the CA's keys publishes. There are two during a CA key rollover.
func checkPoint(objects map[string][]byte) ([]*rpki.PublicationPoint, error) {
	files := make(map[string][]byte, len(objects))
	for uri, content := range objects {
		files[path.Base(uri)] = content
	}
	return rpki.CheckSharedPublicationPoint(files)
}

// findSigner returns the certificate among issuers that point belongs to, or nil.
func findSigner(point *rpki.PublicationPoint, issuers []*rpki.Certificate) *rpki.Certificate {
	for _, issuer := range issuers {
		if path.Base(issuer.ManifestURI) == point.ManifestName && point.CheckIssuer(issuer) == nil {
			return issuer
		}
	}
	return nil
}

// buildCommand validates the changes of network asn against current. It returns nil if they are
// already in effect, which makes a repeated request succeed.
func (v *validator) buildCommand(current *state, asn uint32, changes []publication.Change, now time.Time) (*command, error) {
	issuers, err := v.getIssuers(current)
	if err != nil {
		return nil, err
	}
	if len(issuers[asn]) == 0 {
		return nil, newRefusal(publication.CodePermissionFailure, "the trust anchor publishes no unrevoked certificate for AS%d", asn)
	}
	if err := checkURIs(publication.FormatPointURI(current.RsyncHost, asn), changes); err != nil {
		return nil, err
	}
	owner := current.getPublisher(asn)
	objects := copyMap(owner.Objects)
	publication.ApplyChanges(objects, changes)
	if maps.EqualFunc(objects, owner.Objects, bytes.Equal) {
		return nil, nil
	}
	for _, change := range changes {
		if err := change.CheckOldHash(owner.Objects[change.URI]); err != nil {
			return nil, err
		}
	}
	signers := current.addRolloverKeys(asn, issuers[asn])
	previous := current.loadPoint(asn, signers)
	next := pointVersion{uri: previous.uri, objects: objects}
	next.instances, err = checkSignedPoint(objects, signers)
	if err != nil {
		return nil, newRefusal(publication.CodeConsistencyProblem, "%v", err)
	}
	accepted := &publicationCommand{LastSerial: owner.LastSerial, Changes: publication.DiffObjects(owner.Objects, objects)}
	if err := checkDates(previous, next, accepted.Changes, now); err != nil && v.superseded == nil {
		return nil, err
	}
	if err := checkSuccessor(previous, next, now); err != nil {
		return nil, newRefusal(publication.CodeConsistencyProblem, "%v", err)
	}
	if err := current.checkRemoval(asn, issuers, accepted.Changes); err != nil && v.superseded == nil {
		return nil, err
	}
	proposal := &command{ASN: asn, Publication: accepted}
	nextIssuers := issuers
	if asn == 0 {
		nextIssuers, err = indexIssuers(current, objects, false)
		if err != nil {
			return nil, err
		}
		accepted.MemberASNs = slices.Sorted(maps.Keys(nextIssuers))[1:]
	}
	o := &observer{current: current, issuers: issuers, now: now, superseded: v.superseded}
	switch {
	case !current.hasLedger():
	case asn == 0:
		if len(previous.uncertifiedInstances) > 0 {
			if issuers, err = indexIssuers(current, owner.Objects, true); err != nil {
				return nil, err
			}
		}
		proposal.Ledger, err = o.observeAnchorPoint(issuers, nextIssuers, next)
	default:
		previous.instances = slices.Concat(previous.instances, previous.uncertifiedInstances) // The ledger may list their keys as published.
		previousCertificates := v.certificates.listRouterCertificates(asn, previous)
		proposal.Ledger, err = o.observeMemberPoint(asn, previousCertificates, v.certificates.listRouterCertificates(asn, next), next)
	}
	if err != nil && v.superseded != nil {
		return nil, fmt.Errorf("%w of AS%d: %w", errPointNotRestored, asn, err)
	} else if err != nil {
		return nil, err
	}
	return proposal, nil
}

func checkURIs(pointURI string, changes []publication.Change) error {
	seen := make(map[string]bool, len(changes))
	for _, change := range changes {
		if len(change.URI) > maxURILength || change.URI != pointURI+path.Base(change.URI) {
			text := fmt.Sprintf("%.200q is not a file in %s", change.URI, pointURI)
			return &publication.RefusalError{Code: publication.CodePermissionFailure, Tag: change.Tag, Text: text}
		}
		if seen[change.URI] {
			return newRefusal(publication.CodeConsistencyProblem, "%q is changed twice", change.URI)
		}
		seen[change.URI] = true
	}
	return nil
}

// pointVersion is one version of a publication point.
type pointVersion struct {
	uri       string
	objects   map[string][]byte
	instances []*rpki.PublicationPoint
	// uncertifiedInstances are those of CA keys that are no longer certified.
	uncertifiedInstances []*rpki.PublicationPoint
}

func (p pointVersion) isRevoked(serial *big.Int) bool {
	return slices.ContainsFunc(p.instances, func(instance *rpki.PublicationPoint) bool { return instance.CRL.IsRevoked(serial) })
}

// loadPoint returns the point of network asn, with only the instances that one of issuers has signed.
// Numbers and revocations therefore start afresh only once the previous CA key is no longer certified.
func (s *state) loadPoint(asn uint32, issuers []*rpki.Certificate) pointVersion {
	point := pointVersion{uri: publication.FormatPointURI(s.RsyncHost, asn), objects: s.getPublisher(asn).Objects}
	instances, _ := checkPoint(point.objects) // Only an empty point fails.
	for _, instance := range instances {
		if findSigner(instance, issuers) != nil {
			point.instances = append(point.instances, instance)
		} else {
			point.uncertifiedInstances = append(point.uncertifiedInstances, instance)
		}
	}
	return point
}

// checkSignedPoint is checkPoint for a point that issuers must have signed.
func checkSignedPoint(objects map[string][]byte, issuers []*rpki.Certificate) ([]*rpki.PublicationPoint, error) {
	instances, err := checkPoint(objects)
	for _, instance := range instances {
		if findSigner(instance, issuers) == nil {
			return nil, fmt.Errorf("manifest %s and its CRL do not belong to the publisher's CA certificate", instance.ManifestName)
		}
	}
	return instances, err
}

// checkSuccessor checks that next may follow previous.
func checkSuccessor(previous, next pointVersion, now time.Time) error {
	for _, nextInstance := range next.instances {
		for _, previousInstance := range previous.instances {
			if err := checkInstanceOrder(previousInstance, nextInstance, now); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkInstanceOrder checks that next may follow previous. It also applies between the two keys of a
// CA, because a reissued certificate keeps its serial number.
func checkInstanceOrder(previous, next *rpki.PublicationPoint, now time.Time) error {
	// A validator would keep its previous objects, unless it has refused those as premature.
	before := previous.Manifest.Validity.NotBefore
	after := next.Manifest.Validity.NotBefore
	if next.ManifestName == previous.ManifestName && after.Before(before) && !before.After(now) {
		return fmt.Errorf("manifest thisUpdate %s is before %s", after.Format(time.RFC3339), before.Format(time.RFC3339))
	}
	droppableBefore := now.Add(-publication.RevocationRetention)
	if next.ManifestNumber.Cmp(previous.ManifestNumber) <= 0 {
		return fmt.Errorf("manifest number %s is not above %s", next.ManifestNumber, previous.ManifestNumber)
	}
	isCRLChanged := next.Manifest.Hashes[next.Manifest.CRLName] != previous.Manifest.Hashes[previous.Manifest.CRLName]
	if isCRLChanged && next.CRLNumber.Cmp(previous.CRLNumber) <= 0 {
		return fmt.Errorf("CRL number %s is not above %s", next.CRLNumber, previous.CRLNumber)
	}
	if len(previous.CRL.Revocations) >= publication.MaxRevocationCount {
		return nil // A full CRL must not block the next revocation.
	}
	for _, revocation := range previous.CRL.Revocations {
		if !next.CRL.IsRevoked(revocation.SerialNumber) && !revocation.RevokedAt.Before(droppableBefore) {
			return fmt.Errorf("CRL drops the revocation of serial number %x", revocation.SerialNumber)
		}
	}
	return nil
}
