package rpki

import (
	"errors"
	"fmt"
	"slices"
	"time"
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
	number      uint64
	now         time.Time
	root        *authority
	directories map[string]*directory
	// output receives what the walk is visiting. outputs lists the complete ones, and addedOutputs those that are not reused.
	output                *walkOutput
	outputs, addedOutputs []*walkOutput
	isTrustAnchorValid    bool
	// visited holds the keys of the CAs seen under the current child of the trust anchor.
	visited map[[20]byte]bool
	// retention is nil for standard validation. previousExpired is the previous walk's expired.
	retention                *OriginRetention
	expired, previousExpired map[authorityID]expiredMember
}

// collectOutput returns what visit yields, without the outputs of nested calls.
func (w *treeWalk) collectOutput(visit func()) *walkOutput {
	outer, output := w.output, &walkOutput{checkedAt: w.now, walkNumber: w.number}
	w.output = output
	visit()
	w.output = outer
	slices.SortFunc(output.keys, compareRouterKeys)
	w.outputs, w.addedOutputs = append(w.outputs, output), append(w.addedOutputs, output)
	return output
}

func (w *treeWalk) readDirectory(ca *authority) directory {
	stored := w.directories[ca.certificate.RepositoryURI]
	read := directoryRead{stored, stored.getContent().version}
	if reads := w.output.reads; len(reads) == 0 || reads[len(reads)-1] != read {
		w.output.reads = append(reads, read)
	}
	return stored.getContent()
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
	return checkValidity(validity, w.now, &w.output.changesAt)
}

func (w *treeWalk) addProblem(kind ProblemKind, uri string, asns []uint32, err error) {
	w.output.problems = append(w.output.problems, Problem{URI: uri, ASNs: asns, Kind: kind, Reason: fmt.Sprintf("%.500s", err)})
	if kind != ProblemObject {
		w.output.degradedASNs = append(w.output.degradedASNs, asns...)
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
	latest, err := ca.getLatestSet(w.readDirectory(ca))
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
		w.output.fallbackCAs = append(w.output.fallbackCAs, ca)
		return ca.accepted
	}
	w.addProblem(ProblemRejected, ca.certificate.ManifestURI, ca.listASNs(), err)
	return nil
}

// visitAuthority collects the products of ca and its descendants. chain is the
// period in which ca's certificate and everything above it is valid.
func (w *treeWalk) visitAuthority(ca *authority, chain Validity, depth int) {
	if depth > 0 && !ca.hasPublished(w.readDirectory(ca)) {
		return // The CA is certified and has not started yet.
	}
	set := w.selectSet(ca)
	if set == nil {
		return
	}
	w.isTrustAnchorValid = true // Any CA with a set is the trust anchor or below it.
	chain = chain.intersectWith(set.validity)
	products := set.getProducts(w.now)
	lowerDeadline(&w.output.changesAt, products.changesAt)
	w.output.roas = append(w.output.roas, products.roas...)
	w.output.aspas = append(w.output.aspas, products.aspas...)
	for _, key := range products.routerKeys {
		lowerDeadline(&key.ExpiresAt, chain.NotAfter)
		w.output.keys = append(w.output.keys, key)
	}
	w.visitChildren(ca, products.children, chain, depth+1)
	w.reportRejections(ca, products.rejections)
	if depth == 0 && w.retention != nil {
		w.retainExpiredOrigins(ca, set)
	}
}

func (w *treeWalk) visitChildren(parent *authority, certificates []*Certificate, chain Validity, depth int) {
	for _, selected := range parent.selectChildren(certificates) {
		child := selected.authority
		child.setCertificate(selected.certificate, parent.resources)
		switch {
		case depth > 1:
			w.visitChild(selected, chain, depth)
		case child.output.isCurrent(parent.certificate, chain, w.now) && child.output.walkNumber == w.number-1:
			child.output.walkNumber = w.number
			w.outputs = append(w.outputs, child.output)
		case parent == w.root && child.certificate.isSuccessorOf(parent.certificate):
			// The trust anchor's next key is no member: the limits apply to each of its children.
			w.visitAuthority(child, chain.intersectWith(child.certificate.getValidity()), 0)
		default:
			clear(w.visited)
			w.visited[parent.certificate.SKI] = true
			child.output = w.collectOutput(func() { w.visitChild(selected, chain, depth) })
			child.output.issuer, child.output.chain = parent.certificate, chain
		}
	}
}

func (w *treeWalk) visitChild(child selectedChild, chain Validity, depth int) {
	if w.visited[child.id.ski] || depth > maxChainDepth || len(w.visited) > maxCACountPerMember {
		w.addProblem(ProblemObject, child.id.manifestURI, child.listASNs(), fmt.Errorf(
			"CA %X repeats a key in its tree, or exceeds the limits of %d levels and %d CAs per member",
			child.id.ski, maxChainDepth, maxCACountPerMember))
		return
	}
	w.visited[child.id.ski] = true
	w.visitAuthority(child.authority, chain.intersectWith(child.certificate.getValidity()), depth)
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
			w.output.degradedASNs = rejected.appendRouterASNs(w.output.degradedASNs)
			lowerDeadline(&w.output.changesAt, rejected.validity.NotBefore)
		}
		if index < maxObjectProblemCount {
			w.addProblem(ProblemObject, uri, listBoundedASNs(ca.resources), rejected.reason)
		}
	}
}
