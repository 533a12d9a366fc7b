package publication

import (
	"context"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/node/failover"
)

// Without these limits, CAs that are all busy at once slow their process down until every request is repeated at every replica.
const (
	maxProcessRequestCount = 64
	maxMemberRequestCount  = 4
)

// admission bounds the requests of one hosted CA that are in progress. It is safe for concurrent use.
type admission struct {
	// processSlots is shared by all CAs.
	processSlots, memberSlots chan struct{}
	// urgent points to a channel that is closed while the CA has an emergency.
	urgent atomic.Pointer[chan struct{}]
}

func newAdmission(processSlots chan struct{}) *admission {
	a := &admission{processSlots: processSlots, memberSlots: make(chan struct{}, maxMemberRequestCount)}
	a.urgent.Store(new(make(chan struct{})))
	return a
}

// SetUrgent lets the member's requests, also the waiting ones, pass those of the others. Calls must not overlap.
func (m *MemberWatch) SetUrgent(isUrgent bool) {
	if m == nil {
		return
	}
	select {
	case <-*m.admission.urgent.Load():
		if !isUrgent {
			m.admission.urgent.Store(new(make(chan struct{})))
		}
	default:
		if isUrgent {
			close(*m.admission.urgent.Load())
		}
	}
}

// admitRequest returns the function to call after the request, or the error of ctx.
func (a *admission) admitRequest(ctx context.Context) (release func(), err error) {
	select {
	case a.memberSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case a.processSlots <- struct{}{}:
		return func() { <-a.processSlots; <-a.memberSlots }, nil
	case <-*a.urgent.Load():
		return func() { <-a.memberSlots }, nil
	case <-ctx.Done():
		<-a.memberSlots
		return nil, ctx.Err()
	}
}

// callReplicas is failover.Call after the admission of a hosted CA's request.
func callReplicas[Result any](
	ctx context.Context, c *Client, expectedDelay time.Duration, send func(context.Context, failover.Attempt) (Result, error),
) (result Result, err error) {
	if c.Watch != nil {
		release, err := c.Watch.admission.admitRequest(ctx)
		if err != nil {
			return result, err
		}
		defer release()
	}
	return failover.Call(ctx, c.replicas, expectedDelay, send)
}
