package rollover

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/report"
)

var (
	scheduleCount = flag.Uint64("schedules", 1000, "number of schedules that TestSimulation runs")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of TestSimulation's first schedule")
)

// TestMain limits a short run to 100 schedules. Each has one goroutine, so more would show the race detector nothing new.
func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		*scheduleCount = min(*scheduleCount, 100)
	}
	m.Run()
}

const (
	faultPeriod    = 24 * testCycle
	recoveryPeriod = 120 * testCycle // Below the override, so every gate must open on evidence.
)

// Indexes of simulation.counts.
const (
	countFaults = iota
	countTakeovers
	countSwitches
	countRevocations
	countEmergencies
	countQuarantines
	countStrictSwitches
	countCompleteDrains
	counterCount
)

// TestSimulation runs the real Machine and report.Aggregator against a model of the fabric,
// under message delay, reordering and loss, leader changes, failing ROA publications, and two CA
// processes that crash, pause, are cut off, take the lease over, and have their disks wiped and restored.
func TestSimulation(t *testing.T) {
	var totals [counterCount]atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			s := runSchedule(seed)
			for index, count := range s.counts {
				totals[index].Add(count)
			}
			if s.violation != "" {
				return fmt.Errorf("seed %d: %s", seed, s.violation)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d schedules, %d faults, %d takeovers; checked %d gated switches, %d gated revocations, "+
		"%d acknowledged emergencies and %d quarantines",
		*scheduleCount, totals[countFaults].Load(), totals[countTakeovers].Load(), totals[countSwitches].Load(),
		totals[countRevocations].Load(), totals[countEmergencies].Load(), totals[countQuarantines].Load())
	t.Logf("checked %d switches from a usable key and %d complete drains",
		totals[countStrictSwitches].Load(), totals[countCompleteDrains].Load())
	if *scheduleCount >= 100 && min(totals[countStrictSwitches].Load(), totals[countCompleteDrains].Load()) < int64(*scheduleCount)/10 {
		t.Error("fewer than a tenth of the schedules checked a switch from a usable key, or a complete drain")
	}
	if *scheduleCount >= 100 && min(totals[countSwitches].Load(), totals[countRevocations].Load(),
		totals[countTakeovers].Load()) < int64(*scheduleCount) {
		t.Error("the schedules checked each gate, or a takeover, less than once on average")
	}
}

// One router stays cut off for long enough to be skipped, through rollovers, elections and takeovers.
func TestSimulationWithLongPartition(t *testing.T) {
	for seed := range uint64(120) {
		s := newSimulation(seed)
		s.runUntilConverged()
		s.routerFaults = true
		s.routers[s.random.IntN(len(s.routers))].cutOffUntil = s.now.Add(40 * testCycle)
		for range 3 {
			s.submitRequest(s.holder, api.RolloverRequest{})
			s.scheduleAction(s.drawDuration(30*testCycle), s.resetAggregator)
		}
		s.scheduleAction(s.drawDuration(30*testCycle), func() { s.requestLease(s.drawHost().process, true) })
		s.runUntil(s.now.Add(40 * testCycle))
		s.runUntilConverged()
		require.Empty(t, s.violation, "seed %d", seed)
	}
}

// A crashed process's publication is committed after the first read-back of a successor that has
// nothing to publish. The test commits it without the lease, which would otherwise refuse it.
func TestSimulationWithLatePublication(t *testing.T) {
	s := newSimulation(1074517)
	s.runUntilConverged()
	crashed, base, disk := s.holder, s.repository, s.copyDisk(s.holder.host)
	s.submitRequest(crashed, api.RolloverRequest{Emergency: true, AllKeys: true})
	s.startCA(crashed.host, disk)
	s.runUntilConverged()
	require.True(t, s.commitPublication(base, crashed.machine.Keys))
	require.False(t, s.isConverged())
	s.runUntilConverged()
	require.Empty(t, s.violation)
}

// The owner is restored from a backup: in seed 8158 just before the stage of its emptied disk ends, and in seed 11754 to a stolen key.
func TestSimulationWithRestoredOwner(t *testing.T) {
	for _, seed := range []uint64{8158, 11754} {
		require.Empty(t, runSchedule(seed).violation, "seed %d", seed)
	}
}

type scheduledAction struct {
	time time.Time
	run  func()
}

// simulation is one seeded schedule.
type simulation struct {
	random  *rand.Rand
	now     time.Time
	actions []scheduledAction // the earliest last
	lastID  uint64

	maxMessageDelay, maxUpdateDelay time.Duration
	lossProbability                 float64
	// routerFaults allows the faults under which the gates promise nothing: a silence long
	// enough to be skipped, and a router that returns with an old key.
	routerFaults     bool
	hasOwnerLostDisk bool
	ownerRestoredAt  time.Time

	repository            *simulatedView
	aggregator            *report.Aggregator
	routers               []*simulatedRouter
	ownerStatus           api.SigningKeyStatus
	ownerBackup           api.SigningKeyStatus
	ownerUnreachableUntil time.Time
	highestOwnerLease     api.LeaseID
	hosts                 [2]simulatedHost
	// The repository has granted lease to holder, and stores record.
	lease          api.LeaseID
	holder         *simulatedCA
	leaseExpiresAt time.Time
	record         *State
	roaFaultUntil  time.Time
	// ledger is nil in a schedule that tests the recovery from the record alone.
	ledger *simulatedLedger
	// order is nil before an order, and in most schedules. foreignRouters cannot report, and are not in routers.
	order               *ledger.Order
	foreignRouters      []*simulatedRouter
	hasLateDeliveries   bool
	repositoryDownUntil time.Time

	deliveredSKIs    []model.SKI
	switchedSKIs     map[model.SKI]bool
	publicationTimes map[model.SKI]time.Time
	// stagePublicationTimes holds, by Rollover.StageDeadline, the publication time of the first key that was staged until then.
	stagePublicationTimes map[int64]time.Time
	activationTimes       map[model.SKI]time.Time
	emergencies           map[string]*simulatedEmergency
	// quarantinedAt is when a quarantine was acknowledged, or zero if a later request may lift it.
	quarantinedAt, liftRequestedAt time.Time

	violation string
	counts    [counterCount]int64
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), now: testStart,
		repository:   &simulatedView{position: model.Position{Epoch: 1, Serial: 1}, revoked: map[string]bool{}},
		switchedSKIs: map[model.SKI]bool{}, activationTimes: map[model.SKI]time.Time{}, emergencies: map[string]*simulatedEmergency{},
		publicationTimes:      map[model.SKI]time.Time{},
		stagePublicationTimes: map[int64]time.Time{},
	}
	s.maxMessageDelay, s.maxUpdateDelay = s.drawDuration(testCycle/5), s.drawDuration(3*testCycle)
	s.lossProbability = s.random.Float64() / 10
	s.routerFaults = s.random.IntN(4) == 0
	s.createFabric()
	for index := range s.hosts {
		s.startCA(&s.hosts[index], simulatedDisk{})
		s.repeatAction(testCycle/10, func() { s.pollCA(&s.hosts[index]) })
	}
	return s
}

func runSchedule(seed uint64) *simulation {
	return newSimulation(seed).runFaults()
}

func (s *simulation) runFaults() *simulation {
	for range 2 + s.random.IntN(8) {
		s.scheduleAction(s.drawDuration(faultPeriod), s.requestRollover)
	}
	for range s.random.IntN(60) {
		s.scheduleAction(s.drawDuration(faultPeriod), s.injectFault)
	}
	s.runUntil(testStart.Add(faultPeriod))
	s.runUntilConverged()
	return s
}

func (s *simulation) runUntilConverged() {
	s.lossProbability = 0
	for s.violation == "" && !s.isConverged() {
		if s.now.Sub(testStart) >= faultPeriod+recoveryPeriod {
			s.checkInvariant(false, fmt.Sprintf("the keys did not converge after the last fault: CA %s, router %+v",
				s.copyDisk(s.holder.host).state, s.ownerStatus))
		}
		s.runUntil(s.now.Add(testCycle))
	}
	s.checkFinalState()
}

func (s *simulation) generateID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) scheduleAction(delay time.Duration, run func()) {
	action := scheduledAction{s.now.Add(delay), run}
	index := sort.Search(len(s.actions), func(index int) bool { return !s.actions[index].time.After(action.time) })
	s.actions = slices.Insert(s.actions, index, action)
}

func (s *simulation) repeatAction(interval time.Duration, run func()) {
	var runAndReschedule func()
	runAndReschedule = func() {
		run()
		s.scheduleAction(interval, runAndReschedule)
	}
	s.scheduleAction(s.drawDuration(interval), runAndReschedule)
}

func (s *simulation) runUntil(end time.Time) {
	for s.violation == "" && s.now.Before(end) {
		action := s.actions[len(s.actions)-1]
		s.actions = s.actions[:len(s.actions)-1]
		s.now = action.time
		action.run()
	}
}

// sendMessage calls deliver after a random delay or, if the message is lost, onTimeout (if any).
func (s *simulation) sendMessage(deliver, onTimeout func()) {
	if s.random.Float64() >= s.lossProbability {
		s.scheduleAction(s.drawDuration(s.maxMessageDelay), deliver)
	} else if onTimeout != nil {
		s.scheduleAction(s.maxMessageDelay, onTimeout)
	}
}

func (s *simulation) requestRollover() {
	emergency := s.random.IntN(4) == 0
	request := api.RolloverRequest{Emergency: emergency, AllKeys: emergency && s.random.IntN(3) == 0, Quarantine: emergency &&
		s.random.IntN(3) == 0}
	// A process that has learnt of another holder refuses requests.
	if host := s.drawHost(); host.process.hasLease || host.process.lease == s.lease || s.now.Before(host.cutOffUntil) {
		s.submitRequest(host.process, request)
	}
}

func (s *simulation) submitRequest(process *simulatedCA, request api.RolloverRequest) {
	if s.ledger != nil {
		s.submitOrderedRequest(process, request)
		return
	}
	s.applyInput(process, func(machine *Machine) {
		id, err := machine.RequestRollover(request, "operator", s.now)
		s.checkInvariant(err == nil, "a request was refused")
		if request.Emergency {
			s.emergencies[id] = &simulatedEmergency{requestedAt: s.now, compromisedSKIs: slices.Clone(s.deliveredSKIs)}
		}
		if !request.Quarantine {
			s.quarantinedAt = time.Time{}
			s.liftRequestedAt = s.now
		}
	})
}

// drawHost returns a random host, which is the lease holder's three times in four.
func (s *simulation) drawHost() *simulatedHost {
	if s.holder != nil && s.random.IntN(2) == 0 {
		return s.holder.host
	}
	return &s.hosts[s.random.IntN(len(s.hosts))]
}

func (s *simulation) injectFault() {
	router := s.routers[s.random.IntN(len(s.routers))]
	host := s.drawHost()
	switch choice := s.random.IntN(24); {
	case choice < 2:
		host.backup = s.copyDisk(host)
		s.ownerBackup = s.ownerStatus
		return
	case choice < 4:
		s.startCA(host, s.copyDisk(host))
	case choice == 4:
		s.startCA(host, simulatedDisk{})
	case choice == 5:
		s.startCA(host, s.drawHost().backup)
	case choice == 6:
		s.resetAggregator()
	case choice == 7:
		s.ownerUnreachableUntil = s.now.Add(s.drawDuration(2 * testCycle))
	case choice == 8:
		router.incarnation = s.generateID()
		router.sequence = 0
		router.probes = nil
		clear(router.seenAtZero)
	case choice == 9 && s.routerFaults:
		s.ownerStatus = api.SigningKeyStatus{}
		s.hasOwnerLostDisk = true
		s.updateSigningKey()
	case choice == 10 && s.routerFaults:
		s.ownerStatus, s.ownerRestoredAt = s.ownerBackup, s.now
		s.hasOwnerLostDisk = true
		s.updateSigningKey()
	case choice == 11 && s.routerFaults:
		router.cutOffUntil = s.now.Add(s.drawDuration(6 * testCycle))
	case choice == 20:
		host.pausedUntil = s.now.Add(s.drawDuration(4 * testCycle))
	case choice == 21:
		host.cutOffUntil = s.now.Add(s.drawDuration(4 * testCycle))
	case choice == 22:
		s.requestLease(s.hosts[s.random.IntN(len(s.hosts))].process, true)
	case choice == 23:
		s.roaFaultUntil = s.now.Add(s.drawDuration(faultPeriod + recoveryPeriod))
	case s.now.Sub(router.cutOffUntil) > testCycle:
		router.cutOffUntil = s.now.Add(s.drawDuration(testCycle))
	default:
		return
	}
	s.counts[countFaults]++
}
