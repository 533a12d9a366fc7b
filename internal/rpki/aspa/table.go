// Package aspa owns validated provider authorizations (draft-ietf-sidrops-aspa-profile) and the verification of AS paths
// against them (draft-ietf-sidrops-aspa-verification). It performs no I/O.
package aspa

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Size limits.
const (
	// MaxProviderCount limits the providers of one customer.
	MaxProviderCount = 10_000
	// MaxTableSize limits the customers plus the providers of a Table that a cache serves.
	MaxTableSize = 1 << 21
)

// Record lists the providers of one AS. It is immutable.
type Record struct {
	Customer uint32 `json:"customer"`
	// Providers is in ascending order. AS 0 alone means that there are none. As a change, a Record without Providers is a withdrawal.
	Providers []uint32 `json:"providers"`
}

// NewRecord returns a record with a sorted copy of providers, without duplicates.
func NewRecord(customer uint32, providers []uint32) Record {
	return Record{customer, slices.Compact(slices.Sorted(slices.Values(providers)))}
}

// AddProviders returns the union of r and providers. It has AS 0 only if it has nothing else.
func (r Record) AddProviders(providers []uint32) Record {
	union := NewRecord(r.Customer, slices.Concat(r.Providers, providers))
	if len(union.Providers) > 1 && union.Providers[0] == 0 {
		union.Providers = union.Providers[1:]
	}
	return union
}

// RemoveProviders returns r without providers, which must be sorted.
func (r Record) RemoveProviders(providers []uint32) Record {
	return Record{r.Customer, slices.DeleteFunc(slices.Clone(r.Providers), func(asn uint32) bool {
		_, isFound := slices.BinarySearch(providers, asn)
		return isFound
	})}
}

// Validate checks the constraints of the profile and MaxProviderCount.
func (r Record) Validate() error {
	if len(r.Providers) > MaxProviderCount {
		return fmt.Errorf("the ASPA of AS%d has %d providers; the limit is %d", r.Customer, len(r.Providers), MaxProviderCount)
	}
	return r.ValidateSyntax()
}

// ValidateSyntax checks the constraints of the profile.
func (r Record) ValidateSyntax() error {
	switch {
	case r.Customer == 0:
		return errors.New("the customer of an ASPA must not be AS 0")
	case len(r.Providers) == 0:
		return fmt.Errorf("the ASPA of AS%d has no providers; AS 0 states that there are none", r.Customer)
	case slices.Contains(r.Providers, r.Customer):
		return fmt.Errorf("the ASPA of AS%d lists that AS as its own provider", r.Customer)
	case len(r.Providers) > 1 && slices.Contains(r.Providers, 0):
		return fmt.Errorf("the ASPA of AS%d lists AS 0, which means no provider, together with other providers", r.Customer)
	}
	for index := 1; index < len(r.Providers); index++ {
		if r.Providers[index-1] >= r.Providers[index] {
			return fmt.Errorf("the providers in the ASPA of AS%d are not in strictly ascending order", r.Customer)
		}
	}
	return nil
}

// Equal reports whether other has the same customer and providers.
func (r Record) Equal(other Record) bool {
	return r.Customer == other.Customer && slices.Equal(r.Providers, other.Providers)
}

// HasProvider reports whether asn is a provider, which AS 0 never is.
func (r Record) HasProvider(asn uint32) bool {
	_, isFound := slices.BinarySearch(r.Providers, asn)
	return isFound && asn != 0
}

func (r Record) getSize() int { return 1 + len(r.Providers) }

// CompareCustomers orders records by customer.
func CompareCustomers(x, y Record) int { return cmp.Compare(x.Customer, y.Customer) }

// Table is an immutable set of records with distinct customers. A nil Table is empty, and every empty one is nil.
type Table struct {
	records   []Record
	providers map[uint32][]uint32
	size      int
}

// NewTable returns the union of records, which may be in any order and repeat a customer. A partial list would make
// legitimate paths invalid, so it omits a customer whose union exceeds MaxProviderCount.
func NewTable(records []Record) *Table {
	sorted := slices.SortedFunc(slices.Values(records), CompareCustomers)
	var merged []Record
	for start := 0; start < len(sorted); {
		record, end := sorted[start], start+1
		var further []uint32
		for ; end < len(sorted) && sorted[end].Customer == record.Customer; end++ {
			further = append(further, sorted[end].Providers...)
		}
		if len(further) > 0 {
			record = record.AddProviders(further)
		}
		if len(record.Providers) <= MaxProviderCount {
			merged = append(merged, record)
		}
		start = end
	}
	return indexRecords(merged)
}

func indexRecords(sorted []Record) *Table {
	if len(sorted) == 0 {
		return nil
	}
	table := &Table{records: sorted, providers: make(map[uint32][]uint32, len(sorted))}
	for _, record := range sorted {
		table.providers[record.Customer] = record.Providers
		table.size += record.getSize()
	}
	return table
}

// GetRecords returns the records in ascending order of customer. The caller must not modify them.
func (t *Table) GetRecords() []Record {
	if t == nil {
		return nil
	}
	return t.records
}

// Len returns the number of customers.
func (t *Table) Len() int { return len(t.GetRecords()) }

// GetSize returns the number that MaxTableSize limits.
func (t *Table) GetSize() int {
	if t == nil {
		return 0
	}
	return t.size
}

// FindRecord returns the record of customer, which has no Providers unless isFound.
func (t *Table) FindRecord(customer uint32) (record Record, isFound bool) {
	record.Customer = customer
	if t != nil {
		record.Providers, isFound = t.providers[customer]
	}
	return record, isFound
}

// Equal reports whether other has the same records.
func (t *Table) Equal(other *Table) bool {
	return t == other || slices.EqualFunc(t.GetRecords(), other.GetRecords(), Record.Equal)
}

// LimitSize returns t without as many records, the largest first, as keeps GetSize within maxSize.
func (t *Table) LimitSize(maxSize int) *Table {
	size := t.GetSize()
	if size <= maxSize {
		return t
	}
	kept := slices.SortedStableFunc(slices.Values(t.records), func(x, y Record) int { return x.getSize() - y.getSize() })
	for ; size > maxSize; kept = kept[:len(kept)-1] {
		size -= kept[len(kept)-1].getSize()
	}
	return NewTable(kept)
}

// ListChanges returns, in ascending order of customer, the replacements and withdrawals that turn t into next.
func (t *Table) ListChanges(next *Table) (changes []Record) {
	for before, after := t.GetRecords(), next.GetRecords(); t != next && len(before)+len(after) > 0; {
		switch {
		case len(after) == 0 || len(before) > 0 && before[0].Customer < after[0].Customer:
			changes, before = append(changes, Record{Customer: before[0].Customer}), before[1:]
		case len(before) == 0 || after[0].Customer < before[0].Customer:
			changes, after = append(changes, after[0]), after[1:]
		default:
			if !before[0].Equal(after[0]) {
				changes = append(changes, after[0])
			}
			before, after = before[1:], after[1:]
		}
	}
	return changes
}

// ApplyChanges returns t after changes, in their order.
func (t *Table) ApplyChanges(changes []Record) *Table {
	if len(changes) == 0 {
		return t
	}
	remaining := t.GetRecords()
	result := make([]Record, 0, len(remaining)+len(changes))
	for _, change := range slices.SortedStableFunc(slices.Values(changes), CompareCustomers) {
		for len(remaining) > 0 && remaining[0].Customer <= change.Customer {
			result, remaining = append(result, remaining[0]), remaining[1:]
		}
		if last := len(result) - 1; last >= 0 && result[last].Customer == change.Customer {
			result = result[:last]
		}
		if len(change.Providers) > 0 {
			result = append(result, change)
		}
	}
	return indexRecords(append(result, remaining...))
}

// MergeTables returns the union of tables, as NewTable does for their records.
func MergeTables(tables []*Table) *Table {
	if len(tables) == 1 {
		return tables[0]
	}
	var records []Record
	for _, table := range tables {
		records = append(records, table.GetRecords()...)
	}
	return NewTable(records)
}
