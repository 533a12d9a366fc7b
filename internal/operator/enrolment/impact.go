package enrolment

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// impactTimeout is the longest that an unreachable repository delays the recording of a revocation.
const impactTimeout = 3 * time.Second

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
	resources, _ := f.anchor.ListResources() // The trust anchor raises an alarm for an unreadable file.
	impact := RevocationImpact{
		ASN: asn, ASNs: resources[asn].ListASNs(anchor.MaxMemberASNCount), Prefixes: resources[asn].SubtractAddresses(rpki.Resources{}),
	}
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

// prepareRepositoryAccess returns operator credentials that exist only in memory.
func (f *Federation) prepareRepositoryAccess() (replicas []string, credentials *identity.Credentials, err error) {
	replicas, err = f.anchor.ListReplicas()
	if err != nil {
		return nil, nil, fmt.Errorf("the trust anchor has not run on %s: %w", f.directory, err)
	}
	root, err := identity.LoadAuthority(f.directory)
	if err != nil {
		return nil, nil, err
	}
	credentials, err = root.IssueCredentials(identity.RoleOperator, "federation-command")
	return replicas, credentials, err
}

func (f *Federation) readLedgerSummary(ctx context.Context, asn uint32) (ledger.Summary, error) {
	replicas, credentials, err := f.prepareRepositoryAccess()
	if err != nil {
		return ledger.Summary{}, err
	}
	client := publication.NewClient(credentials, replicas, impactTimeout)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, impactTimeout)
	defer cancel()
	return client.ReadLedgerSummary(ctx, ledger.SummaryQuery{Member: asn, From: time.Now()})
}
