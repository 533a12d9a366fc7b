package member

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
)

// reconcileMachines makes the machines and their policies match the settings.
func (m *member) reconcileMachines(now time.Time) {
	common := rollover.Policy{
		ASN: m.loaded.ASN, Cycle: model.Cycle(m.loaded.Cycle), KeyLifetime: m.loaded.KeyLifetime.Duration(),
		ManifestLifetime: m.loaded.ManifestLifetime.Duration(),
		SilenceTimeout:   m.loaded.SilenceTimeout.Duration(), Frozen: m.isFrozen(), Decommissioned: true,
		HistoryLimit: min(max(historyBudget/max(len(m.routers), 1), minHistoryLimit), maxHistoryLimit),
	}
	if m.IsHosted() {
		common.HistoryLimit = minHistoryLimit
	}
	for _, router := range m.routers {
		router.machine.Policy = common
		router.settings = ca.RouterConfig{}
		router.isConfigured = m.loaded.Version.Routers.HasRouter(router.name)
	}
	for _, listed := range slices.Concat(m.state.Routers, m.loaded.Version.Routers) {
		if m.routers[listed.Name] == nil {
			router := m.addRouter(listed.Name, m.takeOrphanState(listed.Name))
			router.machine.Policy, router.isConfigured = common, m.loaded.Version.Routers.HasRouter(listed.Name)
			if m.recovered {
				router.machine.Recover(rollover.ReadBack{}, now)
			}
		}
	}
	for _, settings := range m.listEnrolledRouters() {
		router := m.routers[settings.Name]
		router.settings = settings
		policy := &router.machine.Policy
		policy.ASN = cmp.Or(settings.ASN, m.loaded.ASN)
		policy.External = settings.External
		policy.HasStandardView = settings.StandardRTR
		policy.HasStopCommand = settings.StopCommand != ""
		policy.Decommissioned = false
	}
	hasLog := m.log.GetView().Revision > 0
	for _, router := range m.routers {
		if m.recovered {
			router.updateEnrolment(hasLog, now)
		}
	}
}

// reconcileLinks gives each enrolled router a link with its current settings.
func (m *member) reconcileLinks(ctx context.Context) {
	for _, router := range m.routers {
		if link := router.link; link != nil && (link.settings != router.settings || link.enrolledAddress != m.findOtherAddress(router)) {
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
	link := &routerLink{settings: router.settings, enrolledAddress: m.findOtherAddress(router), requests: newLatestValue[routerRequest]()}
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

// adoptCertificates gives the machines the keys that a merge has added to the log.
func (m *member) adoptCertificates(now time.Time) {
	for _, logged := range m.state.Certificates {
		if router := m.routers[logged.Router]; m.recovered && router != nil && router.machine.FindKey(logged.SKI) == nil {
			if material, err := parseLoggedCertificate(logged); err == nil {
				router.machine.Recover(rollover.ReadBack{Published: []rollover.Material{material}}, now)
			}
		}
	}
}

func parseLoggedCertificate(logged memberlog.Certificate) (rollover.Material, error) {
	certificate, err := rpki.ParseCertificate(logged.Content)
	if err != nil {
		return rollover.Material{}, err
	}
	return convertCertificate(certificate)
}

// listMaterials returns, by serial tag, the unrevoked certificates of the log and of the publication point. After a recovery the
// point may lack some, or have them under a CA key that this host cannot verify. Before the seed, only the point has them.
func listMaterials(state memberlog.State, readBack publisher.ReadBack) map[string][]rollover.Material {
	materials := map[string][]rollover.Material{}
	addMaterial := func(material rollover.Material, err error) {
		if _, isRevoked := readBack.Revocations[material.Serial]; err == nil && !isRevoked {
			tag := extractSerialTag(material.Serial)
			materials[tag] = append(materials[tag], material)
		}
	}
	for _, logged := range state.Certificates {
		addMaterial(parseLoggedCertificate(logged))
	}
	for _, certificate := range readBack.Certificates {
		addMaterial(convertCertificate(certificate))
	}
	return materials
}

// recoverState reads the log, or prepares its seed. It is the same for a start, a takeover and a restore.
func (m *member) recoverState(ctx context.Context, readBack publisher.ReadBack, record memberState) error {
	if err := m.log.synchronizeState(ctx); err != nil {
		return err
	}
	if err := m.Ledger.Synchronize(ctx); err != nil { // The log may have restored entries.
		return err
	}
	enrolments := readLocked(m, func() map[string]rollover.Enrolment { return m.listEnrolments(record, readBack.IsTakeover) })
	m.log.importState(enrolments, record.Versions, readBack)
	if readLocked(m, func() bool { return m.recovered }) {
		return nil
	}
	if err := m.enrolUnknownRouters(ctx); httpapi.GetStatus(err) == http.StatusServiceUnavailable {
		return err
	}
	return nil // The alarm config_differs names a router that the ledger refuses.
}

// recoverRouters is the member's recoverFunc.
func (m *member) recoverRouters(ctx context.Context, readBack publisher.ReadBack) error {
	revokedSerials := map[string]map[string]bool{}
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
	if err := m.recoverState(ctx, readBack, record); err != nil {
		return err
	}
	state, _ := m.log.getState()
	materials := listMaterials(state, readBack)
	m.log.forgetStoredState()
	foreignSKIs := m.listForeignRevokedKeys(ctx)
	manifestExpiresAt := m.Publisher.GetStatus().ManifestExpiresAt
	isExpired := !manifestExpiresAt.IsZero() && m.Repository.EstimateTime().After(manifestExpiresAt)
	_ = m.submitInput(ctx, func(now time.Time) {
		for name := range record.Routers {
			if m.routers[name] == nil && !m.recovered {
				m.addRouter(name, rollover.State{})
			}
		}
		if !m.recovered && record.IssuerSKI == m.GetEnrolmentSKI() &&
			(record.ChangedAt.After(m.releasedFreeze.ChangedAt) || m.releasedFreeze.ChangedAt.IsZero()) {
			m.releasedFreeze = record.releasedFreeze
		}
		m.readDecisions()
		m.reconcileMachines(now) // It adds the routers of the log.
		tags := m.assignSerialTags(slices.Collect(maps.Keys(materials)))
		m.reconcileMachines(now)
		for router, tag := range tags {
			router.machine.Recover(rollover.ReadBack{
				Published: materials[tag], RevokedSerials: revokedSerials[tag], Record: record.Routers[router.name],
				HasMemberRecord: len(record.Routers) > 0, IsTakeover: readBack.IsTakeover, IsExpired: isExpired,
				Epoch: m.Lease.GetLease().Epoch,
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
