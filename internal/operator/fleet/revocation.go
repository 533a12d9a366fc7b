package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// Once the replicas have a revocation, its CA gets withdrawalTimeout to withdraw the certificate or, while the repository
// has no leader, deliveryTimeout to receive the request.
const (
	withdrawalTimeout = 5 * time.Second
	deliveryTimeout   = time.Second
)

var errReplicasNotAsked = errors.New("no replica was asked")

// refusalStatuses are those with which a replica or the trust anchor answers a revocation that it does not store.
var refusalStatuses = []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusNotImplemented}

// KeyRevocation is the result of RevokeKey.
type KeyRevocation struct {
	api.Key
	// IsUnconfirmedByCA means that only the replicas have answered, so the certificate may still be published.
	IsUnconfirmedByCA bool `json:"unconfirmed_by_ca,omitempty"`
}

type revocationOutcome[T any] struct {
	result T
	err    error
}

func startRevocation[T any](revoke func() (T, error)) <-chan revocationOutcome[T] {
	outcome := make(chan revocationOutcome[T], 1)
	go func() {
		result, err := revoke()
		outcome <- revocationOutcome[T]{result, err}
	}()
	return outcome
}

// RevokeKey sends request to the replicas and to the key's CA, or the trust anchor, at once. Either can make it durable.
func (f *Fleet) RevokeKey(ctx context.Context, request api.KeyRevocation, isAsFederation bool) (KeyRevocation, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	owners := make(chan uint32, 2)
	atCA := startRevocation(func() (api.Key, error) { return f.revokeAtCA(ctx, request, isAsFederation, owners) })
	atReplicas := startRevocation(func() (revocation.Receipt, error) { return f.revokeAtReplicas(ctx, request, isAsFederation, owners) })
	var ca revocationOutcome[api.Key]
	var replicas revocationOutcome[revocation.Receipt]
	var timeout <-chan time.Time
	for atCA != nil || atReplicas != nil {
		select {
		case ca = <-atCA:
			if atCA = nil; ca.err == nil {
				return KeyRevocation{Key: ca.result}, nil
			}
		case replicas = <-atReplicas:
			if atReplicas = nil; replicas.err == nil && replicas.result.IsInLedger && !isAsFederation {
				timeout = time.After(withdrawalTimeout)
			} else if replicas.err == nil {
				timeout = time.After(deliveryTimeout)
			}
		case <-timeout:
			atCA = nil
		}
	}
	switch receipt := replicas.result; {
	case replicas.err == nil:
		return KeyRevocation{api.Key{KeyID: receipt.KeyID, Router: receipt.Router, State: api.KeyRevoked, ExpiresAt: receipt.ExpiresAt,
			KeyTimeline: api.KeyTimeline{RevokedAt: receipt.RevokedAt}}, true}, nil
	case errors.Is(replicas.err, errReplicasNotAsked),
		slices.Contains([]int{http.StatusNotFound, http.StatusNotImplemented}, httpapi.GetStatus(replicas.err)):
		return KeyRevocation{}, ca.err
	}
	return KeyRevocation{}, errors.Join(ca.err, fmt.Errorf("the replicas: %w", replicas.err))
}

// revokeAtCA sends the network of the key's CA to owners, or 0 if it finds none.
func (f *Fleet) revokeAtCA(
	ctx context.Context, request api.KeyRevocation, isAsFederation bool, owners chan<- uint32,
) (key api.Key, err error) {
	var authority *Endpoint
	if isAsFederation {
		authority, err = f.FindTrustAnchor(ctx)
	} else {
		authority, err = f.FindKeyCA(ctx, request.SKI)
	}
	if err != nil {
		owners <- 0
		return key, err
	}
	owners <- authority.GetIdentity().ASN
	send := func(ctx context.Context) error { return authority.Post(ctx, api.PathKeyRevoke, request, &key) }
	if isAsFederation { // The trust anchor's revocation can precede the event of the key's CA too.
		err = f.sendRecordedRevocation(ctx, request.SKI, send)
	} else {
		err = send(ctx)
	}
	return key, err
}

// sendRecordedRevocation calls send, and f.RecordRevocation if that is set.
func (f *Fleet) sendRecordedRevocation(ctx context.Context, ski model.SKI, send func(context.Context) error) error {
	if f.RecordRevocation == nil {
		return send(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	recordOnce := sync.OnceValue(func() error { return f.RecordRevocation(ski, false) })
	err := send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		if err := recordOnce(); err != nil {
			cancel(err)
		}
	}}))
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	if slices.Contains(refusalStatuses, httpapi.GetStatus(err)) {
		err = errors.Join(err, f.RecordRevocation(ski, true))
	}
	return err
}

func (f *Fleet) revokeAtReplicas(
	ctx context.Context, request api.KeyRevocation, isAsFederation bool, owners chan uint32,
) (receipt revocation.Receipt, err error) {
	startedAt := time.Now()
	credentials, err := f.GetCredentials()
	if f.GetMemberCredentials != nil && !isAsFederation {
		credentials, err = f.findOwnerCredentials(ctx, request.SKI, owners)
	}
	if err != nil || credentials.Identity().IsFederation() != isAsFederation {
		return receipt, errors.Join(errReplicasNotAsked, err)
	}
	replicas := f.searchReplicas(ctx)
	if len(replicas) == 0 {
		return receipt, errReplicasNotAsked
	}
	client := publication.NewClient(credentials, replicas, repositoryCycle)
	defer client.Close()
	sent := revocation.Request{SKI: request.SKI, Reason: request.Reason, SuspectedAt: request.SuspectedAt}
	if age := time.Since(startedAt); age >= minRequestAge {
		sent.AgeSeconds = age.Seconds()
	}
	err = f.sendRecordedRevocation(ctx, request.SKI, func(ctx context.Context) (err error) {
		receipt, err = client.RevokeKey(ctx, sent)
		return err
	})
	return receipt, err
}

// findOwnerCredentials asks the ledger whose the key is, unless its CA is found first.
func (f *Fleet) findOwnerCredentials(ctx context.Context, ski model.SKI, owners chan uint32) (*identity.Credentials, error) {
	go func() {
		detail, err := f.FindKey(ctx, ski.String())
		if err != nil {
			detail = &KeyDetail{}
		}
		owners <- detail.Member
	}()
	for range cap(owners) {
		if asn := <-owners; asn != 0 {
			return f.GetMemberCredentials(asn)
		}
	}
	return nil, errReplicasNotAsked
}
