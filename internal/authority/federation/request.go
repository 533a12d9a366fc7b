package federation

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// suspicionResolution is the smallest amount by which the ledger moves the start of a revocation.
const suspicionResolution = time.Second

// Request is one `federation certify`, `renew` or `revoke`. It may wait on its host while other hosts commit theirs,
// so it applies only if the member has no decision that the host did not know. See journal/federation-log.md.
type Request struct {
	ID  string `json:"id"`
	ASN uint32 `json:"asn"`
	// RequestedAt is on the host's clock. It is where a revocation starts in the ledger.
	RequestedAt time.Time `json:"requested_at"`
	// Reason and SuspectedAt are those of a revocation.
	Reason      string    `json:"reason,omitempty"`
	SuspectedAt time.Time `json:"suspected_at,omitzero"`
	// IsImported means that the request is a file of an earlier release. That has no KnownDecisions, so RequestedAt orders it.
	// Any host may have written it, so Clock.Offset does not apply.
	IsImported bool `json:"-"`
	// KnownDecisions is the result of Member.listDecisions on the host, after its queued requests.
	KnownDecisions []string `json:"known_decisions,omitempty"`
	// EnrolmentSKI is that of Certification.Key. In a revocation it is the enrolment that the host knew, if any.
	EnrolmentSKI model.SKI `json:"enrolment_ski,omitzero"`
	// A request without Certification and ImportedEnd is a revocation.
	Certification *Certification `json:"certification,omitempty"`
	ImportedEnd   *ImportedEnd   `json:"-"`
	// FormerTLSKeys lists the member's TLS authorities that the host has recorded, except Certification.TLSKey.
	FormerTLSKeys []TLSKey `json:"former_tls_keys,omitempty"`
}

// NewRequest returns a revocation of member asn. known includes the host's queued requests.
func NewRequest(id string, asn uint32, requestedAt time.Time, known State) Request {
	member := known.Members[asn]
	return Request{ID: id, ASN: asn, RequestedAt: requestedAt, KnownDecisions: member.listDecisions(), EnrolmentSKI: member.Enrolment.SKI}
}

// isSuperseded reports whether member has a decision that the request's host did not know.
// A host with a wrong clock cannot predict the serial numbers that its queued requests yield, so those count by their IDs alone.
func (r Request) isSuperseded(member Member) bool {
	return slices.ContainsFunc(member.listDecisions(), func(decision string) bool {
		isImplied := member.Enrolment.HasRequestedSerials && strings.HasPrefix(decision, serialDecisionPrefix)
		return !isImplied && !slices.Contains(r.KnownDecisions, decision)
	})
}

// Certification is what a Request certifies.
type Certification struct {
	Key Key `json:"key"`
	// TLSKey is optional.
	TLSKey TLSKey `json:"tls_key,omitempty"`
	// IsIssued means that the certificates leave the host before the commit, so TLSKey must be revoked if the request is superseded.
	IsIssued bool `json:"is_issued,omitempty"`
	// Prefixes and ASNs are nil to keep the member's. A member that is not certified then gets only its own ASN.
	Prefixes *[]netip.Prefix `json:"prefixes,omitempty"`
	ASNs     *[]uint32       `json:"asns,omitempty"`
	// Validity is computed from RequestedAt.
	Validity Validity `json:"validity"`
	// PrefixesAge and ASNsAge say how long before the request each list was set. Only the files of an earlier release repeat lists.
	PrefixesAge time.Duration `json:"-"`
	ASNsAge     time.Duration `json:"-"`
}

// ImportedEnd is a CA key that an earlier release has revoked or replaced.
type ImportedEnd struct {
	Key       EndedKey
	NotBefore time.Time
	// MayRevokeEnrolment means that the key's enrolment is revoked too, unless the member has another key of it.
	MayRevokeEnrolment bool
}

// Clock relates a host's clock to the repository's.
type Clock struct {
	// Now is the repository's time, and Offset is that minus the host's.
	Now    time.Time
	Offset time.Duration
}

// decision collects the events of one request.
type decision struct {
	Request
	member Member
	// requestedAt is Request.RequestedAt on the repository's clock.
	requestedAt time.Time
	// decidedAt follows every time in member, unless the request is imported.
	decidedAt time.Time
	events    []authority.Event
}

// DecideRequests returns the events of requests, in order, and the state after them.
func (s State) DecideRequests(requests []Request, now Clock) (events []authority.Event, next State) {
	s.cloneMembers()
	for _, request := range requests {
		decided := s.decideRequest(request, now)
		events = append(events, decided...)
		s.applyEvents(decided)
	}
	return events, s
}

func (s State) decideRequest(request Request, now Clock) []authority.Event {
	d := decision{Request: request, member: s.Members[request.ASN]}
	if d.member.HasRequest(request.ID) {
		return nil
	}
	if request.IsImported {
		now.Offset = 0
	}
	// A clock that was ahead at the request and has been corrected since must not put a future time into the state.
	d.requestedAt = clock.SelectEarlier(request.RequestedAt.Add(now.Offset), now.Now).Round(0).UTC()
	d.decidedAt = clock.SelectLater(now.Now, d.member.getLastDecisionTime().Add(time.Microsecond)).Round(0).UTC()
	switch {
	case request.ImportedEnd != nil:
		d.importEnd(*request.ImportedEnd)
		return d.events
	case request.IsImported:
		d.decidedAt = d.requestedAt
	case request.Certification != nil && request.isSuperseded(d.member):
		d.revokeIssuedTLSKey(*request.Certification)
		return d.events
	}
	if request.Certification == nil {
		d.revokeMember()
		return d.events
	}
	certified := *request.Certification
	if certified.Validity.NotBefore.After(now.Now) {
		shift := d.requestedAt.Sub(request.RequestedAt).Truncate(time.Second)
		certified.Validity = Validity{certified.Validity.NotBefore.Add(shift), certified.Validity.NotAfter.Add(shift)}
	}
	if d.member.IsEnrolledAs(request.EnrolmentSKI) {
		d.changeEnrolment(certified)
	} else {
		d.enrolMember(certified)
	}
	return d.events
}

func (d *decision) addEvent(entry ledger.Entry, data any) {
	entry.Member, entry.OccurredAt = d.ASN, cmp.Or(entry.OccurredAt, d.decidedAt)
	if entry.ID == "" && entry.Kind != ledger.KindCAKeyReplaced && entry.Kind != ledger.KindMemberRevoked {
		entry.ID = d.ID
	}
	event := authority.Event{Entry: entry}
	if data != nil {
		event = newEvent(entry, data)
	}
	d.events = append(d.events, event)
}

// isLatestAdmission reports whether the request follows every enrolment and revocation of the member.
func (d *decision) isLatestAdmission() bool {
	return d.decidedAt.After(d.member.AdmittedAt) && d.decidedAt.After(d.member.RevokedAt)
}

func (d *decision) enrolMember(certified Certification) {
	if d.member.IsKeyEnded(certified.Key.SKI, d.EnrolmentSKI) || d.member.IsTLSKeyRevoked(certified.TLSKey) || !d.isLatestAdmission() {
		return
	}
	enrolled := certification{Key: certified.Key, Prefixes: d.member.Enrolment.Prefixes.Value, ASNs: d.member.Enrolment.ASNs.Value,
		Validity: certified.Validity}
	if certified.Prefixes != nil {
		enrolled.Prefixes = *certified.Prefixes
	}
	if certified.ASNs != nil {
		enrolled.ASNs = *certified.ASNs
	}
	if len(enrolled.ASNs) == 0 {
		enrolled.ASNs = []uint32{d.ASN}
	}
	d.addEvent(ledger.Entry{Kind: ledger.KindMemberCertified, SKI: certified.Key.SKI, EnrolmentSKI: d.EnrolmentSKI}, enrolled)
	d.setTLSKey(certified.TLSKey)
}

func (d *decision) changeEnrolment(certified Certification) {
	enrolment := d.member.Enrolment
	addChange := func(kind ledger.Kind, decidedAt time.Time, data any) {
		d.addEvent(ledger.Entry{Kind: kind, EnrolmentSKI: d.EnrolmentSKI, OccurredAt: decidedAt}, data)
	}
	// Such a key is from a rollover that a recovery has lost. A later request may have confirmed the current key, whose end would be final.
	hasLaterRequest := slices.ContainsFunc(d.member.Requests, func(other Setting[string]) bool { return other.DecidedAt.After(d.decidedAt) })
	if key := certified.Key; !enrolment.HasKey(key.SKI) && !d.member.IsKeyEnded(key.SKI, d.EnrolmentSKI) &&
		d.decidedAt.After(enrolment.Keys.DecidedAt) && !hasLaterRequest {
		d.addEvent(ledger.Entry{Kind: ledger.KindMemberCertified, SKI: key.SKI, EnrolmentSKI: d.EnrolmentSKI}, certification{Key: key})
		for _, replaced := range enrolment.Keys.Value {
			d.addEvent(ledger.Entry{Kind: ledger.KindCAKeyReplaced, SKI: replaced.SKI}, nil)
		}
	}
	if setAt := d.decidedAt.Add(-certified.PrefixesAge); certified.Prefixes != nil && setAt.After(enrolment.Prefixes.DecidedAt) {
		addChange(kindPrefixesSet, setAt, *certified.Prefixes)
	}
	if setAt := d.decidedAt.Add(-certified.ASNsAge); certified.ASNs != nil && setAt.After(enrolment.ASNs.DecidedAt) {
		addChange(kindASNsSet, setAt, *certified.ASNs)
	}
	if !d.IsImported || certified.Validity.NotAfter.After(enrolment.Validity.NotAfter) { // The command waits for an event with its ID.
		addChange(kindRenewed, d.decidedAt, certified.Validity)
	}
	if !d.member.IsTLSKeyRevoked(certified.TLSKey) {
		d.setTLSKey(certified.TLSKey)
	}
}

// revokeIssuedTLSKey spares the TLS authority of a superseded request if that is the member's, or may be because none is recorded.
func (d *decision) revokeIssuedTLSKey(certified Certification) {
	mayBeCurrent := d.member.HasTLSKey(certified.TLSKey) || len(d.member.TLSKeys) == 0 && d.member.IsEnrolledAs(d.EnrolmentSKI)
	if certified.IsIssued && !mayBeCurrent {
		d.revokeTLSKeys(certified.TLSKey)
	}
}

// setTLSKey makes key, unless it is nil, the member's only TLS authority.
func (d *decision) setTLSKey(key TLSKey) {
	if key == nil {
		return
	}
	if !d.member.HasTLSKey(key) || len(d.member.TLSKeys) > 1 {
		d.addEvent(ledger.Entry{Kind: kindTLSKeySet, EnrolmentSKI: d.EnrolmentSKI}, key)
	}
	d.revokeTLSKeys(d.FormerTLSKeys...)
}

func (d *decision) revokeTLSKeys(keys ...TLSKey) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key TLSKey) bool { return key == nil || d.member.IsTLSKeyRevoked(key) })
	if len(keys) > 0 {
		d.addEvent(ledger.Entry{Kind: kindTLSKeysRevoked}, keys)
	}
}

// revokeMember revokes the enrolment that the request names. It spares another one that the request's host did not know.
func (d *decision) revokeMember() {
	coversLatest := d.member.IsEnrolledAs(d.EnrolmentSKI) || !d.isSuperseded(d.member)
	if d.IsImported {
		coversLatest = d.decidedAt.After(d.member.AdmittedAt)
	}
	d.revokeEnrolment(d.EnrolmentSKI)
	if !coversLatest {
		d.revokeTLSKeys(slices.DeleteFunc(slices.Clone(d.FormerTLSKeys), d.member.HasTLSKey)...)
		return
	}
	if d.member.Enrolment.SKI != d.EnrolmentSKI {
		d.revokeEnrolment(d.member.Enrolment.SKI)
	}
	d.revokeTLSKeys(slices.Concat(d.member.TLSKeys, d.FormerTLSKeys)...)
	if d.isLatestAdmission() {
		d.addEvent(ledger.Entry{Kind: kindExcluded}, nil)
	}
}

func (d *decision) revokeEnrolment(ski model.SKI) {
	entry := ledger.Entry{Kind: ledger.KindMemberRevoked, EnrolmentSKI: ski, OccurredAt: d.requestedAt}
	entry.Reason, entry.SuspectedAt = d.Reason, d.SuspectedAt
	if d.member.IsEnrolledAs(ski) && !d.IsImported {
		entry.OccurredAt = clock.SelectLater(d.requestedAt, d.member.AdmittedAt)
	} else if index := d.member.findEndedEnrolment(ski); index >= 0 {
		if d.member.EndedEnrolments[index].EndedAt.Sub(clock.SelectEarliestSet(d.SuspectedAt, d.requestedAt)) <= suspicionResolution {
			return
		}
		entry.ID = d.ID // With an ID, the ledger moves the start of the recorded revocation to this earlier request or suspicion.
	}
	if !ski.IsZero() {
		d.addEvent(entry, nil)
	}
}

func (d *decision) importEnd(end ImportedEnd) {
	entry := ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: d.ASN, SKI: end.Key.SKI}
	hasSuccessor := d.member.IsEnrolledAs(d.EnrolmentSKI) && !d.member.isOnlyKey(end.Key.SKI)
	if end.MayRevokeEnrolment && !hasSuccessor {
		entry = ledger.Entry{Kind: ledger.KindMemberRevoked, Member: d.ASN, EnrolmentSKI: d.EnrolmentSKI}
	} else if d.member.isOnlyKey(end.Key.SKI) {
		return
	}
	entry.Imported, entry.Estimated, entry.OccurredAt = true, true, end.NotBefore
	if !d.member.IsKeyEnded(end.Key.SKI, d.EnrolmentSKI) {
		d.events = append(d.events, authority.Event{Entry: entry})
	}
	if index := d.member.findEndedKey(end.Key.SKI); end.Key.Serial != nil && (index < 0 || d.member.EndedKeys[index].Serial == nil) {
		d.addEvent(ledger.Entry{Kind: kindEndedKeyDescribed}, end.Key)
	}
}
