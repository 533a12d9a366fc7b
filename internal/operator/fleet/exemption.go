package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// Exemption is a router's exemption from the rollover gates.
type Exemption struct {
	ASN    uint32    `json:"asn"`
	Router string    `json:"router"`
	Until  time.Time `json:"until"`
	Actor  string    `json:"actor,omitempty"`
	Reason string    `json:"reason,omitempty"`
}

// ListExemptions returns those that have not expired.
func (f *Fleet) ListExemptions(ctx context.Context) ([]Exemption, error) {
	summary, err := f.FetchLedgerSummary(ctx, time.Now())
	exemptions := []Exemption{}
	for _, router := range summary.Routers {
		if router.ExemptUntil.After(summary.Time) {
			exemptions = append(exemptions,
				Exemption{router.Member, router.Name, router.ExemptUntil, router.Exemption.Actor, router.Exemption.Reason})
		}
	}
	return exemptions, err
}

// ExemptRouter exempts a router for duration on the repository's clock; 0 ends its exemption. See SplitRouterName for qualifiedName.
func (f *Fleet) ExemptRouter(ctx context.Context, qualifiedName string, duration time.Duration, reason string) (Exemption, error) {
	summary, err := f.FetchLedgerSummary(ctx, time.Now())
	if err != nil {
		return Exemption{}, err
	}
	name, include := SplitRouterName(qualifiedName)
	var asns []uint32
	for _, member := range summary.Members {
		isListed := slices.ContainsFunc(summary.Routers, func(router ledger.Router) bool {
			return router.Member == member.ASN && router.Name == name
		})
		if include(identity.Identity{ASN: member.ASN, Role: identity.RoleCA}) && (isListed || name != qualifiedName) {
			asns = append(asns, member.ASN)
		}
	}
	if len(asns) != 1 {
		return Exemption{}, config.InputErrorf("%d members match router %q; name it as in AS64500/%s", len(asns), qualifiedName, name)
	}
	entry := ledger.Entry{Kind: ledger.KindGatesExempted, Member: asns[0], Router: name, ExpiresAt: summary.Time.Add(duration), Reason: reason}
	result, err := callRepository(ctx, f, func(client *publication.Client) (api.LedgerResult, error) {
		return client.AppendEntries(ctx, entry)
	})
	if refusal := cmp.Or(result.Refusals...); refusal != nil {
		err = fmt.Errorf("the ledger refuses the exemption: %w", refusal)
	}
	return Exemption{ASN: entry.Member, Router: name, Until: entry.ExpiresAt, Reason: reason}, err
}
