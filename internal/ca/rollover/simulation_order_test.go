package rollover

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// TestOrderKeepsTheRoutesOfAScheduledRollover adds an order to the faults of TestSimulation, with routers that cannot report,
// outages of the repository, lost responses to deliveries, and deliveries that arrive after the CA has abandoned them.
func TestOrderKeepsTheRoutesOfAScheduledRollover(t *testing.T) {
	var earlyCount, foreignEarlyCount, overdueCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	count := max(*scheduleCount*3/10, 1)
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			s := runOrderSchedule(seed)
			earlyCount.Add(int64(s.ledger.counts[countEarlyRevocations]))
			if len(s.foreignRouters) > 0 {
				foreignEarlyCount.Add(int64(s.ledger.counts[countEarlyRevocations]))
			}
			overdueCount.Add(int64(s.ledger.counts[countOverdueRevocations]))
			if s.violation != "" {
				return fmt.Errorf("seed %d: %s", seed, s.violation)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d drained keys, %d of them beside foreign routers, and %d keys left at the deadline",
		earlyCount.Load(), foreignEarlyCount.Load(), overdueCount.Load())
	require.GreaterOrEqual(t, min(foreignEarlyCount.Load(), earlyCount.Load()-foreignEarlyCount.Load(), overdueCount.Load()), int64(count)/20)
}

// The router takes the key of a rollover that the order has pre-empted, and its CA gets no response until after the drain.
func TestOrderWaitsForResignsOfAnUnconfirmedSwitch(t *testing.T) {
	require.Empty(t, runOrderSchedule(6075).violation)
}

// The delivery of a pre-empted rollover reaches the router after the reporting routers have confirmed that key's drain.
func TestOrderDrainsAKeyAgainAfterItsLateDelivery(t *testing.T) {
	require.Empty(t, runOrderSchedule(9673).violation)
}

// The router starts to sign with the key of a pre-empted rollover after its last report of that key's drain, unknown to its CA.
func TestKnownIssueOrderRevokesAKeyThatTheRouterHasJustStartedToUse(t *testing.T) {
	testutil.ExpectKnownIssue(t, runOrderSchedule(8340).violation == "")
}

// Keys of simulatedLedger.counts.
const (
	countEarlyRevocations   = "ordered revocations after a drain"
	countOverdueRevocations = "ordered revocations at the deadline"
)

func runOrderSchedule(seed uint64) *simulation {
	s := newSimulation(seed)
	s.ledger = &simulatedLedger{State: &ledger.State{}, requestedAt: map[string]time.Time{}, counts: map[string]int{}}
	s.routerFaults, s.maxUpdateDelay = false, s.maxUpdateDelay/4
	if s.random.IntN(2) == 0 {
		s.addForeignRouters()
	}
	s.runUntilConverged()
	s.hasLateDeliveries, s.lossProbability = true, s.random.Float64()/20
	const period = 12 * testCycle
	orderDelay := s.drawDuration(period / 3)
	s.scheduleAction(orderDelay, s.startOrder)
	for range s.random.IntN(3) {
		s.scheduleAction(s.drawDuration(period/2), func() { s.submitRequest(s.drawHost().process, api.RolloverRequest{}) })
	}
	for range s.random.IntN(12) {
		s.scheduleAction(s.drawDuration(period), s.injectFault)
	}
	if s.random.IntN(3) == 0 {
		s.scheduleAction(orderDelay+s.drawDuration(testCycle), func() { s.repositoryDownUntil = s.now.Add(s.drawDuration(3 * testCycle)) })
	}
	s.runUntil(s.now.Add(2 * period))
	s.hasLateDeliveries = false
	s.runUntil(s.now.Add(4 * testCycle))
	s.runUntilConverged()
	s.runUntil(s.now.Add(2 * testCycle))
	s.checkFinalLedger()
	return s
}

// addForeignRouters appends a chain of two to the last router. Each fetches a key within 1.6 cycles of a serving repository.
func (s *simulation) addForeignRouters() {
	sender := s.routers[len(s.routers)-1]
	sender.details.PeerIDs = append(sender.details.PeerIDs, api.ComputeReporterID(testASN+1, "foreign"))
	sender.details.RelayFlags = append(sender.details.RelayFlags, 0)
	for range 2 {
		router := newSimulatedRouter("foreign", s.repository)
		link := &simulatedLink{receiver: router}
		sender.outputs, router.inputs = append(sender.outputs, link), append(router.inputs, link)
		s.foreignRouters, sender = append(s.foreignRouters, router), router
		interval, servedTime := s.drawDuration(testCycle*3/2), time.Duration(0)
		s.repeatAction(testCycle/10, func() {
			if s.now.Before(s.repositoryDownUntil) {
				return
			}
			if servedTime += testCycle / 10; servedTime >= interval {
				router.view, servedTime = s.repository, 0
			}
		})
	}
}

// disturbDelivery fails the path to the router, just after serve or long before it.
func (s *simulation) disturbDelivery(serve func() func(*Machine)) {
	if s.random.IntN(2) == 0 {
		serve()
	} else {
		s.scheduleAction(s.drawDuration(4*testCycle), func() { serve() })
	}
	s.ownerUnreachableUntil = s.now.Add(s.drawDuration(3 * testCycle))
}

func (s *simulation) startOrder() {
	duration := testPolicy.Cycle.MinOrderDuration() + s.drawDuration(10*testCycle)
	s.ledger.State = s.ledger.ApplyEntries(
		ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "order", Time: s.now, ExpiresAt: s.now.Add(duration), Actor: "federation"})
	s.order = &s.ledger.ListOrders()[0]
	s.scheduleAction(duration, func() {
		for _, pending := range s.ledger.ListPendingOrders(0, func(*ledger.Order) bool { return true }) {
			for _, key := range pending.Keys {
				entry := s.order.DescribeRevocation(&key)
				entry.Time = s.now
				s.ledger.State = s.ledger.ApplyEntries(entry)
				s.ledger.counts[countOverdueRevocations]++
			}
		}
	})
}

func (s *simulation) isOlderThanOrder(key *Key) bool {
	return key != nil && !key.ExpiresAt.Add(-CertificateLifetime).After(s.order.Request.At)
}

// isOrderSwitchDue reports whether the order's signing stop forces the switch to newSKI: that of the order's own rollover, or one from
// a key that the order covers. Even then, newSKI gets the stage of an expedited emergency, unless its publication has timed out.
func (s *simulation) isOrderSwitchDue(machine *Machine, newSKI model.SKI) bool {
	if s.order == nil || s.now.Before(s.order.Deadline.Add(-testCycle*8/10)) ||
		machine.FindKey(newSKI).IsAcknowledged() && s.now.Sub(s.publicationTimes[newSKI]) < testCycle/10 {
		return false
	}
	key := machine.findDeliveredKey()
	return s.isOlderThanOrder(key) && (key.isUnrevoked() || machine.HasEmergency()) ||
		findFirst(machine.Rollovers, func(r *Rollover) bool { return r.isOrdered() && r.NewSKI == newSKI }) != nil
}

// checkOrderedRevocation checks that the order covers key, and that before its deadline no route depends on it.
func (s *simulation) checkOrderedRevocation(key *Key) {
	s.checkInvariant(s.isOlderThanOrder(key), "an order revoked a key that it does not cover")
	if s.now.Before(s.order.Deadline) {
		s.checkDrained(key.SKI)
		if !key.ActivatedAt.IsZero() {
			s.ledger.counts[countEarlyRevocations]++
		}
	}
}
