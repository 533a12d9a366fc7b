package memberlog

import (
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/identity"
)

// KindTLSCertificateRecorded has an identity.CertificateRecord as its Data. It only extends the inventory, so it has no subject.
const KindTLSCertificateRecorded ledger.Kind = "tls_certificate_recorded"

// RecordTLSCertificates returns the events for those of records that state lacks. now is the repository's time.
func (a Author) RecordTLSCertificates(state State, records []identity.CertificateRecord, now time.Time) (events []authority.Event) {
	for _, record := range state.TLSCertificates.ListMissing(records, now) {
		events = append(events, newEvent(ledger.Entry{Kind: KindTLSCertificateRecorded, Member: a.Member, OccurredAt: now}, record))
	}
	return events
}

func applyTLSCertificate(inventory identity.Inventory, event authority.Event) identity.Inventory {
	if record := decodeData[identity.CertificateRecord](event); record.Identity.Name != "" {
		return inventory.AddRecord(record, event.OccurredAt)
	}
	return inventory
}
