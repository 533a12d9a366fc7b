// Package publisher owns everything that a CA writes to the repository. Certificates and
// revocations, ROAs and the record are independent inputs: the failure or
// slowness of one delays no other, except in waitForReplacementROAs.
package publisher

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// Alarm codes.
const (
	// AlarmPublicationFailed (warning) means that the repository refuses or misses a publication. The CA retries. Action: Fix the cause in
	// the text.
	AlarmPublicationFailed = "publication_failed"
	// alarmROAsNotPublished (warning) means that the ROAs exceed a quota or could not be written. The earlier ones stay published. Action:
	// Fix the cause in the text.
	alarmROAsNotPublished = "roas_not_published"
	// alarmROAsNotCovered (warning) means that the published certificate lacks some ROA prefixes. The other ROAs are published. Action:
	// Remove those ROAs, or have the prefixes certified.
	alarmROAsNotCovered = "roas_not_covered"
	// alarmRecordNotWritten (warning) means that the CA's record in the repository could not be written. The CA retries. Action: Fix the
	// cause in the text.
	alarmRecordNotWritten = "record_not_written"
)

// Desired is the certificates, revocations and ASPAs that a publication point must hold. It is immutable.
type Desired struct {
	// Certificates maps file names to DER certificates.
	Certificates map[string][]byte
	// RevokedSerials maps serials that the CRL must list to the expiry of their certificates.
	RevokedSerials map[string]time.Time
	// ASPAs are few and small, so they are signed within the publication.
	ASPAs []aspa.Record
	// Acknowledge is called, possibly repeatedly, with a position at which all of this is in effect.
	Acknowledge func(context.Context, model.Position)
	// AcknowledgePartial, unless it is nil, lets the publisher omit the new Certificates and ASPAs while a quota refuses them.
	// It is then called instead of Acknowledge, with their names.
	AcknowledgePartial func(ctx context.Context, position model.Position, refusedNames []string)
}

// Record is the content of the member record, at most publication.MaxRecordBytes. It is immutable.
type Record struct {
	Content []byte
	// Acknowledge is called, possibly repeatedly, once a majority of replicas has stored Content.
	Acknowledge func(context.Context)
}

// ReadBack is what the repository holds for a CA.
type ReadBack struct {
	// Certificates maps file names to the unrevoked router or CA certificates of this CA's keys.
	Certificates map[string]*rpki.Certificate
	// RevokedCACertificates holds the published CA certificates that Revocations lists, because a recovery has lost their withdrawal.
	RevokedCACertificates []*rpki.Certificate
	// Revocations holds every revocation that the CRL or the CA's disk lists.
	Revocations RevocationSet
	// Record is the content of the member record, or empty.
	Record []byte
	// HasPublishedROAs means that this enrolment has published, and that ListPayloads returns its whole set.
	HasPublishedROAs bool
	ListPayloads     func() memberlog.ROAs
	// IsTakeover is set in the first ReadBack if the previous lease was held from another data directory.
	IsTakeover bool
}

// RecoverFunc returns once the publisher's inputs account for a ReadBack, which it must not retain.
type RecoverFunc func(context.Context, ReadBack) error

// PublishFunc is publication.Client.PublishUpload, or a replacement that adds to its Raft entry.
type PublishFunc func(ctx context.Context, changes []publication.Change, uploadID uint64) (model.Position, error)

// State is the durable state of a Publisher. A read-back restores all of it.
type State struct {
	// Number is the highest manifest and CRL number issued.
	Number      *big.Int      `json:"number"`
	Revocations RevocationSet `json:"revocations"`
	// ThisUpdate is the start of the validity of the latest manifest issued.
	ThisUpdate time.Time `json:"this_update,omitzero"`
	// ManifestExpiresAt belongs to a manifest that the repository acknowledged.
	ManifestExpiresAt time.Time `json:"manifest_expires_at,omitzero"`
}

// Status describes what the repository has acknowledged.
type Status struct {
	// ManifestExpiresAt is zero if it is unknown.
	ManifestExpiresAt time.Time
	PublicationCount  uint64
	// ObjectCounts has, for each CA key with a published manifest, the number of its certificates and ROAs.
	ObjectCounts map[model.SKI]int
	// IsInitialized means that the first attempt to write the ROAs has ended.
	IsInitialized bool
}

// Options configures a Publisher.
type Options struct {
	Client                  *publication.Client
	Issuer                  *rpki.Issuer
	Cycle, ManifestLifetime time.Duration
	// ReadBackInterval is the longest time between two read-backs.
	ReadBackInterval time.Duration
	Alarms           *daemon.Alarms
	// ObjectKeys is optional. Without it, the first publication waits for a key.
	ObjectKeys *ObjectKeySource
	// State is the last argument of SaveState, or zero.
	State     State
	SaveState func(State) error
	// PrepareIssuers, if set, runs before every read-back and may call SetIssuers.
	PrepareIssuers func(context.Context) error
	// IsCertificateSerial distinguishes the serials of Desired certificates from those of manifests and ROAs.
	IsCertificateSerial func(serial string) bool
}

// Publisher makes the repository match its latest inputs, and keeps manifests and CRLs current.
// Inputs that arrive during a write coalesce into the next one. It is safe for concurrent use.
type Publisher struct {
	options    Options
	issuers    atomic.Pointer[[]*rpki.Issuer]
	objectKeys *ObjectKeySource
	publish    PublishFunc

	desired     *input[Desired]
	record      *input[Record]
	roaPayloads *input[[]Payload]
	// roaUpdate passes a signed and uploaded set of ROAs to the goroutine of synchronizePoint.
	roaUpdate atomic.Pointer[roaUpdate]
	// roaAttemptPoint is the value of point at the start of the roaSigner's last finished attempt.
	roaAttemptPoint atomic.Pointer[publishedPoint]

	// point is the publication point as last read or written. It is nil before the first read-back.
	point            atomic.Pointer[publishedPoint]
	isReadBackNeeded atomic.Bool
	publicationCount atomic.Uint64
	// isROASignerWaiting makes the next read-back wake the roaSigner.
	isROASignerWaiting atomic.Bool
	hasEmergency       atomic.Bool

	// The remaining fields belong to the goroutine of synchronizePoint.
	state     State
	saveError error
	// issuedAt is when the latest manifest was built.
	issuedAt time.Time
	// lostROAs are the previous epoch's ROAs, if they are few enough to be restored with the certificates.
	lostROAs objectSet
	// retention is nil except at the trust anchor.
	retention *retention
}

// New returns a Publisher that writes nothing before Run.
func New(options Options) *Publisher {
	p := &Publisher{
		options: options, state: options.State, objectKeys: cmp.Or(options.ObjectKeys, &ObjectKeySource{}),
		desired: newInput[Desired](), record: newInput[Record](),
		roaPayloads: newInput[[]Payload](), publish: options.Client.PublishUpload,
	}
	if p.state.Number == nil || p.state.Revocations == nil {
		p.state = State{Number: new(big.Int), Revocations: RevocationSet{}}
	}
	p.SetIssuers(options.Issuer)
	return p
}

// SetDesired replaces the certificates and revocations. The first RecoverFunc must have called it.
func (p *Publisher) SetDesired(desired *Desired) { p.desired.storeValue(desired) }

// SetEmergency sets whether an emergency's deadline applies. While it does, the wait for replacement ROAs is bounded.
func (p *Publisher) SetEmergency(hasEmergency bool) { p.hasEmergency.Store(hasEmergency) }

// GetDesired returns the last argument of SetDesired, or nil.
func (p *Publisher) GetDesired() *Desired { return p.desired.value.Load() }

// SetRecord replaces the member record. None is written before the first RecoverFunc has returned.
func (p *Publisher) SetRecord(record *Record) { p.record.storeValue(record) }

// SetROAs replaces the ROA payloads, which must be sorted. Until the first call,
// published ROAs stay as they are.
func (p *Publisher) SetROAs(payloads []Payload) {
	p.roaPayloads.storeValue(&payloads)
}

// SetPublishFunc must precede Run.
func (p *Publisher) SetPublishFunc(publish PublishFunc) { p.publish = publish }

// SetIssuers replaces the CA's keys and certificates. Each gets a CRL and a manifest, which lists
// the files that it signed (RFC 6489). ROAs move to current in the background.
func (p *Publisher) SetIssuers(current *rpki.Issuer, others ...*rpki.Issuer) {
	issuers := append([]*rpki.Issuer{current}, others...)
	if previous := p.issuers.Swap(&issuers); previous == nil || !slices.EqualFunc(*previous, issuers, isSameIssuer) {
		p.RequestReadBack()
	}
}

// GetIssuer returns the current issuer.
func (p *Publisher) GetIssuer() *rpki.Issuer { return (*p.issuers.Load())[0] }

// LacksASN reports whether the trust anchor publishes certificates for this CA, and none of them holds asn.
func (p *Publisher) LacksASN(asn uint32) bool {
	point := p.point.Load()
	return point != nil && len(point.certificates) > 0 &&
		!slices.ContainsFunc(point.certificates, func(certificate *rpki.Certificate) bool { return certificate.Resources.ContainsASN(asn) })
}

// ObserveEpoch triggers a read-back when the repository has a new epoch, which may have lost writes.
func (p *Publisher) ObserveEpoch(epoch uint64) {
	if point := p.point.Load(); point != nil && epoch > point.readEpoch {
		p.RequestReadBack()
	}
}

// ObserveLease triggers a read-back when the repository has a new epoch, or other certificates for this CA.
func (p *Publisher) ObserveLease(response api.LeaseResponse) {
	p.ObserveEpoch(response.Lease.Epoch)
	if point := p.point.Load(); point != nil && response.CertificatesHash != point.certificatesHash {
		p.RequestReadBack()
	}
}

// RequestReadBack makes the next publication read the point and the CA's certificates first.
func (p *Publisher) RequestReadBack() {
	p.isReadBackNeeded.Store(true)
	p.desired.notifyConsumer()
}

// GetStatus returns the state of the publication point.
func (p *Publisher) GetStatus() Status {
	status := Status{
		ManifestExpiresAt: p.options.State.ManifestExpiresAt, PublicationCount: p.publicationCount.Load(),
		IsInitialized: p.roaPayloads.isInitialized(),
	}
	if point := p.point.Load(); point != nil && !point.manifestExpiresAt.IsZero() {
		status.ManifestExpiresAt = point.manifestExpiresAt
		status.ObjectCounts = point.objectCounts
	}
	return status
}

// Run publishes from the moment that waitForLease returns until ctx ends.
func (p *Publisher) Run(ctx context.Context, waitForLease func(context.Context) (isTakeover bool), recoverOwner RecoverFunc) error {
	isTakeover := waitForLease(ctx)
	signer := &roaSigner{Publisher: p}
	var writers sync.WaitGroup
	defer writers.Wait()
	startWriters := sync.OnceFunc(func() {
		writers.Go(func() { runWriter(ctx, p, p.record, alarmRecordNotWritten, p.writeRecord) })
		writers.Go(func() { runWriter(ctx, p, p.roaPayloads, alarmROAsNotPublished, signer.synchronizeROAs) })
	})
	recoverInputs := func(ctx context.Context, readBack ReadBack) error {
		readBack.IsTakeover = isTakeover
		err := recoverOwner(ctx, readBack)
		if err == nil {
			isTakeover = false
			startWriters()
		}
		return err
	}
	p.repeatAttempts(ctx, p.desired.changed, AlarmPublicationFailed, func() (time.Duration, error) {
		return p.synchronizePoint(ctx, recoverInputs)
	})
	return nil
}
