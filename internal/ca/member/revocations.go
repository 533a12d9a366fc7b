package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/revocation"
)

// maxConcurrentRevocationCount bounds the requests of runRevocations.
const maxConcurrentRevocationCount = 16

// reconcileRevocations passes on the revocations that an operator's emergency has decided and the ledger lacks.
// One that the CA has inferred waits for its commit, which the lease fences. So do the thousands of an order.
func (m *member) reconcileRevocations(routers []*managedRouter, now time.Time) {
	var requests []revocation.Request
	for _, router := range routers {
		requests = append(requests, router.machine.ListOverdueRevocations(m.ledger, now)...)
		for _, key := range router.machine.Keys {
			if cause := key.RevokedBy; key.State == api.KeyRevoked && !key.IsAcknowledged() && !key.PublishedAt.IsZero() &&
				cause.Emergency && !cause.IsOrdered && cause.Actor != rollover.ActorRecovery && !m.ledger.IsKeyRevoked(m.ledger.Member, key.SKI) &&
				!router.machine.IsAbandonedReplacement(key) {
				requests = append(requests, revocation.Request{
					SKI: key.SKI, Actor: cause.Actor, RequestedAt: key.RevocationRequestedAt, Reason: cause.Reason, SuspectedAt: cause.SuspectedAt,
				})
			}
		}
	}
	if !slices.Equal(requests, m.revocations.loadValue()) {
		m.revocations.storeValue(requests)
	}
}

// runRevocations has any replica admit those revocations beside their commit, so that they reach the routers without a leader.
func (m *member) runRevocations(ctx context.Context) error {
	for ctx.Err() == nil {
		requests := m.revocations.consumeValue()
		if len(requests) == 0 {
			m.admittedSKIs.Clear()
		}
		requests = slices.DeleteFunc(slices.Clone(requests), func(request revocation.Request) bool { return m.isAdmitted(request.SKI) })
		delay := m.Settings.Cycle.Duration()
		for chunk := range slices.Chunk(requests, maxConcurrentRevocationCount) {
			for index, err := range m.sendRevocations(ctx, chunk) {
				if err == nil {
					m.admittedSKIs.Store(chunk[index].SKI, true)
				}
			}
			delay = computeMaxRetryDelay(m.Settings.Cycle.Duration())
		}
		m.revocations.waitForChange(ctx, delay)
	}
	return nil
}

func (m *member) isAdmitted(ski model.SKI) bool {
	_, isAdmitted := m.admittedSKIs.Load(ski)
	return isAdmitted
}

func (m *member) areAllAdmitted() bool {
	return !slices.ContainsFunc(m.revocations.loadValue(), func(request revocation.Request) bool { return !m.isAdmitted(request.SKI) })
}

func (m *member) sendRevocations(ctx context.Context, requests []revocation.Request) []error {
	ctx, cancel := context.WithTimeout(ctx, ca.RecordTimeout)
	defer cancel()
	results := make([]error, len(requests))
	var calls sync.WaitGroup
	for index, request := range requests {
		calls.Go(func() { _, results[index] = m.Repository.RevokeKey(ctx, request) })
	}
	calls.Wait()
	return results
}
