package fleet

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

// usageTimeout limits how long a router that does not answer delays DescribeKey.
const usageTimeout = 3 * time.Second

var skiPrefixPattern = regexp.MustCompile(`^[0-9a-f]{8,40}$`)

// KeyDetail is what the fleet knows about one key.
type KeyDetail struct {
	api.Key
	// Rollovers lists those that activated, replaced or revoked the key.
	Rollovers []api.Rollover `json:"rollovers"`
	// DependentRouteCount sums the usable routes with the key over RouterCount routers.
	// Dependents lists the routers that have any, the one with the most first.
	DependentRouteCount int            `json:"dependent_route_count"`
	RouterCount         int            `json:"router_count"`
	Dependents          []KeyDependent `json:"dependents"`
	// CountError says why DependentRouteCount is incomplete.
	CountError string `json:"count_error,omitempty"`
}

// KeyDependent is a router with routes that depend on a key.
type KeyDependent struct {
	ASN        uint32 `json:"asn"`
	Router     string `json:"router"`
	RouteCount int    `json:"route_count"`
}

// FetchKeyHistories returns the history of each member CA that answers, and the failures of the others.
func (f *Fleet) FetchKeyHistories(ctx context.Context) ([]api.KeyHistory, error) {
	return QueryActiveCAs(ctx, f, IsMemberCA, func(endpoint *Endpoint) ([]api.KeyHistory, error) {
		var history api.KeyHistory
		if err := endpoint.Get(ctx, api.PathKeyHistory, &history); err != nil {
			return nil, err
		}
		return []api.KeyHistory{history}, nil
	})
}

// DescribeKey finds the key whose SKI starts with the hexadecimal digits of text.
func (f *Fleet) DescribeKey(ctx context.Context, text string) (*KeyDetail, error) {
	digits := NormalizeSKI(text)
	if !skiPrefixPattern.MatchString(digits) {
		return nil, config.InputErrorf("SKI %.80q is invalid: expected 40 hexadecimal digits, or at least the first 8", text)
	}
	histories, err := f.FetchKeyHistories(ctx)
	var detail *KeyDetail
	for _, history := range histories {
		for _, key := range history.Keys {
			if !strings.HasPrefix(key.SKI.String(), digits) {
				continue
			}
			if detail != nil {
				return nil, config.InputErrorf("SKI %s is ambiguous: it matches %s of AS%d and %s of AS%d", digits, detail.SKI, detail.ASN, key.SKI, key.ASN)
			}
			detail = &KeyDetail{Key: key, Rollovers: slices.DeleteFunc(append([]api.Rollover{}, history.Rollovers...), func(r api.Rollover) bool {
				return r.OldSKI != key.SKI && r.NewSKI != key.SKI && !slices.Contains(r.RevokedSKIs, key.SKI)
			})}
		}
	}
	if detail == nil {
		return nil, cmp.Or(err, config.InputErrorf("no CA in %s has a key with SKI %s", f.source, digits))
	}
	f.countDependents(ctx, detail)
	return detail, nil
}

// NormalizeSKI accepts the form in which OpenSSL and rpki-client print an SKI.
func NormalizeSKI(text string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), ":", ""))
}

func (f *Fleet) countDependents(ctx context.Context, detail *KeyDetail) {
	isRouter := func(node identity.Identity) bool { return node.Role == identity.RoleRouter }
	dependents, err := Query(ctx, f, isRouter, func(endpoint *Endpoint) ([]KeyDependent, error) {
		ctx, cancel := context.WithTimeout(ctx, usageTimeout)
		defer cancel()
		var usage api.KeyUsage
		if err := endpoint.Get(ctx, api.PathKeyUsage+"?ski="+detail.SKI.String(), &usage); err != nil {
			return nil, err
		}
		return []KeyDependent{{endpoint.GetIdentity().ASN, endpoint.GetIdentity().Name, usage.DependentRouteCount}}, nil
	})
	if err != nil {
		detail.CountError = err.Error()
	} else if len(dependents) == 0 {
		detail.CountError = "there is no router in " + f.source
	}
	detail.RouterCount = len(dependents)
	detail.Dependents = slices.DeleteFunc(dependents, func(dependent KeyDependent) bool { return dependent.RouteCount == 0 })
	slices.SortStableFunc(detail.Dependents, func(first, second KeyDependent) int { return cmp.Compare(second.RouteCount, first.RouteCount) })
	for _, dependent := range detail.Dependents {
		detail.DependentRouteCount += dependent.RouteCount
	}
}
