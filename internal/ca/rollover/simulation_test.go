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

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/report"
)

var (
	scheduleCount = flag.Uint64("schedules", 1000, "number of schedules that TestSimulation runs")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of TestSimulation's first schedule")
)

const (
	faultPeriod    = 24 * testCycle
	recoveryPeriod = 120 * testCycle // Below the override, so every gate must open on evidence.
)

// TestSimulation runs the real Machine and report.Aggregator against a model of the fabric,
// under message delay, reordering and loss, crashes, leader changes, and wiped and restored disks.
func TestSimulation(t *testing.T) {
	var switchCount, revocationCount, faultCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			s := runSchedule(seed)
			switchCount.Add(s.checkedSwitchCount)
			revocationCount.Add(s.checkedRevocationCount)
			faultCount.Add(s.faultCount)
			if s.violation != "" {
				return fmt.Errorf("seed %d: %s", seed, s.violation)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d schedules, %d faults, %d gated switches and %d gated revocations checked",
		*scheduleCount, faultCount.Load(), switchCount.Load(), revocationCount.Load())
	if *scheduleCount >= 100 && min(switchCount.Load(), revocationCount.Load()) < int64(*scheduleCount) {
		t.Error("the schedules checked each gate less than once on average")
	}
}

// In this schedule, a crashed CA's publication is committed after its successor's first read-back.
func TestSimulationWithLatePublication(t *testing.T) {
	if violation := runSchedule(1074517).violation; violation != "" {
		t.Error(violation)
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
	routerFaults bool

	repository            *simulatedView
	aggregator            *report.Aggregator
	routers               []*simulatedRouter
	ownerStatus           api.SigningKeyStatus
	ownerBackup           api.SigningKeyStatus
	ownerUnreachableUntil time.Time
	ca                    *simulatedCA
	caBackup              []byte

	deliveredSKIs []model.SKI
	switchedSKIs  map[model.SKI]bool
	// compromisedSKIs holds, per emergency, the keys that had been delivered when it was requested.
	compromisedSKIs map[string][]model.SKI

	violation                                              string
	checkedSwitchCount, checkedRevocationCount, faultCount int64
}

func runSchedule(seed uint64) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), now: testStart,
		repository:   &simulatedView{position: model.Position{Epoch: 1, Serial: 1}, revoked: map[string]bool{}},
		switchedSKIs: map[model.SKI]bool{}, compromisedSKIs: map[string][]model.SKI{},
	}
	s.maxMessageDelay, s.maxUpdateDelay = s.drawDuration(testCycle/5), s.drawDuration(3*testCycle)
	s.lossProbability, s.routerFaults = s.random.Float64()/10, s.random.IntN(4) == 0
	s.createFabric()
	s.startCA(nil)
	s.repeatAction(testCycle/10, s.pollCA)
	for range 2 + s.random.IntN(8) {
		s.scheduleAction(s.drawDuration(faultPeriod), s.requestRollover)
	}
	for range s.random.IntN(60) {
		s.scheduleAction(s.drawDuration(faultPeriod), s.injectFault)
	}
	s.runUntil(testStart.Add(faultPeriod))
	s.lossProbability = 0
	for s.violation == "" && !s.isConverged() {
		s.checkInvariant(s.now.Sub(testStart) < faultPeriod+recoveryPeriod, "the keys did not converge after the last fault")
		s.runUntil(s.now.Add(testCycle))
	}
	return s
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
		s.actions, s.now = s.actions[:len(s.actions)-1], action.time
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
	request := api.RolloverRequest{Emergency: emergency, AllKeys: emergency && s.random.IntN(3) == 0, Quarantine: emergency && s.random.IntN(6) == 0}
	s.applyInput(s.ca, func(machine *Machine) {
		id, err := machine.RequestRollover(request, "operator", s.now)
		s.checkInvariant(err == nil, "a request was refused")
		if emergency {
			s.compromisedSKIs[id] = slices.Clone(s.deliveredSKIs)
		}
	})
}

func (s *simulation) injectFault() {
	router := s.routers[s.random.IntN(len(s.routers))]
	switch choice := s.random.IntN(20); {
	case choice < 2:
		s.caBackup, s.ownerBackup = s.copyDisk(), s.ownerStatus
		return
	case choice < 4:
		s.startCA(s.copyDisk())
	case choice == 4:
		s.startCA(nil)
	case choice == 5:
		s.startCA(s.caBackup)
	case choice == 6:
		s.resetAggregator()
	case choice == 7:
		s.ownerUnreachableUntil = s.now.Add(s.drawDuration(2 * testCycle))
	case choice == 8:
		router.incarnation, router.sequence, router.probes = s.generateID(), 0, nil
		clear(router.seenAtZero)
	case choice == 9 && s.routerFaults:
		s.ownerStatus = api.SigningKeyStatus{}
		s.updateSigningKey()
	case choice == 10 && s.routerFaults:
		s.ownerStatus = s.ownerBackup
		s.updateSigningKey()
	case choice == 11 && s.routerFaults:
		router.cutOffUntil = s.now.Add(s.drawDuration(6 * testCycle))
	case s.now.Sub(router.cutOffUntil) > testCycle:
		router.cutOffUntil = s.now.Add(s.drawDuration(testCycle))
	default:
		return
	}
	s.faultCount++
}

func (s *simulation) checkInvariant(holds bool, violation string) {
	if !holds && s.violation == "" {
		s.violation = fmt.Sprintf("cycle %.2f: %s", float64(s.now.Sub(testStart))/float64(testCycle), violation)
	}
}

// checkSwitch checks the stage gate: outside emergencies, every view holds a key before its delivery.
func (s *simulation) checkSwitch(machine *Machine) {
	r := machine.findRolloverInPhase(api.PhaseSwitch)
	if r == nil || s.switchedSKIs[r.NewSKI] {
		return
	}
	s.switchedSKIs[r.NewSKI] = true
	if r.Emergency || s.routerFaults {
		return
	}
	s.checkedSwitchCount++
	for _, router := range s.routers {
		// A delayed publication of a crashed process may have revoked the key; the router then never signs with it.
		s.checkInvariant(router.view.hasKey(r.NewSKI) || !s.repository.hasKey(r.NewSKI), "switch to a key that a view lacks")
	}
}

// checkDelivery checks the recovery rule: a key that a router has held and replaced is never activated again.
func (s *simulation) checkDelivery(ski model.SKI) {
	if index := slices.Index(s.deliveredSKIs, ski); index < 0 {
		s.deliveredSKIs = append(s.deliveredSKIs, ski)
	} else {
		s.checkInvariant(index == len(s.deliveredSKIs)-1, "a replaced key was delivered again")
	}
}

// checkEvent checks the drain gate and the result of emergencies.
func (s *simulation) checkEvent(event api.KeyEvent) {
	switch {
	case event.Type == api.EventGateOverridden:
		s.checkInvariant(false, "a gate was overridden")
	case event.Type == api.EventRevocationRequested && !event.Emergency && !s.routerFaults:
		s.checkedRevocationCount++
		for _, router := range s.routers {
			s.checkInvariant(s.countDependentRoutes(router, event.SKI) == 0, "revocation of a key that a route depends on")
		}
	case event.Type == api.EventRolloverFinished && event.Rollover.Phase == api.PhaseDone:
		for _, ski := range s.compromisedSKIs[event.Rollover.ID] {
			s.checkInvariant(!s.repository.hasKey(ski), "an emergency finished and left an earlier key published")
		}
	}
}

// isConverged reports whether every rollover has finished, and the repository holds either
// the key in use and a staged standby or, for a quarantined router, nothing.
func (s *simulation) isConverged() bool {
	status := s.ca.machine.GetStatus(s.now)
	if status.Current != nil || status.Quarantined {
		return status.Current == nil && len(s.repository.published) == 0
	}
	return len(s.repository.published) == 2 && status.StandbyStaged && s.repository.hasKey(status.StandbySKI) &&
		s.repository.hasKey(status.ActiveSKI) && s.ownerStatus.SigningSKI == status.ActiveSKI
}
