package publisher

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxCertificateLifetime is assumed for a CRL entry that is read back, because a CRL does not say
// when a certificate expires.
const maxCertificateLifetime = 548 * day

// synchronizePoint publishes the desired certificates, and then any ROAs that are ready. It returns
// the delay until it must run again.
func (p *Publisher) synchronizePoint(ctx context.Context, recoverOwner RecoverFunc) (delay time.Duration, err error) {
	defer func() {
		if err != nil { // A failed request may still have been committed.
			p.isReadBackNeeded.Store(true)
		}
	}()
	if p.isReadBackNeeded.Swap(false) || time.Since(p.point.Load().readAt) > p.options.ReadBackInterval {
		readBack, err := p.readBack(ctx)
		if err != nil {
			return 0, fmt.Errorf("read back the publication point: %w", err)
		}
		if err := recoverOwner(ctx, readBack); err != nil {
			return 0, err
		}
	}
	if err := p.CheckClock(); err != nil {
		return 0, fmt.Errorf("nothing is published: %w", err)
	}
	replacement := p.waitForReplacementROAs(ctx)
	p.waitForNextManifest(ctx)
	desired := p.GetDesired()
	if replacement != nil && p.publishROAUpdate(ctx, desired, replacement) == nil { // After a failure, desired is published first.
		p.lostROAs = nil
	}
	if err := p.publishWithRetainedROAs(ctx, desired); err != nil {
		return 0, fmt.Errorf("prepare the members' certificates: %w", err)
	}
	var quotaError error
	err = p.publishCertificates(ctx, desired)
	if partial := p.omitNewCertificates(desired); isQuotaError(err) && partial != nil {
		quotaError = fmt.Errorf("publish new certificates: %w", err)
		desired = partial
		err = p.publishCertificates(ctx, desired)
	}
	if err != nil {
		return 0, fmt.Errorf("publish: %w", err)
	}
	desired.Acknowledge(ctx, p.point.Load().position)
	if update := p.roaUpdate.Swap(nil); update != nil {
		err := p.publishROAUpdate(ctx, desired, update)
		update.result <- err
		if err != nil {
			p.RequestReadBack()
		}
	}
	if p.saveError != nil {
		p.saveState()
	}
	return min(time.Until(p.computeReissueTime()), p.options.Cycle, time.Minute), quotaError
}

// waitForReplacementROAs returns the roaSigner's update if a publication without it would withdraw ROAs that no manifest
// of this CA can list and that the trust anchor has not retained. It returns nil if the roaSigner's attempt fails, or once it has
// delayed an emergency for as long as that may stage a key.
func (p *Publisher) waitForReplacementROAs(ctx context.Context) *roaUpdate {
	point := p.point.Load()
	if p.roaPayloads.value.Load() == nil || !point.awaitsReplacement || len(point.objects.selectUnusableROAs()) == 0 ||
		len(p.lostROAs.selectByIssuer(point.issuers[0])) > 0 {
		return nil
	}
	p.roaPayloads.notifyConsumer()
	var deadline time.Time
	for p.roaUpdate.Load() == nil && p.roaAttemptPoint.Load() != point && clock.Sleep(ctx, desiredPollInterval) {
		if !p.hasEmergency.Load() {
			continue
		}
		deadline = cmp.Or(deadline, time.Now().Add(model.Cycle(p.options.Cycle).EmergencyStageTimeout()))
		if time.Now().After(deadline) {
			break
		}
	}
	return p.roaUpdate.Load()
}

func isQuotaError(err error) bool { return httpapi.GetStatus(err) == http.StatusTooManyRequests }

// omitNewCertificates returns desired without the certificates and ASPAs that the point lacks, so that their refusal delays no
// revocation, manifest or ROA. It returns nil if there are none, or if desired has no AcknowledgePartial.
func (p *Publisher) omitNewCertificates(desired *Desired) *Desired {
	published := p.point.Load().objects
	partial := &Desired{Certificates: map[string][]byte{}, RevokedSerials: desired.RevokedSerials}
	partial.ASPAs = p.selectPublishedASPAs(desired.ASPAs)
	var refusedNames []string
	for name, content := range desired.Certificates {
		if published[name].certificate == nil {
			refusedNames = append(refusedNames, name)
		} else {
			partial.Certificates[name] = content
		}
	}
	if len(refusedNames) == 0 && len(partial.ASPAs) == len(desired.ASPAs) || desired.AcknowledgePartial == nil {
		return nil
	}
	partial.Acknowledge = func(ctx context.Context, position model.Position) {
		desired.AcknowledgePartial(ctx, position, refusedNames)
	}
	return partial
}

func (p *Publisher) publishROAUpdate(ctx context.Context, desired *Desired, update *roaUpdate) error {
	for name, file := range update.objects {
		if p.state.Revocations.HasCertificate(file.certificate) {
			return fmt.Errorf("%s was revoked while the ROAs were being prepared", name)
		}
	}
	p.waitForNextManifest(ctx)
	return p.publishObjects(ctx, desired, update.objects, update.uploadID)
}

func (p *Publisher) saveState() { p.saveError = p.options.SaveState(p.state) }

// publishCertificates publishes desired with the ROAs that are already published, or else with lostROAs.
func (p *Publisher) publishCertificates(ctx context.Context, desired *Desired) error {
	if p.lostROAs == nil {
		return p.publishObjects(ctx, desired, p.point.Load().objects.selectROAs(), 0)
	}
	err := p.publishObjects(ctx, desired, p.lostROAs, 0)
	// Status 409 means that the lease has not yet been granted in the new epoch.
	if httpapi.GetStatus(err) != http.StatusConflict && !isQuotaError(err) {
		p.lostROAs = nil
		p.roaPayloads.notifyConsumer()
	}
	return err
}

// computeReissueTime returns when the manifests and CRLs must be replaced.
func (p *Publisher) computeReissueTime() time.Time {
	return p.point.Load().manifestExpiresAt.Add(-p.options.ManifestLifetime / 7 * 6)
}

func (p *Publisher) getPointURI() string { return p.GetIssuer().Certificate.RepositoryURI }

// readBack loads the publication point and merges its numbers and revocations into the state,
// so that an old or empty disk never lowers a number or drops a revocation.
func (p *Publisher) readBack(ctx context.Context) (ReadBack, error) {
	if p.options.PrepareIssuers != nil {
		if err := p.options.PrepareIssuers(ctx); err != nil {
			return ReadBack{}, err
		}
	}
	previous := p.point.Load()
	issuers := *p.issuers.Load()
	if previous == nil {
		previous = &publishedPoint{}
	}
	stored, err := p.options.Client.ReadPoint(ctx, previous.objects.listContents(p.getPointURI()))
	if err != nil {
		return ReadBack{}, err
	}
	point := publishedPoint{
		objects: objectSet{}, position: stored.Position, readAt: time.Now(), readEpoch: stored.Position.Epoch,
		issuers: issuers, certificatesHash: publication.HashCertificates(stored.Certificates, stored.Removal),
		removedResources: rpki.NewResources(nil, stored.Removal.Prefixes),
	}
	for _, der := range stored.Certificates {
		certificate, err := rpki.ParseCertificate(der)
		if err != nil {
			return ReadBack{}, err
		}
		point.certificates = append(point.certificates, certificate)
	}
	for uri, content := range stored.Objects {
		name := strings.TrimPrefix(uri, p.getPointURI())
		point.objects[name] = verifyObject(name, content, previous.objects[name], issuers)
	}
	point.revocationCount, err = p.mergeCRLs(point.objects, issuers)
	if err != nil {
		return ReadBack{}, err
	}
	for name, file := range point.objects.selectROAs() {
		if p.IsPremature(file.certificate) {
			point.objects[name], point.awaitsReplacement = object{content: file.content}, true
		}
	}
	point.awaitsReplacement = point.awaitsReplacement || point.hasLostIssuer()
	supersededCount := len(point.objects.selectRevokedROAs(p.state.Revocations))
	if point.revocationCount >= 0 {
		point.revocationCount += supersededCount
	}
	if roas := previous.objects.selectROAs(); len(roas) > 0 && point.readEpoch != previous.readEpoch &&
		len(publication.SplitUpload(roas.subtractObjects(point.objects).listContents(""))) == 1 {
		p.lostROAs = roas
	}
	p.storePoint(point)
	p.notifyWriters(previous, &point)

	readBack := ReadBack{Certificates: map[string]*rpki.Certificate{}, Revocations: p.state.Revocations, Record: stored.Record}
	readBack.HasPublishedROAs = !p.point.Load().manifestExpiresAt.IsZero() && len(point.objects.selectUnusableROAs())+supersededCount == 0
	readBack.ListPayloads = func() memberlog.ROAs { return listPayloads(point.objects.selectROAs()) }
	for name, file := range point.objects {
		if c := file.certificate; c != nil && (c.IsCA || c.IsRouter) && !p.state.Revocations.HasCertificate(c) {
			readBack.Certificates[name] = c
		} else if c != nil && c.IsCA {
			readBack.RevokedCACertificates = append(readBack.RevokedCACertificates, c)
		}
	}
	return readBack, nil
}

// verifyObject returns content with its certificate if one of issuers signed that. It reuses known if it is the same file.
func verifyObject(name string, content []byte, known object, issuers []*rpki.Issuer) object {
	if bytes.Equal(known.content, content) && slices.ContainsFunc(issuers, known.isIssuedBy) {
		return known
	}
	file, err := parseObject(name, content)
	index := slices.IndexFunc(issuers, file.isIssuedBy)
	if err != nil || index < 0 || file.certificate.CheckIssuer(issuers[index].Certificate) != nil {
		return object{content: content}
	}
	return file
}

// notifyWriters wakes the goroutines whose writes a read-back has shown to be outdated.
func (p *Publisher) notifyWriters(previous, point *publishedPoint) {
	if point.readEpoch != previous.readEpoch {
		p.record.notifyConsumer()
	}
	if point.certificatesHash != previous.certificatesHash && point.hasOutdatedIssuer() {
		p.RequestReadBack() // The certificate changed after Options.PrepareIssuers had read it.
	}
	if p.isROASignerWaiting.Swap(false) || point.certificatesHash != previous.certificatesHash ||
		len(previous.objects.selectROAs().subtractObjects(point.objects)) > 0 ||
		len(point.objects.selectROAs().subtractObjects(previous.objects)) > 0 ||
		point.readEpoch != previous.readEpoch || !slices.EqualFunc(point.issuers, previous.issuers, isSameIssuer) {
		p.roaPayloads.notifyConsumer()
	}
}

func isSameIssuer(x, y *rpki.Issuer) bool { return x.Certificate.Equal(y.Certificate.Certificate) }

func (p *publishedPoint) hasOutdatedIssuer() bool {
	current := p.issuers[0].Certificate
	return slices.ContainsFunc(p.certificates, func(published *rpki.Certificate) bool {
		return published.SKI == current.SKI && !published.Equal(current.Certificate)
	})
}

// hasLostIssuer reports whether validators still accept the objects of a key that the CA no longer has. A recovery has then
// brought back its certificate. The trust anchor retains their ROAs when it withdraws that again.
func (p *publishedPoint) hasLostIssuer() bool {
	return slices.ContainsFunc(p.certificates, func(published *rpki.Certificate) bool {
		return !slices.ContainsFunc(p.issuers, func(issuer *rpki.Issuer) bool { return issuer.Certificate.SKI == published.SKI })
	})
}

// mergeCRLs adds each issuer's numbers and revocations to the state, and returns publishedPoint.revocationCount.
func (p *Publisher) mergeCRLs(objects objectSet, issuers []*rpki.Issuer) (int, error) {
	if p.isFuture(p.state.ThisUpdate) {
		p.state.ThisUpdate = time.Time{} // No validator has accepted that manifest.
	}
	counts := make([]int, len(issuers))
	issuedNumber := p.state.Number
	for index, issuer := range issuers {
		if objects[issuer.GetManifestName()].certificate == nil {
			counts[index] = -1
			continue
		}
		summary, err := rpki.CheckPublicationPoint(objects.selectListed(issuer))
		if err == nil {
			err = summary.CheckIssuer(issuer.Certificate)
		}
		if err != nil {
			return 0, err
		}
		p.state.Number = selectLargest(p.state.Number, summary.ManifestNumber, summary.CRLNumber)
		for _, entry := range summary.CRL.Revocations {
			p.state.Revocations.AddSerial(FormatSerial(entry.SerialNumber), entry.RevokedAt, entry.RevokedAt.Add(maxCertificateLifetime))
		}
		counts[index] = -1
		if thisUpdate := summary.Manifest.Validity.NotBefore; !p.isFuture(thisUpdate) {
			p.state.ThisUpdate = clock.SelectLater(p.state.ThisUpdate, thisUpdate)
			// Otherwise a recovery may have lost a later manifest, and validators that have seen it refuse this one.
			if summary.ManifestNumber.Cmp(issuedNumber) == 0 {
				counts[index] = len(summary.CRL.Revocations)
			}
		}
	}
	for serial, entry := range p.state.Revocations {
		if p.isFuture(entry.RevokedAt) {
			p.state.Revocations[serial] = Revocation{time.Now().Add(-clockSkewAllowance).Truncate(time.Second), entry.ExpiresAt}
		}
	}
	if slices.Min(counts) < 0 { // Further read-backs before the next publication must give the same result.
		p.state.Number = new(big.Int).Add(p.state.Number, big.NewInt(1))
	}
	return slices.Min(counts), nil
}

// selectListed returns, by name, the manifest of issuer and the files that it lists.
func (s objectSet) selectListed(issuer *rpki.Issuer) map[string][]byte {
	manifestName := issuer.GetManifestName()
	files := map[string][]byte{manifestName: s[manifestName].content}
	if manifest, err := rpki.ParseManifest(files[manifestName]); err == nil {
		for name := range manifest.Hashes {
			files[name] = s[name].content
		}
	}
	return files
}

func selectLargest(numbers ...*big.Int) *big.Int { return slices.MaxFunc(numbers, (*big.Int).Cmp) }

// publishObjects makes the point hold desired and roas, in one delta. Unless uploadID is 0, the
// repository already has the new ROAs under it.
func (p *Publisher) publishObjects(ctx context.Context, desired *Desired, roas objectSet, uploadID uint64) error {
	previous := p.state
	objects, revocations, err := p.buildObjects(desired, roas, time.Now())
	if err != nil || objects == nil {
		return err
	}
	// A read-back restores everything in the state, so a full or slow disk must not delay a revocation.
	var saving sync.WaitGroup
	saving.Go(p.saveState)
	point := *p.point.Load()
	changes := publication.DiffObjects(point.objects.listContents(p.getPointURI()), objects.listContents(p.getPointURI()))
	point.position, err = p.publish(ctx, changes, uploadID)
	saving.Wait()
	if isQuotaError(err) { // Otherwise each read-back would take the refused manifest for a lost one, and replace the published one.
		p.state.Number, p.state.ThisUpdate = previous.Number, previous.ThisUpdate
	}
	if err != nil {
		return err
	}
	p.publicationCount.Add(1)
	p.state.Revocations = revocations
	point.objects = objects
	point.revocationCount = len(revocations)
	p.storePoint(point)
	return nil
}
