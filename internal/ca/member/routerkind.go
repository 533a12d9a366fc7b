package member

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
)

func getEnrolledKind(enrolment rollover.Enrolment) ca.RouterKind {
	return ca.RouterKind{External: enrolment.External, StandardRTR: enrolment.StandardRTR}
}

// isChangedAfter reports whether the local time changedAt, which is zero if unknown, follows the repository's time decidedAt.
func (m *member) isChangedAfter(changedAt, decidedAt time.Time) bool {
	return !changedAt.IsZero() && changedAt.Add(m.view.ClockOffset).After(decidedAt)
}

// listOtherKinds returns, by router name, the recorded enrolments whose kind is not the configured one.
func (m *member) listOtherKinds(record memberState) map[string]rollover.Enrolment {
	enrolments := map[string]rollover.Enrolment{}
	for _, router := range m.loaded.Routers {
		recorded := cmp.Or(record.Routers[router.Name], &rollover.State{}).Enrolment
		if !recorded.StartedAt.IsZero() && !recorded.IsUnconfirmed && getEnrolledKind(recorded) != router.GetKind() {
			enrolments[router.Name] = recorded
		}
	}
	return enrolments
}

// inheritKinds keeps the recorded kind of each router, unless this host's configuration has changed it later.
func (m *member) inheritKinds(record memberState) {
	m.inheritedKinds = map[string]rollover.Enrolment{}
	for name, recorded := range m.listOtherKinds(record) {
		if m.isChangedAfter(m.loaded.Changes.RouterKinds[name].ChangedAt, cmp.Or(recorded.KindChangedAt, recorded.StartedAt)) {
			m.updateConfigEpoch()
		} else {
			m.inheritedKinds[name] = recorded
		}
	}
}

// applyInheritedKind returns router with the kind that inheritKinds has kept for it, if any.
func (m *member) applyInheritedKind(router ca.RouterConfig) ca.RouterConfig {
	inherited, isInherited := m.inheritedKinds[router.Name]
	if !isInherited {
		return router
	}
	if router.External != inherited.External {
		router = ca.RouterConfig{Name: router.Name, ASN: router.ASN, Address: inherited.Address, External: inherited.External}
	}
	router.StandardRTR = inherited.StandardRTR
	return router
}
