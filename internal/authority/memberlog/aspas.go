package memberlog

import (
	"cmp"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// KindASPAChanged has an aspa.Record as its Data, which replaces that of its customer or, without providers, withdraws it.
const KindASPAChanged ledger.Kind = "aspa_changed"

// ASPA lists the providers of one of the member's AS numbers.
type ASPA struct {
	aspa.Record
	// IsRequested means that a command has changed it last, so a file need not have it.
	IsRequested bool `json:"requested,omitempty"`
}

// ASPAs is sorted by customer, and immutable.
type ASPAs []ASPA

func (a ASPAs) findIndex(customer uint32) (int, bool) {
	return slices.BinarySearchFunc(a, customer, func(item ASPA, customer uint32) int { return cmp.Compare(item.Customer, customer) })
}

// GetRecord returns the record of customer, which has no providers if there is none.
func (a ASPAs) GetRecord(customer uint32) aspa.Record {
	if index, isFound := a.findIndex(customer); isFound {
		return a[index].Record
	}
	return aspa.Record{Customer: customer}
}

// ListRecords returns the records in order.
func (a ASPAs) ListRecords() (records []aspa.Record) {
	for _, item := range a {
		records = append(records, item.Record)
	}
	return records
}

// Equal reports whether other has the same elements.
func (a ASPAs) Equal(other ASPAs) bool {
	return slices.EqualFunc(a, other, func(x, y ASPA) bool { return x.IsRequested == y.IsRequested && x.Equal(y.Record) })
}

// ApplyChange returns a with change in place of its customer's element, or without that element if change has no providers.
func (a ASPAs) ApplyChange(change ASPA) ASPAs {
	index, isFound := a.findIndex(change.Customer)
	later := a[index:]
	if isFound {
		later = later[1:]
	}
	if len(change.Providers) == 0 {
		return slices.Concat(a[:index], later)
	}
	return slices.Concat(a[:index], ASPAs{change}, later)
}

// applyEvent ignores a record that could not be published.
func (a ASPAs) applyEvent(event authority.Event) ASPAs {
	record := decodeData[aspa.Record](event)
	if len(record.Providers) > 0 && record.Validate() != nil {
		return a
	}
	return a.ApplyChange(ASPA{record, event.Actor != ActorConfiguration})
}

// ChangeASPA returns the event that replaces or withdraws the ASPA of the record's customer.
func (a Author) ChangeASPA(record aspa.Record) authority.Event {
	return newEvent(a.newEntry(KindASPAChanged, ""), record)
}

func formatASPASubject(customer uint32) string { return fmt.Sprint("aspa/", customer) }

// planASPAs is PlanReload for the ASPAs. A table that state lacks is submitted as a whole, because a part would reject routes.
func (a Author) planASPAs(state, applied, file ASPAs) (events []authority.Event) {
	for _, item := range applied {
		if listed := file.GetRecord(item.Customer); len(listed.Providers) == 0 {
			events = append(events, a.ChangeASPA(listed))
		}
	}
	for _, item := range file {
		if previous := applied.GetRecord(item.Customer); !previous.Equal(item.Record) {
			events = append(events, a.editASPA(state, previous, item.Record))
		}
	}
	return events
}

// mergeASPA returns the record of state with the difference from previous to next, or next if that gives no valid record.
func mergeASPA(state ASPAs, previous, next aspa.Record) aspa.Record {
	current := state.GetRecord(next.Customer)
	merged := current.RemoveProviders(previous.RemoveProviders(next.Providers).Providers).
		AddProviders(next.RemoveProviders(previous.Providers).Providers)
	if len(current.Providers) == 0 || merged.Validate() != nil {
		return next
	}
	return merged
}

// addStartProviders returns applied with the providers that file has gained for an ASPA of state. Any other change can reject
// routes, so it waits for a reload, which asks the routers.
func addStartProviders(state, applied, file ASPAs) ASPAs {
	for _, item := range file {
		if previous := applied.GetRecord(item.Customer); len(previous.Providers) > 0 && len(state.GetRecord(item.Customer).Providers) > 0 {
			applied = applied.ApplyChange(ASPA{Record: previous.AddProviders(item.Providers)})
		}
	}
	return applied
}

// selectConfigured returns the elements of a that file should have.
func (a ASPAs) selectConfigured(file ASPAs) ASPAs {
	return slices.DeleteFunc(slices.Clone(a), func(item ASPA) bool {
		return item.IsRequested && len(file.GetRecord(item.Customer).Providers) == 0
	})
}

func describeASPADifferences(state, file ASPAs) (differences []string) {
	for _, event := range (Author{}).planASPAs(state, state.selectConfigured(file), file) {
		if record := decodeData[aspa.Record](event); len(record.Providers) == 0 {
			differences = append(differences, fmt.Sprintf("withdraw the ASPA of AS%d", record.Customer))
		} else {
			differences = append(differences, fmt.Sprintf("set the providers of AS%d to %.200s", record.Customer, fmt.Sprint(record.Providers)))
		}
	}
	return differences
}
