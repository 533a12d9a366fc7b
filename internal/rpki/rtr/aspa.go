package rtr

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// This file has the ASPA PDU of draft-ietf-sidrops-8210bis section 5.12.

const (
	// aspaVersion is the first protocol version with ASPA PDUs.
	aspaVersion   = 2
	minASPALength = 12
	maxASPALength = 64 << 10
)

// CarriesASPAs reports whether the protocol version has ASPA PDUs.
func (u *Update) CarriesASPAs() bool { return u.Version >= aspaVersion }

func (e *encoder) addASPA(change aspa.Record) {
	defer e.endPDU(e.beginPDU(typeASPA, uint16(encodeFlag(len(change.Providers) > 0))<<8))
	e.addUint32(change.Customer)
	for _, provider := range change.Providers {
		e.addUint32(provider)
	}
}

// parseASPA returns a record without providers for a withdrawal.
func parseASPA(message pdu) (change aspa.Record, err error) {
	body := newDecoder(message)
	change.Customer = body.readUint32()
	for body.hasMore() {
		change.Providers = append(change.Providers, body.readUint32())
	}
	if err := body.checkEnd(); err != nil {
		return aspa.Record{}, err
	}
	if message[2]&1 != 0 {
		err = change.ValidateSyntax()
	} else if len(change.Providers) > 0 {
		return aspa.Record{}, newError(CodeASPAProviderList, "ASPA withdrawal has length %d, expected %d", len(message), minASPALength)
	}
	if err != nil {
		return aspa.Record{}, newError(CodeASPAProviderList, "%v", err)
	}
	return change, nil
}

// aspaTransfer accumulates the ASPA PDUs of one response.
type aspaTransfer struct {
	changes []aspa.Record
	size    int
}

func (t *aspaTransfer) addPDU(message pdu, base *aspa.Table) error {
	change, err := parseASPA(message)
	if err != nil {
		return err
	}
	if _, isKnown := base.FindRecord(change.Customer); !isKnown && len(change.Providers) == 0 {
		return newError(CodeUnknownWithdrawal, "withdrawal of the ASPA of AS%d, which was not announced", change.Customer)
	}
	t.changes = append(t.changes, change)
	t.size += 1 + len(change.Providers)
	return checkASPASize(t.size - base.Len())
}

func checkASPASize(size int) error {
	if size > aspa.MaxTableSize {
		return newError(CodeCorruptData, "response exceeds the limit of %d ASPA customers and providers", aspa.MaxTableSize)
	}
	return nil
}

// listASPAChanges returns the changes that lead to current, in the order of section 11.2.3. replaced lists, the oldest first,
// the records that customers had before each of their changes.
func listASPAChanges(replaced []aspa.Record, current *aspa.Table) (changes []aspa.Record) {
	replaced = slices.SortedStableFunc(slices.Values(replaced), aspa.CompareCustomers)
	for _, known := range slices.CompactFunc(replaced, func(x, y aspa.Record) bool { return x.Customer == y.Customer }) {
		if latest, _ := current.FindRecord(known.Customer); !latest.Equal(known) {
			changes = append(changes, latest)
		}
	}
	slices.SortStableFunc(changes, func(x, y aspa.Record) int { return cmp.Compare(min(len(y.Providers), 1), min(len(x.Providers), 1)) })
	return changes
}

func (s *serverSession) sendASPAs(output *encoder, changes []aspa.Record) error {
	if s.version < aspaVersion {
		return nil
	}
	for _, change := range changes {
		output.addASPA(change)
		if err := s.flushFullOutput(output); err != nil {
			return err
		}
	}
	return nil
}
