package memberlog

import (
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// kindConfigurationApplied has authority.AllQueuedSubject, and no effect on the state.
const kindConfigurationApplied ledger.Kind = "configuration_applied"

// tableChange is the edit of a file's table from which an event was planned.
type tableChange[Table any] struct {
	Previous Table `json:"previous"`
	Next     Table `json:"next"`
}

// editedRouter and editedASPA are the Data of the events of a reload.
type (
	editedRouter struct {
		Router
		Edit *tableChange[Router] `json:"edit,omitempty"`
	}
	editedASPA struct {
		aspa.Record
		Edit *tableChange[aspa.Record] `json:"edit,omitempty"`
	}
)

// editRouter returns the events for a [[router]] table that has changed from previous, which may be zero, to next.
func (a Author) editRouter(state State, previous, next Router) []authority.Event {
	events := a.EnrolRouter(mergeRouter(state, previous, next))
	events[1] = newEvent(events[1].Entry, editedRouter{decodeData[Router](events[1]), &tableChange[Router]{previous, next}})
	return events
}

// editASPA is the same for an [[aspa]] table.
func (a Author) editASPA(state ASPAs, previous, next aspa.Record) authority.Event {
	return newEvent(a.newEntry(KindASPAChanged, ""), editedASPA{mergeASPA(state, previous, next), &tableChange[aspa.Record]{previous, next}})
}

// RebaseQueued plans the event of a reload again for state, so that it keeps what its host did not know and did not edit.
func RebaseQueued(state State, queued authority.Event) []authority.Event {
	switch queued.Kind {
	case KindRouterEnrolled:
		if data := decodeData[editedRouter](queued); data.Edit != nil {
			router := mergeRouter(state, data.Edit.Previous, data.Edit.Next)
			router.EnrolledAt = data.EnrolledAt
			queued.Data = newEvent(queued.Entry, router).Data
		}
	case KindASPAChanged:
		if edit := decodeData[editedASPA](queued).Edit; edit != nil {
			queued.Data = newEvent(queued.Entry, mergeASPA(state.ASPAs, edit.Previous, edit.Next)).Data
		}
	case ledger.KindUnfrozen:
		if queued.Actor == ActorConfiguration && state.Freeze == FreezeRequested {
			return nil
		}
	}
	return []authority.Event{queued}
}

// ConfirmItems returns the events that decide again, with their values in state, the items that file lists. They supersede every
// earlier reload that a host has queued, and each earlier change of those items that a recovery has lost.
func (a Author) ConfirmItems(state State, file Version) []authority.Event {
	events := append(a.changeROAs(roaChange{Added: file.ROAs}), authority.Event{Entry: a.newEntry(kindConfigurationApplied, "")})
	for _, router := range state.Routers {
		if file.Routers.HasRouter(router.Name) {
			events = append(events, newEvent(a.newEntry(KindRouterEnrolled, router.Name), router))
		}
	}
	for _, item := range file.ASPAs {
		events = append(events, a.ChangeASPA(state.ASPAs.GetRecord(item.Customer)))
	}
	return events
}

// ListRevertedSubjects returns the ROA payloads that the queued events add and file lacks, or remove and file lists.
func ListRevertedSubjects(queued []authority.Event, file Version) (subjects []string) {
	added := State{}.ApplyEvents(queued).ROAs.RemovePayloads(file.ROAs)
	removed := file.ROAs.RemovePayloads(State{ROAs: file.ROAs}.ApplyEvents(queued).ROAs)
	for _, payload := range slices.Concat(added, removed) {
		subjects = append(subjects, payload.getSubject())
	}
	return subjects
}
