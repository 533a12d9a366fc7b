package member

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// reconcileMachines makes the machines and their policies match the settings.
func (m *member) reconcileMachines(now time.Time) {
	common := rollover.Policy{
		ASN: m.loaded.ASN, Cycle: model.Cycle(m.loaded.Cycle), KeyLifetime: m.loaded.KeyLifetime.Duration(),
		SilenceTimeout: m.loaded.SilenceTimeout.Duration(), Frozen: m.isFrozen(), Decommissioned: true,
		HistoryLimit: min(max(historyBudget/max(len(m.routers), 1), minHistoryLimit), maxHistoryLimit),
	}
	for _, router := range m.routers {
		router.machine.Policy = common
		router.settings = ca.RouterConfig{}
		router.isConfigured, router.awaitsConfiguration = false, false
	}
	for _, settings := range m.loaded.Routers {
		if m.routers[settings.Name] == nil {
			router := m.addRouter(settings.Name, m.takeOrphanState(settings.Name))
			router.machine.Policy = common
			if m.recovered {
				router.machine.Recover(rollover.ReadBack{}, now)
			}
		}
		m.routers[settings.Name].isConfigured = true
	}
	for _, settings := range m.listUnlistedRouters() {
		m.routers[settings.Name].awaitsConfiguration = m.isUnconfirmed(settings) && !m.isDecommissioned(settings)
	}
	for _, settings := range m.listEnrolledRouters() {
		router := m.routers[settings.Name]
		router.settings = settings
		policy := &router.machine.Policy
		policy.ASN = cmp.Or(settings.ASN, m.loaded.ASN)
		policy.External = settings.External
		policy.HasStopCommand = settings.StopCommand != ""
		policy.Decommissioned = false
	}
	for _, router := range m.routers {
		router.updateEnrolment(now)
	}
}

// reconcileLinks gives each enrolled router a link with its current settings.
func (m *member) reconcileLinks(ctx context.Context) {
	for _, router := range m.routers {
		if link := router.link; link != nil && (link.settings != router.settings || link.inheritedAddress != m.inheritedAddresses[router.name]) {
			router.link.cancel()
			router.link = nil
			router.lastError = ""
		}
		if router.link == nil && !router.machine.Policy.Decommissioned && m.recovered {
			m.startLink(ctx, router)
		}
	}
}

func (m *member) startLink(ctx context.Context, router *managedRouter) {
	link := &routerLink{
		settings: router.settings, inheritedAddress: m.inheritedAddresses[router.name], requests: newLatestValue[routerRequest](),
	}
	ctx, link.cancel = context.WithCancel(ctx)
	router.link = link
	runLink := m.runRouterCalls
	if link.settings.External {
		runLink = m.runRouterCommands
	}
	m.links.Go(func() { runLink(ctx, router, link) })
}

const orphanNamePrefix = "(unknown router "

func (r *managedRouter) isOrphan() bool { return strings.HasPrefix(r.name, orphanNamePrefix) }

// formatOrphanName names the machine of published keys that belong to no known router.
func formatOrphanName(serialTag string) string { return orphanNamePrefix + serialTag + ")" }

// takeOrphanState removes and returns the state of keys that were published for a router
// before it was enrolled again.
func (m *member) takeOrphanState(routerName string) rollover.State {
	orphanName := formatOrphanName(formatSerialTag(routerName))
	orphan := m.routers[orphanName]
	if orphan == nil {
		return rollover.State{}
	}
	delete(m.routers, orphanName)
	return orphan.machine.State
}

// recoverRouters is the member's recoverFunc.
func (m *member) recoverRouters(ctx context.Context, readBack publisher.ReadBack) error {
	materials := map[string][]rollover.Material{}
	revokedSerials := map[string]map[string]bool{}
	for _, certificate := range readBack.Certificates {
		if material, err := convertCertificate(certificate); err == nil {
			tag := extractSerialTag(material.Serial)
			materials[tag] = append(materials[tag], material)
		}
	}
	for serial := range readBack.Revocations {
		tag := extractSerialTag(serial)
		if revokedSerials[tag] == nil {
			revokedSerials[tag] = map[string]bool{}
		}
		revokedSerials[tag][serial] = true
	}
	record, err := decodeRecord(readBack.Record, m.Settings.ASN, m.GetEnrolmentSKI())
	if err != nil {
		// The disk, the publication point and the routers still suffice to revoke keys.
		m.Daemon.Logger.Error("the member record in the repository is unusable and will be replaced", "error", err)
	}
	if err := m.restoreProvisionalRevocations(ctx, record.ProvisionalRevocations); err != nil {
		return err
	}
	foreignSKIs := m.listForeignRevokedKeys(ctx)
	manifestExpiresAt := m.Publisher.GetStatus().ManifestExpiresAt
	isExpired := !manifestExpiresAt.IsZero() && m.Repository.EstimateTime().After(manifestExpiresAt)
	_ = m.submitInput(ctx, func(now time.Time) {
		for name := range record.Routers {
			if m.routers[name] == nil && !m.recovered {
				m.addRouter(name, rollover.State{})
			}
		}
		m.cancelRemovals(record.CancelledRemovalIDs...)
		lostEpoch := m.Lease.GetLostEpoch()
		m.HasLostWrites.Store(lostEpoch != 0 && record.ConfigEpoch <= lostEpoch)
		m.configEpoch = max(m.configEpoch, record.ConfigEpoch)
		if readBack.IsTakeover && !m.HasLostWrites.Load() {
			m.inheritedASNs = m.listRecordedASNs(record)
			m.isFreezePending = false
		} else if recordedASNs := m.listRecordedASNs(record); !m.recovered &&
			slices.ContainsFunc(m.loaded.Routers, func(router ca.RouterConfig) bool { return m.hasOtherASN(recordedASNs, router) }) {
			m.updateConfigEpoch()
		}
		m.readLedger()
		if readBack.IsTakeover {
			m.inheritAddresses(record)
			m.isFreezeIgnored = m.isConfiguredFreezeOutdated()
		}
		if !m.recovered && record.IssuerSKI == m.GetEnrolmentSKI() &&
			(record.ChangedAt.After(m.freeze.ChangedAt) || m.freeze.ChangedAt.IsZero()) {
			m.freeze = record.freezeState
		}
		tags := m.assignSerialTags(slices.Collect(maps.Keys(materials)))
		m.reconcileMachines(now)
		for router, tag := range tags {
			router.machine.Recover(rollover.ReadBack{
				Published: materials[tag], RevokedSerials: revokedSerials[tag], Record: record.Routers[router.name],
				IsTakeover: readBack.IsTakeover, IsExpired: isExpired,
			}, now)
			m.revokePrematureKeys(router, now)
		}
		for _, ski := range foreignSKIs {
			if router, key := m.findKey(ski); key != nil {
				router.machine.RevokeKey(key, rollover.Cause{Actor: rollover.ActorRecovery, Emergency: true}, now)
			}
		}
		m.recovered = true
	})
	return ctx.Err()
}

// revokePrematureKeys revokes the keys that a wrong clock has certified. No validator accepts them.
func (m *member) revokePrematureKeys(router *managedRouter, now time.Time) {
	for _, key := range router.machine.Keys {
		if certificate, err := rpki.ParseCertificate(key.Certificate); err == nil && m.Publisher.IsPremature(certificate) {
			router.machine.RevokeKey(key, rollover.Cause{Actor: rollover.ActorRecovery}, now)
		}
	}
}

// assignSerialTags returns the tag of every router, and adds a machine for each published tag that has none.
func (m *member) assignSerialTags(publishedTags []string) map[*managedRouter]string {
	tags := map[*managedRouter]string{}
	assigned := map[string]bool{}
	for name, router := range m.routers {
		if tag, isOrphan := strings.CutPrefix(name, orphanNamePrefix); isOrphan {
			publishedTags = append(publishedTags, strings.TrimSuffix(tag, ")"))
		} else {
			tags[router] = formatSerialTag(name)
			assigned[formatSerialTag(name)] = true
		}
	}
	for _, tag := range publishedTags {
		switch name := formatOrphanName(tag); {
		case assigned[tag]:
			delete(m.routers, name) // The router has been enrolled again, and recovers its keys from the read-back.
		case m.routers[name] == nil:
			tags[m.addRouter(name, rollover.State{})] = tag
		default:
			tags[m.routers[name]] = tag
		}
	}
	return tags
}
