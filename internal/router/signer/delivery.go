package signer

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ErrSuperseded is wrapped by the errors for a lease or a key that a later one has replaced.
var ErrSuperseded = errors.New("superseded")

// acceptLease records lease, which the caller has verified, unless a newer one is known.
// Leases of different members have no order. One that was stored without its ASN may be of any member.
func (s *storedState) acceptLease(lease api.Lease) error {
	if (s.LeaseASN == 0 || s.LeaseASN == lease.ASN) && lease.Compare(s.Lease) < 0 {
		return fmt.Errorf("lease %d.%d is %w: this router has seen lease %d.%d of %q",
			lease.Epoch, lease.Counter, ErrSuperseded, s.Lease.Epoch, s.Lease.Counter, s.LeaseHolder)
	}
	s.Lease, s.LeaseASN, s.LeaseHolder = lease.LeaseID, lease.ASN, lease.Holder
	return nil
}

func (s *storedState) hasLease(lease api.Lease) bool {
	return s.Lease == lease.LeaseID && s.LeaseASN == lease.ASN
}

// appendBounded returns a new slice with the last limit elements of list and added.
func appendBounded(list []model.SKI, added model.SKI, limit int) []model.SKI {
	return append(slices.Clone(list[max(len(list)+1-limit, 0):]), added)
}

// deriveActivation returns the state after the delivery of key, and whether that differs. It requires mutex.
func (s *Signer) deriveActivation(activation api.KeyActivation, key *Key, now time.Time) (next storedState, isChanged bool, err error) {
	next, lease := s.state, activation.Lease
	isRepeated, hasNewLease := next.getDeliveredSKI() == key.SKI, !next.hasLease(lease)
	if err := next.acceptLease(lease); err != nil {
		return next, false, err
	}
	if slices.Contains(next.StoppedSKIs, key.SKI) || !isRepeated && slices.Contains(next.History, key.SKI) {
		return next, false, fmt.Errorf("key %s has been %w on this router", key.SKI, ErrSuperseded)
	}
	if predecessor := activation.Predecessor; !isRepeated && predecessor != nil && predecessor.SKI != next.getDeliveredSKI() {
		return next, false, fmt.Errorf("the delivery of key %s is %w: it follows key %s, but this router's last key is %s",
			key.SKI, ErrSuperseded, predecessor.SKI, next.getDeliveredSKI())
	}
	if !isRepeated {
		next.keys = s.prependToKeyInUse(key)
		next.History = appendBounded(next.History, key.SKI, maxKeyHistory)
		next.ActivatedAt = now
	}
	return next, !isRepeated || hasNewLease, nil
}

// ActivateKey persists key, the parsed activation.PrivateKey, and then prefers it. It refuses a key that was replaced or stopped,
// which a CA restored from a backup could deliver again, and a delayed request that another delivery has overtaken.
func (s *Signer) ActivateKey(activation api.KeyActivation, key *Key, now time.Time) error {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	s.mutex.Lock()
	written, isChanged, err := s.deriveActivation(activation, key, now)
	s.mutex.Unlock()
	if !isChanged {
		return err
	}
	if err := s.writeStore(s.path, written); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A view, a stop or a newer lease may have changed the state during the write.
	next, _, err := s.deriveActivation(activation, key, now)
	if err == nil {
		s.isDeliveryUnselected = s.isDeliveryUnselected || s.state.getDeliveredSKI() != key.SKI
		s.state = next
	}
	s.isUnsaved = !reflect.DeepEqual(written, s.state)
	return err
}

// StopKeys discards keys and refuses their later delivery. It changes only memory, so that a full
// or hung disk cannot keep a router signing; SaveChanges makes it durable.
func (s *Signer) StopKeys(lease api.Lease, skis []model.SKI) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasNewLease := !s.state.hasLease(lease)
	if err := s.state.acceptLease(lease); err != nil {
		return err
	}
	s.isUnsaved = s.isUnsaved || hasNewLease
	for _, ski := range skis {
		if !slices.Contains(s.state.StoppedSKIs, ski) {
			s.state.StoppedSKIs = appendBounded(s.state.StoppedSKIs, ski, api.MaxStoppedKeyCount)
			s.isUnsaved = true
		}
	}
	s.state.keys = slices.DeleteFunc(slices.Clone(s.state.keys), func(key *Key) bool { return slices.Contains(skis, key.SKI) })
	return nil
}

// RecordSuspectedKeys adds skis to api.SigningKeyStatus.SuspectedSKIs. SaveChanges makes that durable.
func (s *Signer) RecordSuspectedKeys(skis []model.SKI) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, ski := range skis {
		if !slices.Contains(s.state.SuspectedSKIs, ski) {
			s.state.SuspectedSKIs = appendBounded(s.state.SuspectedSKIs, ski, api.MaxStoppedKeyCount)
			s.isUnsaved = true
		}
	}
}

// SaveChanges writes the store if SelectKey, StopKeys or RecordSuspectedKeys has changed it, which erases the keys that were left.
func (s *Signer) SaveChanges() error {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	s.mutex.Lock()
	state, isUnsaved := s.state, s.isUnsaved
	s.isUnsaved = false
	s.mutex.Unlock()
	if !isUnsaved {
		return nil
	}
	err := s.writeStore(s.path, state)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUnsaved = s.isUnsaved || err != nil
	return err
}
