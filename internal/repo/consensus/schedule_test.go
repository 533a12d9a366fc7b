package consensus

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Uint64("schedules", 300, "number of simulated fault schedules")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first schedule")
)

const faultTickCount = 250

// runSchedule injects random faults, repairs them, and expects every replica to serve again.
// prepareTick runs on each started node before each tick.
func runSchedule(seed uint64, sendsKeepalives bool, prepareTick func(*Node)) (counts simulationCounts, err error) {
	defer func() {
		if violation := recover(); violation != nil {
			err = fmt.Errorf("%v", violation)
		}
	}()
	s := newSimulator(seed, []int{3, 5, 5, 5}[seed%4])
	s.sendsKeepalives = sendsKeepalives
	s.lossRate = 0.1 * s.random.Float64()
	s.longDelayRate = 0.15 * s.random.Float64()
	s.writeCrashRate = 0.004 * s.random.Float64()
	faultRate := 0.03 + 0.2*s.random.Float64()
	s.startReplicas(s.replicas...)
	for range faultTickCount {
		if s.drawEvent(faultRate) {
			s.injectFault()
		}
		for _, replica := range s.replicas {
			if s.drawEvent(0.3) {
				s.startReplicas(replica)
			}
			if replica.node != nil {
				prepareTick(replica.node)
			}
		}
		if s.drawEvent(0.4) {
			s.sendRequests(s.drawReplica())
		}
		s.advanceTicks(1)
	}
	s.lossRate, s.longDelayRate, s.writeCrashRate = 0, 0, 0
	s.partitionNetwork(0)
	s.startReplicas(s.replicas...)
	if !s.waitForService(s.replicas...) {
		return s.counts, errors.New("replicas do not serve after the last fault")
	}
	s.counts.commits = bytes.Count(s.committed[1], []byte("cmd:"))
	return s.counts, nil
}

func (s *simulator) drawReplica() *simulatedReplica {
	return s.replicas[s.random.IntN(len(s.replicas))]
}

func (s *simulator) injectFault() {
	replica := s.drawReplica()
	switch s.random.IntN(12) {
	case 0:
		s.crashReplicas(replica)
	case 1:
		s.crashReplicas(replica, s.drawReplica(), s.drawReplica(), s.drawReplica())
	case 2, 3, 4:
		s.rollBackDisk(replica)
	case 5:
		replica.pausedUntil = s.now + s.random.IntN(5*simulatedElectionTicks)
	case 6, 7:
		s.partitionNetwork(ReplicaSet(s.random.Uint32()))
	case 8:
		replica.blockedSenders = ReplicaSet(s.random.Uint32())
	case 9, 10:
		s.partitionNetwork(0)
	default:
		for _, replica := range s.replicas {
			replica.backups = append(replica.backups, replica.disk)
			if s.isRunning(replica) && s.drawEvent(0.5) {
				replica.node.CompactLog(replica.node.GetApplied(), bytes.Clone(replica.state), s.random.Uint64N(3))
			}
		}
	}
}

// rollBackDisk wipes a disk or restores an undetectable backup, unless a majority would then have lost data.
func (s *simulator) rollBackDisk(replica *simulatedReplica) {
	lostCount := 0
	for _, other := range s.replicas {
		if other.hasLostData || other == replica {
			lostCount++
		}
	}
	if lostCount <= len(s.replicas)/2 {
		s.crashReplicas(replica)
		replica.disk = replica.backups[s.random.IntN(len(replica.backups))]
		replica.hasLostData = true
		s.counts.diskLosses++
	}
}

func TestRecoveryUnderRandomSchedules(t *testing.T) { checkSchedules(t, false) }

func TestRecoveryUnderRandomSchedulesWithKeepalives(t *testing.T) { checkSchedules(t, true) }

func checkSchedules(t *testing.T, sendsKeepalives bool) {
	var group errgroup.Group
	var mutex sync.Mutex
	var total simulationCounts
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			counts, err := runSchedule(seed, sendsKeepalives, func(*Node) {})
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total = simulationCounts{total.proposals + counts.proposals, total.commits + counts.commits, total.reads + counts.reads,
				total.crashes + counts.crashes, total.diskLosses + counts.diskLosses, total.coldStarts + counts.coldStarts}
			return err
		})
	}
	if group.Wait() == nil && min(total.commits, total.reads, total.diskLosses, total.coldStarts) == 0 {
		t.Error("the schedules do not cover commits, reads, disk losses and cold starts")
	}
	t.Logf("%d schedules: %+v", *scheduleCount, total)
}

func TestScheduleIsDeterministic(t *testing.T) {
	for seed := range uint64(5) {
		expected, _ := runSchedule(seed, false, func(*Node) {})
		if actual, err := runSchedule(seed, false, func(*Node) {}); actual != expected || err != nil {
			t.Errorf("seed %d: second run has %+v and error %v, expected %+v", seed, actual, err, expected)
		}
	}
}

func TestSimulationDetectsRaftWithoutRecoveryRule(t *testing.T) {
	trustDisk := func(node *Node) {
		if node.phase == PhaseWaiting && node.lineage.Epoch != 0 {
			node.startRaft(1)
			node.phase = PhaseServing
		}
	}
	for seed := range uint64(1000) {
		if _, err := runSchedule(seed, false, trustDisk); err != nil {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatal("no schedule has detected replicas that trust their disks")
}
