// Package lease owns a CA process's side of its network's lease: acquiring and renewing it, noticing
// its loss, and taking it over once the holder has stopped renewing.
package lease

import (
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	// maxDuration bounds how long an emergency waits for a standby CA.
	maxDuration = time.Minute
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

// Repository is the part of publication.Client that a Keeper uses.
type Repository interface {
	RequestLease(context.Context, api.LeaseRequest) (api.LeaseResponse, error)
	SetLease(api.LeaseID)
	WatchConflicts() <-chan struct{}
}

// Options configures one Run.
type Options struct {
	Repository Repository
	Duration   time.Duration
	// GetKey returns the CA's certified key.
	GetKey    func() crypto.Signer
	SaveState func(State) error
	// ObserveResult receives the result of every request.
	ObserveResult func(api.LeaseResponse, error)
}

// Keeper is the lease of one CA process, across its changes between active and standby.
// It is safe for concurrent use.
type Keeper struct {
	requested chan struct{}

	mutex   sync.Mutex
	options Options
	state   State
	request api.LeaseRequest
	// response is the latest answer. Its Version is 0 before the first.
	response   api.LeaseResponse
	lastError  error
	isTakeover bool
	// unrenewedTime is how long another holder's Version has been the same while the repository answered.
	unrenewedTime time.Duration
	answeredAt    time.Time
	// takeoverCount is the number of TakeOver calls in progress.
	takeoverCount int
	// updated closes after each request.
	updated chan struct{}
}

// NewKeeper returns the Keeper of a process that holder describes. Two running processes must not
// have the same holder: a lease with its own description is taken over at once.
func NewKeeper(holder string, state State) *Keeper {
	return &Keeper{
		state: state, request: api.LeaseRequest{Token: generateToken(), Holder: holder, Previous: state.Lease.LeaseID},
		requested: make(chan struct{}, 1), updated: make(chan struct{}),
	}
}

func generateToken() uint64 { return mathrand.Uint64() | 1 }

// GetLease returns the signed lease that this process holds, or else the last one of its data directory.
func (k *Keeper) GetLease() api.Lease {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.response.Granted {
		return k.response.Lease
	}
	return k.state.Lease
}

// GetStatus returns the result of the last request.
func (k *Keeper) GetStatus() api.LeaseStatus {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	status := api.LeaseStatus{State: api.LeaseAcquiring, LeaseID: k.response.Lease.LeaseID, Holder: k.response.Lease.Holder}
	if k.response.Granted {
		status.State = api.LeaseActive
	} else if k.state.IsStandby {
		status.State = api.LeaseStandby
	}
	if k.lastError != nil {
		status.Error = k.lastError.Error()
	} else if silence := time.Since(k.answeredAt); !k.answeredAt.IsZero() && silence > k.options.Duration/2 {
		status.Error = "the repository has not answered for " + silence.Round(time.Millisecond).String()
	}
	return status
}

// WaitForLease returns once this process holds the lease or ctx has ended. It reports whether the
// previous lease was held from another data directory.
func (k *Keeper) WaitForLease(ctx context.Context) (isTakeover bool) {
	for {
		k.mutex.Lock()
		isGranted, isTakeover, updated := k.response.Granted, k.isTakeover, k.updated
		k.mutex.Unlock()
		if isGranted || ctx.Err() != nil {
			return isTakeover
		}
		select {
		case <-updated:
		case <-ctx.Done():
		}
	}
}

// TakeOver takes the lease without waiting for its expiry. It returns once it has, or ctx has ended.
func (k *Keeper) TakeOver(ctx context.Context) {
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
func (k *Keeper) ConfirmRecovery() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.response.Granted && k.state.Lease.LeaseID != k.response.Lease.LeaseID {
		k.state.Lease = k.response.Lease
		_ = k.options.SaveState(k.state) // Without the file, the next start is a takeover.
	}
}

// Run requests the lease at intervals until ctx ends or it returns ErrRoleChanged.
func (k *Keeper) Run(ctx context.Context, options Options) (err error) {
	k.mutex.Lock()
	k.options = options
	k.mutex.Unlock()
	interval := options.Duration / requestsPerDuration
	backOff := retry.NewBackOff(min(interval, time.Second))
	var provenKey crypto.Signer
	var proof []byte
	for {
		request := k.buildRequest()
		if key := options.GetKey(); key != provenKey {
			if proof, err = crypto.SignMessage(key, rand.Reader, request.EncodeProofInput(), crypto.SHA256); err != nil {
				return err
			}
			provenKey = key
		}
		request.Proof = proof
		response, err := options.Repository.RequestLease(ctx, request)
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
		select {
		case <-time.After(delay):
		case <-k.requested:
		case <-options.Repository.WatchConflicts():
		case <-ctx.Done():
		}
	}
}

func (k *Keeper) buildRequest() api.LeaseRequest {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	request := k.request
	if k.state.IsStandby {
		request.Previous = api.LeaseID{} // A recovered repository may not know that this lease was replaced.
	}
	if !k.response.Granted && (!k.state.IsStandby || k.takeoverCount > 0 || k.unrenewedTime >= k.options.Duration) {
		request.ReplacedVersion = k.response.Version
	}
	return request
}

// applyResult reports whether the process has changed between active and standby.
func (k *Keeper) applyResult(response api.LeaseResponse, err error, now time.Time) (isRoleChanged bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	defer close(k.updated)
	k.updated, k.lastError = make(chan struct{}), err
	if err != nil {
		return false
	}
	previous, wasStandby := k.response, k.state.IsStandby
	// The holder cannot renew while the repository is down, so a gap between answers counts little.
	k.unrenewedTime += min(now.Sub(k.answeredAt), 2*k.options.Duration/requestsPerDuration)
	if response.Version != previous.Version {
		k.unrenewedTime = 0
	}
	k.response, k.answeredAt = response, now
	// After a recovery of the repository, a holder can regain the lease before it learns that it had lost it.
	wasInterrupted := previous.Granted && response.Granted && response.Predecessor.Compare(previous.Lease.LeaseID) > 0
	switch {
	case response.Granted:
		if !previous.Granted || wasInterrupted {
			k.isTakeover = wasStandby || response.Predecessor.Compare(k.state.Lease.LeaseID) > 0
		}
		k.request.Previous, k.state.IsStandby = response.Lease.LeaseID, false
		k.options.Repository.SetLease(response.Lease.LeaseID)
	case wasStandby || previous.Version == 0 && response.Lease.Holder == k.request.Holder:
		// In the second case an earlier process at this address held the lease, and its data directory is lost.
	default:
		k.request.Token, k.state.IsStandby = generateToken(), true
		_ = k.options.SaveState(k.state) // Without the file, the next start asks the repository first.
	}
	return wasStandby != k.state.IsStandby || wasInterrupted
}
