package repo

import (
	"maps"
	"math/big"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// observer checks a publication against the ledger, and derives the entries that record what it changes.
// The ledger is therefore complete whatever a CA omits.
type observer struct {
	current *state
	issuers issuerIndex
	now     time.Time
	entries []ledger.Entry
	// superseded is validator.superseded.
	superseded *ledger.State
}

func (o *observer) addEntry(entry ledger.Entry) {
	entry.Time = o.now.Round(0).UTC()
	entry.Writer = ledger.WriterRepository
	entry.Actor = ledger.WriterRepository
	if o.superseded != nil {
		copyOriginalRevocation(&entry, o.superseded)
	}
	o.entries = append(o.entries, entry)
}

// findRouterName returns the router of the member's router list whose tag is in serial, or "".
func (o *observer) findRouterName(member uint32, serial *big.Int) string {
	for _, router := range o.current.getPublisher(member).Roster.Routers {
		if publication.HasSerialTag(serial, router.Name) {
			return router.Name
		}
	}
	return ""
}

func (o *observer) addPublishedKey(member uint32, certificate *routerCertificate) {
	o.addEntry(ledger.Entry{
		Kind: ledger.KindKeyPublished, Member: member, Router: o.findRouterName(member, certificate.serial),
		ASN: o.current.selectEntryASN(o.issuers, member, certificate.KeyID), SKI: certificate.SKI, ExpiresAt: certificate.validity.NotAfter,
	})
}

// hasPublishedEnrolment reports whether a published CA certificate of member belongs to an unrevoked enrolment.
// That of a revoked or superseded one stays until the trust anchor's next publication.
func (o *observer) hasPublishedEnrolment(member uint32) bool {
	revoked := o.current.Ledger.GetMember(member).RevokedEnrolments
	return slices.ContainsFunc(o.issuers[member], func(issuer *rpki.Certificate) bool {
		return !slices.Contains(revoked, issuer.GetEnrolmentSKI())
	})
}

// mayRestoreKey reports whether a restored point may have a certificate for key even if that is revoked, so that the point's own
// revocations take effect. Caches drop a key that the federation has revoked.
func (o *observer) mayRestoreKey(key *ledger.Key) bool {
	if o.superseded == nil {
		return false
	}
	// A recovered ledger has no withdrawal of an emergency's key that it has not seen published. A replica that lacks
	// the revocation may therefore lack the point that has acknowledged it.
	isLaterEmergency := key.Cause != ledger.CauseScheduled && !key.IsPublished() && !o.superseded.IsKeyRevoked(key.Member, key.SKI)
	return key.Cause == ledger.CauseFederation || key.WithdrawnAt.IsZero() && !isLaterEmergency
}

// addUnpublishedRevocation revokes a key together with its restored certificate if the superseded ledger has revoked it,
// so that no view has the key before the restoration of that entry.
func (o *observer) addUnpublishedRevocation(member uint32, ski model.SKI) {
	if o.superseded == nil || o.current.Ledger.IsKeyRevoked(member, ski) {
		return
	}
	if key, _ := o.superseded.GetKey(member, ski); key.Cause == ledger.CauseEmergency {
		o.addEntry(ledger.Entry{Kind: ledger.KindKeyRevoked, Member: member, SKI: ski, Cause: ledger.CauseUnknown})
	}
}

// observeMemberPoint compares the router certificates of a member before and after it publishes nextPoint.
// A revoked key's certificate may stay, so that no revocation depends on another, but it cannot return or be renewed.
func (o *observer) observeMemberPoint(member uint32, previous, next []*routerCertificate, nextPoint pointVersion) (*ledgerCommand, error) {
	previousSerials := map[string]model.SKI{}
	isListed := map[model.SKI]bool{}
	for _, certificate := range previous {
		previousSerials[certificate.serial.String()] = certificate.SKI
	}
	hasNewKey := false
	for _, certificate := range next {
		key, _ := o.current.Ledger.GetKey(member, certificate.SKI)
		isRetained := key.IsPublished() && previousSerials[certificate.serial.String()] == certificate.SKI
		if !isRetained && !o.mayRestoreKey(&key) && o.current.Ledger.IsKeyRevoked(member, certificate.SKI) {
			return nil, newRefusal(publication.CodePermissionFailure, "the ledger has revoked router key %s", certificate.SKI)
		}
		if !isRetained && !o.hasPublishedEnrolment(member) {
			return nil, newRefusal(publication.CodePermissionFailure, "the ledger has revoked this enrolment of AS%d", member)
		}
		isRenewed := !isRetained && certificate.validity.NotAfter.After(key.ExpiresAt)
		hasGainedASN := key.ASN == 0 && o.current.selectEntryASN(o.issuers, member, certificate.KeyID) != 0
		if !isListed[certificate.SKI] && (!key.IsPublished() || isRenewed || hasGainedASN) {
			o.addLateCertification(member, certificate, nextPoint)
			o.addPublishedKey(member, certificate)
			o.addUnpublishedRevocation(member, certificate.SKI)
			hasNewKey = hasNewKey || !isRetained && o.superseded == nil
		}
		isListed[certificate.SKI] = true
	}
	publishedCount := len(o.entries)
	for _, certificate := range previous {
		key, _ := o.current.Ledger.GetKey(member, certificate.SKI)
		if isListed[certificate.SKI] || !key.IsPublished() {
			continue
		}
		isListed[certificate.SKI] = true
		if !key.IsRevoked() && nextPoint.isRevoked(certificate.serial) {
			o.addEntry(ledger.Entry{Kind: ledger.KindKeyRevoked, Member: member, SKI: key.SKI, Cause: ledger.CauseUnknown})
		}
		o.addEntry(ledger.Entry{Kind: ledger.KindKeyWithdrawn, Member: member, SKI: key.SKI})
	}
	if refusal := o.current.Ledger.CheckNewKeyQuota(member, len(o.entries) > publishedCount, o.now); refusal != nil && hasNewKey {
		return nil, httpapi.Errorf(http.StatusTooManyRequests, "%w; it can still revoke keys", refusal)
	}
	return o.current.newLedgerCommand(o.entries, member), nil
}

// observeAnchorPoint compares the member certificates before and after the trust anchor publishes nextPoint.
func (o *observer) observeAnchorPoint(previous, next issuerIndex, nextPoint pointVersion) (*ledgerCommand, error) {
	var members []uint32
	all := maps.Clone(previous)
	maps.Copy(all, next)
	for _, asn := range slices.Sorted(maps.Keys(all))[1:] {
		if slices.EqualFunc(listRawCertificates(previous[asn]), listRawCertificates(next[asn]), slices.Equal) {
			continue
		}
		members = append(members, asn)
		o.observeEndedCAKeys(asn, previous[asn], next[asn], nextPoint)
		if err := o.observeNewCAKeys(asn, previous[asn], next[asn]); err != nil {
			return nil, err
		}
	}
	return o.current.newLedgerCommand(o.entries, members...), nil
}

func sortBySKI(certificates []*rpki.Certificate) []*rpki.Certificate {
	return slices.SortedFunc(slices.Values(certificates), func(left, right *rpki.Certificate) int {
		return slices.Compare(left.SKI[:], right.SKI[:])
	})
}

func (o *observer) observeNewCAKeys(asn uint32, previous, next []*rpki.Certificate) error {
	member := o.current.Ledger.GetMember(asn)
	for _, certificate := range sortBySKI(next) {
		isRetained := slices.ContainsFunc(previous, func(other *rpki.Certificate) bool {
			return other.SKI == certificate.SKI && other.SerialNumber.Cmp(certificate.SerialNumber) == 0
		})
		switch isEnded := member.IsCAKeyEnded(certificate.SKI, certificate.GetEnrolmentSKI()); {
		case isEnded && !isRetained:
			return newRefusal(publication.CodePermissionFailure, "the ledger has revoked or replaced CA key %x of AS%d",
				certificate.SKI, asn)
		case !isEnded && !slices.Contains(member.CAKeys, certificate.SKI):
			o.addEntry(ledger.Entry{
				Kind: ledger.KindMemberCertified, Member: asn, SKI: certificate.SKI, EnrolmentSKI: certificate.GetEnrolmentSKI(),
			})
		}
	}
	return nil
}

func (o *observer) observeEndedCAKeys(asn uint32, previous, next []*rpki.Certificate, nextPoint pointVersion) {
	member := o.current.Ledger.GetMember(asn)
	endedEnrolments := map[model.SKI]bool{}
	for _, certificate := range sortBySKI(previous) {
		ski := certificate.SKI
		enrolmentSKI := certificate.GetEnrolmentSKI()
		isNewlyRevoked := nextPoint.isRevoked(certificate.SerialNumber) && !member.IsCAKeyEnded(ski, enrolmentSKI)
		switch {
		case endedEnrolments[enrolmentSKI] || slices.ContainsFunc(next, func(other *rpki.Certificate) bool { return other.SKI == ski }):
		case slices.ContainsFunc(next, func(other *rpki.Certificate) bool { return other.GetEnrolmentSKI() == enrolmentSKI }):
			if isNewlyRevoked {
				o.addEntry(ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: asn, SKI: ski})
			}
		default:
			endedEnrolments[enrolmentSKI] = true
			// A new enrolment's entry ends this one, after which a restored revocation would have no effect.
			if isNewlyRevoked && (len(next) == 0 || o.superseded != nil && findMemberRevocation(o.superseded, asn, enrolmentSKI) != nil) {
				o.addEntry(ledger.Entry{Kind: ledger.KindMemberRevoked, Member: asn, EnrolmentSKI: enrolmentSKI})
			}
		}
	}
	if len(endedEnrolments) > 0 {
		for _, key := range o.current.Ledger.ListUnarchivedKeys(func(key *ledger.Key) bool { return key.Member == asn && key.IsPublished() }) {
			o.addEntry(ledger.Entry{Kind: ledger.KindKeyWithdrawn, Member: asn, SKI: key.SKI})
		}
	}
}
