package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// usageTimeout limits how long a router that does not answer delays DescribeKey.
	usageTimeout = 3 * time.Second
	// rolloverListTimeout does the same for the key's CA.
	rolloverListTimeout = 2 * time.Second
)

var skiPrefixPattern = regexp.MustCompile(`^[0-9a-f]{8,40}$`)

// KeyDetail is what the fleet knows about one key.
type KeyDetail struct {
	api.Key
	// Member is the network whose CA certified the key.
	Member uint32 `json:"member"`
	// Cause and Justification describe the revocation. Another member's operator gets no Justification.
	Cause ledger.Cause `json:"cause,omitempty"`
	api.Justification
	// Rollovers lists those that activated, replaced or revoked the key. They come from its CA; RolloverError says why not.
	Rollovers     []api.Rollover `json:"rollovers"`
	RolloverError string         `json:"rollover_error,omitempty"`
	// DependentRouteCount sums the usable routes with the key over RouterCount routers.
	// Dependents lists the routers that have any, the one with the most first.
	DependentRouteCount int            `json:"dependent_route_count"`
	RouterCount         int            `json:"router_count"`
	Dependents          []KeyDependent `json:"dependents"`
	// AcceptingRouters lists, for a key whose revocation is not a scheduled one, the routers whose views still have it.
	AcceptingRouters []KeyDependent `json:"accepting_routers,omitempty"`
	// CountError says why DependentRouteCount and AcceptingRouters are incomplete.
	CountError string `json:"count_error,omitempty"`
}

// KeyDependent is a router, with the number of its routes that depend on a key.
type KeyDependent struct {
	ASN        uint32 `json:"asn"`
	Router     string `json:"router"`
	RouteCount int    `json:"route_count"`
}

// DescribeKey is FindKey, with the key's rollovers and dependent routes.
func (f *Fleet) DescribeKey(ctx context.Context, text string) (*KeyDetail, error) {
	detail, err := f.FindKey(ctx, text)
	if err != nil {
		return nil, err
	}
	var queries sync.WaitGroup
	queries.Go(func() { f.countDependents(ctx, detail) })
	queries.Go(func() { f.listKeyRollovers(ctx, detail) })
	queries.Wait()
	return detail, nil
}

// FindKey finds, in the ledger, the key whose SKI starts with the hexadecimal digits of text. It waits for no router or CA.
func (f *Fleet) FindKey(ctx context.Context, text string) (*KeyDetail, error) {
	digits := NormalizeSKI(text)
	if !skiPrefixPattern.MatchString(digits) {
		return nil, config.InputErrorf("SKI %.80q is invalid: expected 40 hexadecimal digits, or at least the first 8", text)
	}
	keys, err := callRepository(ctx, f,
		func(client *publication.Client) ([]ledger.Key, error) { return client.FindLedgerKeys(ctx, digits) })
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 {
		return nil, config.InputErrorf("the ledger has no key with SKI %s", digits)
	}
	// Anyone can certify a public key, so the owner is the member that published it first.
	key := slices.MinFunc(keys, func(left, right ledger.Key) int {
		return cmp.Or(left.PublishedAt, time.Now()).Compare(cmp.Or(right.PublishedAt, time.Now()))
	})
	for _, other := range keys {
		if other.SKI != key.SKI {
			return nil, config.InputErrorf("SKI %s is ambiguous: it matches %s of AS%d and %s of AS%d", digits, key.SKI, key.ASN, other.SKI,
				other.ASN)
		}
	}
	return newKeyDetail(key), nil
}

func newKeyDetail(key ledger.Key) *KeyDetail {
	timeline := api.KeyTimeline{
		PublishedAt: key.PublishedAt, ActivatedAt: key.ActivatedAt, RetiredAt: key.ReplacedAt,
		ActivationEstimated: key.ActivationEstimated && !key.ActivatedAt.IsZero(),
	}
	if key.IsRevoked() {
		timeline.RevokedAt = key.GetEndOfValidity()
	}
	if !key.ActivatedAt.IsZero() && !timeline.RevokedAt.IsZero() {
		timeline.RetiredAt = clock.SelectEarlier(cmp.Or(key.ReplacedAt, timeline.RevokedAt), timeline.RevokedAt)
	}
	return &KeyDetail{
		Key: api.Key{
			KeyID: key.KeyID, Router: key.Router, State: getKeyState(key), ExpiresAt: key.ExpiresAt,
			RevokedBy: key.Revocation.Actor, KeyTimeline: timeline,
		},
		Member: key.Member, Cause: key.Cause,
		Justification: api.Justification{Reason: key.Revocation.Reason, SuspectedAt: key.Revocation.SuspectedAt},
	}
}

func getKeyState(key ledger.Key) string {
	switch {
	case key.IsRevoked() && key.IsInViews():
		return api.KeyRevoking
	case key.IsRevoked():
		return api.KeyRevoked
	case key.PublishedAt.IsZero() && !key.Imported:
		return api.KeyPublishing
	case !key.IsInViews() || key.Router == "" || key.ExpiresAt.Before(time.Now()):
		return api.KeyUnknown
	case !key.ReplacedAt.IsZero():
		return api.KeyDraining
	case !key.ActivatedAt.IsZero():
		return api.KeyActive
	}
	return api.KeyStandby
}

func (f *Fleet) listKeyRollovers(ctx context.Context, detail *KeyDetail) {
	ctx, cancel := context.WithTimeout(ctx, rolloverListTimeout)
	defer cancel()
	include := identity.AcceptRole(detail.Member, identity.RoleCA)
	histories, err := QueryActiveCAs(ctx, f, include, func(endpoint *Endpoint) ([]api.KeyHistory, error) {
		var history api.KeyHistory
		if err := endpoint.Get(ctx, api.PathKeyHistory+"?router="+url.QueryEscape(detail.Router), &history); err != nil {
			return nil, err
		}
		cancel()
		return []api.KeyHistory{history}, nil
	})
	detail.Rollovers = []api.Rollover{}
	if len(histories) == 0 {
		detail.RolloverError = cmp.Or(err, fmt.Errorf("no CA of AS%d is in %s", detail.Member, f.source)).Error()
		return
	}
	for _, rollover := range histories[0].Rollovers {
		if rollover.OldSKI == detail.SKI || rollover.NewSKI == detail.SKI || slices.Contains(rollover.RevokedSKIs, detail.SKI) {
			detail.Rollovers = append(detail.Rollovers, rollover)
		}
	}
}

// NormalizeSKI accepts the form in which OpenSSL and rpki-client print an SKI.
func NormalizeSKI(text string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), ":", ""))
}

// FetchKeyUsage asks a router about the key ski.
func (e *Endpoint) FetchKeyUsage(ctx context.Context, ski model.SKI) (usage api.KeyUsage, err error) {
	err = e.Get(ctx, api.PathKeyUsage+"?ski="+ski.String(), &usage)
	return usage, err
}

func (f *Fleet) countDependents(ctx context.Context, detail *KeyDetail) {
	isCompromised := (detail.State == api.KeyRevoking || detail.State == api.KeyRevoked) && detail.Cause != ledger.CauseScheduled
	results, accepting := make([][]KeyDependent, len(f.Endpoints)), make([][]KeyDependent, len(f.Endpoints))
	failures := make([]error, len(f.Endpoints))
	f.VisitEndpoints(func(index int, endpoint *Endpoint) {
		ctx, cancel := context.WithTimeout(ctx, usageTimeout)
		defer cancel()
		node, err := endpoint.resolveIdentity(ctx)
		if err == nil && node.Role == identity.RoleRouter {
			var usage api.KeyUsage
			usage, err = endpoint.FetchKeyUsage(ctx, detail.SKI)
			if err == nil {
				results[index] = []KeyDependent{{node.ASN, node.Name, usage.DependentRouteCount}}
			}
			if isCompromised && slices.Contains(usage.ASNs, detail.ASN) {
				accepting[index] = results[index]
			}
		}
		if role := endpoint.GetIdentity().Role; role == "" || role == identity.RoleRouter {
			failures[index] = err
		}
	})
	dependents := append([]KeyDependent{}, slices.Concat(results...)...)
	err := errors.Join(failures...)
	if err != nil {
		detail.CountError = err.Error()
	} else if len(dependents) == 0 {
		detail.CountError = "there is no router in " + f.source
	}
	detail.RouterCount, detail.AcceptingRouters = len(dependents), slices.Concat(accepting...)
	detail.Dependents = slices.DeleteFunc(dependents, func(dependent KeyDependent) bool { return dependent.RouteCount == 0 })
	slices.SortStableFunc(detail.Dependents,
		func(first, second KeyDependent) int { return cmp.Compare(second.RouteCount, first.RouteCount) })
	for _, dependent := range detail.Dependents {
		detail.DependentRouteCount += dependent.RouteCount
	}
}
