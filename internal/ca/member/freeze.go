package member

import (
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// releasedFreeze is a `schedule freeze` in the state of a release without a ledger. The import of the history commits it.
type releasedFreeze struct {
	Frozen    bool      `json:"frozen,omitempty"`
	ChangedAt time.Time `json:"frozen_changed_at,omitzero"`
}

func (m *member) isFrozen() bool { return m.state.IsFrozen() || m.releasedFreeze.Frozen }

func (m *member) handleFreeze(request *http.Request, input api.Freeze) (api.Freeze, error) {
	if err := ca.CheckJustification(api.Justification{Reason: input.Reason}); err != nil {
		return api.Freeze{}, err
	}
	if !input.Frozen && readLocked(m, func() bool { return m.loaded.Freeze && m.isFrozen() }) {
		return api.Freeze{}, httpapi.Errorf(http.StatusConflict, "the configuration file sets freeze = true; change it and reload")
	}
	// The import would otherwise repeat a freeze of an earlier release after its end.
	if !m.waitUntil(request.Context(), ca.RecordTimeout, func() bool { return m.recovered && m.isHistoryImported() }) {
		return api.Freeze{}, httpapi.Errorf(http.StatusServiceUnavailable, "the repository is unreachable; nothing was changed")
	}
	event := memberlog.Author{Member: m.Settings.ASN, Actor: httpapi.GetCaller(request).String()}.SetFreeze(input.Frozen)
	event.Reason, event.Basis = input.Reason, m.resolveBasis(input.Position)
	if err := m.log.commitRequest(request.Context(), event); err != nil {
		return api.Freeze{}, err
	}
	m.Daemon.Logger.Info("schedule freeze changed", "frozen", input.Frozen, "actor", event.Actor)
	return api.Freeze{Frozen: input.Frozen}, m.submitInput(request.Context(), func(time.Time) {})
}
