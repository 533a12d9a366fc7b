package publisher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	roaLifetime      = 365 * day
	roaRenewalMargin = 60 * day
)

var errQuotaExceeded = errors.New("the published ROAs stay as they are")

// roaUpdate is a complete set of ROAs. It is published in one delta, because a part of it could
// make routes invalid that neither the old set nor the new one does.
type roaUpdate struct {
	objects objectSet
	// uploadID is 0 if the new objects are few enough to travel in the publication itself.
	uploadID uint64
	result   chan error
}

// roaSigner signs and uploads ROAs on a goroutine of its own.
type roaSigner struct {
	*Publisher
	// latestPayloads is the last input. changedAt is when it replaced another, and zero for the first.
	latestPayloads *[]Payload
	changedAt      time.Time
	// signed holds the objects of the last attempt, so that a retry does not sign them again.
	signed objectSet
	// refusal names the quota that refusedPayloads exceed. They are not sent again before retryAt.
	refusal         error
	refusedPayloads *[]Payload
	retryAt         time.Time
}

func (s *roaSigner) synchronizeROAs(ctx context.Context, payloads *[]Payload) error {
	defer s.roaAttemptPoint.Store(s.point.Load())
	if s.latestPayloads != nil && payloads != s.latestPayloads {
		s.changedAt = time.Now()
	}
	s.latestPayloads = payloads
	if payloads == s.refusedPayloads && time.Now().Before(s.retryAt) {
		return s.refusal
	}
	if err := s.CheckClock(); err != nil {
		return err
	}
	err := s.publishPayloads(ctx, *payloads)
	refusal, isRefusal := errors.AsType[*publication.RefusalError](err)
	if errors.Is(err, errQuotaExceeded) || isRefusal && refusal.Code == publication.CodeOtherError {
		s.refusal = err
		s.refusedPayloads = payloads
		s.retryAt = time.Now().Add(model.Cycle(s.options.Cycle).FreshnessLimit())
	}
	return err
}

func (s *roaSigner) publishPayloads(ctx context.Context, payloads []Payload) error {
	point := s.point.Load()
	issuer := point.issuers[0]
	index := slices.IndexFunc(point.certificates, func(certificate *rpki.Certificate) bool {
		return certificate.SKI == issuer.Certificate.SKI
	})
	if index < 0 {
		return errors.New("the trust anchor publishes no certificate for the key of this CA")
	}
	isUncovered := func(payload Payload) bool {
		return !issuer.Certificate.Resources.ContainsPrefix(payload.Prefix) ||
			!point.certificates[index].Resources.ContainsPrefix(payload.Prefix) || point.removedResources.OverlapsPrefix(payload.Prefix)
	}
	if point.readAt.Before(s.changedAt) && slices.ContainsFunc(payloads, isUncovered) {
		// A certificate that covers the whole set may have been published since the last read-back.
		s.isROASignerWaiting.Store(true)
		s.RequestReadBack()
		return nil
	}
	contents := groupPayloads(s.selectCovered(payloads, point.omitRevokedROAs(point.objects), isUncovered))
	update, err := s.prepareUpdate(ctx, point, contents)
	if err != nil || update == nil {
		return err
	}
	s.roaUpdate.Store(update)
	s.desired.notifyConsumer()
	select {
	case err := <-update.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// prepareUpdate signs and uploads the ROAs of contents. It returns nil if point has exactly those.
func (s *roaSigner) prepareUpdate(ctx context.Context, point *publishedPoint, contents []roaContent) (*roaUpdate, error) {
	published := point.objects.selectROAs()
	if err := estimateUsage(contents).CheckQuota(); err != nil {
		return nil, fmt.Errorf("%w: %w", errQuotaExceeded, err)
	}
	// A publication whose response was lost may have revoked objects of the last attempt.
	s.signed = point.omitRevokedROAs(s.signed)
	if err := s.signObjects(ctx, point.issuers[0], contents, point.omitRevokedROAs(published)); err != nil {
		return nil, err
	}
	added := s.signed.subtractObjects(published)
	if len(added) == 0 && len(s.signed) == len(published) {
		return nil, nil
	}
	update := &roaUpdate{objects: s.signed, result: make(chan error, 1)}
	if batches := publication.SplitUpload(added.listContents(s.getPointURI())); len(batches) > 1 {
		update.uploadID = rand.Uint64() | 1
		for _, batch := range batches {
			if err := s.options.Client.UploadROAs(ctx, update.uploadID, batch); err != nil {
				return nil, fmt.Errorf("upload ROAs: %w", err)
			}
		}
	}
	return update, nil
}

// selectCovered returns payloads without the uncovered ones, and raises an alarm for those. The payloads of published
// that overlap an uncovered one of the same origin stay while they are covered, because it may be their replacement.
func (s *roaSigner) selectCovered(payloads []Payload, published objectSet, isUncovered func(Payload) bool) []Payload {
	var withheld []netip.Prefix
	withheldByOrigin := map[uint32][]netip.Prefix{}
	for _, payload := range payloads {
		if isUncovered(payload) {
			withheld = append(withheld, payload.Prefix)
			withheldByOrigin[payload.ASN] = append(withheldByOrigin[payload.ASN], payload.Prefix)
		}
	}
	if len(withheld) == 0 {
		s.options.Alarms.Clear(alarmROAsNotCovered)
		return payloads
	}
	s.options.Alarms.Raise(alarmROAsNotCovered, daemon.SeverityWarning, fmt.Sprintf(
		"%d of %d ROA payloads are not published, because the certificate that the trust anchor publishes or has announced does not "+
			"cover them; the first is %s",
		len(withheld), len(payloads), withheld[0]))
	withheldResources := map[uint32]rpki.Resources{}
	for asn, prefixes := range withheldByOrigin {
		withheldResources[asn] = rpki.NewResources(nil, prefixes)
	}
	kept := slices.DeleteFunc(listPayloads(published.selectROAs()), func(payload Payload) bool {
		return !withheldResources[payload.ASN].OverlapsPrefix(payload.Prefix)
	})
	return memberlog.SortPayloads(slices.DeleteFunc(slices.Concat(payloads, kept), isUncovered))
}

// signObjects sets s.signed to the objects of contents. It reuses each published ROA that is still good.
func (s *roaSigner) signObjects(ctx context.Context, issuer *rpki.Issuer, contents []roaContent, published objectSet) error {
	now := time.Now()
	reusable := objectSet{}
	for _, candidates := range []objectSet{maps.Clone(s.signed), maps.Clone(published)} {
		maps.DeleteFunc(candidates, func(_ string, file object) bool { return !s.isReusable(file, issuer, now) })
		maps.Copy(reusable, candidates)
	}
	s.signed = objectSet{}
	for _, content := range contents {
		file := reusable[content.name]
		err := ctx.Err()
		if err == nil && file.content == nil {
			file, err = s.signObject(issuer, content, now)
		}
		if err != nil {
			return err
		}
		s.signed[content.name] = file
	}
	return nil
}

// isReusable reports whether a signed object needs no replacement.
func (p *Publisher) isReusable(file object, issuer *rpki.Issuer, now time.Time) bool {
	return file.isIssuedBy(issuer) && file.certificate.NotAfter.Sub(now) > roaRenewalMargin && !p.IsPremature(file.certificate)
}

func (s *roaSigner) signObject(issuer *rpki.Issuer, content roaContent, now time.Time) (object, error) {
	key, err := s.objectKeys.getKey(now)
	if err != nil {
		return object{}, err
	}
	der, err := issuer.IssueROA(content.name, content.asn, content.prefixes,
		rpki.ObjectTemplate{Key: key, Validity: ComputeValidity(now, roaLifetime)})
	if err != nil {
		return object{}, err
	}
	return parseObject(content.name, der)
}
