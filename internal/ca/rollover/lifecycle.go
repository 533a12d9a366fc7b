package rollover

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// KeyState is the desired state of a key. Only enterState changes it.
type KeyState string

// nextStates lists the transitions of a key. No state follows api.KeyRevoked.
var nextStates = map[KeyState][]KeyState{
	api.KeyStandby: {api.KeyActive, api.KeyDraining, api.KeyExposed, api.KeyRevoked},
	// An external router's key returns to api.KeyStandby if its switch is aborted.
	api.KeyActive: {api.KeyStandby, api.KeyDraining, api.KeyExposed, api.KeyRevoked},
	// An exposed key becomes active if the router turns out to hold it.
	api.KeyExposed:  {api.KeyActive, api.KeyRevoked},
	api.KeyDraining: {api.KeyRevoked},
}

// enterState makes a transition of nextStates, and ignores any other. A key that is retired or revoked loses its private half.
func (k *Key) enterState(next KeyState) {
	if !slices.Contains(nextStates[k.State], next) {
		return
	}
	k.State = next
	if next != api.KeyStandby && next != api.KeyActive {
		k.PrivateKey = nil
	}
}

// ErasePrivateKeys is for the state of a superseded process, and reports whether it had any. A takeover would deliver none of them.
func (s *State) ErasePrivateKeys() (isChanged bool) {
	for _, key := range s.Keys {
		if key != nil && key.PrivateKey != nil {
			key.enterState(api.KeyExposed)
			key.PrivateKey, isChanged = nil, true
		}
	}
	return isChanged
}

// RetirementCause ranks the reasons to end a key.
type RetirementCause uint8

// The causes, from the mildest to the worst.
const (
	RetirementScheduled RetirementCause = iota
	// RetirementSuspected means that an earlier process told the router of an emergency for the key, or replaced the key without a record.
	RetirementSuspected
	RetirementEmergency
)

var retirementCauseNames = []string{"scheduled", "suspected", "emergency"}

// MarshalText returns the cause's name.
func (c RetirementCause) MarshalText() ([]byte, error) { return []byte(retirementCauseNames[c]), nil }

// UnmarshalText accepts the results of MarshalText.
func (c *RetirementCause) UnmarshalText(text []byte) error {
	index := slices.Index(retirementCauseNames, string(text))
	if index < 0 {
		return fmt.Errorf("retirement cause is %.32q, expected one of %v", text, retirementCauseNames)
	}
	*c = RetirementCause(index)
	return nil
}

// Retirement holds the terms on which a key ends, whichever rollovers drain it. They only tighten.
type Retirement struct {
	Cause RetirementCause `json:"cause,omitempty"`
	// Deadline, unless it is zero, is when the key is revoked whatever its drain gate says.
	Deadline time.Time `json:"deadline,omitzero"`
}

// tightenRetirement keeps the worse cause and the earlier deadline.
func (k *Key) tightenRetirement(terms Retirement) {
	k.Retirement = Retirement{max(k.Retirement.Cause, terms.Cause), clock.SelectEarliestSet(k.Retirement.Deadline, terms.Deadline)}
}

// mayBeCompromised reports whether the key's revocation must not pass as scheduled.
func (k *Key) mayBeCompromised() bool { return k.Retirement.Cause >= RetirementSuspected }

// UnmarshalJSON also reads the keys of releases up to v0.3.0, which have no Retirement.
func (k *Key) UnmarshalJSON(content []byte) error {
	type fields Key
	stored := struct {
		*fields
		HasUnknownCause bool `json:"has_unknown_cause"`
	}{fields: (*fields)(k)}
	err := json.Unmarshal(content, &stored)
	if stored.HasUnknownCause {
		k.tightenRetirement(Retirement{Cause: RetirementSuspected})
	}
	return err
}
