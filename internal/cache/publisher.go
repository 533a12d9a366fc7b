package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// The alarm codes of a cache.
const (
	// alarmReadFailed (warning) means that the last read failed, for example without a quorum or with a wrong `tal_file`. Action: Fix the
	// cause in the text.
	alarmReadFailed = "repository_read_failed"
	// alarmRevocationsUnsaved (warning) means that revocation records cannot be written. The cache still serves them. Action: Free space, or
	// repair the disk.
	alarmRevocationsUnsaved = "revocations_unsaved"
	// alarmROALimit (critical) means that the repository has too many ROAs, so those of the largest members are left out. Action: Have the
	// member withdraw the excess, or revoke it.
	alarmROALimit = "roa_limit_exceeded"
	// alarmViewStale (critical) means that no read has succeeded for two cycles. Action: Restore the quorum or the path to it.
	alarmViewStale = "view_stale"
	// alarmValidationProblems (warning) means that published objects are invalid and ignored. Action: Run `cache status`, and have their
	// owner republish. Check the cache's clock.
	alarmValidationProblems = "validation_problems"
)

// Values of api.ValidationStatus.State.
const (
	stateFresh  = "fresh"
	stateStale  = "stale"
	stateNoData = "no-data"
)

var errTrustAnchorInvalid = errors.New("the trust anchor has no valid manifest and CRL")

// publisher validates the mirrored objects and publishes the result to the RTR server.
type publisher struct {
	server      *rtr.Server
	alarms      *daemon.Alarms
	cycle       time.Duration
	maxROACount int

	mutex     sync.Mutex
	validator *rpki.Validator
	// validate is validator.Validate, except in RunLightweight.
	validate func(now time.Time) *rpki.Result
	trust    trustFollower
	// store is nil in RunLightweight. storedObjects holds the objects that the previous process had in use, until the first update.
	store         *mirrorStore
	storedObjects map[string][]byte
	// getRevocations returns the cache's current records.
	getRevocations func() *revocation.Log
	result         *rpki.Result
	// endedManifests holds the highest values of any ledger.Notices.EndedManifests.
	endedManifests map[uint32]*big.Int
	stopExpiries   stopExpiries
	// published is closed and replaced after each publication.
	published chan struct{}
}

func newPublisher(
	tal *rpki.TAL, server *rtr.Server, getRevocations func() *revocation.Log, alarms *daemon.Alarms, cycle time.Duration,
) *publisher {
	p := &publisher{validator: rpki.NewPendingValidator(tal), server: server, alarms: alarms, cycle: cycle, maxROACount: rtr.MaxROACount,
		getRevocations: getRevocations, result: &rpki.Result{}, published: make(chan struct{}), endedManifests: map[uint32]*big.Int{}}
	p.validate = func(now time.Time) *rpki.Result { return p.validator.Validate(now) }
	p.updateOriginRetention()
	p.publishRevocations()
	return p
}

// updateOriginRetention must follow each change of p.endedManifests.
func (p *publisher) updateOriginRetention() {
	p.validator.SetOriginRetention(rpki.OriginRetention{
		Margin: model.Cycle(p.cycle).ExpiryMargin(),
		FormatCopyPrefix: func(member *rpki.Certificate) string {
			return fmt.Sprintf(publication.RetainedPrefixFormat, getMemberASN(member))
		},
		GetEndedNumber: func(member *rpki.Certificate) *big.Int { return p.endedManifests[getMemberASN(member)] },
	})
}

// getMemberASN returns 0 for a CA outside the members' publication points.
func getMemberASN(member *rpki.Certificate) uint32 {
	_, asn, _ := publication.ParsePointURI(member.RepositoryURI)
	return asn
}

// applyUpdate validates and publishes one quorum-confirmed read.
func (p *publisher) applyUpdate(update *rrdp.Update) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addEndedManifests(update.Notices.EndedManifests)
	anchorErr := p.applyTrust(update.Trust)
	if len(p.storedObjects) > 0 {
		p.validator.LimitROAs(p.maxROACount)
		p.validator.RestoreFallbackSets(p.storedObjects, time.Now())
		p.storedObjects = nil
	}
	for _, change := range update.Changes {
		if len(change.Content) == 0 {
			p.validator.DeleteObject(change.URI)
		} else {
			p.validator.PutObject(change.URI, change.Content)
		}
	}
	p.validateAndPublish(update, time.Now())
	if p.store != nil {
		p.store.recordUpdate(update, p.validator.ListFallbackObjects())
	}
	if !p.result.TrustAnchorValid {
		return cmp.Or(anchorErr, errTrustAnchorInvalid)
	}
	return nil
}

// validateAndPublish requires p.mutex. update is nil if only time has passed. A read without a valid
// trust anchor renews neither position nor age, so that routers prefer any cache that does validate.
func (p *publisher) validateAndPublish(update *rrdp.Update, now time.Time) {
	// Routers refuse a response with too many payloads, and the revocations in it as well.
	p.validator.LimitROAs(p.maxROACount)
	p.result = p.validate(now)
	excluded := p.validator.ListExcludedCAs()
	p.alarms.Set(len(excluded) > 0, alarmROALimit, daemon.SeverityCritical,
		fmt.Sprintf("the repository has more than %d ROA payloads; those of the CAs with the SKIs %q are not served", p.maxROACount,
			excluded))
	if problems := p.result.Problems; len(problems) > 0 {
		p.alarms.Raise(alarmValidationProblems, daemon.SeverityWarning,
			fmt.Sprintf("%d objects or CAs failed validation; the first is %s: %s", len(problems), problems[0].URI, problems[0].Reason))
	} else {
		p.alarms.Clear(alarmValidationProblems)
	}
	var data rtr.Data
	if previous := p.server.GetData(); previous != nil {
		data = *previous
	}
	if update != nil && p.result.TrustAnchorValid {
		data.Attestation = update.Attestation
		data.ReadAt = update.ReadAt
		data.TrustUpdate = update.Trust.TLSUpdate
	} else if data.ROAs == nil {
		return // Nothing has been published, so the answer remains No Data Available.
	}
	hasNewStops := update != nil && p.stopExpiries.updateExpiries(update.Notices.SigningStops, model.Cycle(p.cycle), now)
	outdatedASNs := p.result.ChangedKeyASNs
	if hasNewStops || data.ROAs == nil {
		outdatedASNs = append(listKeyASNs(p.result.RouterKeys), outdatedASNs...)
	}
	data.ROAs = updateROAs(data.ROAs, p.result)
	data.ASPAs = p.result.ASPAs
	data.DegradedASNs = p.result.DegradedASNs[:min(len(p.result.DegradedASNs), rtr.MaxListLength)]
	p.publishData(data, outdatedASNs)
	close(p.published)
	p.published = make(chan struct{})
}

// publishRevocations passes the current records to the routers, however old the served data is, and even without any.
func (p *publisher) publishRevocations() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.server.GetData(); previous == nil {
		p.server.SetRevocations(p.getRevocations())
	} else if previous.Revocations != p.getRevocations() {
		p.publishData(*previous, nil)
	}
}

// getResult returns the latest validation result and a channel that the next publication closes.
func (p *publisher) getResult() (*rpki.Result, <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.result, p.published
}

// waitForData returns the served data once it satisfies condition, or nil if ctx ends first.
func (p *publisher) waitForData(ctx context.Context, condition func(*rtr.Data) bool) *rtr.Data {
	for ctx.Err() == nil {
		_, published := p.getResult()
		if data := p.server.GetData(); data != nil && condition(data) {
			return data
		}
		select {
		case <-ctx.Done():
		case <-published:
		}
	}
	return nil
}

// runTimer applies the expiries of fresh data, even while a read is blocked, and maintains the staleness alarm.
// It wakes at least every 0.1 cycle, because timers do not follow steps of the wall clock.
func (p *publisher) runTimer(ctx context.Context) {
	for startedAt := clock.Now(); ctx.Err() == nil; {
		isStale := p.getState() != stateFresh && clock.Now()-startedAt >= model.Cycle(p.cycle).FreshnessLimit()
		p.alarms.Set(isStale, alarmViewStale, daemon.SeverityCritical,
			"no quorum-confirmed repository read has been validated for two cycles")
		_, published := p.getResult()
		delay := p.applyExpiries()
		select {
		case <-ctx.Done():
		case <-published:
		case <-time.After(delay):
		}
	}
}

// applyExpiries validates again if that is due, and returns the delay until its next call. Time stands still for stale
// data: manifests that the cache merely cannot fetch would expire one by one, and a provider's remaining ROA would
// make a customer's routes invalid. Routers still drop each key at its expiry.
func (p *publisher) applyExpiries() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := model.Cycle(p.cycle).PollInterval()
	data := p.server.GetData()
	dueAt := p.result.NextValidationAt
	if data == nil || dueAt.IsZero() {
		return delay
	}
	if data.IsStale(clock.Now()+time.Until(dueAt), p.cycle) {
		return delay
	}
	if remaining := time.Until(dueAt); remaining > 0 {
		return min(delay, remaining)
	}
	p.validateAndPublish(nil, dueAt)
	return 0
}

func (p *publisher) getState() string {
	switch data := p.server.GetData(); {
	case data == nil:
		return stateNoData
	case data.IsStale(clock.Now(), p.cycle):
		return stateStale
	default:
		return stateFresh
	}
}
