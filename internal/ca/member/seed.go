package member

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// unseededState stands in for the log until the CA has seeded it, which waits until every replica is upgraded from v0.3.0.
type unseededState struct {
	mutex sync.Mutex
	// imported is nil before the first read-back. It includes the outbox.
	imported *memberlog.State
	// versions has those of the routers, the ROAs and the ledger's freeze. They keep an outbox from undoing a later decision.
	versions map[string]authority.Version
	// importEvents are in effect in imported, and the seed commits them.
	importEvents []authority.Event
}

// maxRecordedVersionCount bounds the versions in the member's record.
const maxRecordedVersionCount = 8192

// addVersions omits the events whose effect only their own outbox has, so that they apply at each start.
func (u *unseededState) addVersions(events []authority.Event) {
	for _, event := range events {
		if event.Kind != memberlog.KindASPAChanged && event.Kind != ledger.KindFrozen {
			for _, subject := range authority.ListSubjects(memberlog.Fold{}, event) {
				u.versions[subject] = max(u.versions[subject], event.Version)
			}
		}
	}
	delete(u.versions, authority.AllQueuedSubject)
}

// dropImportEvents keeps the seed from undoing the events later.
func (u *unseededState) dropImportEvents(later []authority.Event) {
	getSubject := memberlog.Fold{}.GetSubject
	u.importEvents = slices.DeleteFunc(u.importEvents, func(event authority.Event) bool {
		return slices.ContainsFunc(later, func(other authority.Event) bool { return getSubject(other) == getSubject(event) })
	})
}

// addUnseededEvents applies events, which the outbox has just stored, unless there is a log.
func (h *hostLog) addUnseededEvents(events []authority.Event) {
	if !h.isImported() {
		return
	}
	queued, _ := h.ListQueued() // Log.Run reports a damaged outbox.
	u := &h.unseeded
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.imported != nil {
		u.imported = new(u.imported.ApplyEvents(events))
		u.addVersions(queued[max(0, len(queued)-len(events)):])
		u.dropImportEvents(events)
	}
}

// isImported reports whether the unseeded state is in use.
func (h *hostLog) isImported() bool {
	h.unseeded.mutex.Lock()
	defer h.unseeded.mutex.Unlock()
	return h.unseeded.imported != nil && h.GetView().Revision == 0
}

// listRecordedVersions returns the latest versions of the unseeded state, for the CA that takes over.
func (h *hostLog) listRecordedVersions() map[string]authority.Version {
	if !h.isImported() {
		return nil
	}
	h.unseeded.mutex.Lock()
	defer h.unseeded.mutex.Unlock()
	versions := maps.Clone(h.unseeded.versions)
	if len(versions) > maxRecordedVersionCount {
		dropped := slices.Sorted(maps.Values(versions))[len(versions)-maxRecordedVersionCount-1]
		maps.DeleteFunc(versions, func(_ string, version authority.Version) bool { return version <= dropped })
	}
	return versions
}

// getState returns the member's state. isKnown is false while the host has neither a part of the log nor a state to seed it with.
func (h *hostLog) getState() (state memberlog.State, isKnown bool) {
	u := &h.unseeded
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if view := h.GetView(); view.Revision > 0 {
		u.imported, u.versions = nil, nil
		return view.State, true
	} else if u.imported == nil {
		file := h.file.Load()
		return memberlog.State{Routers: file.Routers, ROAs: file.ROAs}, false
	}
	return *u.imported, true
}

// importState sets the seed, unless there is a log: the state of a CA of v0.3.0, or the file of a new enrolment.
// enrolments is from the record or the disk. After a takeover, the file may be outdated and adds only routers.
// recorded is the last result of listRecordedVersions at any host, unless a CA of v0.3.0 has written the record since.
func (h *hostLog) importState(
	enrolments map[string]rollover.Enrolment, recorded map[string]authority.Version, readBack publisher.ReadBack,
) {
	if _, isKnown := h.getState(); isKnown {
		return
	}
	file, decisions := h.file.Load(), h.node.Ledger.GetView().State
	isInherited := readBack.IsTakeover && readBack.HasPublishedROAs
	routers := map[string]memberlog.Router{}
	for name, stored := range enrolments {
		isRemoval := func(removal memberlog.Removal) bool {
			return removal.Name == name && !removal.Time.Before(stored.StartedAt)
		}
		if !stored.StartedAt.IsZero() && !stored.IsUnconfirmed && !slices.ContainsFunc(file.Removals, isRemoval) {
			if stored.ASN == h.author.Member {
				stored.ASN = 0
			}
			routers[name] = memberlog.Router{
				Name: name, Address: stored.Address, ASN: stored.ASN, StandardRTR: stored.StandardRTR, External: stored.External,
			}
		}
	}
	for _, router := range file.Routers {
		if !isInherited || routers[router.Name].Name == "" {
			if enrolments[router.Name].StartedAt.IsZero() && !readBack.HasPublishedROAs && len(readBack.Certificates) == 0 {
				router.EnrolledAt = time.Now().UTC() // The member's first start enrols it.
			}
			routers[router.Name] = router
		}
	}
	member := decisions.GetMember(h.author.Member)
	var events []authority.Event
	for _, router := range memberlog.SortRouters(slices.Collect(maps.Values(routers))) {
		// A new enrolment does not inherit what an intruder has decommissioned.
		if removal := decisions.GetRouter(member.ASN, router.Name).Decommission; removal.Position > member.Certification.Position {
			delete(routers, router.Name)
		} else if removal.IsSet() {
			events = append(events, h.author.EnrolRouter(router)...)
		}
	}
	state := memberlog.State{Routers: memberlog.SortRouters(slices.Collect(maps.Values(routers))), ROAs: readBack.ListPayloads()}
	if !isInherited {
		state.ROAs = state.ROAs.AddPayloads(file.ROAs)
	}
	if !readBack.HasPublishedROAs { // A network that is in service needs checkASPAEvents.
		state.ASPAs = file.ASPAs
	}
	if freeze := member.Freeze; freeze.Position > member.Certification.Position {
		state = state.ApplyEvents([]authority.Event{memberlog.Author{Actor: freeze.Actor}.SetFreeze(true)})
	} else if isFrozen := file.Freeze && !isInherited; isFrozen || freeze.IsSet() {
		events = append(events, h.author.SetFreeze(isFrozen))
	}
	for index := range events {
		events[index].Version = authority.AssumedVersion
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	queued, _ := h.ListQueued() // Log.Run reports a damaged outbox.
	u := &h.unseeded
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.versions = listLedgerVersions(decisions, member)
	for subject, version := range recorded {
		u.versions[subject] = max(u.versions[subject], version)
	}
	var latestVersion authority.Version
	for _, event := range queued {
		latestVersion = max(latestVersion, event.Version)
	}
	for _, subject := range memberlog.ListRevertedSubjects(queued, *file) { // v0.3.0 has applied this file after a rollback.
		u.versions[subject] = max(u.versions[subject], latestVersion+1)
	}
	state = state.ApplyEvents(events)
	net := h.SelectNetEffect(state, authority.NewVersions(u.versions), queued)
	u.addVersions(net)
	u.imported, u.importEvents = new(state.ApplyEvents(net)), events
	u.dropImportEvents(net)
	notify.Send(h.changed)
}

// listLedgerVersions returns the versions of the decisions that the ledger has about the current enrolment of member.
func listLedgerVersions(decisions *ledger.State, member ledger.Member) map[string]authority.Version {
	versions := map[string]authority.Version{}
	entries, _ := decisions.ListEntries(ledger.Query{
		After: member.Certification.Position, Member: member.ASN,
		Kinds: []ledger.Kind{ledger.KindDecommissioned, ledger.KindRecommissioned, ledger.KindFrozen, ledger.KindUnfrozen},
	}, math.MaxInt)
	for _, entry := range entries {
		versions[memberlog.Fold{}.GetSubject(authority.Event{Entry: entry})] = authority.NewVersion(entry.GetEventTime())
	}
	return versions
}

// addSeed makes change start the log.
func (h *hostLog) addSeed(change *logclient.Change[memberlog.State]) {
	state, _ := h.getState()
	h.unseeded.mutex.Lock()
	defer h.unseeded.mutex.Unlock()
	change.Seed, change.SeedVersions = &state, authority.NewVersions(h.unseeded.versions)
	change.Events = slices.Concat(h.unseeded.importEvents, change.Events)
}

// writeWithoutLog applies change through the separate requests of v0.3.0.
func (h *hostLog) writeWithoutLog(
	ctx context.Context, change logclient.Change[memberlog.State], entries []ledger.Entry,
) (position model.Position, err error) {
	repository := h.node.Repository
	if len(entries) > 0 {
		_, err = repository.AppendEntries(ctx, entries...) // The caller has omitted those that the ledger refuses.
	}
	if err == nil && change.Record != nil {
		err = repository.WriteRecord(ctx, change.Record)
	}
	if err == nil && change.Routers != nil {
		err = repository.PutRouterList(ctx, *change.Routers)
	}
	if err != nil || !hasObjects(change.Objects, change.UploadID) {
		return position, err
	}
	return repository.PublishUpload(ctx, change.Objects, change.UploadID)
}

func hasObjects(objects []publication.Change, uploadID uint64) bool {
	return len(objects) > 0 || uploadID != 0
}

// listEnrolments returns the routers' settings from before the log: those of record after a takeover, and otherwise those of the disk.
func (m *member) listEnrolments(record memberState, isTakeover bool) map[string]rollover.Enrolment {
	enrolments := map[string]rollover.Enrolment{}
	for name, router := range m.routers {
		enrolments[name] = router.machine.Enrolment
	}
	for name, state := range record.Routers {
		if isTakeover || enrolments[name].StartedAt.IsZero() {
			enrolments[name] = state.Enrolment
		}
	}
	return enrolments
}

// updateEnrolment keeps the router's settings in its state for as long as there is no log.
func (r *managedRouter) updateEnrolment(hasLog bool, now time.Time) {
	if hasLog || r.machine.Policy.Decommissioned {
		r.machine.Enrolment = rollover.Enrolment{}
		return
	}
	r.machine.Enrolment = rollover.Enrolment{
		StartedAt: clock.SelectEarlier(cmp.Or(r.machine.Enrolment.StartedAt, now), now),
		Address:   r.settings.Address, ASN: r.settings.ASN, StandardRTR: r.settings.StandardRTR, External: r.settings.External,
	}
}
