package ca

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca/succession"
	"pathseal.example/pathseal/internal/ca/tlsrevocation"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// alarmCARolloverStalled (warning) means that a phase of the CA's own rollover, other than `stage` and `distribute`, has lasted three
	// cycles. Action: See what the text says it waits for.
	alarmCARolloverStalled = "ca_rollover_stalled"
	maxStagingPeriod       = 30 * day
)

// SuccessorPublisher is the trust anchor's part in the replacement of its own key.
type SuccessorPublisher interface {
	// IsEndorsed reports whether the repository has acknowledged the old key's certificate for key ski.
	IsEndorsed(ski model.SKI) bool
	// AnnounceSuccessor makes the repository serve the new key's certificate, and writes its locator.
	AnnounceSuccessor(context.Context, api.Succession) error
}

// keyRollover replaces the CA's own key (RFC 6489). Each phase is stored in the repository before
// it takes effect, and ends on what the repository has acknowledged.
type keyRollover struct {
	*Node
	// anchor is nil at a member.
	anchor  SuccessorPublisher
	changed chan struct{}
	// writeMutex serializes the writes of the record.
	writeMutex sync.Mutex
	lastError  atomic.Pointer[error]
	// trustHash and writtenEpoch belong to runSteps.
	trustHash    string
	writtenEpoch uint64
	// observedHashes belongs to observeLease.
	observedHashes string
}

func (n *Node) openKeyRollover() {
	n.keyRollover = &keyRollover{Node: n, changed: make(chan struct{}, 1)}
	_ = n.keys.updateState(func(*api.CAKeys) { // It raises an alarm.
		n.keys.alarms = n.Daemon.Alarms
		n.keys.repository = n.Repository
		n.keys.publisher = n.Publisher
	})
}

// observeLease wakes runSteps when the CA's certificates or the TLS revocations have changed.
func (k *keyRollover) observeLease(response api.LeaseResponse, err error) {
	hashes := response.CertificatesHash + response.TrustHash
	if (err == nil || httpapi.GetStatus(err) == http.StatusForbidden) && hashes != k.observedHashes {
		k.observedHashes = hashes
		notify.Send(k.changed)
	}
}

// runSteps follows the CA's keys and the federation's TLS revocations until ctx ends. It advances
// a rollover only while this process holds the lease.
func (k *keyRollover) runSteps(ctx context.Context) error {
	cycle := model.Cycle(k.Settings.Cycle.Duration())
	backOff := retry.NewBackOff(min(cycle.PollInterval(), 2*time.Second))
	for ctx.Err() == nil {
		version, changed := k.keys.getState().Rollover.Version, k.Repository.Watch.WatchChanges()
		err := k.runStep(ctx)
		k.lastError.Store(&err)
		state := k.keys.getState()
		k.Daemon.Alarms.Set(state.newMachine(k.Settings).IsStalled(time.Now(), cycle.GateAlarmDelay()),
			alarmCARolloverStalled, daemon.SeverityWarning, "the replacement of the CA key is waiting for "+k.getStatus().WaitingFor)
		var timeout <-chan time.Time
		switch {
		case err == nil && state.succession == nil:
			backOff.Reset()
			if changed == nil {
				timeout = time.After(cycle.MaxLeaseDuration())
			}
		case state.Rollover.Version != version:
			backOff.Reset()
			continue
		default:
			timeout, changed = time.After(backOff.NextBackOff()), nil
		}
		select {
		case <-k.changed:
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
		}
	}
	return nil
}

func (k *keyRollover) runStep(ctx context.Context) error {
	err := k.keys.refreshIssuers(ctx)
	isTrustOutdated := httpapi.GetStatus(err) == http.StatusForbidden || err == nil && k.keys.getState().TrustHash != k.trustHash
	if isTrustOutdated && !k.IsHosted() { // A hosting process reads it once for all of its CAs.
		k.applyTrust(ctx)
	}
	if err != nil {
		return err
	}
	saveErr := k.keys.saveIssuer()
	if err := k.keys.saveRenewedCertificate(); err != nil { // The CA issues under the published one in any case.
		k.Daemon.Logger.Debug("certificate_file is not replaced with its renewal", "error", err)
	}
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	state := k.keys.getState()
	isCompleted := state.Rollover.Phase == api.CAPhaseDone &&
		len(state.certified) == 1 && state.certified[0].SKI == state.Rollover.NewSKI
	if state.succession == nil && !isCompleted || k.Lease.GetStatus().State != api.LeaseActive {
		return nil
	}
	if isRecreated(state.Rollover) {
		return k.writeRecord(ctx, state.Rollover)
	}
	if k.writtenEpoch != state.Position.Epoch { // A new epoch may have lost the record.
		if err := k.Repository.WriteCARollover(ctx, state.Rollover); err != nil {
			return err
		}
		k.writtenEpoch = state.Position.Epoch
	}
	if isCompleted {
		return nil
	}
	machine := state.newMachine(k.Settings)
	switch machine.Advance(k.buildObservation(state), time.Now().UTC()) {
	case succession.AnnounceSuccessor:
		err = k.anchor.AnnounceSuccessor(ctx, state.Rollover.Succession)
	case succession.DestroyOldKey:
		err = k.keys.saveIssuer()
	}
	if err != nil || machine.Phase == state.Rollover.Phase { // saveErr must not keep the old key certified.
		return cmp.Or(err, saveErr)
	}
	state.Rollover.CARollover = machine.CARollover
	return k.writeRecord(ctx, state.Rollover)
}

func (k *keyRollover) applyTrust(ctx context.Context) {
	trust, err := k.Repository.ReadTrust(ctx)
	if err != nil || trust.Hash == k.trustHash {
		return // The lease loop reports an unreachable repository.
	}
	if tlsrevocation.ExchangeUpdate(ctx, k.Daemon, trust, k.Repository.AddTrust) == nil {
		k.trustHash = trust.Hash
	}
}

func (k *keyRollover) buildObservation(state keyState) succession.Observation {
	objectCounts := k.Publisher.GetStatus().ObjectCounts
	observeKey := func(ski model.SKI) succession.Key {
		objectCount, hasManifest := objectCounts[ski]
		return succession.Key{HasManifest: hasManifest, ObjectCount: objectCount, IsCertified: state.findCertified(ski) != nil}
	}
	return succession.Observation{
		Old: observeKey(state.Rollover.OldSKI), New: observeKey(state.Rollover.NewSKI),
		ManifestCount: state.ManifestCount, IsEndorsed: k.anchor != nil && k.anchor.IsEndorsed(state.Rollover.NewSKI),
	}
}

// computeInitialVersion returns the repository's time in milliseconds. A new rollover's version must exceed that of
// any record that a recovery has lost, which a standby may still have.
func (k *keyRollover) computeInitialVersion() uint64 {
	return uint64(time.Now().Add(k.Ledger.GetView().ClockOffset).UnixMilli())
}

// writeRecord stores the successor of record's version. It requires k.writeMutex.
func (k *keyRollover) writeRecord(ctx context.Context, record api.CARolloverRecord) error {
	if isRecreated(record) {
		record.Version = k.computeInitialVersion()
	}
	record.Version++
	if err := k.Repository.WriteCARollover(ctx, record); err != nil {
		return err
	}
	k.Daemon.Logger.Info("CA key rollover", "phase", record.Phase, "old_ski", record.OldSKI, "new_ski", record.NewSKI, "actor",
		record.Actor)
	return k.keys.updateState(func(known *api.CAKeys) { known.Rollover = record })
}

func (k *keyRollover) getStatus() api.CARollover {
	machine := k.keys.getState().newMachine(k.Settings)
	status := machine.CARollover
	status.WaitingFor = machine.DescribeWait(TALFileName)
	if err := k.lastError.Load(); status.IsInProgress() && err != nil && *err != nil {
		status.WaitingFor += fmt.Sprintf(" (last error: %v)", *err)
	}
	return status
}

// SetSuccessorPublisher enables the phases of a trust anchor's key rollover.
func (n *Node) SetSuccessorPublisher(anchor SuccessorPublisher) { n.keyRollover.anchor = anchor }

// GetEndorsement returns the certificate by which validators with the old locator reach the next key, or nil.
func (n *Node) GetEndorsement() (*rpki.Certificate, model.SKI) {
	state := n.keys.getState()
	if phase := state.Rollover.Phase; state.succession == nil || phase == api.CAPhasePrepare || phase == api.CAPhaseRevoke {
		return nil, model.SKI{}
	}
	return state.succession.Endorsement, state.Rollover.NewSKI
}

// GetEpoch returns the repository's epoch, or 0 before its first answer.
func (n *Node) GetEpoch() uint64 { return n.keys.getState().Position.Epoch }
