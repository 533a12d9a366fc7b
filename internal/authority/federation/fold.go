package federation

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	checkpointVersion = 1
	// maxStateBytes limits the JSON of a checkpoint, about 20 bytes per prefix.
	maxStateBytes = 256 << 20
	// serialBytes keeps a serial number within the 20 octets of RFC 5280 section 4.1.2.2.
	serialBytes = 19
)

// Fold implements authority.Fold.
type Fold struct{}

type checkpoint struct {
	Version int   `json:"version"`
	State   State `json:"state"`
}

// EncodeState returns state as compressed JSON.
func (Fold) EncodeState(state State) ([]byte, error) {
	var content bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&content, gzip.BestSpeed) // Only an invalid level fails.
	err := errors.Join(json.NewEncoder(compressor).Encode(checkpoint{checkpointVersion, state}), compressor.Close())
	return content.Bytes(), err
}

// DecodeState parses a result of EncodeState.
func (Fold) DecodeState(content []byte) (State, error) {
	var decoded checkpoint
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(decompressor, maxStateBytes)).Decode(&decoded)
	}
	if err == nil && decoded.Version != checkpointVersion {
		err = fmt.Errorf("unsupported format version %d: expected %d", decoded.Version, checkpointVersion)
	}
	return decoded.State, err
}

// ApplyCommit implements authority.Fold.
func (Fold) ApplyCommit(state State, commit *authority.Commit) State {
	return state.ApplyEvents(commit.Events...)
}

// ApplyEvents returns the state after events.
func (s State) ApplyEvents(events ...authority.Event) State {
	if len(events) == 0 {
		return s
	}
	s.cloneMembers()
	s.applyEvents(events)
	return s
}

func (s *State) cloneMembers() {
	members := make(map[uint32]Member, len(s.Members)+1)
	maps.Copy(members, s.Members)
	s.Members = members
}

// applyEvents modifies s.Members, so it must follow cloneMembers.
func (s *State) applyEvents(events []authority.Event) {
	for index := range events {
		if event := &events[index]; event.Member == 0 {
			s.applyFederationEvent(event)
		} else {
			member := s.Members[event.Member]
			member.applyEvent(event)
			s.Members[event.Member] = member
		}
	}
}

func (s *State) applyFederationEvent(event *authority.Event) {
	switch event.Kind {
	case kindOriginsImported:
		s.AreOriginsImported = true
	case ledger.KindReplacementOrdered:
		if !slices.Contains(s.OrderIDs, event.ID) {
			s.OrderIDs = appendCopy(s.OrderIDs, event.ID)
		}
	case kindNodeCertified:
		if record, isValid := decodeData[identity.CertificateRecord](event); isValid {
			s.Nodes = s.Nodes.AddRecord(record, event.OccurredAt)
		}
	case kindAnchorSucceeded:
		if succession, isValid := decodeData[api.Succession](event); isValid && !s.hasSuccession(succession) {
			s.Successions = appendCopy(s.Successions, succession)
		}
	}
}

// hasSuccession compares keys, because the repetition of a lost rollover issues another certificate for the same key.
func (s State) hasSuccession(succession api.Succession) bool {
	getKey := func(der []byte) []byte {
		if certificate, err := x509.ParseCertificate(der); err == nil {
			return certificate.RawSubjectPublicKeyInfo
		}
		return der
	}
	key := getKey(succession.Next)
	return slices.ContainsFunc(s.Successions, func(known api.Succession) bool { return bytes.Equal(getKey(known.Next), key) })
}

// appendCopy is append for a slice that an earlier State shares.
func appendCopy[T any](shared []T, values ...T) []T { return append(slices.Clip(shared), values...) }

func (m *Member) applyEvent(event *authority.Event) {
	if event.ID != "" && event.Kind != ledger.KindOriginsEnded && !m.HasRequest(event.ID) {
		m.Requests = appendCopy(m.Requests, Setting[string]{event.ID, event.OccurredAt})
	}
	switch event.Kind {
	case ledger.KindMemberCertified:
		if certified, isValid := decodeData[certification](event); isValid && !m.IsKeyEnded(event.SKI, event.EnrolmentSKI) {
			m.certifyKey(event, certified)
		}
	case ledger.KindCAKeyReplaced:
		m.replaceKey(event)
	case ledger.KindMemberRevoked:
		if m.IsEnrolledAs(event.EnrolmentSKI) {
			m.revokeTLSKeys(m.TLSKeys, event.OccurredAt)
		}
		m.endEnrolment(event.EnrolmentSKI, event.OccurredAt)
	case ledger.KindKeyRevokedByFederation:
		if !slices.Contains(m.RevokedRouterKeys, event.SKI) {
			m.RevokedRouterKeys = appendCopy(m.RevokedRouterKeys, event.SKI)
		}
	case ledger.KindGatesExempted:
		exemptedAt := map[string]time.Time{}
		maps.Copy(exemptedAt, m.ExemptedAt)
		exemptedAt[event.Router] = clock.SelectLater(exemptedAt[event.Router], event.OccurredAt)
		m.ExemptedAt = exemptedAt
	case kindEndedKeyDescribed:
		if key, isValid := decodeData[EndedKey](event); isValid && !m.Enrolment.HasKey(key.SKI) {
			m.endKey(key.SKI)
			m.EndedKeys = slices.Clone(m.EndedKeys)
			m.EndedKeys[m.findEndedKey(key.SKI)] = key
		}
	case kindExcluded:
		m.RevokedAt = clock.SelectLater(m.RevokedAt, event.OccurredAt)
	case kindPrefixesSet, kindASNsSet, kindRenewed:
		if m.IsEnrolledAs(event.EnrolmentSKI) {
			m.Enrolment.applyChange(event)
		}
	case kindTLSKeySet:
		if key, isValid := decodeData[TLSKey](event); isValid {
			m.setTLSKey(event, key)
		}
	case kindTLSKeysRevoked:
		keys, _ := decodeData[[]TLSKey](event)
		m.revokeTLSKeys(keys, event.OccurredAt)
	case kindOriginsSet:
		// A copy that was selected before the latest departure must not stand for that enrolment's ROAs.
		if origins, isValid := decodeData[Origins](event); isValid && event.EnrolmentSKI == m.Departed.SKI {
			m.Origins, m.Departed = origins, Enrolment{}
		}
	case ledger.KindOriginsEnded:
		m.endOrigins(event)
	}
}

func (m *Member) certifyKey(event *authority.Event, certified certification) {
	key := certified.Key
	key.Serial = deriveSerial(key, event)
	switch {
	case m.IsEnrolledAs(event.EnrolmentSKI):
		if !m.Enrolment.HasKey(key.SKI) {
			m.Enrolment.Keys = Setting[[]Key]{[]Key{m.Enrolment.Keys.Value[0], key}, event.OccurredAt}
			m.Enrolment.HasRequestedSerials = event.ID != ""
		}
	case len(certified.ASNs) > 0:
		prefixes := selectLaterSetting(m.Enrolment.Prefixes, Setting[[]netip.Prefix]{certified.Prefixes, event.OccurredAt})
		asns := selectLaterSetting(m.Enrolment.ASNs, Setting[[]uint32]{certified.ASNs, event.OccurredAt})
		if !slices.Equal(prefixes.Value, certified.Prefixes) || !slices.Equal(asns.Value, certified.ASNs) {
			key.Serial = HashSerial(key.Serial, fmt.Append(nil, prefixes.Value, asns.Value)) // The command's response has the former serial.
		}
		if m.IsCertified() {
			m.endEnrolment(m.Enrolment.SKI, event.OccurredAt)
		}
		m.AdmittedAt = event.OccurredAt
		m.Enrolment = Enrolment{
			SKI: event.EnrolmentSKI, Validity: certified.Validity, Keys: Setting[[]Key]{[]Key{key}, event.OccurredAt},
			Prefixes: prefixes, ASNs: asns, HasRequestedSerials: event.ID != "",
		}
	}
}

func selectLaterSetting[T any](current, next Setting[T]) Setting[T] {
	if current.DecidedAt.After(next.DecidedAt) {
		return current
	}
	return next
}

// deriveSerial returns the serial number that key has after event. Every host derives the same one, and so issues the same certificate.
func deriveSerial(key Key, event *authority.Event) []byte {
	// The command that queues a request cannot know the time of its decision.
	decision := fmt.Appendf(nil, "%s %s %s ", key.SKI, event.Kind, cmp.Or(event.ID, event.OccurredAt.UTC().Format(time.RFC3339Nano)))
	return HashSerial(key.Serial, decision, event.Data)
}

// HashSerial returns a serial number that depends only on parts.
func HashSerial(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:serialBytes]
}

func (e *Enrolment) applyChange(event *authority.Event) {
	isChanged := false
	switch event.Kind {
	case kindPrefixesSet:
		isChanged = applySetting(&e.Prefixes, event)
	case kindASNsSet:
		isChanged = applySetting(&e.ASNs, event)
	case kindRenewed:
		if validity, _ := decodeData[Validity](event); validity.NotAfter.After(e.Validity.NotAfter) {
			e.Validity, isChanged = validity, true
		}
	}
	if !isChanged {
		return
	}
	e.Keys.Value, e.HasRequestedSerials = slices.Clone(e.Keys.Value), event.ID != ""
	for index, key := range e.Keys.Value {
		e.Keys.Value[index].Serial = deriveSerial(key, event)
	}
}

// applySetting reports whether event changes the value of setting.
func applySetting[T comparable](setting *Setting[[]T], event *authority.Event) (isChanged bool) {
	values, isValid := decodeData[[]T](event)
	if !isValid || !event.OccurredAt.After(setting.DecidedAt) {
		return false
	}
	isChanged = !slices.Equal(values, setting.Value)
	*setting = Setting[[]T]{values, event.OccurredAt}
	return isChanged
}

func (m *Member) endKey(ski model.SKI) {
	ended := EndedKey{SKI: ski}
	for _, key := range m.Enrolment.Keys.Value {
		if key.SKI == ski {
			ended = EndedKey{ski, key.Serial, m.Enrolment.Validity.NotAfter, m.Enrolment.ASNs.Value}
		}
	}
	if m.findEndedKey(ski) < 0 {
		m.EndedKeys = appendCopy(m.EndedKeys, ended)
	}
}

func (m *Member) replaceKey(event *authority.Event) {
	if m.isOnlyKey(event.SKI) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(m.Enrolment.Keys.Value), func(key Key) bool { return key.SKI == event.SKI })
	m.endKey(event.SKI)
	if m.Enrolment.HasKey(event.SKI) {
		m.Enrolment.Keys = Setting[[]Key]{others, clock.SelectLater(m.Enrolment.Keys.DecidedAt, event.OccurredAt)}
	}
}

func (m *Member) endEnrolment(ski model.SKI, endedAt time.Time) {
	if ski.IsZero() {
		return
	}
	if m.IsEnrolledAs(ski) {
		for _, key := range m.Enrolment.Keys.Value {
			m.endKey(key.SKI)
		}
		m.Departed, m.Enrolment = m.Enrolment, Enrolment{SKI: ski}
	}
	m.endKey(ski)
	m.EndedEnrolments = slices.Clone(m.EndedEnrolments)
	if index := m.findEndedEnrolment(ski); index >= 0 {
		m.EndedEnrolments[index].EndedAt = clock.SelectEarliestSet(m.EndedEnrolments[index].EndedAt, endedAt)
	} else {
		m.EndedEnrolments = append(m.EndedEnrolments, EndedEnrolment{ski, endedAt})
	}
}

func (m *Member) setTLSKey(event *authority.Event, key TLSKey) {
	switch {
	case m.IsTLSKeyRevoked(key):
	case m.IsEnrolledAs(event.EnrolmentSKI) && !m.Enrolment.TLSKeySetAt.After(event.OccurredAt):
		m.revokeTLSKeys(slices.DeleteFunc(slices.Clone(m.TLSKeys), key.isEqual), event.OccurredAt)
		m.TLSKeys, m.Enrolment.TLSKeySetAt = []TLSKey{key}, event.OccurredAt
	case !m.HasTLSKey(key):
		m.revokeTLSKeys([]TLSKey{key}, event.OccurredAt)
	}
}

func (m *Member) revokeTLSKeys(keys []TLSKey, revokedAt time.Time) {
	for _, key := range keys {
		if !m.IsTLSKeyRevoked(key) {
			m.RevokedTLSKeys = appendCopy(m.RevokedTLSKeys, RevokedTLSKey{key, clock.SelectLater(revokedAt, m.AdmittedAt)})
		}
	}
	m.TLSKeys = slices.DeleteFunc(slices.Clone(m.TLSKeys), m.IsTLSKeyRevoked)
}

// endOrigins leaves the copies alone if the member has enrolled again since the decision.
func (m *Member) endOrigins(event *authority.Event) {
	end := OriginsEnd{EnrolmentSKI: event.EnrolmentSKI, ManifestHash: event.ID, ManifestNumber: event.Subject}
	if slices.Contains(m.OriginsEnds, end) {
		return
	}
	m.OriginsEnds = appendCopy(m.OriginsEnds, end)
	if !m.AdmittedAt.After(event.OccurredAt) {
		m.Origins, m.Departed = Origins{}, Enrolment{}
	}
}
