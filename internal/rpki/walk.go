package rpki

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// Limits on the work and output that one member can cause.
const (
	maxChainDepth         = 8
	maxCACountPerMember   = 1000
	maxObjectProblemCount = 100
)

var errRevoked = errors.New("certificate is revoked")

// treeWalk is one top-down pass that applies the time and revocation checks.
type treeWalk struct {
	now         time.Time
	root        *authority
	directories map[string]directory
	result      *Result
	keyRuns     []keyRun
	roas        []*checkedObject
	aspas       []aspa.Record
	fallbackCAs []*authority
	// visited holds the keys of the CAs seen under the current child of the trust anchor.
	visited map[[20]byte]bool
	// retention is nil for standard validation. previousExpired is the previous walk's expired.
	retention                *OriginRetention
	expired, previousExpired map[authorityID]expiredMember
}

// keyRun is the sorted keys of one CA, and the expiry of its chain.
type keyRun struct {
	keys     []RouterKey
	notAfter time.Time
}

// listRouterKeys returns Result.RouterKeys. The runs rarely overlap, so their concatenation is usually sorted already.
func (w *treeWalk) listRouterKeys() []RouterKey {
	slices.SortFunc(w.keyRuns, func(a, b keyRun) int { return cmp.Compare(a.keys[0].ASN, b.keys[0].ASN) })
	count := 0
	for _, run := range w.keyRuns {
		count += len(run.keys)
	}
	keys := make([]RouterKey, 0, count)
	for _, run := range w.keyRuns {
		for _, key := range run.keys {
			lowerDeadline(&key.ExpiresAt, run.notAfter)
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, compareRouterKeys)
	return slices.CompactFunc(keys, func(a, b RouterKey) bool { return a.compareIdentity(b) == 0 })
}

// checkValidity checks that validity includes now, and lowers *changesAt to the time at which that verdict changes.
func checkValidity(validity Validity, now time.Time, changesAt *time.Time) error {
	if !now.Before(validity.NotAfter) {
		return fmt.Errorf("expired at %s", validity.NotAfter.Format(time.RFC3339))
	}
	if now.Before(validity.NotBefore) {
		lowerDeadline(changesAt, validity.NotBefore)
		return fmt.Errorf("not valid before %s", validity.NotBefore.Format(time.RFC3339))
	}
	lowerDeadline(changesAt, validity.NotAfter)
	return nil
}

// lowerDeadline stores the earlier of two times, of which a zero one means never.
func lowerDeadline(deadline *time.Time, candidate time.Time) {
	if deadline.IsZero() || !candidate.IsZero() && candidate.Before(*deadline) {
		*deadline = candidate
	}
}

func (w *treeWalk) checkValidity(validity Validity) error {
	return checkValidity(validity, w.now, &w.result.NextValidationAt)
}

func (w *treeWalk) addProblem(kind ProblemKind, uri string, asns []uint32, err error) {
	w.result.Problems = append(w.result.Problems, Problem{URI: uri, ASNs: asns, Kind: kind, Reason: fmt.Sprintf("%.500s", err)})
	if kind != ProblemObject {
		w.result.DegradedASNs = append(w.result.DegradedASNs, asns...)
	}
}

func (w *treeWalk) visitTrustAnchor() {
	root := w.root
	validity := root.certificate.getValidity()
	if err := w.checkValidity(validity); err != nil {
		w.addProblem(ProblemRejected, root.certificate.ManifestURI, root.listASNs(), fmt.Errorf("trust anchor certificate: %w", err))
		return
	}
	w.visitAuthority(root, validity, 0)
}

// selectSet returns the CA's current set, else its fallback set, else nil.
func (w *treeWalk) selectSet(ca *authority) *objectSet {
	latest, err := ca.getLatestSet(w.directories[ca.certificate.RepositoryURI])
	if err == nil {
		err = w.checkValidity(latest.validity)
		if err == nil {
			ca.accepted = latest
			return latest
		}
		err = fmt.Errorf("manifest or CRL: %w", err)
	}
	if ca.accepted != nil && w.checkValidity(ca.accepted.validity) == nil {
		w.addProblem(ProblemFallback, ca.certificate.ManifestURI, ca.listASNs(), err)
		w.fallbackCAs = append(w.fallbackCAs, ca)
		return ca.accepted
	}
	w.addProblem(ProblemRejected, ca.certificate.ManifestURI, ca.listASNs(), err)
	return nil
}

// visitAuthority collects the products of ca and its descendants. chain is the
// period in which ca's certificate and everything above it is valid.
func (w *treeWalk) visitAuthority(ca *authority, chain Validity, depth int) {
	if depth > 0 && !ca.hasPublished(w.directories[ca.certificate.RepositoryURI]) {
		return // The CA is certified and has not started yet.
	}
	set := w.selectSet(ca)
	if set == nil {
		return
	}
	w.result.TrustAnchorValid = true // Any CA with a set is the trust anchor or below it.
	chain = chain.intersectWith(set.validity)
	products := set.getProducts(w.now)
	lowerDeadline(&w.result.NextValidationAt, products.changesAt)
	w.roas = append(w.roas, products.roas...)
	w.aspas = append(w.aspas, products.aspas...)
	if len(products.routerKeys) > 0 {
		w.keyRuns = append(w.keyRuns, keyRun{products.routerKeys, chain.NotAfter})
	}
	w.visitChildren(ca, products.children, chain, depth+1)
	w.reportRejections(ca, products.rejections)
	if depth == 0 && w.retention != nil {
		w.retainExpiredOrigins(ca, set)
	}
}

func (w *treeWalk) visitChildren(parent *authority, certificates []*Certificate, chain Validity, depth int) {
	for _, selected := range parent.selectChildren(certificates) {
		child, id := selected.authority, selected.id
		child.setCertificate(selected.certificate, parent.resources)
		if depth == 1 && parent == w.root && child.certificate.isSuccessorOf(parent.certificate) {
			// The trust anchor's next key is no member: the limits apply to each of its children.
			w.visitAuthority(child, chain.intersectWith(child.certificate.getValidity()), 0)
			continue
		}
		if depth == 1 {
			clear(w.visited)
			w.visited[parent.certificate.SKI] = true
		}
		if w.visited[id.ski] || depth > maxChainDepth || len(w.visited) > maxCACountPerMember {
			w.addProblem(ProblemObject, id.manifestURI, child.listASNs(), fmt.Errorf(
				"CA %X repeats a key in its tree, or exceeds the limits of %d levels and %d CAs per member",
				id.ski, maxChainDepth, maxCACountPerMember))
			continue
		}
		w.visited[id.ski] = true
		w.visitAuthority(child, chain.intersectWith(child.certificate.getValidity()), depth)
	}
}

type rejection struct {
	*checkedObject
	reason error
}

func (w *treeWalk) reportRejections(ca *authority, rejections []rejection) {
	for index, rejected := range rejections {
		uri := ca.certificate.RepositoryURI + rejected.name
		certificate := rejected.certificate
		if certificate != nil && ca.children[makeAuthorityID(certificate)] == nil {
			w.addProblem(ProblemRejected, uri, listBoundedASNs(certificate.Resources), rejected.reason)
			continue
		}
		if w.now.Before(rejected.validity.NotBefore) {
			// Without this, clock skew would let a staging gate count a view that lacks the new key.
			w.result.DegradedASNs = rejected.appendRouterASNs(w.result.DegradedASNs)
		}
		if index < maxObjectProblemCount {
			w.addProblem(ProblemObject, uri, listBoundedASNs(ca.resources), rejected.reason)
		}
	}
}
