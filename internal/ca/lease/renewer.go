// Package lease owns a CA process's side of its network's lease: acquiring and renewing it, noticing
// its loss, and taking it over once the holder has stopped renewing.
package lease

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// maxDuration bounds how long an emergency waits for a standby CA.
	maxDuration = time.Minute
	// maxConfirmationTime bounds the wait of Confirm.
	maxConfirmationTime = 5 * time.Second
	// requestsPerDuration is how often holder and standby ask the repository within one lease duration.
	requestsPerDuration = 6
)

// ErrRoleChanged ends Run when an active CA has lost the lease, or a standby has gained it.
var ErrRoleChanged = errors.New("the lease has changed its holder")

// ComputeDuration returns how long a lease lasts without renewal.
func ComputeDuration(cycle time.Duration) time.Duration {
	return min(model.Cycle(cycle).MaxLeaseDuration(), maxDuration)
}

// State is what a data directory records of the lease.
type State struct {
	// Lease is the last lease under which this data directory completed a read-back.
	Lease     api.Lease `json:"lease,omitzero"`
	IsStandby bool      `json:"standby,omitempty"`
}

// Repository is the part of publication.Client that a Renewer uses.
type Repository interface {
	RequestLease(context.Context, api.LeaseRequest) (api.LeaseResponse, error)
	SetLease(api.LeaseID)
	WatchConflicts() <-chan struct{}
}

// Options configures one Run.
type Options struct {
	Repository Repository
	Duration   time.Duration
	// Watch and GetHostingLease are set for a hosted CA. As the holder, it repeats its request only after a change.
	Watch           *publication.MemberWatch
	GetHostingLease func() api.LeaseID
	// GetKey returns the CA's certified key. It is nil for the lease of the hosting processes.
	GetKey    func() crypto.Signer
	SaveState func(State) error
	// ObserveResult receives the result of every request.
	ObserveResult func(api.LeaseResponse, error)
}

// role is what a process knows of its own part in the lease.
type role int

const (
	roleAcquiring role = iota // the repository has neither granted the lease nor named another holder
	roleStandby               // another process holds the lease
	roleResumed               // this process holds it, and its data directory held the previous one
	roleTookOver              // this process holds it, and another data directory held the previous one
)

func (r role) isHolder() bool { return r == roleResumed || r == roleTookOver }

// Renewer is the lease of one CA process, across its changes between active and standby.
// It is safe for concurrent use.
type Renewer struct {
	requested chan struct{}

	mutex   sync.Mutex
	options Options
	role    role
	// recovered is State.Lease.
	recovered api.Lease
	saveError error
	request   api.LeaseRequest
	// startedCount and finishedCount count the requests to the repository.
	startedCount, finishedCount int
	// response is the latest answer. Its Version is 0 before the first.
	response  api.LeaseResponse
	lastError error
	// unrenewedTime is how long another holder's Version has been the same while the repository answered.
	unrenewedTime time.Duration
	answeredAt    time.Time
	// takeoverCount is the number of TakeOver calls in progress.
	takeoverCount int
	// updated closes after each request.
	updated chan struct{}
}

// NewRenewer returns the Renewer of a process that holder describes. Two running processes must not
// have the same holder: a lease with its own description is taken over at once.
func NewRenewer(holder string, state State) *Renewer {
	k := &Renewer{
		recovered: state.Lease, request: api.LeaseRequest{Token: generateToken(), Holder: holder, Previous: state.Lease.LeaseID},
		requested: make(chan struct{}, 1), updated: make(chan struct{}),
	}
	if state.IsStandby {
		k.role = roleStandby
	}
	return k
}

func generateToken() uint64 { return mathrand.Uint64() | 1 }

// GetLease returns the signed lease that this process holds, or else the last one of its data directory.
func (k *Renewer) GetLease() api.Lease {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.role.isHolder() {
		return k.response.Lease
	}
	return k.recovered
}

// GetStatus returns the result of the last request.
func (k *Renewer) GetStatus() api.LeaseStatus {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	status := api.LeaseStatus{State: api.LeaseAcquiring, LeaseID: k.response.Lease.LeaseID, Holder: k.response.Lease.Holder}
	if k.role.isHolder() {
		status.State = api.LeaseActive
	} else if k.role == roleStandby {
		status.State = api.LeaseStandby
	}
	confirmedAt, watchErr := k.options.Watch.GetConfirmation()
	if err := cmp.Or(k.lastError, watchErr); err != nil {
		status.Error = err.Error()
	} else if silence := time.Since(clock.SelectLater(k.answeredAt, confirmedAt)); !k.answeredAt.IsZero() && silence > k.options.Duration/2 {
		status.Error = "the repository has not answered for " + silence.Round(time.Millisecond).String()
	}
	return status
}

// waitUntil evaluates condition under the mutex after each request, until it holds or ctx has ended.
func (k *Renewer) waitUntil(ctx context.Context, condition func() bool) {
	for {
		k.mutex.Lock()
		holds := condition()
		updated := k.updated
		k.mutex.Unlock()
		if holds || ctx.Err() != nil {
			return
		}
		select {
		case <-updated:
		case <-ctx.Done():
		}
	}
}

// WaitForLease returns once this process holds the lease or ctx has ended. It reports whether the
// previous lease was held from another data directory.
func (k *Renewer) WaitForLease(ctx context.Context) (isTakeover bool) {
	k.waitUntil(ctx, func() bool {
		isTakeover = k.role == roleTookOver
		return k.role.isHolder()
	})
	return isTakeover
}

// Confirm returns nil if the repository grants the lease to a request that is sent after this call.
// An action that the repository and the routers cannot fence must call it first.
func (k *Renewer) Confirm(ctx context.Context) error {
	k.mutex.Lock()
	startedCount := k.startedCount
	heldID := k.response.Lease.LeaseID
	ctx, cancel := context.WithTimeout(ctx, min(max(k.options.Duration/2, time.Second), maxConfirmationTime))
	k.mutex.Unlock()
	defer cancel()
	notify.Send(k.requested)
	var err error
	k.waitUntil(ctx, func() bool {
		switch {
		case k.finishedCount <= startedCount:
			err = errors.New("the repository does not answer")
			return false
		case k.lastError != nil:
			err = k.lastError
		case !k.role.isHolder():
			err = fmt.Errorf("%s holds it", k.response.Lease.Holder)
		case heldID != api.LeaseID{} && k.response.Predecessor.Compare(heldID) > 0:
			err = ErrRoleChanged
		default:
			err = nil
		}
		return true
	})
	if err != nil {
		return fmt.Errorf("this CA cannot confirm that it holds the lease: %w", err)
	}
	return nil
}

// RequestUpdate makes the next request to the repository immediate.
func (k *Renewer) RequestUpdate() { notify.Send(k.requested) }

// Hold confirms the lease, and returns a context that ends as soon as a further confirmation fails.
// That precedes a takeover on expiry.
func (k *Renewer) Hold(ctx context.Context) (_ context.Context, release func(), _ error) {
	if err := k.Confirm(ctx); err != nil {
		return nil, nil, err
	}
	k.mutex.Lock()
	interval := k.options.Duration / requestsPerDuration
	k.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for clock.Sleep(ctx, interval) {
			if err := k.Confirm(ctx); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }, nil
}

// TakeOver takes the lease without waiting for its expiry. It returns once it has, or ctx has ended.
func (k *Renewer) TakeOver(ctx context.Context) {
	addCalls := func(count int) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.takeoverCount += count
	}
	addCalls(1)
	defer addCalls(-1)
	notify.Send(k.requested)
	k.WaitForLease(ctx)
}

// ConfirmRecovery records that the data directory accounts for the lease. A crash before this call
// makes the next start a takeover again.
func (k *Renewer) ConfirmRecovery() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.role.isHolder() && k.recovered.LeaseID != k.response.Lease.LeaseID {
		k.recovered = k.response.Lease
		k.saveState()
	}
}

// saveState requires the mutex. After a failure, each later answer of the repository repeats it. Without
// the file, the next start is a takeover, or asks the repository before it becomes a standby.
func (k *Renewer) saveState() {
	k.saveError = k.options.SaveState(State{Lease: k.recovered, IsStandby: k.role == roleStandby})
}

// Run requests the lease at intervals until ctx ends or it returns ErrRoleChanged.
func (k *Renewer) Run(ctx context.Context, options Options) error {
	k.mutex.Lock()
	k.options = options
	k.mutex.Unlock()
	interval := options.Duration / requestsPerDuration
	backOff := retry.NewBackOff(min(interval, time.Second))
	var proof keyProof
	for isPeriodic := false; ; {
		k.mutex.Lock()
		k.startedCount++
		k.mutex.Unlock()
		request, changed := k.buildRequest(), options.Watch.WatchChanges()
		request.IsPeriodic, isPeriodic = isPeriodic, false
		var response api.LeaseResponse
		err := proof.updateSignature(options.GetKey, request)
		if request.Proof = proof.signature; err == nil {
			response, err = options.Repository.RequestLease(ctx, request)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		isRoleChanged := k.applyResult(response, err, time.Now())
		options.ObserveResult(response, err)
		if isRoleChanged {
			return ErrRoleChanged
		}
		delay := backOff.NextBackOff()
		if err == nil && k.buildRequest().ReplacedVersion == 0 {
			delay = interval
			backOff.Reset()
		}
		timeout := time.After(delay)
		if changed != nil && err == nil && response.Granted {
			timeout = nil
		} else {
			changed = nil
		}
		select {
		case <-timeout:
			isPeriodic = err == nil
		case <-changed:
		case <-k.requested:
		case <-options.Repository.WatchConflicts():
		case <-ctx.Done():
		}
	}
}

// keyProof is signed once per key, so that a holder keeps its lease while its key store is unavailable.
type keyProof struct {
	publicKey *rsa.PublicKey
	signature []byte
}

func (p *keyProof) updateSignature(getKey func() crypto.Signer, request api.LeaseRequest) error {
	if getKey == nil {
		return nil
	}
	key := getKey()
	if p.publicKey != nil && p.publicKey.Equal(key.Public()) {
		return nil
	}
	signature, err := crypto.SignMessage(key, rand.Reader, request.EncodeProofInput(), crypto.SHA256)
	if err == nil {
		p.publicKey, _ = key.Public().(*rsa.PublicKey)
		p.signature = signature
	}
	return err
}

func (k *Renewer) buildRequest() api.LeaseRequest {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	request := k.request
	if k.options.GetHostingLease != nil {
		request.HostingLease = k.options.GetHostingLease()
	}
	if k.role == roleStandby {
		request.Previous = api.LeaseID{} // A recovered repository may not know that this lease was replaced.
	}
	if k.role == roleAcquiring || k.role == roleStandby && (k.takeoverCount > 0 || k.unrenewedTime >= k.options.Duration) {
		request.ReplacedVersion = k.response.Version
	}
	return request
}

// applyResult reports whether the process has changed between active and standby.
func (k *Renewer) applyResult(response api.LeaseResponse, err error, now time.Time) (isRoleChanged bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	defer close(k.updated)
	k.updated = make(chan struct{})
	k.finishedCount = k.startedCount
	k.lastError = err
	if err != nil {
		return false
	}
	// The holder cannot renew while the repository is down, so a gap between answers counts little.
	k.unrenewedTime += min(now.Sub(k.answeredAt), 2*k.options.Duration/requestsPerDuration)
	if response.Version != k.response.Version {
		k.unrenewedTime = 0
	}
	// After a recovery of the repository, a holder can regain the lease before it learns that it had lost it.
	wasInterrupted := k.role.isHolder() && response.Granted && response.Predecessor.Compare(k.response.Lease.LeaseID) > 0
	wasStandby := k.role == roleStandby
	k.role = k.selectRole(response, wasInterrupted)
	k.response = response
	k.answeredAt = now
	if response.Granted {
		k.request.Previous = response.Lease.LeaseID
		k.options.Repository.SetLease(response.Lease.LeaseID)
	}
	if k.role == roleStandby && !wasStandby {
		k.request.Token = generateToken()
		k.saveState()
	} else if k.saveError != nil {
		k.saveState()
	}
	return wasStandby != (k.role == roleStandby) || wasInterrupted
}

// selectRole returns the role that follows from response.
func (k *Renewer) selectRole(response api.LeaseResponse, wasInterrupted bool) role {
	switch {
	case response.Granted && k.role.isHolder() && !wasInterrupted:
		return k.role
	case response.Granted && (k.role == roleStandby || response.Predecessor.Compare(k.recovered.LeaseID) > 0):
		return roleTookOver
	case response.Granted:
		return roleResumed
	case k.role == roleAcquiring && k.response.Version == 0 && response.Lease.Holder == k.request.Holder:
		return roleAcquiring // An earlier process at this address held the lease, and its data directory is lost.
	}
	return roleStandby
}
