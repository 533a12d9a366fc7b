package member

import (
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const alarmFreezeDiffers = "freeze_differs"

// freezeState is the result of the latest `schedule freeze` or its reversal. Once the CA has imported its history,
// it only caches the ledger.
type freezeState struct {
	Frozen    bool      `json:"frozen,omitempty"`
	ChangedAt time.Time `json:"frozen_changed_at,omitzero"`
}

func (m *member) getRecordedFreeze() ledger.Decision {
	return m.ledger.GetMember(m.ledger.Member).Freeze
}

func (m *member) hasConfiguredFreeze() bool { return m.loaded.Freeze && !m.isFreezeIgnored }

// isConfiguredFreezeOutdated reports whether the ledger has ended a freeze, and no reload of this process has set one since.
func (m *member) isConfiguredFreezeOutdated() bool {
	ends, _ := m.ledger.ListEntries(
		ledger.Query{Member: m.ledger.Member, Kinds: []ledger.Kind{ledger.KindUnfrozen}, After: m.loaded.ReloadFreezePosition}, 1)
	return m.loaded.Freeze && !m.getRecordedFreeze().IsSet() && len(ends) > 0
}

func (m *member) updateFreezeAlarm() {
	m.Daemon.Alarms.Set(m.isFreezeIgnored, alarmFreezeDiffers, daemon.SeverityWarning,
		"the configuration sets freeze = true, but the previous CA's schedule was running, which it does until a reload")
}

// isFrozen is also true for a freeze that another host's configuration has set: a file that never had it does not lift it.
func (m *member) isFrozen() bool {
	recorded := m.getRecordedFreeze()
	return m.freeze.Frozen || m.hasConfiguredFreeze() || recorded.Actor == actorConfiguration && !recorded.At.Equal(m.configuredFreezeAt)
}

// applyRecordedFreeze applies the ledger to m.freeze. A freeze by the configuration file says nothing about it.
func (m *member) applyRecordedFreeze() {
	recorded := m.getRecordedFreeze()
	// This host's entry can be committed after the setting has been removed again.
	if m.hasConfiguredFreeze() || m.isFreezePending && m.recovered && recorded.Actor == actorConfiguration {
		m.configuredFreezeAt = recorded.At
		m.isFreezePending = m.isFreezePending && !recorded.IsSet()
	}
	if m.isHistoryImported() && recorded.Actor != actorConfiguration && recorded.IsSet() != m.freeze.Frozen {
		m.freeze = freezeState{recorded.IsSet(), time.Now()}
	}
}

// listFreezeEntries returns the entry that shows the federation the configuration's freeze setting.
func (m *member) listFreezeEntries() []ledger.Entry {
	entry := ledger.Entry{Member: m.ledger.Member, Actor: actorConfiguration, Basis: m.ledger.GetPosition()}
	switch recorded := m.getRecordedFreeze(); {
	case m.hasConfiguredFreeze() && !recorded.IsSet():
		entry.Kind = ledger.KindFrozen
		m.isFreezePending = true
	case !m.isFrozen() && recorded.Actor == actorConfiguration:
		entry.Kind = ledger.KindUnfrozen
	default:
		return nil
	}
	return []ledger.Entry{entry}
}

func (m *member) handleFreeze(request *http.Request, input api.Freeze) (api.Freeze, error) {
	if err := ca.CheckJustification(api.Justification{Reason: input.Reason}); err != nil {
		return api.Freeze{}, err
	}
	if !input.Frozen && readLocked(m, m.hasConfiguredFreeze) {
		return api.Freeze{}, httpapi.Errorf(http.StatusConflict, "the configuration file sets freeze = true; change it and reload")
	}
	// The import would otherwise repeat a freeze of an earlier release after its end.
	if !m.waitUntil(request.Context(), ca.RecordTimeout, func() bool { return m.recovered && m.isHistoryImported() }) {
		return api.Freeze{}, httpapi.Errorf(http.StatusServiceUnavailable, "the repository is unreachable; nothing was changed")
	}
	entry := ledger.Entry{
		Kind: ledger.KindUnfrozen, Member: m.Settings.ASN,
		Actor: httpapi.GetCaller(request).String(), Reason: input.Reason, Basis: m.resolveBasis(input.Position),
	}
	if input.Frozen {
		entry.Kind = ledger.KindFrozen
	}
	if err := m.CommitRequest(request.Context(), entry); err != nil {
		return api.Freeze{}, err
	}
	return api.Freeze{Frozen: input.Frozen}, m.submitRequest(request, func(actor string, now time.Time) error {
		m.freeze = freezeState{input.Frozen, now}
		m.Daemon.Logger.Info("schedule freeze changed", "frozen", input.Frozen, "actor", actor)
		return nil
	}, nil)
}
