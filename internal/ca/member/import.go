package member

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// alarmHistoryNotImported (warning) means that the event log of an earlier release is not in the ledger yet. The CA retries. Action: Fix
// the cause in the text.
const alarmHistoryNotImported = "history_not_imported"

// importHistory appends the event log of an earlier release to the ledger.
// If a CA of the member has done so, it appends what that import lacks.
func (m *member) importHistory(ctx context.Context) error {
	cycle := m.Settings.Cycle.Duration()
	isComplete := false
	isPending := func() bool { return m.recovered && (!m.isHistoryImported() || !isComplete) }
	for ctx.Err() == nil {
		if !m.waitUntil(ctx, time.Hour, isPending) {
			continue
		}
		var err error
		if readLocked(m, m.isHistoryImported) {
			isComplete, err = m.completeImport(ctx)
		} else {
			err = m.appendHistory(ctx)
		}
		ca.SetErrorAlarm(m.Daemon.Alarms, alarmHistoryNotImported, daemon.SeverityWarning, err)
		delay := computeMaxRetryDelay(cycle)
		if _, isRefusal := errors.AsType[*ledger.Refusal](err); isRefusal {
			delay = cycle
		}
		clock.Sleep(ctx, delay)
	}
	return nil
}

func (m *member) appendHistory(ctx context.Context) error {
	m.mutex.Lock()
	emergencySKIs := m.getHistory().ListEmergencyKeys()
	freeze := m.releasedFreeze
	basis := m.view.Position
	m.mutex.Unlock()
	entries := convertHistory(m.buildHistory(), emergencySKIs)
	if freeze.Frozen {
		entries = append(entries, ledger.Entry{
			Kind: ledger.KindFrozen, Member: m.Settings.ASN, Basis: basis, OccurredAt: freeze.ChangedAt, Imported: true,
		})
	}
	if err := m.log.commitEntries(ctx, entries...); err != nil {
		return err
	}
	return m.log.commitEntries(ctx, ledger.Entry{Kind: ledger.KindHistoryImported, Member: m.Settings.ASN})
}

// convertHistory returns the ledger entries for history, marked as the member's word.
func convertHistory(history api.KeyHistory, emergencySKIs map[model.SKI]time.Time) (entries []ledger.Entry) {
	keys := map[model.SKI]api.Key{}
	for _, key := range history.Keys {
		keys[key.SKI] = key
		entries = append(entries, convertKey(key, emergencySKIs[key.SKI])...)
	}
	for _, r := range history.Rollovers {
		if !r.Emergency {
			continue
		}
		if ledger.ValidateReason(r.ID) != nil { // Earlier releases accepted any ID.
			r.ID = hex.EncodeToString([]byte(r.ID))
		}
		request, finish := rollover.DescribeEmergency(r, keys[r.OldSKI].ASN)
		if r.Phase == api.PhasePreempted {
			finish.OccurredAt = clock.SelectLater(finish.OccurredAt, keys[r.OldSKI].RevokedAt)
		}
		entries = append(entries, request)
		if r.IsFinished() {
			entries = append(entries, finish)
		}
	}
	for _, gap := range history.Gaps {
		id := sha256.Sum256(fmt.Append(nil, gap.Router, gap.From.UnixNano(), gap.Reason))
		entries = append(entries, ledger.Entry{
			Kind: ledger.KindHistoryGap, ID: hex.EncodeToString(id[:8]), Router: gap.Router,
			Reason: strings.Map(dropControl, gap.Reason), OccurredAt: gap.From, ExpiresAt: gap.To,
		})
	}
	for index := range entries {
		entries[index].Member = history.ASN
		entries[index].Imported = true
	}
	return entries
}

// convertKey takes a zero emergencyAt for a key that no emergency has revoked.
func convertKey(key api.Key, emergencyAt time.Time) (entries []ledger.Entry) {
	addEntry := func(entry ledger.Entry) {
		entry.Router = key.Router
		entry.ASN = key.ASN
		entry.SKI = key.SKI
		entries = append(entries, entry)
	}
	if strings.HasPrefix(key.Router, orphanNamePrefix) {
		key.Router = ""
	}
	if certifiedAt := cmp.Or(key.PublishedAt, key.ActivatedAt); key.Router != "" && !certifiedAt.IsZero() {
		addEntry(ledger.Entry{Kind: ledger.KindKeyCertified, OccurredAt: certifiedAt, ExpiresAt: key.ExpiresAt})
	}
	if key.Router != "" && !key.ActivatedAt.IsZero() {
		addEntry(ledger.Entry{Kind: ledger.KindKeyActivated, OccurredAt: key.ActivatedAt, Estimated: key.ActivationEstimated})
	}
	if !key.RevokedAt.IsZero() {
		entry := ledger.Entry{Kind: ledger.KindKeyRevoked, Cause: ledger.CauseScheduled, Actor: key.RevokedBy, OccurredAt: key.RevokedAt}
		if !emergencyAt.IsZero() {
			entry.Cause, entry.OccurredAt = ledger.CauseEmergency, clock.SelectEarlier(emergencyAt, key.RevokedAt)
			entry.ExtendEmergency(key.RevokedAt)
		}
		addEntry(entry)
	}
	return entries
}

func dropControl(character rune) rune {
	if unicode.IsControl(character) {
		return -1
	}
	return character
}
