package memberlog

import (
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/clock"
)

// Removal is a [[removed_router]] table.
type Removal struct {
	Name string    `json:"name"`
	Time time.Time `json:"time"`
}

func (r Removal) isEqual(other Removal) bool { return r.Name == other.Name && r.Time.Equal(other.Time) }

// Version is what one version of a configuration file says about the state. It is immutable.
type Version struct {
	Routers  Routers   `json:"routers,omitempty"`
	Removals []Removal `json:"removals,omitempty"`
	ROAs     ROAs      `json:"roas,omitempty"`
	ASPAs    ASPAs     `json:"aspas,omitempty"`
	Freeze   bool      `json:"freeze,omitempty"`
}

// RemoveItems returns v without the tables, payloads, providers and freeze that other has.
func (v Version) RemoveItems(other Version) Version {
	rest := Version{ROAs: v.ROAs.RemovePayloads(other.ROAs), Freeze: v.Freeze && !other.Freeze}
	for _, router := range v.Routers {
		if listed, _ := other.Routers.FindRouter(router.Name); listed != router {
			rest.Routers = append(rest.Routers, router)
		}
	}
	for _, removal := range v.Removals {
		if !slices.ContainsFunc(other.Removals, removal.isEqual) {
			rest.Removals = append(rest.Removals, removal)
		}
	}
	for _, item := range v.ASPAs {
		rest.ASPAs = rest.ASPAs.ApplyChange(ASPA{Record: item.RemoveProviders(other.ASPAs.GetRecord(item.Customer).Providers)})
	}
	return rest
}

// SelectCommonItems returns the items of v that other has.
func (v Version) SelectCommonItems(other Version) Version { return v.RemoveItems(v.RemoveItems(other)) }

// RemoveItemsInForce returns the items of v that are not in force in state.
func (v Version) RemoveItemsInForce(state State) Version {
	return v.RemoveItems(Version{
		Routers: state.Routers.selectConfigured(v), ROAs: state.ROAs, ASPAs: state.ASPAs, Freeze: state.IsFrozen(),
		Removals: slices.DeleteFunc(slices.Clone(v.Removals), func(removal Removal) bool { return state.Routers.HasRouter(removal.Name) }),
	})
}

// RemoveUndecidableRemovals returns v without each Removal that cannot be compared with its router's enrolment, as one by v0.4.0.
func (v Version) RemoveUndecidableRemovals(state State) Version {
	v.Removals = slices.DeleteFunc(slices.Clone(v.Removals), func(removal Removal) bool {
		router, _ := state.Routers.FindRouter(removal.Name)
		return router.EnrolledAt.IsZero()
	})
	return v
}

// CheckRemovals refuses a reload that deletes the table of a router that a file has enrolled, while the time of its Removal keeps it.
func CheckRemovals(state State, applied, file Version) error {
	removedNames := listRemovedNames(state, applied, file)
	for _, router := range applied.Routers {
		enrolled, isEnrolled := state.Routers.FindRouter(router.Name)
		if isEnrolled && !enrolled.IsRequested && !file.Routers.HasRouter(router.Name) && !slices.Contains(removedNames, router.Name) {
			return fmt.Errorf("removed_router %q: time precedes the router's enrolment at %s; "+
				"set a later time to decommission it, or restore its [[router]] table", router.Name, enrolled.EnrolledAt.Format(time.RFC3339Nano))
		}
	}
	return nil
}

// PlanReload returns the events for the difference from applied, the version that the host last applied, to file.
// What both versions have in common stays as it is in state, however outdated the file is.
func (a Author) PlanReload(state State, applied, file Version) (events []authority.Event) {
	for _, router := range file.Routers {
		if previous, _ := applied.Routers.FindRouter(router.Name); previous != router {
			events = append(events, a.editRouter(state, previous, router)...)
		}
	}
	for _, name := range listRemovedNames(state, applied, file) {
		events = append(events, a.RemoveRouter(name))
	}
	events = append(events, a.changeROAs(roaChange{
		Added: file.ROAs.RemovePayloads(applied.ROAs), Removed: applied.ROAs.RemovePayloads(file.ROAs),
	})...)
	events = append(events, a.planASPAs(state.ASPAs, applied.ASPAs, file.ASPAs)...)
	if file.Freeze != applied.Freeze && (file.Freeze || state.Freeze != FreezeRequested) {
		events = append(events, a.SetFreeze(file.Freeze))
	}
	return events
}

// mergeRouter returns next with the enrolled value of each setting that it shares with previous, which may be zero.
func mergeRouter(state State, previous, next Router) Router {
	enrolled, isEnrolled := state.Routers.FindRouter(next.Name)
	if !isEnrolled || previous.Name == "" {
		return next
	}
	if next.Address == previous.Address && next.External == previous.External {
		next.Address, next.External = enrolled.Address, enrolled.External
	}
	if next.ASN == previous.ASN {
		next.ASN = enrolled.ASN
	}
	if next.StandardRTR == previous.StandardRTR {
		next.StandardRTR = enrolled.StandardRTR
	}
	return next
}

// listRemovedNames returns the routers that file does not list, and whose table it has lost or whose Removal it has gained.
// It omits a router that was enrolled after its latest Removal: each host's file has its own, and may be applied much later.
func listRemovedNames(state State, applied, file Version) (names []string) {
	removalTimes := map[string]time.Time{}
	for _, router := range applied.Routers {
		names = append(names, router.Name)
	}
	for _, removal := range file.Removals {
		if !slices.ContainsFunc(applied.Removals, removal.isEqual) {
			names = append(names, removal.Name)
			removalTimes[removal.Name] = clock.SelectLater(removalTimes[removal.Name], removal.Time)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		enrolled, _ := state.Routers.FindRouter(name)
		removedAt, hasRemoval := removalTimes[name]
		return file.Routers.HasRouter(name) || hasRemoval && removedAt.Before(enrolled.EnrolledAt)
	})
}

// PlanStart is PlanReload for the tables, payloads and freeze that file has gained. Anything else may be the result of an outdated
// copy of the file. next is the version that the host has then applied: a reload still submits the rest, except that a
// router which is absent at a start stays enrolled.
func (a Author) PlanStart(state State, applied, file Version) (events []authority.Event, next Version) {
	next = Version{Removals: file.Removals, ROAs: applied.ROAs.AddPayloads(file.ROAs), Freeze: applied.Freeze || file.Freeze}
	next.ASPAs = addStartProviders(state.ASPAs, applied.ASPAs, file.ASPAs)
	var listed Routers
	for _, router := range file.Routers {
		if previous, isApplied := applied.Routers.FindRouter(router.Name); isApplied {
			router = previous
			listed = append(listed, previous)
		}
		next.Routers = append(next.Routers, router)
	}
	applied.Routers = listed
	return a.PlanReload(state, applied, next), next
}

// PlanReplacement returns the events that make state equal to file. They end no freeze that a command has set.
func (a Author) PlanReplacement(state State, file Version) []authority.Event {
	file.Removals, file.ROAs = nil, file.ROAs.AddPayloads(state.RequestedROAs)
	applied := Version{Routers: state.Routers.selectConfigured(file), ROAs: state.ROAs, Freeze: state.IsFrozen()}
	applied.ASPAs = state.ASPAs.selectConfigured(file.ASPAs)
	return a.PlanReload(state, applied, file)
}

// selectConfigured returns the routers with which file is compared: all but those that a request has enrolled and file does not list.
func (r Routers) selectConfigured(file Version) (selected Routers) {
	for _, router := range r {
		if !router.IsRequested || file.Routers.HasRouter(router.Name) {
			router.IsRequested, router.EnrolledAt = false, time.Time{}
			selected = append(selected, router)
		}
	}
	return selected
}

// DescribeDifferences returns one phrase for each change that PlanReplacement would make.
func DescribeDifferences(state State, file Version) (differences []string) {
	addPayloads := func(verb string, payloads ROAs) {
		if len(payloads) == 1 {
			differences = append(differences, fmt.Sprintf("%s the ROA %s", verb, payloads[0]))
		} else if len(payloads) > 1 {
			differences = append(differences, fmt.Sprintf("%s the ROA %s and %d more", verb, payloads[0], len(payloads)-1))
		}
	}
	addPayloads("add", file.ROAs.RemovePayloads(state.ROAs))
	addPayloads("withdraw", state.ROAs.RemovePayloads(file.ROAs).RemovePayloads(state.RequestedROAs))
	differences = append(differences, describeASPADifferences(state.ASPAs, file.ASPAs)...)
	if file.Freeze && !state.IsFrozen() {
		differences = append(differences, "freeze the schedule")
	} else if !file.Freeze && state.Freeze == FreezeConfigured {
		differences = append(differences, "resume the schedule")
	}
	for _, router := range state.Routers.selectConfigured(file) {
		if listed, isListed := file.Routers.FindRouter(router.Name); !isListed {
			differences = append(differences, fmt.Sprintf("decommission router %s (%s)", router.Name, router.describeSettings()))
		} else if listed != router {
			differences = append(differences,
				fmt.Sprintf("change router %s from (%s) to (%s)", router.Name, router.describeSettings(), listed.describeSettings()))
		}
	}
	for _, router := range file.Routers {
		if !state.Routers.HasRouter(router.Name) {
			differences = append(differences, "enrol router "+router.Name)
		}
	}
	return differences
}

func (r Router) describeSettings() string {
	text := r.Address
	if r.External {
		text = "external"
	} else if text == "" {
		text = "dials_ca"
	}
	if r.ASN != 0 {
		text += fmt.Sprint(", AS", r.ASN)
	}
	if r.StandardRTR {
		text += ", standard_rtr"
	}
	return text
}
