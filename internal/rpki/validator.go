package rpki

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// RouterSPKILength is the length of a P-256 SubjectPublicKeyInfo; its last 65
// bytes are the uncompressed point.
const RouterSPKILength = 91

// RouterKey is a validated BGPsec router key.
type RouterKey struct {
	ASN  uint32
	SKI  [20]byte
	SPKI [RouterSPKILength]byte
	// ExpiresAt is the first instant at which the key is no longer valid: the
	// earliest expiry of any certificate, manifest or CRL along its chain. A key
	// with several certificates has the latest of their expiries.
	ExpiresAt time.Time
}

func (k RouterKey) compareIdentity(other RouterKey) int {
	if k.ASN != other.ASN {
		return cmp.Compare(k.ASN, other.ASN)
	} else if k.SKI != other.SKI {
		return bytes.Compare(k.SKI[:], other.SKI[:])
	}
	return bytes.Compare(k.SPKI[:], other.SPKI[:])
}

// compareRouterKeys orders keys by identity and then by descending expiry.
func compareRouterKeys(a, b RouterKey) int {
	if order := a.compareIdentity(b); order != 0 {
		return order
	}
	return b.ExpiresAt.Compare(a.ExpiresAt)
}

// ProblemKind says what a Problem costs.
type ProblemKind string

// The kinds of Problem.
const (
	// ProblemObject means that one object was ignored.
	ProblemObject ProblemKind = "object_rejected"
	// ProblemFallback means that a CA's last complete, unexpired set of objects
	// is used in place of its current one.
	ProblemFallback ProblemKind = "ca_stale"
	// ProblemRejected means that a CA contributes nothing.
	ProblemRejected ProblemKind = "ca_rejected"
)

// Problem describes an object or CA that did not validate.
type Problem struct {
	// URI names the object, or the manifest of a publication point.
	URI string `json:"uri"`
	// ASNs are those of the affected CA.
	ASNs   []uint32    `json:"asns,omitempty"`
	Kind   ProblemKind `json:"kind"`
	Reason string      `json:"reason"`
}

// Result is the outcome of one validation. It is immutable and stays usable
// after later calls to the Validator.
type Result struct {
	// TrustAnchorValid reports whether the trust anchor has a current or fallback
	// set of objects. Without one the result is empty for lack of data.
	TrustAnchorValid bool
	// RouterKeys is sorted by ASN and SKI and has no duplicates.
	RouterKeys []RouterKey
	// KeysChanged reports whether RouterKeys, expiries included, differs from the previous result.
	KeysChanged bool
	// ChangedKeyASNs lists, sorted, the ASNs whose keys differ.
	ChangedKeyASNs []uint32
	// ROAs is sorted by ROAPayload.Compare and has no duplicates. It is the
	// previous result's slice unless ROAsChanged.
	ROAs        []ROAPayload
	ROAsChanged bool
	// ROAChanges leads from the previous result's ROAs to these.
	ROAChanges []sortedset.Change[ROAPayload]
	// ASPAs is the previous result's pointer while its content is unchanged.
	ASPAs *aspa.Table
	// NextValidationAt is the earliest time at which an object expires or
	// becomes valid, or zero if none will.
	NextValidationAt time.Time
	// Problems is sorted by URI. It lists at most 100 objects per CA.
	Problems []Problem
	// DegradedASNs lists, sorted, the networks whose latest publication is not
	// fully in effect: their CA is on fallback or rejected, or one of their
	// router certificates is not yet valid.
	DegradedASNs []uint32
}

// storedObject is a repository object with its hash.
type storedObject struct {
	content []byte
	hash    [sha256.Size]byte
}

// directory holds the objects whose URIs differ only in the file name.
type directory struct {
	files map[string]storedObject
	// version is the Validator's version at the last change to files.
	version uint64
}

// getContent returns an empty directory for nil.
func (d *directory) getContent() directory {
	if d == nil {
		return directory{}
	}
	return *d
}

// Validator validates a changing set of repository objects from one trust
// anchor. It parses an object and verifies its signatures once; each Validate
// visits only the members whose objects have changed, or begun or ceased to be valid. It is not safe for concurrent use.
type Validator struct {
	tal         *TAL
	trustAnchor *Certificate
	root        *authority
	directories map[string]*directory
	// version counts changes to the inputs.
	version uint64
	roas    roaSet
	keys    keySet
	// outputs are those of the last walk, and walkCount is its number.
	outputs   []*walkOutput
	walkCount uint64
	// fallbackCAs lists the CAs for which the last walk has used the fallback set.
	fallbackCAs []*authority

	retention *OriginRetention
	expired   map[authorityID]expiredMember

	previous        Result
	previousVersion uint64
	previousTime    time.Time
}

// NewValidator returns a Validator without objects. The other parameters are those of SetTrustAnchor.
func NewValidator(tal *TAL, trustAnchor []byte, successions ...Succession) (*Validator, error) {
	v := NewPendingValidator(tal)
	if err := v.SetTrustAnchor(trustAnchor, successions...); err != nil {
		return nil, err
	}
	return v, nil
}

// NewPendingValidator returns a Validator whose results are empty until SetTrustAnchor succeeds.
func NewPendingValidator(tal *TAL) *Validator {
	return &Validator{tal: tal, directories: map[string]*directory{}, root: &authority{}}
}

// SetTAL replaces the locator that later calls of SetTrustAnchor use.
func (v *Validator) SetTAL(tal *TAL) { v.tal = tal }

// SetTrustAnchor validates from now on from the result of TAL.FollowSuccessions.
// On an error the previous certificate stays in use.
func (v *Validator) SetTrustAnchor(der []byte, successions ...Succession) error {
	certificate, err := v.tal.FollowSuccessions(der, successions)
	if err != nil || v.trustAnchor != nil && certificate.Equal(v.trustAnchor.Certificate) {
		return err
	}
	if id := makeAuthorityID(certificate); v.trustAnchor != nil && id != makeAuthorityID(v.trustAnchor) {
		v.root = cmp.Or(v.root.children[id], &authority{children: v.root.children})
	}
	v.trustAnchor = certificate
	v.version++
	return nil
}

// IsTALOutdated reports whether the trust anchor in use is a successor of the locator's key.
func (v *Validator) IsTALOutdated() bool {
	return v.trustAnchor != nil && !bytes.Equal(v.trustAnchor.RawSubjectPublicKeyInfo, v.tal.SPKI)
}

// PutObject adds or replaces the object at the rsync URI uri. The Validator retains content.
func (v *Validator) PutObject(uri string, content []byte) {
	directoryURI, name := splitURI(uri)
	stored := v.directories[directoryURI]
	if stored == nil {
		stored = &directory{files: map[string]storedObject{}}
		v.directories[directoryURI] = stored
	} else if existing, exists := stored.files[name]; exists && bytes.Equal(existing.content, content) {
		return
	}
	stored.files[name] = storedObject{content, sha256.Sum256(content)}
	v.version++
	stored.version = v.version
}

// DeleteObject removes the object at uri, if there is one.
func (v *Validator) DeleteObject(uri string) {
	directoryURI, name := splitURI(uri)
	stored := v.directories[directoryURI]
	if _, exists := stored.getContent().files[name]; !exists {
		return
	}
	delete(stored.files, name)
	v.version++
	stored.version = v.version
	if len(stored.files) == 0 {
		delete(v.directories, directoryURI)
	}
}

// ReplaceObjects makes objects, keyed by rsync URI, the complete set, as after
// an RRDP snapshot. Unchanged objects are not revalidated and fallback sets are kept.
func (v *Validator) ReplaceObjects(objects map[string][]byte) {
	for directoryURI, stored := range v.directories {
		for name := range stored.files {
			if _, exists := objects[directoryURI+name]; !exists {
				v.DeleteObject(directoryURI + name)
			}
		}
	}
	for uri, content := range objects {
		v.PutObject(uri, content)
	}
}

// Validate returns what the current objects yield at time now.
func (v *Validator) Validate(now time.Time) *Result {
	if v.trustAnchor == nil {
		return &Result{}
	}
	now = now.Round(0) // A monotonic reading would hide a backward step of the wall clock.
	next := v.previous.NextValidationAt
	if v.version == v.previousVersion && !now.Before(v.previousTime) && (next.IsZero() || now.Before(next)) {
		result := v.previous
		result.KeysChanged, result.ROAsChanged = false, false
		return &result
	}
	v.walkCount++
	walk := treeWalk{number: v.walkCount, now: now, root: v.root, directories: v.directories, visited: map[[20]byte]bool{}}
	walk.outputs = make([]*walkOutput, 0, len(v.outputs))
	v.root.setCertificate(v.trustAnchor, v.trustAnchor.Resources)
	walk.retention, walk.previousExpired, walk.expired = v.retention, v.expired, map[authorityID]expiredMember{}
	walk.collectOutput(walk.visitTrustAnchor)
	v.expired = walk.expired

	result := v.mergeOutputs(&walk)
	slices.SortFunc(result.Problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.URI, b.URI), cmp.Compare(a.Reason, b.Reason)) })
	slices.Sort(result.DegradedASNs)
	result.DegradedASNs = slices.Compact(result.DegradedASNs)

	v.previous = *result
	v.previous.ChangedKeyASNs, v.previous.ROAChanges = nil, nil
	v.previousVersion = v.version
	v.previousTime = now
	return result
}
