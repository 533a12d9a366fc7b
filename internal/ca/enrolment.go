package ca

import (
	"context"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
)

// reconcileRouters makes the machines, their policies and their links match the settings.
func (m *member) reconcileRouters(ctx context.Context, now time.Time) {
	enrolled := map[string]RouterConfig{}
	for _, settings := range m.loaded.Routers {
		enrolled[settings.Name] = settings
		if m.routers[settings.Name] == nil {
			if router := m.addRouter(settings.Name, m.takeOrphanState(settings.Name)); m.recovered {
				router.machine.Recover(rollover.ReadBack{}, now)
			}
		}
	}
	for name, router := range m.routers {
		settings, isEnrolled := enrolled[name]
		router.machine.Policy = rollover.Policy{
			Cycle: m.loaded.Cycle.Duration(), KeyLifetime: m.loaded.KeyLifetime.Duration(),
			Frozen: m.isFrozen(), Decommissioned: !isEnrolled,
		}
		if router.link != nil && router.link.settings != settings {
			router.link.cancel()
			router.link, router.lastError = nil, ""
		}
		if router.link == nil && isEnrolled && m.recovered {
			m.startLink(ctx, router, settings)
		}
	}
}

func (m *member) isFrozen() bool { return m.frozen || m.loaded.Freeze }

func (m *member) startLink(ctx context.Context, router *managedRouter, settings RouterConfig) {
	link := newRouterLink(settings, m.loaded.Cycle.Duration(), m.daemon.Credentials)
	ctx, link.cancel = context.WithCancel(ctx)
	router.link = link
	m.links.Go(func() {
		link.runCalls(ctx, func(status api.SigningKeyStatus, err error) {
			_ = m.submitInput(ctx, func(now time.Time) {
				switch {
				case router.link != link:
				case err != nil:
					router.lastError = err.Error()
					router.machine.ObserveFailure(now)
				default:
					router.lastError = ""
					router.machine.ObserveRouter(status, now)
				}
			})
		})
	})
}

// formatOrphanName names the machine of published keys that belong to no known router.
func formatOrphanName(serialTag string) string { return "(unknown router " + serialTag + ")" }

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
	materials, revokedSerials := map[string][]rollover.Material{}, map[string]map[string]bool{}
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
	_ = m.submitInput(ctx, func(now time.Time) {
		tags := m.assignSerialTags(slices.Collect(maps.Keys(materials)))
		for router, tag := range tags {
			router.machine.Recover(rollover.ReadBack{Published: materials[tag], RevokedSerials: revokedSerials[tag]}, now)
		}
		m.recovered = true
	})
	return ctx.Err()
}

// assignSerialTags returns the tag of every router, and adds a machine for each published tag that has none.
func (m *member) assignSerialTags(publishedTags []string) map[*managedRouter]string {
	tags, assigned := map[*managedRouter]string{}, map[string]bool{}
	for name, router := range m.routers {
		tag := formatSerialTag(name)
		if keys := router.machine.Keys; len(keys) > 0 {
			tag = extractSerialTag(keys[0].Serial)
		}
		tags[router], assigned[tag] = tag, true
	}
	for _, tag := range publishedTags {
		if !assigned[tag] {
			tags[m.addRouter(formatOrphanName(tag), rollover.State{})] = tag
		}
	}
	return tags
}
