package rpki

import (
	"cmp"
	"math/big"
	"slices"
	"strings"
	"time"
)

// OriginRetention makes a Validator keep the last ROAs of a member that expires while the trust anchor is down and cannot
// copy them. Standard validators drop them, so that a provider's ROA makes that member's routes origin-invalid.
type OriginRetention struct {
	// Margin is the argument of CAPoint.ComputeRetentionStart, and the time that a returning trust anchor has for the copies.
	Margin time.Duration
	// FormatCopyPrefix returns how the file names of the trust anchor's copies of member's ROAs start.
	FormatCopyPrefix func(member *Certificate) string
	// GetEndedNumber returns the highest number of a manifest of member whose origins the federation has ended, or nil.
	GetEndedNumber func(member *Certificate) *big.Int
}

// expiredMember is a member whose certificate, manifest or CRL has expired.
type expiredMember struct {
	*authority
	isRetained bool
	// releaseAt is zero until the trust anchor has published again.
	releaseAt time.Time
}

// SetOriginRetention must be called before Validate, and again when a result of retention's functions changes.
func (v *Validator) SetOriginRetention(retention OriginRetention) {
	v.retention = &retention
	v.version++
}

// retainExpiredOrigins adds the ROAs of the expired members in anchorSet, the set of anchor that the walk has visited.
func (w *treeWalk) retainExpiredOrigins(anchor *authority, anchorSet *objectSet) {
	if anchor.hasOnlyCurrentChildren(anchorSet, w.now) {
		return
	}
	for _, object := range anchorSet.objects {
		if object.certificate == nil || anchorSet.crl.IsRevoked(object.serialNumber) {
			continue
		}
		id := makeAuthorityID(object.certificate)
		member := w.previousExpired[id]
		switch child := anchor.children[id]; {
		case child != nil:
			member.authority = child
		case w.now.Before(object.certificate.NotAfter):
			continue
		default:
			member.authority = cmp.Or(member.authority, &authority{})
			member.setCertificate(object.certificate, anchor.resources)
		}
		set, expiresAt := w.findExpiredSet(member.authority)
		if set == nil {
			continue
		}
		renewed := selectRenewedValidity(member.certificate, Validity{set.thisUpdate, set.validity.NotAfter})
		retainFrom := computeRetentionStart(renewed, expiresAt, w.retention.Margin, w.now)
		w.updateRetention(&member, anchorSet, retainFrom)
		if ended := w.retention.GetEndedNumber(member.certificate); ended != nil && set.manifestNumber.Cmp(ended) <= 0 {
			member.isRetained = false
		}
		w.expired[id] = member
		if member.isRetained {
			w.output.roas = append(w.output.roas, set.getProducts(expiresAt.Add(-time.Nanosecond)).roas...)
		}
	}
}

// hasOnlyCurrentChildren reports, after the visit of a, whether it has neither rejected an object nor has a child that may have expired.
func (a *authority) hasOnlyCurrentChildren(set *objectSet, now time.Time) bool {
	return len(set.getProducts(now).rejections) == 0 && !slices.ContainsFunc(a.selectedChildren, func(child selectedChild) bool {
		return child.accepted == nil || child.accepted != child.latest || !now.Before(child.accepted.validity.NotAfter)
	})
}

// updateRetention leaves the decision to a trust anchor that has published since retainFrom: it has made the copies or ended them.
func (w *treeWalk) updateRetention(member *expiredMember, anchorSet *objectSet, retainFrom time.Time) {
	copyPrefix := w.retention.FormatCopyPrefix(member.certificate)
	issuedAt := EstimateIssueTime(anchorSet.thisUpdate, w.now)
	switch {
	case slices.ContainsFunc(anchorSet.objects, func(object *checkedObject) bool { return strings.HasPrefix(object.name, copyPrefix) }):
		member.isRetained = false
	case issuedAt.Before(retainFrom):
		member.isRetained = true
	case member.isRetained: // The trust anchor's first manifest after a start can precede its copies.
		member.releaseAt = cmp.Or(member.releaseAt, issuedAt.Add(w.retention.Margin))
		member.isRetained = w.checkValidity(Validity{NotAfter: member.releaseAt}) == nil
	}
}

// findExpiredSet returns the last set of member and its expiry, or nil unless it has expired.
func (w *treeWalk) findExpiredSet(member *authority) (*objectSet, time.Time) {
	set, err := member.getLatestSet(w.readDirectory(member))
	if err != nil || w.now.Before(set.validity.NotBefore) {
		set = member.accepted
	}
	if set != nil {
		if expiresAt := set.validity.intersectWith(member.certificate.getValidity()).NotAfter; !w.now.Before(expiresAt) {
			return set, expiresAt
		}
	}
	return nil, time.Time{}
}
