package repo

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// maxSuccessionCount limits how often the trust anchor's key can be replaced.
const maxSuccessionCount = 256

// maxEarlierSuspicionCount bounds the list of one network in trustState.EarlierSuspicions.
const maxEarlierSuspicionCount = 8

// trustState is the part of the replicated state that concerns the keys of the CAs themselves.
type trustState struct {
	// Version increases with every change to TLSUpdate or Successions, whose digest is Hash.
	Version     uint64
	Hash        [sha256.Size]byte
	TLSUpdate   []byte
	Successions []api.Succession
	// Rollovers holds the latest CA key rollover of each network.
	Rollovers map[uint32]api.CARolloverRecord
	// EarlierSuspicions holds the latest of each network's earlier rollovers that had a suspicion. A trust anchor on v0.4.0 drops that.
	EarlierSuspicions map[uint32][]api.CARollover
}

// trustCommand stores Rollover if that is set. Otherwise it replaces the trust material of Version.
type trustCommand struct {
	Rollover *api.CARolloverRecord

	Version     uint64
	Hash        [sha256.Size]byte
	TLSUpdate   []byte
	Successions []api.Succession
}

// acceptsCommand reports whether the precondition of a command of network asn holds.
func (t trustState) acceptsCommand(asn uint32, command *trustCommand) bool {
	if command.Rollover != nil {
		return command.Rollover.Version > t.Rollovers[asn].Version
	}
	return command.Version == t.Version
}

func (t trustState) applyCommand(asn uint32, command *trustCommand) trustState {
	if command.Rollover != nil {
		if previous := t.Rollovers[asn]; !previous.SuspectedAt.IsZero() && previous.OldSKI != command.Rollover.OldSKI {
			earlier := t.EarlierSuspicions[asn]
			t.EarlierSuspicions = copyMap(t.EarlierSuspicions)
			t.EarlierSuspicions[asn] = append(slices.Clone(earlier[max(0, len(earlier)+1-maxEarlierSuspicionCount):]), previous.CARollover)
		}
		t.Rollovers = copyMap(t.Rollovers)
		t.Rollovers[asn] = *command.Rollover
	} else {
		t.Version = t.Version + 1
		t.Hash = command.Hash
		t.TLSUpdate = command.TLSUpdate
		t.Successions = command.Successions
	}
	return t
}

// normalizeRolloverTimes also applies to each read, because a stored record may have any time.
func normalizeRolloverTimes(record api.CARolloverRecord) api.CARolloverRecord {
	record.StartedAt, record.PhaseStartedAt = clock.NormalizeTime(record.StartedAt), clock.NormalizeTime(record.PhaseStartedAt)
	record.SuspectedAt = clock.NormalizeTime(record.SuspectedAt)
	return record
}

func (t trustState) listSuspectedCAKeys(members []ledger.Member) (keys []ledger.SuspectedCAKey) {
	for _, member := range members {
		for _, earlier := range t.EarlierSuspicions[member.ASN] {
			keys = append(keys, describeSuspectedCAKey(member.ASN, api.CARolloverRecord{CARollover: earlier}))
		}
		if record := t.Rollovers[member.ASN]; !clock.NormalizeTime(record.SuspectedAt).IsZero() {
			keys = append(keys, describeSuspectedCAKey(member.ASN, record))
		}
	}
	return keys
}

func describeSuspectedCAKey(asn uint32, record api.CARolloverRecord) ledger.SuspectedCAKey {
	record = normalizeRolloverTimes(record)
	request := ledger.Decision{At: record.StartedAt, Actor: record.Actor, SuspectedAt: record.SuspectedAt}
	if ledger.ValidateReason(record.Reason) == nil {
		request.Reason = record.Reason
	}
	key := ledger.SuspectedCAKey{Member: asn, SKI: record.OldSKI, Request: request}
	if !record.IsInProgress() {
		key.FinishedAt = record.PhaseStartedAt
	}
	return key
}

func (t trustState) formatHash() string { return hex.EncodeToString(t.Hash[:]) }

// getCurrentAnchor returns the DER certificate of the latest trust anchor key.
func (s *state) getCurrentAnchor() []byte {
	if count := len(s.Trust.Successions); count > 0 {
		return s.Trust.Successions[count-1].Next
	}
	return s.TrustAnchor
}

// buildTrustCommand returns the command that stores tlsUpdate and adds successions, or nil if that changes nothing.
func (s *state) buildTrustCommand(tlsUpdate []byte, successions []api.Succession) (*trustCommand, error) {
	next := *s
	for _, succession := range successions {
		if slices.ContainsFunc(next.Trust.Successions, func(known api.Succession) bool {
			return hasSamePublicKey(known.Previous, succession.Previous) && hasSamePublicKey(known.Next, succession.Next)
		}) {
			continue
		}
		verified, err := rpki.Succession(succession).Verify()
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(next.listAnchorCertificates(), func(earlier *x509.Certificate) bool {
			return bytes.Equal(earlier.RawSubjectPublicKeyInfo, verified.Next.RawSubjectPublicKeyInfo)
		}) {
			return nil, fmt.Errorf("key succession returns to the trust anchor's earlier key %X", verified.Next.SKI)
		}
		if !hasSamePublicKey(succession.Previous, next.getCurrentAnchor()) || len(next.Trust.Successions) == maxSuccessionCount {
			return nil, fmt.Errorf("key succession does not start at the current trust anchor, or exceeds the limit of %d",
				maxSuccessionCount)
		}
		next.Trust.Successions = append(slices.Clip(next.Trust.Successions), succession)
	}
	if bytes.Equal(tlsUpdate, s.Trust.TLSUpdate) && len(next.Trust.Successions) == len(s.Trust.Successions) {
		return nil, nil
	}
	return &trustCommand{
		Version: s.Trust.Version, Hash: sha256.Sum256(slices.Concat(next.getCurrentAnchor(), tlsUpdate)),
		TLSUpdate: tlsUpdate, Successions: next.Trust.Successions,
	}, nil
}

// hasSamePublicKey compares two DER certificates. The repetition of a lost rollover issues another certificate for the same key.
func hasSamePublicKey(x, y []byte) bool {
	first, firstErr := x509.ParseCertificate(x)
	second, secondErr := x509.ParseCertificate(y)
	return firstErr == nil && secondErr == nil && bytes.Equal(first.RawSubjectPublicKeyInfo, second.RawSubjectPublicKeyInfo)
}

// hasKeyOf reports whether one of certificates has the key and the publication point of certificate.
func hasKeyOf(certificates []*rpki.Certificate, certificate *rpki.Certificate) bool {
	return slices.ContainsFunc(certificates, func(other *rpki.Certificate) bool {
		return other.ManifestURI == certificate.ManifestURI &&
			bytes.Equal(other.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo)
	})
}

// addRolloverKeys returns the certificates whose keys may act for network asn: those in certified
// and, during a CA key rollover, the new key before its certification and the old key after its revocation.
func (s *state) addRolloverKeys(asn uint32, certified []*rpki.Certificate) []*rpki.Certificate {
	record := s.Trust.Rollovers[asn]
	if !record.IsInProgress() {
		return certified
	}
	succession, err := rpki.Succession(record.Succession).Verify()
	if err != nil || !hasKeyOf(certified, succession.Previous) && !hasKeyOf(certified, succession.Next) {
		return certified
	}
	return append(slices.Clip(certified), succession.Previous, succession.Next)
}
