package bfd

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
)

const testTimeout = time.Minute

// pickLoopbackAddress avoids conflicts with concurrent tests on the fixed control port.
func pickLoopbackAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1 + rand.N[byte](254)})
}

func startSessionPair(t testing.TB, first netip.Addr, multiplier uint8) (sessions [2]*Session) {
	addresses := [2]netip.Addr{first, pickLoopbackAddress()}
	for index := range sessions {
		var err error
		sessions[index], err = StartSession(Config{Local: addresses[index], Remote: addresses[1-index], Interval: testInterval, Multiplier: multiplier})
		require.NoError(t, err)
	}
	waitForState(t, sessions[0], StateUp)
	waitForState(t, sessions[1], StateUp)
	return sessions
}

func waitForState(t testing.TB, session *Session, expected State) {
	t.Helper()
	require.Eventually(t, func() bool { return session.GetState() == expected }, testTimeout, time.Millisecond)
}

func TestSessionsShareALocalAddressAndCloseWithoutFailure(t *testing.T) {
	local := pickLoopbackAddress()
	first, second := startSessionPair(t, local, 255), startSessionPair(t, local, 255)
	first[1].Close()
	waitForState(t, first[0], StateDown)
	require.Equal(t, StateUp, second[0].GetState())
	for _, session := range []*Session{first[0], second[0], second[1]} {
		session.Close()
		require.Empty(t, session.Failures())
	}
}

func TestRoutedPacketIsIgnoredAndSilenceFails(t *testing.T) {
	local, remote := pickLoopbackAddress(), pickLoopbackAddress()
	session, err := StartSession(Config{Local: local, Remote: remote, Interval: testInterval})
	require.NoError(t, err)
	defer session.Close()
	sendState := func(source netip.Addr, ttl int, state State) {
		sender, err := openSender(source, local, ttl)
		require.NoError(t, err)
		sender.sendPacket(packet{state: state, multiplier: 3, myDiscriminator: 1, yourDiscriminator: session.machine.discriminator})
		sender.close()
	}
	sendState(remote, requiredTTL, StateInit)
	sendState(remote, requiredTTL-1, StateDown)
	sendState(pickLoopbackAddress(), requiredTTL, StateDown)
	require.ErrorIs(t, testutil.ReceiveValue(t, testTimeout, session.Failures()), ErrDetectionTimeExpired)
}

func TestStepAfterAPauseReadsWaitingPacketsFirstAndDoesNotAllocate(t *testing.T) {
	address := pickLoopbackAddress()
	receiver, err := openReceiver(address, address)
	require.NoError(t, err)
	defer receiver.close()
	sender, err := openSender(address, address, requiredTTL)
	require.NoError(t, err)
	defer sender.close()
	// The session receives its own packets.
	session := &Session{machine: newMachine(MaxInterval, 3, 1), sender: sender, receiver: receiver, failures: make(chan error, 1)}
	for session.GetState() != StateUp {
		session.runStep()
	}
	require.Zero(t, testing.AllocsPerRun(20, func() {
		session.machine.lastReceivedAt, session.machine.lastSentAt = time.Time{}, time.Time{}
		waitUntilReadable(receiver)
		session.runStep()
	}))
	require.Empty(t, session.Failures())
}

func waitUntilReadable(s *socket) {
	descriptors := [1]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLIN}}
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Ppoll(descriptors[:], nil, nil)
	}
}

// BenchmarkBusyProcessors counts the sessions at 3 x 100 ms, of 20, that fail in ten seconds beside
// goroutines that compute and allocate without yielding.
func BenchmarkBusyProcessors(b *testing.B) {
	for _, goroutinesPerProcessor := range []int{1, 8, 16, 64} {
		b.Run(fmt.Sprint(goroutinesPerProcessor), func(b *testing.B) {
			var sessions []*Session
			for range 10 {
				pair := startSessionPair(b, pickLoopbackAddress(), 3)
				sessions = append(sessions, pair[:]...)
			}
			var isStopped atomic.Bool
			var garbage atomic.Pointer[[16 << 10]byte]
			var workers sync.WaitGroup
			for range goroutinesPerProcessor * runtime.GOMAXPROCS(0) {
				workers.Go(func() {
					for !isStopped.Load() {
						garbage.Store(new([16 << 10]byte))
						for range 10 {
							sha256.Sum256(garbage.Load()[:])
						}
					}
				})
			}
			for b.Loop() {
				time.Sleep(10 * time.Second)
			}
			isStopped.Store(true)
			workers.Wait()
			failedCount := 0
			for _, session := range sessions {
				session.Close()
				failedCount += len(session.Failures())
			}
			b.ReportMetric(float64(failedCount), "failed-sessions")
		})
	}
}
