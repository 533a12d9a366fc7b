package repo

import (
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/identity"
)

// admitTLSRevocations returns the command that records the revocations of writer's network in tlsUpdate, or nil if the
// ledger has them all. Nodes enforce the CRLs themselves, so an entry that the ledger refuses delays no revocation.
func (s *state) admitTLSRevocations(writer ledger.Writer, now time.Time, tlsUpdate []byte) (*ledgerCommand, error) {
	revocations, err := identity.ListRevocations(tlsUpdate)
	if err != nil || !s.hasLedger() {
		return nil, err
	}
	var entries []ledger.Entry
	for _, revocation := range revocations {
		if revocation.ASN != writer.Member {
			continue
		}
		entry := ledger.Entry{
			Kind: ledger.KindTLSRevoked, Member: writer.Member, Subject: revocation.Subject, IssuedUntil: revocation.IssuedUntil,
		}
		if keyID, isRoot := revocation.GetRootKeyID(); isRoot {
			entry = ledger.Entry{Kind: ledger.KindRootRetired}
			if err := entry.SKI.UnmarshalText([]byte(keyID)); err != nil {
				continue
			}
		}
		entries = append(entries, entry)
	}
	admitted, _ := s.admitEntries(writer, now, entries...)
	return admitted, nil
}

func isTLSRevocation(entry ledger.Entry) bool {
	return entry.Kind == ledger.KindTLSRevoked || entry.Kind == ledger.KindRootRetired
}
