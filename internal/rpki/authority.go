package rpki

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"path"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

var errOverclaim = errors.New("certificate lists resources that its issuer does not hold")

// authorityID identifies a CA across renewals of its certificate.
type authorityID struct {
	ski                  [20]byte
	subject, manifestURI string
}

func makeAuthorityID(certificate *Certificate) authorityID {
	return authorityID{certificate.SKI, string(certificate.RawSubject), certificate.ManifestURI}
}

// authority caches the time-independent checks of one CA. It belongs to its
// parent, so a member that certifies another member's key cannot affect that
// member's state.
type authority struct {
	certificate *Certificate
	// resources are the certificate's, with inheritance resolved.
	resources Resources
	children  map[authorityID]*authority
	// selectedChildren lists children in the order of childCertificates, from which they derive.
	selectedChildren  []selectedChild
	childCertificates []*Certificate

	// accepted is the last complete set that was current. It is kept after its
	// expiry, because its numbers must never be lowered.
	accepted *objectSet
	// latest or latestErr is the outcome of loading the directory at latestVersion.
	latest        *objectSet
	latestErr     error
	latestVersion uint64
	// output is that of the last visit of a member, or nil.
	output *walkOutput
}

type selectedChild struct {
	*authority
	id          authorityID
	certificate *Certificate
}

// selectChildren uses, of several valid certificates for one CA, the one that expires last.
func (a *authority) selectChildren(certificates []*Certificate) []selectedChild {
	if a.childCertificates != nil && slices.Equal(certificates, a.childCertificates) {
		return a.selectedChildren
	}
	previous, indexes := a.children, make(map[authorityID]int, len(certificates))
	a.children, a.selectedChildren = make(map[authorityID]*authority, len(certificates)), nil
	a.childCertificates = append([]*Certificate{}, certificates...)
	for _, certificate := range certificates {
		id := makeAuthorityID(certificate)
		if index, isRepeated := indexes[id]; !isRepeated {
			a.children[id], indexes[id] = cmp.Or(previous[id], &authority{}), len(a.selectedChildren)
			a.selectedChildren = append(a.selectedChildren, selectedChild{a.children[id], id, certificate})
		} else if certificate.NotAfter.After(a.selectedChildren[index].certificate.NotAfter) {
			a.selectedChildren[index].certificate = certificate
		}
	}
	return a.selectedChildren
}

// objectSet is a complete publication point.
type objectSet struct {
	// signedLists holds the manifest and the CRL, by name.
	signedLists    map[string]storedObject
	manifestNumber *big.Int
	thisUpdate     time.Time
	crl            *CRL
	crlURI         string
	// validity is the period in which the manifest, its certificate and the CRL are all valid.
	validity Validity
	// objects is sorted by name and excludes the manifest and the CRL.
	objects []*checkedObject
	// products is the latest result of getProducts, or nil.
	products *products
}

// checkedObject is an object after the checks that depend on neither the time nor the CRL.
type checkedObject struct {
	storedObject
	name         string
	err          error
	serialNumber *big.Int
	validity     Validity
	// Only a CA keeps its certificate, which takes five times its encoding. A router's has routerKeys, which is then not nil.
	// An ASPA keeps aspaRecord, and a ROA only its encoded content.
	certificate *Certificate
	routerKeys  []RouterKey
	aspaRecord  *aspa.Record
}

func (c *Certificate) getValidity() Validity { return Validity{c.NotBefore, c.NotAfter} }

func (v Validity) intersectWith(other Validity) Validity {
	if other.NotBefore.After(v.NotBefore) {
		v.NotBefore = other.NotBefore
	}
	if other.NotAfter.Before(v.NotAfter) {
		v.NotAfter = other.NotAfter
	}
	return v
}

// setCertificate installs the CA's current certificate and rechecks its objects if the resources changed.
func (a *authority) setCertificate(certificate *Certificate, issuerResources Resources) {
	if certificate == a.certificate && !certificate.Resources.hasInheritance() {
		return
	}
	previous := a.resources
	if certificate != a.certificate {
		a.certificate, a.output = certificate, nil
	}
	a.resources = certificate.Resources.resolveInheritance(issuerResources)
	if a.resources.Equal(previous) {
		return
	}
	a.latest, a.latestErr, a.output = nil, nil, nil
	if a.accepted != nil {
		a.accepted.products = nil
		for index, object := range a.accepted.objects {
			a.accepted.objects[index] = a.checkObject(object.name, object.storedObject, a.accepted.crlURI)
		}
	}
}

// hasPublished reports whether the CA has, or has had, a manifest or a CRL. stored may still hold
// the files of an earlier enrolment.
func (a *authority) hasPublished(stored directory) bool {
	if a.accepted != nil {
		return true
	}
	_, manifestName := splitURI(a.certificate.ManifestURI)
	_, hasManifest := stored.files[manifestName]
	return hasManifest || stored.files[FormatFileName(a.certificate.SKI, CRLExtension)].content != nil
}

// getLatestSet returns the set that stored holds, loading it only if stored changed.
func (a *authority) getLatestSet(stored directory) (*objectSet, error) {
	if a.latest == nil && a.latestErr == nil || a.latestVersion != stored.version {
		a.latest, a.latestErr = a.loadSet(stored.files)
		a.latestVersion = stored.version
	}
	return a.latest, a.latestErr
}

// loadSet applies RFC 9286 section 6, except for the time checks.
func (a *authority) loadSet(files map[string]storedObject) (*objectSet, error) {
	point, err := loadPublicationPoint(a.certificate, files)
	if err != nil {
		return nil, err
	}
	manifest := point.Manifest
	stored := files[point.ManifestName]
	if !a.resources.Contains(manifest.Certificate.Resources) {
		return nil, fmt.Errorf("manifest: %w", errOverclaim)
	}
	if last := a.accepted; last != nil && last.signedLists[point.ManifestName].hash != stored.hash &&
		(manifest.Number.Cmp(last.manifestNumber) <= 0 || point.CRLNumber.Cmp(last.crl.Number) < 0) {
		return nil, fmt.Errorf("manifest number %s and CRL number %s do not follow the accepted numbers %s and %s",
			manifest.Number, point.CRLNumber, last.manifestNumber, last.crl.Number)
	}
	// Equal times are accepted, because thisUpdate has a resolution of one second and the number orders them.
	if last := a.accepted; last != nil && manifest.Validity.NotBefore.Before(last.thisUpdate) {
		return nil, fmt.Errorf("manifest thisUpdate %s is before the accepted %s",
			manifest.Validity.NotBefore.Format(time.RFC3339), last.thisUpdate.Format(time.RFC3339))
	}
	set := &objectSet{
		thisUpdate: manifest.Validity.NotBefore, crlURI: a.certificate.RepositoryURI + manifest.CRLName,
		signedLists:    map[string]storedObject{point.ManifestName: stored, manifest.CRLName: files[manifest.CRLName]},
		manifestNumber: manifest.Number, crl: point.CRL,
		validity: point.getValidity(),
	}
	for _, name := range slices.Sorted(maps.Keys(manifest.Hashes)) {
		if name == manifest.CRLName {
			continue
		}
		object := a.accepted.findObject(name)
		if object == nil || object.hash != files[name].hash || a.accepted.crlURI != set.crlURI {
			object = a.checkObject(name, files[name], set.crlURI)
		}
		set.objects = append(set.objects, object)
	}
	return set, nil
}

// findObject returns nil if s is nil or has no object of that name.
func (s *objectSet) findObject(name string) *checkedObject {
	if s == nil {
		return nil
	}
	index, found := slices.BinarySearchFunc(s.objects, name, func(o *checkedObject, name string) int {
		return strings.Compare(o.name, name)
	})
	if !found {
		return nil
	}
	return s.objects[index]
}

func (a *authority) checkObject(name string, stored storedObject, crlURI string) *checkedObject {
	object := &checkedObject{storedObject: stored, name: name}
	certificate, err := object.parseCertificate()
	if err == nil {
		err = cmp.Or(certificate.CheckIssuer(a.certificate), certificate.checkCRLLocation(crlURI))
	}
	if err == nil && !a.resources.Contains(certificate.Resources) {
		err = errOverclaim
	}
	object.err = err
	if err != nil {
		return object
	}
	object.serialNumber = certificate.SerialNumber
	object.validity = certificate.getValidity()
	if certificate.IsCA {
		object.certificate = certificate
	} else if certificate.IsRouter {
		object.routerKeys = []RouterKey{}
		for _, asn := range listBoundedASNs(certificate.Resources) {
			object.routerKeys = append(object.routerKeys,
				RouterKey{asn, certificate.SKI, [RouterSPKILength]byte(certificate.RawSubjectPublicKeyInfo), certificate.NotAfter})
		}
	}
	return object
}

// appendRouterASNs appends the ASNs of o.routerKeys.
func (o *checkedObject) appendRouterASNs(asns []uint32) []uint32 {
	for _, key := range o.routerKeys {
		asns = append(asns, key.ASN)
	}
	return asns
}

// parseCertificate checks the object's profile, sets aspaRecord, and returns the certificate that its CA issued for it.
func (o *checkedObject) parseCertificate() (*Certificate, error) {
	switch extension := path.Ext(o.name); extension {
	case ASPAExtension:
		parsed, err := ParseASPA(o.content)
		if err != nil {
			return nil, err
		}
		o.aspaRecord = new(parsed.Record)
		return parsed.Certificate, nil
	case ROAExtension:
		roa, err := ParseROA(o.content)
		if err != nil {
			return nil, err
		}
		return roa.Certificate, nil
	case CertificateExtension:
		certificate, err := ParseCertificate(o.content)
		if err == nil && !certificate.IsCA && !certificate.IsRouter {
			return nil, errors.New("certificate is neither a CA nor a router certificate")
		}
		return certificate, err
	default:
		return nil, fmt.Errorf("unsupported object type %q", extension)
	}
}

// listASNs returns the CA's ASNs. For a CA with too many to list, such as the
// trust anchor, it returns those of the certificates that the CA has issued.
func (a *authority) listASNs() []uint32 {
	asns := listBoundedASNs(a.resources)
	if asns != nil || a.accepted == nil {
		return asns
	}
	for _, object := range a.accepted.objects {
		if asns = object.appendRouterASNs(asns); object.certificate != nil {
			asns = append(asns, listBoundedASNs(object.certificate.Resources)...)
		}
	}
	slices.Sort(asns)
	return slices.Compact(asns)
}

// listBoundedASNs returns nil if resources has more than MaxRouterASNCount ASNs.
func listBoundedASNs(resources Resources) []uint32 {
	if asns := resources.ListASNs(MaxRouterASNCount + 1); len(asns) <= MaxRouterASNCount {
		return asns
	}
	return nil
}
