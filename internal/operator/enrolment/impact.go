package enrolment

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// RevocationImpact is what the revocation of one member affects.
type RevocationImpact struct {
	ASN uint32 `json:"asn"`
	// ASNs and Prefixes are the resources of the member's certificate. Adjacent prefixes are merged.
	ASNs     []uint32       `json:"asns"`
	Prefixes []netip.Prefix `json:"prefixes"`
	// Routers are the signing routers, and Keys their keys in the views. Both are unknown if LedgerError is set.
	Routers     []string      `json:"routers"`
	Keys        []model.KeyID `json:"keys"`
	LedgerError string        `json:"ledger_error,omitempty"`
}

// DescribeRevocation returns what RevokeMember would affect. It changes nothing.
func (f *Federation) DescribeRevocation(ctx context.Context, asn uint32) RevocationImpact {
	member, _ := f.GetMember(asn) // The trust anchor raises an alarm for an unreadable file.
	impact := RevocationImpact{ASN: asn, ASNs: member.Enrolment.ASNs.Value, Prefixes: member.Enrolment.Prefixes.Value}
	summary, err := f.readLedgerSummary(ctx, asn)
	if err != nil {
		impact.LedgerError = err.Error()
	}
	for _, key := range summary.Keys {
		if !key.IsInViews() {
			continue
		}
		impact.Keys = append(impact.Keys, key.KeyID)
		if key.Router != "" {
			impact.Routers = append(impact.Routers, key.Router)
		}
	}
	slices.Sort(impact.Routers)
	impact.Routers = slices.Compact(impact.Routers)
	return impact
}

func (f *Federation) readLedgerSummary(ctx context.Context, asn uint32) (ledger.Summary, error) {
	if f.repository == nil || errors.Is(f.connectError, context.DeadlineExceeded) { // The revocation must not wait a second time.
		return ledger.Summary{}, f.connectError
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return f.repository.ReadLedgerSummary(ctx, ledger.SummaryQuery{Member: asn, From: time.Now()})
}
