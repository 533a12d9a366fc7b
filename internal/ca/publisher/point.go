package publisher

import (
	"bytes"
	"maps"
	"path"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// object is one file of a publication point.
type object struct {
	content []byte
	// certificate is the one that the file is or embeds. It is nil for a CRL, and for a file that
	// none of the CA's keys has issued.
	certificate *rpki.Certificate
}

func parseObject(name string, content []byte) (object, error) {
	switch path.Ext(name) {
	case rpki.CRLExtension:
		return object{content: content}, nil
	case rpki.ManifestExtension:
		manifest, err := rpki.ParseManifest(content)
		if err != nil {
			return object{content: content}, err
		}
		return object{content, manifest.Certificate}, nil
	case rpki.ROAExtension:
		roa, err := rpki.ParseROA(content)
		if err != nil {
			return object{content: content}, err
		}
		return object{content, roa.Certificate}, nil
	case rpki.ASPAExtension:
		parsed, err := rpki.ParseASPA(content)
		if err != nil {
			return object{content: content}, err
		}
		return object{content, parsed.Certificate}, nil
	default:
		certificate, err := rpki.ParseCertificate(content)
		return object{content, certificate}, err
	}
}

func (o object) isIssuedBy(issuer *rpki.Issuer) bool {
	return o.certificate != nil && bytes.Equal(o.certificate.AuthorityKeyId, issuer.Certificate.SKI[:])
}

// objectSet is keyed by file name.
type objectSet map[string]object

// listContents returns the content of each object, keyed by prefix and its name.
func (s objectSet) listContents(prefix string) map[string][]byte {
	contents := make(map[string][]byte, len(s))
	for name, file := range s {
		contents[prefix+name] = file.content
	}
	return contents
}

// selectByIssuer returns the objects that issuer signed, its CRL and manifest included.
func (s objectSet) selectByIssuer(issuer *rpki.Issuer) objectSet {
	selected := objectSet{}
	crlName := issuer.GetCRLName()
	for name, file := range s {
		if file.isIssuedBy(issuer) || name == crlName {
			selected[name] = file
		}
	}
	return selected
}

// selectROAs returns the ROAs that the CA's keys have issued.
func (s objectSet) selectROAs() objectSet {
	selected := objectSet{}
	for name, file := range s {
		if file.certificate != nil && path.Ext(name) == rpki.ROAExtension {
			selected[name] = file
		}
	}
	return selected
}

// selectUnusableROAs returns the ROAs that the next manifest cannot list.
func (s objectSet) selectUnusableROAs() objectSet {
	selected := objectSet{}
	for name, file := range s {
		if file.certificate == nil && path.Ext(name) == rpki.ROAExtension {
			selected[name] = file
		}
	}
	return selected
}

// selectRevokedROAs returns the ROAs that revocations lists. A recovery has lost the publication that replaced them.
// They stay on the manifest and off the CRL until they are replaced again, so that no publication waits for that.
func (s objectSet) selectRevokedROAs(revocations RevocationSet) objectSet {
	selected := s.selectROAs()
	maps.DeleteFunc(selected, func(_ string, file object) bool { return !revocations.HasCertificate(file.certificate) })
	return selected
}

// subtractObjects returns the objects that other lacks or holds with a different content.
func (s objectSet) subtractObjects(other objectSet) objectSet {
	difference := objectSet{}
	for name, file := range s {
		if !bytes.Equal(file.content, other[name].content) {
			difference[name] = file
		}
	}
	return difference
}

// publishedPoint is a publication point that the repository has confirmed. It is immutable.
type publishedPoint struct {
	objects  objectSet
	position model.Position
	// readAt, readEpoch and issuers belong to the last read-back.
	issuers   []*rpki.Issuer
	readAt    time.Time
	readEpoch uint64
	// certificates are those that the trust anchor publishes for this CA.
	certificates     []*rpki.Certificate
	certificatesHash string
	// removedResources are those that the trust anchor is about to remove from the certificates.
	removedResources rpki.Resources
	// revocationCount is the length of the shortest CRL with the result of selectRevokedROAs,
	// or -1 if one of the CA's keys needs a new manifest and CRL.
	revocationCount int
	// awaitsReplacement means that the payloads of unusable ROAs would leave the views with them.
	awaitsReplacement bool

	// storePoint derives the remaining fields.
	manifestExpiresAt time.Time
	objectCounts      map[model.SKI]int
	revocations       RevocationSet
}

func (p *publishedPoint) omitRevokedROAs(objects objectSet) objectSet {
	return objects.subtractObjects(objects.selectRevokedROAs(p.revocations))
}

func (p *Publisher) storePoint(point publishedPoint) {
	point.manifestExpiresAt = time.Time{}
	point.revocations = maps.Clone(p.state.Revocations)
	point.objectCounts = map[model.SKI]int{}
	for _, issuer := range point.issuers {
		if manifest := point.objects[issuer.GetManifestName()].certificate; manifest != nil {
			point.manifestExpiresAt = manifest.NotAfter
			p.state.ManifestExpiresAt = manifest.NotAfter
			point.objectCounts[issuer.Certificate.SKI] = len(point.objects.selectByIssuer(issuer)) - filesPerIssuer
		}
	}
	p.point.Store(&point)
}
