package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// alarmOriginsNotPublished (critical) means that the trust anchor cannot publish the last ROAs of a revoked or expired member. Action:
	// Fix the cause in the text.
	alarmOriginsNotPublished = "origins_not_published"
	// The preparation of retained ROAs gets half a cycle, up to maxRetentionTimeout, and at least retentionTimeout.
	// A new Desired ends it sooner.
	maxRetentionTimeout = time.Minute
	retentionTimeout    = 10 * time.Second
	// minRemovalTimeout replaces retentionTimeout for the delta that removes a member's certificate. Pathseal's caches do not wait
	// for that delta to drop the member's keys.
	minRemovalTimeout = 2 * time.Second
	// desiredPollInterval is how often a preparation checks for a new Desired.
	desiredPollInterval = 20 * time.Millisecond
)

// RetainedROAs holds, by a member's ASN, the sorted payloads that the trust anchor publishes for it. It is immutable.
type RetainedROAs map[uint32][]Payload

// RetentionInput describes a trust anchor's next publication.
type RetentionInput struct {
	// Current are the published certificates, and Next those that replace them.
	Current, Next []*rpki.Certificate
	Published     RetainedROAs
	// Epoch is that of the repository.
	Epoch uint64
}

// RetentionSource decides which ROAs a trust anchor publishes for its members. Calls do not overlap.
type RetentionSource interface {
	SelectROAs(context.Context, RetentionInput) (RetainedROAs, error)
	// ConfirmROAs receives the ROAs that the repository has.
	ConfirmROAs(RetainedROAs)
}

// retention belongs to the goroutine of synchronizePoint.
type retention struct {
	source RetentionSource
	signer *roaSigner
	// published is the content of objects.
	objects   objectSet
	published RetainedROAs
}

// SetRetentionSource makes the point hold the ROAs that source selects. It must be called before Run.
func (p *Publisher) SetRetentionSource(source RetentionSource) {
	p.retention = &retention{source: source, signer: &roaSigner{Publisher: p}}
}

// ReviewRetention makes the Publisher consult its RetentionSource again.
func (p *Publisher) ReviewRetention() { p.desired.notifyConsumer() }

// publishWithRetainedROAs tries to publish desired in one delta with the retained ROAs, so that no view lacks both a member's
// ROAs and their copies. After a failure the caller publishes desired alone, and a later attempt adds the copies.
func (p *Publisher) publishWithRetainedROAs(ctx context.Context, desired *Desired) error {
	r := p.retention
	if r == nil || p.lostROAs != nil {
		return nil
	}
	input, err := p.describePublication(desired)
	if err != nil {
		return err
	}
	err = p.publishSelectedROAs(ctx, desired, input)
	p.options.Alarms.Set(err != nil && !errors.Is(err, context.Canceled), alarmOriginsNotPublished, daemon.SeverityCritical, fmt.Sprint(err))
	r.source.ConfirmROAs(r.listPublished(p.point.Load()))
	if err != nil {
		p.isReadBackNeeded.Store(true)
	}
	return nil
}

// cancelWhenReplaced calls cancel once desired is no longer the latest, since its successor may be a revocation.
func (p *Publisher) cancelWhenReplaced(ctx context.Context, desired *Desired, cancel context.CancelFunc) {
	for clock.Sleep(ctx, desiredPollInterval) {
		if p.GetDesired() != desired {
			cancel()
		}
	}
}

// ListWithdrawn returns those of Current whose keys Next lacks.
func (i RetentionInput) ListWithdrawn() []*rpki.Certificate {
	isKept := map[model.SKI]bool{}
	for _, next := range i.Next {
		isKept[next.SKI] = true
	}
	return slices.DeleteFunc(slices.Clone(i.Current), func(current *rpki.Certificate) bool { return isKept[current.SKI] })
}

func (i RetentionInput) removesKey() bool { return len(i.ListWithdrawn()) > 0 }

func (p *Publisher) describePublication(desired *Desired) (RetentionInput, error) {
	point := p.point.Load()
	input := RetentionInput{Published: p.retention.listPublished(point), Epoch: point.readEpoch}
	for _, file := range point.objects {
		if file.certificate != nil && file.certificate.IsCA {
			input.Current = append(input.Current, file.certificate)
		}
	}
	for name, content := range desired.Certificates {
		file, err := prepareCertificate(content, point.objects[name], point.issuers[0])
		if err != nil {
			return input, fmt.Errorf("%s: %w", name, err)
		}
		input.Next = append(input.Next, file.certificate)
	}
	return input, nil
}

func (p *Publisher) publishSelectedROAs(ctx context.Context, desired *Desired, input RetentionInput) error {
	timeout := retentionTimeout
	if input.removesKey() {
		timeout = minRemovalTimeout
	}
	preparation, cancel := context.WithTimeout(ctx, max(timeout, min(p.options.Cycle/2, maxRetentionTimeout)))
	defer cancel()
	if !input.removesKey() {
		go p.cancelWhenReplaced(preparation, desired, cancel)
	}
	selected, err := p.retention.source.SelectROAs(preparation, input)
	if err != nil {
		return err
	}
	contents, quotaErr := selectWithinQuota(selected, input.Published)
	update, err := p.retention.signer.prepareUpdate(preparation, p.point.Load(), contents)
	if err == nil && update != nil {
		err = p.publishObjects(ctx, desired, update.objects, update.uploadID)
	}
	return cmp.Or(err, quotaErr)
}

func groupRetainedPayloads(asn uint32, payloads []Payload) []roaContent {
	// The trust anchor loses no prefix, so nothing is gained by small ROAs.
	contents := groupPayloadsBySize(payloads, largestGroupSize)
	for index := range contents {
		contents[index].name = fmt.Sprintf(publication.RetainedPrefixFormat, asn) + contents[index].name
	}
	return contents
}

// selectWithinQuota returns the ROAs of selected. If they exceed the quota it also returns an error, and each
// member whose additions do not fit keeps only those of its published payloads that selected has too.
func selectWithinQuota(selected, published RetainedROAs) (contents []roaContent, quotaErr error) {
	complete := map[uint32][]roaContent{}
	for asn, payloads := range selected {
		complete[asn] = groupRetainedPayloads(asn, payloads)
	}
	joinContents := func(byMember map[uint32][]roaContent) []roaContent {
		return slices.Concat(slices.Collect(maps.Values(byMember))...)
	}
	contents = joinContents(complete)
	err := estimateUsage(contents).CheckQuota()
	if err == nil {
		return contents, nil
	}
	admitted := map[uint32][]roaContent{}
	var growingASNs []uint32
	for asn, payloads := range selected {
		admitted[asn] = complete[asn]
		if slices.Equal(payloads, published[asn]) {
			continue
		}
		isPublished := map[Payload]bool{}
		for _, payload := range published[asn] {
			isPublished[payload] = true
		}
		kept := slices.DeleteFunc(slices.Clone(payloads), func(payload Payload) bool { return !isPublished[payload] })
		admitted[asn] = groupRetainedPayloads(asn, kept)
		growingASNs = append(growingASNs, asn)
	}
	slices.Sort(growingASNs)
	for _, asn := range growingASNs {
		kept := admitted[asn]
		admitted[asn] = complete[asn]
		if estimateUsage(joinContents(admitted)).CheckQuota() != nil {
			admitted[asn] = kept
		}
	}
	return joinContents(admitted), fmt.Errorf("%w: %w", errQuotaExceeded, err)
}

// listPublished parses the ROAs of point only if they have changed.
func (r *retention) listPublished(point *publishedPoint) RetainedROAs {
	objects := point.objects.selectROAs()
	if r.published != nil && maps.EqualFunc(objects, r.objects, func(x, y object) bool { return x.certificate == y.certificate }) {
		return r.published
	}
	objectsByMember := map[uint32]objectSet{}
	for name, file := range objects {
		var asn uint32
		if _, err := fmt.Sscanf(name, publication.RetainedPrefixFormat, &asn); err != nil {
			continue
		}
		if objectsByMember[asn] == nil {
			objectsByMember[asn] = objectSet{}
		}
		objectsByMember[asn][name] = file
	}
	r.objects = objects
	r.published = RetainedROAs{}
	for asn, roas := range objectsByMember {
		r.published[asn] = listPayloads(roas)
	}
	return r.published
}
