package bfd

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testInterval = 100 * time.Millisecond

var (
	examplePacket = packet{
		state: StateUp, diagnostic: diagnosticTimeExpired, flags: flagPoll, multiplier: 3,
		myDiscriminator: 2, yourDiscriminator: 1, transmitInterval: testInterval, receiveInterval: time.Second,
	}
	exampleBytes, _ = hex.DecodeString("21e00318" + "00000002" + "00000001" + "000186a0" + "000f4240" + "00000000")
)

func TestPacketLayout(t *testing.T) {
	require.Equal(t, [packetLength]byte(exampleBytes), examplePacket.encode())
	actual, ok := parsePacket(exampleBytes)
	require.True(t, ok)
	require.Equal(t, examplePacket, actual)
}

func TestInvalidPacketIsDiscarded(t *testing.T) {
	for name, change := range map[string][2]byte{
		"version": {0, 0x41}, "multipoint": {1, 0xc1}, "authentication": {1, 0xc4}, "multiplier": {2, 0},
		"short length": {3, 23}, "long length": {3, 25}, "my discriminator": {7, 0}, "up without your discriminator": {11, 0},
	} {
		data := examplePacket.encode()
		data[change[0]] = change[1]
		_, ok := parsePacket(data[:])
		require.False(t, ok, name)
	}
}

// simulation joins two machines on a simulated clock.
type simulation struct {
	now       time.Time
	random    *rand.Rand
	machines  [2]*machine
	isBlocked [2]bool
	sentAt    [2][]time.Time
	failures  [2][]error
}

func startSimulation(t *testing.T, secondInterval time.Duration, secondMultiplier uint8) *simulation {
	s := &simulation{
		now: time.Unix(1, 0), random: rand.New(rand.NewPCG(1, 1)),
		machines: [2]*machine{newMachine(testInterval, 3, 1), newMachine(secondInterval, secondMultiplier, 2)},
	}
	s.advanceTime(time.Second)
	s.requireStates(t, StateUp, StateUp)
	require.False(t, s.machines[0].isPolling || s.machines[1].isPolling)
	s.sentAt = [2][]time.Time{}
	return s
}

func (s *simulation) requireStates(t *testing.T, expected ...State) {
	t.Helper()
	require.Equal(t, expected, []State{s.machines[0].state, s.machines[1].state})
}

func (s *simulation) recordFailure(index int, failure error) {
	if failure != nil {
		s.failures[index] = append(s.failures[index], failure)
	}
}

func (s *simulation) advanceTime(duration time.Duration) {
	for range duration.Milliseconds() {
		s.now = s.now.Add(time.Millisecond)
		for index, m := range s.machines {
			s.recordFailure(index, m.checkDetectionTime(s.now))
			if sent, isDue := m.takePacket(s.now, s.random.Float64()); isDue && !s.isBlocked[index] {
				s.sentAt[index] = append(s.sentAt[index], s.now)
				s.recordFailure(1-index, s.machines[1-index].handlePacket(sent, s.now))
			}
		}
	}
}

func TestSlowerSideSetsTheJitteredInterval(t *testing.T) {
	s := startSimulation(t, 400*time.Millisecond, 1)
	s.advanceTime(time.Minute)
	for side, times := range s.sentAt {
		require.Empty(t, s.failures[side])
		require.Greater(t, len(times), 150)
		for index := 1; index < len(times); index++ {
			require.InDelta(t, 330, times[index].Sub(times[index-1]).Milliseconds(), 30)
		}
	}
}

func TestOneWayLossFailsBothSidesAtTheDetectionTimeAndRecovers(t *testing.T) {
	s := startSimulation(t, 200*time.Millisecond, 5)
	s.isBlocked[1] = true
	s.advanceTime(s.machines[0].lastReceivedAt.Add(999 * time.Millisecond).Sub(s.now))
	s.requireStates(t, StateUp, StateUp)
	s.advanceTime(time.Millisecond)
	expected := [2][]error{{errDetectionTimeExpired}, {errPeerSignaledDown}}
	require.Equal(t, expected, s.failures)

	s.sentAt[0] = nil
	s.advanceTime(9 * time.Second)
	require.InDelta(t, 11, len(s.sentAt[0]), 1, "a session that is down sends at the slow interval")
	s.isBlocked[1] = false
	s.advanceTime(2 * time.Second)
	s.requireStates(t, StateUp, StateUp)
	require.Equal(t, expected, s.failures)
}

func TestOnlyADownForAnExpiredDetectionTimeIsIndependentOfThePeersControlPlane(t *testing.T) {
	for _, diagnostic := range []uint8{diagnosticNone, diagnosticTimeExpired} {
		s := startSimulation(t, testInterval, 3)
		s.machines[0].isRemoteIndependent = false
		down := packet{state: StateDown, diagnostic: diagnostic, multiplier: 3, myDiscriminator: 2}
		require.ErrorIs(t, s.machines[0].handlePacket(down, s.now), errPeerSignaledDown)
		require.Equal(t, diagnostic == diagnosticTimeExpired, s.machines[0].isRemoteIndependent)
	}
}

func TestAdminDownIsNoFailure(t *testing.T) {
	s := startSimulation(t, testInterval, 3)
	s.machines[1].setState(StateAdminDown, diagnosticAdminDown)
	s.advanceTime(time.Millisecond)
	s.isBlocked[1] = true
	s.advanceTime(5 * time.Second)
	s.requireStates(t, StateDown, StateAdminDown)
	require.Equal(t, [2][]error{}, s.failures)
}

func TestPacketOfAnotherSessionIsIgnored(t *testing.T) {
	s := startSimulation(t, testInterval, 3)
	require.NoError(t, s.machines[0].handlePacket(packet{state: StateDown, multiplier: 3, myDiscriminator: 2, yourDiscriminator: 9}, s.now))
	s.requireStates(t, StateUp, StateUp)
}

func TestPeerCanStopPeriodicPacketsAndStillGetsAFinal(t *testing.T) {
	for _, request := range []packet{{flags: flagPoll | flagDemand, receiveInterval: testInterval}, {flags: flagPoll}} {
		s := startSimulation(t, testInterval, 3)
		request.state = StateUp
		request.multiplier = 3
		request.myDiscriminator = 2
		request.yourDiscriminator = 1
		require.NoError(t, s.machines[0].handlePacket(request, s.now))
		reply, _ := s.machines[0].takePacket(s.now, 0)
		require.EqualValues(t, flagFinal, reply.flags)
		_, isDue := s.machines[0].takePacket(s.now.Add(2*testInterval), 0)
		require.False(t, isDue)
	}
}

// FuzzHandlePacket checks that any input leaves valid output and no timer in the past.
func FuzzHandlePacket(f *testing.F) {
	down := (&packet{state: StateDown, multiplier: 1, myDiscriminator: 2}).encode()
	f.Add(append(down[:], exampleBytes...), uint16(50))
	f.Fuzz(func(t *testing.T, stream []byte, stepMilliseconds uint16) {
		m := newMachine(testInterval, 3, 1)
		now := time.Unix(1, 0)
		for ; len(stream) > 0; stream = stream[min(len(stream), packetLength):] {
			if received, ok := parsePacket(stream); ok {
				encoded := received.encode()
				encoded[3] = stream[3] // A Length above packetLength is valid.
				require.Equal(t, stream[:20], encoded[:20])
				_ = m.handlePacket(received, now)
			}
			now = now.Add(time.Duration(stepMilliseconds) * time.Millisecond)
			_ = m.checkDetectionTime(now)
			for sent, isDue := m.takePacket(now, 0); isDue; sent, isDue = m.takePacket(now, 0) {
				encoded := sent.encode()
				_, ok := parsePacket(encoded[:])
				require.True(t, ok)
			}
			require.True(t, m.getNextDeadline(now.Add(time.Hour)).After(now))
		}
	})
}

func TestSendingResumesWhenAPeerThatAskedForNoPacketsFallsSilent(t *testing.T) {
	subject := newMachine(testInterval, 3, 1)
	now := time.Unix(1, 0)
	require.NoError(t, subject.handlePacket(packet{state: StateDown, multiplier: 3, myDiscriminator: 2}, now))
	var sentCount int
	for range 10 {
		now = now.Add(slowInterval)
		require.NoError(t, subject.checkDetectionTime(now))
		if _, isDue := subject.takePacket(now, 0); isDue {
			sentCount++
		}
	}
	require.Equal(t, 10, sentCount)
}
