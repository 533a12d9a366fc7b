//go:build blackbox

package blackbox

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// The sets that a setRequest names, and its actions.
const (
	setROA, setASPA                     = "roa", "aspa"
	actionAdd, actionRemove, actionList = "add", "remove", "list"
)

// firstElement is the lowest AS number that a setRequest adds, as an origin or as a provider.
const firstElement = 4200000000

// setRequest is a command that changes or lists a member's ROAs or providers. Those of one set do not overlap.
type setRequest struct {
	span
	Member, Element             uint32
	Set, Action, Servers, Error string
	Listed                      []uint32
}

// hasUnknownOutcome reports whether r may take effect at any later time.
func (r setRequest) hasUnknownOutcome() bool {
	return r.Action != actionList && r.Error != "" && !strings.Contains(r.Error, "nothing was changed")
}

func (r setRequest) statesAbsence() bool {
	return strings.Contains(r.Error, "no ROA for") || strings.Contains(r.Error, "is not a listed provider")
}

type payload struct {
	Prefix netip.Prefix
	ASN    uint32
}

// setModel is a set as the acknowledged requests leave it.
type setModel struct{ isPresent, isUnknown map[uint32]bool }

// listDifferences returns the elements that listed wrongly has or lacks.
func (m setModel) listDifferences(listed []uint32) []uint32 {
	return slices.DeleteFunc(slices.AppendSeq(slices.Clone(listed), maps.Keys(m.isPresent)), func(element uint32) bool {
		return m.isUnknown[element] || m.isPresent[element] == slices.Contains(listed, element)
	})
}

// checkSetRequests compares every answer, whichever CA gave it, with the requests that were acknowledged before.
func (c *checker) checkSetRequests() {
	type setID struct {
		member uint32
		name   string
	}
	models := map[setID]setModel{}
	for _, r := range c.SetRequests {
		id := setID{r.Member, r.Set}
		if models[id].isPresent == nil {
			models[id] = setModel{map[uint32]bool{}, map[uint32]bool{}}
		}
		switch model := models[id]; {
		case r.hasUnknownOutcome():
			model.isUnknown[r.Element] = true
		case r.statesAbsence():
			c.checkThat("a removal is refused only for what is absent", !model.isPresent[r.Element], r.Start, "%+v", r)
		case r.Error != "":
		case r.Action == actionList:
			differences := model.listDifferences(r.Listed)
			c.checkThat("a list has exactly the acknowledged changes", len(differences) == 0, r.Start, "%v differ in %+v", differences, r)
		default:
			c.checkThat("a removal succeeds only for what is present", r.Action == actionAdd || model.isPresent[r.Element], r.Start, "%+v", r)
			model.isPresent[r.Element] = r.Action == actionAdd
		}
	}
	for cache, isServed := range c.collectLastPayloads() {
		for id, model := range models {
			if id.name != setROA {
				continue
			}
			var origins []uint32
			for served := range isServed {
				if isServed[served] && served.Prefix == getROAPrefix(id.member) {
					origins = append(origins, served.ASN)
				}
			}
			differences := model.listDifferences(origins)
			c.checkThat("each cache ends with exactly the acknowledged ROAs", len(differences) == 0, c.Intervals[0].End,
				"%v of AS%d differ at %s", differences, id.member, cache)
		}
	}
}

// collectLastPayloads returns, by cache, whether its RTR client holds each payload at the end.
func (c *checker) collectLastPayloads() map[string]map[payload]bool {
	isServed := map[string]map[payload]bool{}
	for _, t := range c.Transfers {
		if t.Reset {
			isServed[t.Cache] = map[payload]bool{}
		}
		for _, change := range t.PayloadChanges {
			isServed[t.Cache][change.payload] = change.Announce
		}
	}
	return isServed
}
