package bfd

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

const testTimeout = time.Minute

// pickLoopbackAddress avoids conflicts with concurrent tests on the fixed control port.
func pickLoopbackAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1 + rand.N[byte](254)})
}

type testSession struct {
	config  Config
	changes chan Change
	stop    func()
}

func startService(t testing.TB) *Service {
	service := &Service{}
	t.Cleanup(service.Close)
	return service
}

func startTestSession(t testing.TB, service *Service, config Config) *testSession {
	changes := make(chan Change, 1000)
	stop, err := service.StartSession(config, func(change Change) { changes <- change })
	require.NoError(t, err)
	return &testSession{config, changes, stop}
}

func (s *testSession) receiveChange(t testing.TB) Change {
	t.Helper()
	return testutil.ReceiveValue(t, testTimeout, s.changes)
}

func connectSessions(
	t testing.TB, localService, remoteService *Service, address netip.Addr, multiplier uint8,
) (local, remote *testSession) {
	local = startTestSession(t, localService, Config{address, pickLoopbackAddress(), testInterval, multiplier})
	remote = startTestSession(t, remoteService, Config{local.config.Remote, address, testInterval, multiplier})
	for _, side := range []*testSession{local, remote} {
		for change := side.receiveChange(t); change.State != StateUp; change = side.receiveChange(t) {
			require.Equal(t, Change{State: StateInit}, change)
		}
	}
	return local, remote
}

func TestWorkerRaisesItsPriority(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), workerNiceness); err != nil {
		t.Skip("the process may not raise a priority:", err)
	}
	require.NoError(t, syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 15))
	service := startService(t)
	connectSessions(t, service, startService(t), pickLoopbackAddress(), 255)
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, service.worker.command.Process.Pid)
	require.NoError(t, err)
	require.Equal(t, workerNiceness, 20-priority)
}

func TestSessionsShareALocalAddressAndStopWithoutFailure(t *testing.T) {
	localService := startService(t)
	remoteService := startService(t)
	address := pickLoopbackAddress()
	first, firstRemote := connectSessions(t, localService, remoteService, address, 255)
	second, _ := connectSessions(t, localService, remoteService, address, 255)
	firstRemote.stop()
	require.Equal(t, Change{State: StateDown}, first.receiveChange(t))
	require.Empty(t, second.changes)
	remoteService.Close()
	require.Equal(t, Change{State: StateDown}, second.receiveChange(t))
}

func TestKilledWorkerIsReportedAndReplaced(t *testing.T) {
	service := startService(t)
	local, _ := connectSessions(t, service, startService(t), pickLoopbackAddress(), 255)
	service.worker.killProcess()
	require.ErrorContains(t, local.receiveChange(t).LocalError, "killed")
	local.stop()
	connectSessions(t, service, service, pickLoopbackAddress(), 255)
}

func TestSessionThatCannotStartIsReported(t *testing.T) {
	service := startService(t)
	config := Config{pickLoopbackAddress(), pickLoopbackAddress(), testInterval, 3}
	conflictingSocket, err := openSocket(netip.AddrPortFrom(config.Local, controlPort), netip.AddrPortFrom(config.Remote, 0))
	require.NoError(t, err)
	defer conflictingSocket.close()
	require.ErrorContains(t, startTestSession(t, service, config).receiveChange(t).LocalError, "address already in use")
	_, err = service.StartSession(config, nil)
	require.ErrorContains(t, err, "another BFD session")
}

func TestEndpointReadsWaitingPacketsBeforeExpiryAndIgnoresRoutedOnes(t *testing.T) {
	local, remote := pickLoopbackAddress(), pickLoopbackAddress()
	subject, err := openEndpoint(Config{Local: local, Remote: remote, Interval: MaxInterval})
	require.NoError(t, err)
	defer subject.receiver.close()
	defer subject.sender.close()
	sendState := func(source netip.Addr, ttl int, state State) {
		sender, err := openSender(source, local, ttl)
		require.NoError(t, err)
		sender.sendPacket(packet{state: state, multiplier: 3, myDiscriminator: 1, yourDiscriminator: subject.machine.discriminator})
		sender.close()
	}
	runStepAfterPause := func() error {
		subject.machine.lastReceivedAt = time.Now().Add(-time.Hour)
		subject.receiver.waitUntilReadable(time.Now().Add(testTimeout))
		return subject.runStep()
	}
	for _, state := range []State{StateInit, StateUp} {
		sendState(remote, requiredTTL, state)
		require.NoError(t, runStepAfterPause())
	}
	sendState(pickLoopbackAddress(), requiredTTL, StateUp)
	sendState(remote, requiredTTL-1, StateUp)
	require.ErrorIs(t, runStepAfterPause(), errDetectionTimeExpired)
}

func TestPauseOfBothWorkersIsNoFailureAndSilenceAfterItIs(t *testing.T) {
	subject, err := openEndpoint(Config{Local: pickLoopbackAddress(), Remote: pickLoopbackAddress(), Interval: MaxInterval})
	require.NoError(t, err)
	defer subject.receiver.close()
	defer subject.sender.close()
	pausedAt := time.Now().Add(-time.Hour)
	require.NoError(t, subject.machine.handlePacket(packet{state: StateInit, multiplier: 3, myDiscriminator: 1}, pausedAt))
	subject.stepDueAt = pausedAt.Add(MaxInterval)
	require.NoError(t, subject.runStep())
	require.Equal(t, StateUp, subject.machine.state)

	// One interval has counted, so two more end the session.
	subject.machine.lastReceivedAt = subject.machine.lastReceivedAt.Add(-2*MaxInterval - time.Millisecond)
	require.ErrorIs(t, subject.runStep(), errDetectionTimeExpired)
}

func TestRunningEndpointDetectsSilence(t *testing.T) {
	for range 10 {
		subject, err := openEndpoint(Config{Local: pickLoopbackAddress(), Remote: pickLoopbackAddress(), Interval: MinInterval})
		require.NoError(t, err)
		received := packet{state: StateInit, multiplier: 3, myDiscriminator: 1, receiveInterval: MinInterval}
		require.NoError(t, subject.machine.handlePacket(received, time.Now()))
		stepCount := 0
		for ; subject.runStep() == nil; stepCount++ {
			require.Less(t, stepCount, 100, "the detection time does not end")
			subject.waitForStep()
		}
		subject.receiver.close()
		subject.sender.close()
	}
}

// BenchmarkBusyProcessors counts the sessions at 3 x 100 ms, of 20, that fail in ten seconds beside
// goroutines that compute and allocate without yielding.
func BenchmarkBusyProcessors(b *testing.B) {
	for _, goroutinesPerProcessor := range []int{1, 8, 16, 64} {
		b.Run(fmt.Sprint(goroutinesPerProcessor), func(b *testing.B) {
			localService, remoteService := startService(b), startService(b)
			var sessions []*testSession
			for range 10 {
				local, remote := connectSessions(b, localService, remoteService, pickLoopbackAddress(), 3)
				sessions = append(sessions, local, remote)
			}
			var isStopped atomic.Bool
			var garbage atomic.Pointer[[16 << 10]byte]
			var goroutines sync.WaitGroup
			for range goroutinesPerProcessor * runtime.GOMAXPROCS(0) {
				goroutines.Go(func() {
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
			goroutines.Wait()
			failedCount := 0
			for _, session := range sessions {
				failedCount += min(len(session.changes), 1)
			}
			b.ReportMetric(float64(failedCount), "failed-sessions")
		})
	}
}
