// Package signer owns a router's private keys: their delivery under a CA's lease, their storage, and
// the choice of the key that signs.
package signer

import (
	"cmp"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/view"
)

// activationTimeTolerance is the error of storedState.ActivatedAt that is not worth another write.
const activationTimeTolerance = time.Second

// Signer holds the keys of one router. It is safe for concurrent use.
type Signer struct {
	path  string
	asn   uint32
	cycle model.Cycle
	// writeStore is replaced in tests.
	writeStore func(path string, state storedState) error

	// storeMutex is held during writes to the file. It is taken before mutex.
	storeMutex sync.Mutex

	// startedAt is api.SigningKeyStatus.StartedAt.
	startedAt time.Time

	// mutex is never held during I/O, so that a slow disk cannot delay a view.
	mutex sync.Mutex
	state storedState
	// isUnsaved means that the file still holds a key that state has lost.
	isUnsaved bool
	// isDeliveryUnselected means that SelectKey has not run since a new key was delivered.
	isDeliveryUnselected bool
	// configured replaces state.keys on a router with a signing_key_file.
	configured []*Key
	inUse      *Key
	switchedAt time.Time
	// awaitedSKI is the preferred key since awaitedSince, or zero once a view has held it.
	awaitedSKI, lastPreferredSKI model.SKI
	awaitedSince                 time.Duration
	isRefreshOverdue             bool
	// reportedSKI is the latest key that a peer has named as revoked, first at reportedAt on clock.Now.
	reportedSKI model.SKI
	reportedAt  time.Duration
	// currentEpoch is the epoch of the latest view in which the router's network was not degraded.
	currentEpoch uint64
}

// Open loads the key store in dataDirectory, if there is one.
func Open(dataDirectory string, asn uint32, cycle model.Cycle) (*Signer, error) {
	path := filepath.Join(dataDirectory, StoreFileName)
	state, err := readStore(path)
	if err != nil {
		return nil, err
	}
	return &Signer{
		path: path, asn: asn, cycle: cycle, writeStore: writeStore, state: state, startedAt: time.Now(),
		// The store keeps the previous key until the switch is saved, so that key may have signed until the crash.
		isDeliveryUnselected: len(state.keys) > 1,
	}, nil
}

// getCandidates returns the keys that the router may use, the preferred first. It requires mutex.
func (s *Signer) getCandidates() []*Key {
	if s.configured != nil {
		return s.configured
	}
	return s.state.keys
}

// truncateCandidates requires mutex. A router never returns to a key that it has left, which may be compromised.
func (s *Signer) truncateCandidates(count int) {
	if s.configured != nil {
		s.configured = s.configured[:count]
	} else if count < len(s.state.keys) {
		s.state.keys = slices.Clone(s.state.keys[:count])
		s.isUnsaved = true
	}
}

// Selection is the result of SelectKey.
type Selection struct {
	// Key is nil if the router must advertise unsigned.
	Key *Key
	// NeedsRefresh means that a newer view is likely to bring the preferred key, or to decide on a reported revocation.
	NeedsRefresh bool
	// Deadline, on clock.Now, is when the wait for a refresh ends, or 0.
	Deadline time.Duration
}

// SelectKey chooses the first key that is in current, which may be nil, and far from its expiry.
// The CA revokes the predecessor of a delivered key, possibly unseen by this router, so the
// predecessor is left after the refresh timeout even if its successor cannot be used yet.
func (s *Signer) SelectKey(current *view.View, now view.Instant) (selection Selection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.correctActivationTime(now.Wall)
	candidates := s.getCandidates()
	if len(candidates) > 0 && candidates[0].SKI != s.lastPreferredSKI {
		s.awaitedSKI = candidates[0].SKI
		s.lastPreferredSKI = candidates[0].SKI
		s.awaitedSince = now.Boot
	}
	deadline := s.awaitedSince + s.cycle.RefreshTimeout()
	s.isRefreshOverdue = now.Boot >= deadline
	if !s.isRefreshOverdue {
		selection.Deadline = deadline
	} else if s.configured == nil {
		s.truncateCandidates(1)
	}
	// Only a fresh view from after a peer's report refutes it. Until the view is stale, the report affects only that peer's session.
	suspendedSKI, isStale := model.SKI{}, current.ComputeFreshTime(s.cycle, now.Boot) <= 0
	if !isStale && current.ReadAt >= s.reportedAt && len(current.FindKeys(model.KeyID{ASN: s.asn, SKI: s.reportedSKI})) > 0 {
		s.reportedSKI = model.SKI{}
	}
	isReportOpen := s.holdsReportedKey() && (isStale || current.ReadAt < s.reportedAt)
	if suspendAt := s.reportedAt + s.cycle.RefreshTimeout(); isReportOpen && isStale && now.Boot >= suspendAt {
		suspendedSKI = s.reportedSKI
	} else if isReportOpen && isStale {
		selection.Deadline = min(cmp.Or(selection.Deadline, suspendAt), suspendAt)
	}
	isPublicationLost := s.detectLostPublication(current)
	for index, candidate := range s.getCandidates() {
		published := current.FindKeys(model.KeyID{ASN: s.asn, SKI: candidate.SKI})
		if len(published) > 0 && index == 0 {
			s.awaitedSKI = model.SKI{}
		}
		if !isPublicationLost && candidate.SKI != suspendedSKI && slices.ContainsFunc(published, func(key view.Key) bool {
			return key.PublicKey == candidate.Point && !current.IsExpiring(&key, s.cycle, now)
		}) {
			selection.Key = candidate
			s.truncateCandidates(index + 1)
			break
		}
	}
	if selection.Key != s.inUse {
		s.inUse, s.switchedAt = selection.Key, now.Wall
	}
	selection.NeedsRefresh = isReportOpen || len(candidates) > 0 && candidates[0].SKI == s.awaitedSKI
	return selection
}

// ReportRevocations takes the keys of the router's network that a peer names as revoked. Unless a refresh refutes that
// within the refresh timeout, SelectKey no longer chooses the key in use under a stale view. isNew means that SelectKey is due, and
// isAffected that the peer names a key which the router may sign with, now or later. now is a value of clock.Now.
func (s *Signer) ReportRevocations(isNamed func(model.SKI) bool, now time.Duration) (isNew, isAffected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNew = s.inUse != nil && s.inUse.SKI != s.reportedSKI && isNamed(s.inUse.SKI); isNew {
		s.reportedSKI, s.reportedAt = s.inUse.SKI, now
	}
	return isNew, slices.ContainsFunc(s.getCandidates(), func(key *Key) bool { return isNamed(key.SKI) })
}

// holdsReportedKey requires mutex.
func (s *Signer) holdsReportedKey() bool {
	return slices.ContainsFunc(s.getCandidates(), func(key *Key) bool { return key.SKI == s.reportedSKI })
}

// correctActivationTime accounts for the write of a delivered key, during which the previous key still signed. It requires mutex.
func (s *Signer) correctActivationTime(now time.Time) {
	if s.isDeliveryUnselected && now.Sub(s.state.ActivatedAt) > activationTimeTolerance {
		s.state.ActivatedAt, s.isUnsaved = now, true
	}
	s.isDeliveryUnselected = false
}

// detectLostPublication reports whether current may have the network's keys only from before `repo recover`.
// A cache that has lost its disk since then lacks them, and its routers would reject the signatures.
func (s *Signer) detectLostPublication(current *view.View) bool {
	if current == nil {
		return false
	}
	if !slices.Contains(current.DegradedASNs, s.asn) {
		s.currentEpoch = current.Position.Epoch
	}
	return current.Position.Epoch > s.currentEpoch
}

// SetConfiguredKey prefers the key of a signing_key_file. The key in use stays until the view holds it.
func (s *Signer) SetConfiguredKey(key *Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.configured == nil || s.configured[0].SKI != key.SKI {
		s.configured = s.prependToKeyInUse(key)
	}
}

// prependToKeyInUse requires mutex.
func (s *Signer) prependToKeyInUse(key *Key) []*Key {
	if s.inUse == nil || !slices.Contains(s.getCandidates(), s.inUse) {
		return []*Key{key}
	}
	return []*Key{key, s.inUse}
}

// HoldsKey reports whether the router signs with a key or may still do so.
func (s *Signer) HoldsKey(ski model.SKI) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inUse != nil && s.inUse.SKI == ski || slices.ContainsFunc(s.getCandidates(), func(key *Key) bool { return key.SKI == ski })
}

// GetStatus describes the keys as of the last SelectKey.
func (s *Signer) GetStatus() api.SigningKeyStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := api.SigningKeyStatus{
		DeliveredSKI: s.state.getDeliveredSKI(), ActivatedAt: s.state.ActivatedAt, SwitchedAt: s.switchedAt, StartedAt: s.startedAt,
		History: s.state.History, StoppedSKIs: s.state.StoppedSKIs, SuspectedSKIs: s.state.SuspectedSKIs, Lease: s.state.Lease,
	}
	if s.configured != nil {
		status.DeliveredSKI = s.configured[0].SKI
		status.ActivatedAt = time.Time{}
	}
	if s.inUse != nil {
		status.SigningSKI = s.inUse.SKI
	} else if keys := s.getCandidates(); len(keys) == 1 && keys[0].SKI == status.DeliveredSKI && s.isRefreshOverdue {
		status.AwaitingView = keys[0].SKI == s.lastPreferredSKI
	}
	return status
}
