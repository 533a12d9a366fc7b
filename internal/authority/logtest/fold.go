package logtest

import (
	"encoding/json"
	"maps"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
)

// KindValueSet is the kind of NewEvent, which the ledger does not know.
const KindValueSet ledger.Kind = "value_set"

// Values is the state of Fold: the Reason of the last event about each Router.
type Values map[string]string

// Fold implements authority.Fold for Values. An event with a Cause has no subject, like a revocation.
type Fold struct{}

// NewEvent returns the event that sets name to value.
func NewEvent(name, value string) authority.Event {
	return authority.Event{Entry: ledger.Entry{Kind: KindValueSet, Router: name, Reason: value}}
}

// ApplyCommit implements authority.Fold.
func (Fold) ApplyCommit(state Values, commit *authority.Commit) Values {
	next := Values{}
	maps.Copy(next, state)
	for _, event := range commit.Events {
		next[event.Router] = event.Reason
	}
	return next
}

// EncodeState implements authority.Fold.
func (Fold) EncodeState(state Values) ([]byte, error) { return json.Marshal(state) }

// DecodeState implements authority.Fold.
func (Fold) DecodeState(checkpoint []byte) (state Values, err error) {
	err = json.Unmarshal(checkpoint, &state)
	return state, err
}

// MergeState implements authority.Fold.
func (Fold) MergeState(current, other Values, compareVersions func(string) int) (Values, []authority.Event) {
	merged := Values{}
	maps.Copy(merged, current)
	for name, value := range other {
		if current[name] == "" || compareVersions(name) > 0 {
			merged[name] = value
		}
	}
	return merged, nil
}

// GetSubject implements authority.Fold.
func (Fold) GetSubject(event authority.Event) string {
	if event.Cause != "" {
		return ""
	}
	return event.Router
}
