package ca

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
)

// revocation is one CRL entry, which is kept until the certificate has expired.
type revocation struct {
	RevokedAt time.Time `json:"revoked_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// revocationSet is keyed by serial number in hexadecimal.
type revocationSet map[string]revocation

func formatSerial(serial *big.Int) string { return serial.Text(16) }

func (s revocationSet) hasCertificate(certificate *rpki.Certificate) bool {
	_, found := s[formatSerial(certificate.SerialNumber)]
	return found
}

// addSerial reports whether serial is new to the set.
func (s revocationSet) addSerial(serial string, revokedAt, expiresAt time.Time) bool {
	_, found := s[serial]
	if !found {
		s[serial] = revocation{revokedAt.Truncate(time.Second), expiresAt.Truncate(time.Second)}
	}
	return !found
}

// publicationState is the durable state of a publisher.
type publicationState struct {
	// Number is the highest manifest and CRL number issued.
	Number      *big.Int      `json:"number"`
	Revocations revocationSet `json:"revocations"`
	// ManifestExpiresAt belongs to a manifest that the repository acknowledged.
	ManifestExpiresAt time.Time `json:"manifest_expires_at,omitzero"`
}

// publicationOrder is the desired content of a publication point. It is immutable.
type publicationOrder struct {
	certificates map[string][]byte
	// revokedSerials maps serials that the CRL must list to the expiry of their certificates.
	revokedSerials map[string]time.Time
	roas           []roaObject
	// roster is nil for the trust anchor.
	roster []api.EnrolledRouter
	// acknowledge is called, possibly repeatedly, with a position at which the order is in effect.
	acknowledge func(context.Context, model.Position)
}

// publisher makes a publication point match the latest order, and keeps its manifest and CRL
// current. Orders that arrive during a publication coalesce into the next one.
type publisher struct {
	settings   *Config
	issuer     *rpki.Issuer
	repository repositoryClient
	alarms     *daemon.Alarms
	file       *stateFile[publicationState]
	orders     *mailbox[*publicationOrder]
	// observedEpoch is the highest epoch that the gate watcher has seen.
	observedEpoch     atomic.Uint64
	manifestExpiresAt atomic.Int64 // Unix seconds, or 0 if unknown
	publicationCount  atomic.Uint64

	// The remaining fields belong to runPublications.
	state      publicationState
	objectKeys objectKeySource
	// point is the publication point as last read or written, or nil if it must be read back.
	point *publishedPoint
}

type publishedPoint struct {
	files    map[string][]byte
	position model.Position
	// certificates holds the certificate of each file that this CA issued, or that the file embeds.
	certificates map[string]*rpki.Certificate
	// reissueAt is when the manifest and CRL must be replaced; zero means now.
	reissueAt time.Time
	readAt    time.Time
	roster    []api.EnrolledRouter
}

func newPublisher(settings *Config, issuer *rpki.Issuer, repository repositoryClient, alarms *daemon.Alarms) (*publisher, error) {
	p := &publisher{
		settings: settings, issuer: issuer, repository: repository, alarms: alarms,
		file:   newStateFile[publicationState](settings, publicationFileName, alarms, alarmPublicationStateNotSaved),
		orders: newMailbox[*publicationOrder](),
	}
	var err error
	if p.state, err = p.file.loadState(); p.state.Number == nil || p.state.Revocations == nil {
		p.state = publicationState{Number: new(big.Int), Revocations: revocationSet{}}
	}
	p.manifestExpiresAt.Store(max(0, p.state.ManifestExpiresAt.Unix()))
	return p, err
}

// observeEpoch triggers a read-back when the repository has a new epoch, which may have lost publications.
func (p *publisher) observeEpoch(epoch uint64) {
	if p.observedEpoch.Swap(epoch) != epoch {
		p.orders.notifyConsumer()
	}
}

// recoverFunc receives the unrevoked certificates of a read-back and every known revocation.
// It returns once the current order accounts for them, and must not retain its arguments.
type recoverFunc func(ctx context.Context, published map[string]*rpki.Certificate, revocations revocationSet) error

// runPublications publishes until ctx ends. It publishes nothing before the first read-back.
func (p *publisher) runPublications(ctx context.Context, recoverOwner recoverFunc) error {
	p.objectKeys.startGeneration()
	defer p.objectKeys.waitForGeneration()
	var backoff time.Duration
	for ctx.Err() == nil {
		err := p.synchronizePoint(ctx, recoverOwner)
		if ctx.Err() != nil {
			break
		}
		setErrorAlarm(p.alarms, alarmPublicationFailed, daemon.SeverityWarning, err)
		if err != nil {
			// A failed request may still have been committed, so the next attempt reads back first.
			p.point, backoff = nil, increaseBackoff(backoff, p.settings.Cycle.Duration())
			p.orders.waitForChange(ctx, backoff)
			continue
		}
		backoff = 0
		p.orders.waitForChange(ctx, min(time.Until(p.point.reissueAt), time.Minute))
	}
	return nil
}

func (p *publisher) synchronizePoint(ctx context.Context, recoverOwner recoverFunc) error {
	readBackInterval := max(rollover.ReadBackCycles*p.settings.Cycle.Duration(), time.Minute)
	if p.point == nil || p.observedEpoch.Load() > p.point.position.Epoch || time.Since(p.point.readAt) > readBackInterval {
		if err := p.readBack(ctx); err != nil {
			return fmt.Errorf("read back the publication point: %w", err)
		}
		published := maps.Clone(p.point.certificates)
		maps.DeleteFunc(published, func(_ string, certificate *rpki.Certificate) bool {
			return !certificate.IsCA && !certificate.IsRouter || p.state.Revocations.hasCertificate(certificate)
		})
		if err := recoverOwner(ctx, published, p.state.Revocations); err != nil {
			return err
		}
	}
	order := p.orders.consumeValue()
	if order.roster != nil && (p.point.roster == nil || !slices.Equal(order.roster, p.point.roster)) {
		if err := p.repository.PutRoster(ctx, order.roster); err != nil {
			return fmt.Errorf("enrol routers: %w", err)
		}
		p.point.roster = order.roster
	}
	if err := p.publishOrder(ctx, order); err != nil {
		return fmt.Errorf("publish: %w", err)
	}
	order.acknowledge(ctx, p.point.position)
	return nil
}

// readBack loads the publication point and merges its numbers and revocations into the state,
// so that an old or empty disk never lowers a number or drops a revocation.
func (p *publisher) readBack(ctx context.Context) error {
	files, position, err := p.repository.readFiles(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	p.point = &publishedPoint{files: files, position: position, certificates: map[string]*rpki.Certificate{}, readAt: now}
	for name, der := range files {
		if certificate, err := extractCertificate(name, der); err == nil && certificate.CheckIssuer(p.issuer.Certificate) == nil {
			p.point.certificates[name] = certificate
		}
	}
	if p.point.certificates[p.issuer.GetManifestName()] == nil {
		return nil // The point is empty, or it belongs to a previous key of this CA.
	}
	summary, err := rpki.CheckPublicationPoint(files)
	if err == nil {
		err = summary.CheckIssuer(p.issuer.Certificate)
	}
	if err != nil {
		return err
	}
	p.state.Number = selectLargest(p.state.Number, summary.ManifestNumber, summary.CRLNumber)
	for _, entry := range summary.CRL.Revocations {
		// A CRL does not say when a certificate expires, so assume the longest lifetime.
		p.state.Revocations.addSerial(formatSerial(entry.SerialNumber), entry.RevokedAt, entry.RevokedAt.Add(memberLifetime))
	}
	p.recordManifestExpiry(summary.Manifest.Validity.NotAfter)
	if len(p.state.Revocations) != len(summary.CRL.Revocations) {
		p.point.reissueAt = time.Time{}
	}
	return nil
}

func selectLargest(numbers ...*big.Int) *big.Int { return slices.MaxFunc(numbers, (*big.Int).Cmp) }

func (p *publisher) recordManifestExpiry(expiresAt time.Time) {
	p.state.ManifestExpiresAt = expiresAt
	p.manifestExpiresAt.Store(expiresAt.Unix())
	p.point.reissueAt = expiresAt.Add(-p.settings.ManifestLifetime.Duration() / 7 * 6)
}

func (p *publisher) publishOrder(ctx context.Context, order *publicationOrder) error {
	files, err := p.buildFiles(order, time.Now())
	if err != nil || files == nil {
		return err
	}
	// A read-back restores everything in the state, so a full disk must not delay a revocation.
	_ = p.file.saveState(p.state)
	position, err := p.repository.replaceFiles(ctx, p.point.files, files)
	if err != nil {
		return err
	}
	p.publicationCount.Add(1)
	if err := p.point.replaceFiles(files, position); err != nil {
		return err
	}
	p.recordManifestExpiry(p.point.certificates[p.issuer.GetManifestName()].NotAfter)
	return nil
}
