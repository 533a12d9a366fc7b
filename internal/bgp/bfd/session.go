package bfd

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"
)

// Limits of Config.Interval.
const (
	MinInterval = 50 * time.Millisecond
	MaxInterval = time.Minute
)

const (
	defaultMultiplier = 3
	pollsPerInterval  = 4
	// maxDatagramsPerPoll keeps a flood from delaying transmission.
	maxDatagramsPerPoll = 512
)

// Config describes one session.
type Config struct {
	// Local and Remote are on one link. A link-local address has its zone.
	Local, Remote netip.Addr
	// Interval is the lowest interval at which packets are sent and may be received.
	Interval time.Duration
	// Multiplier is the number of lost packets after which the peer detects a failure; 3 if zero.
	Multiplier uint8
}

// CheckInterval returns an error if interval is out of range.
func CheckInterval(interval time.Duration) error {
	if interval < MinInterval || interval > MaxInterval {
		return fmt.Errorf("BFD interval %v must be between %v and %v", interval, MinInterval, MaxInterval)
	}
	return nil
}

// Session monitors the path to one neighbour.
//
// Its goroutine must run on time while every processor is busy. The Go scheduler runs a goroutine
// that a timer wakes next, but queues one that a socket wakes behind all others. So it waits only
// for a timer and polls its socket, takes no lock, and does not allocate (journal/bfd.md).
type Session struct {
	machine          *machine
	sender, receiver *socket
	state            atomic.Uint32
	failures         chan error
	stop, stopped    chan struct{}
}

// StartSession opens the sockets and starts sending. There must be only one session per address pair.
func StartSession(config Config) (*Session, error) {
	if err := CheckInterval(config.Interval); err != nil {
		return nil, err
	}
	receiver, err := openReceiver(config.Local, config.Remote)
	if err != nil {
		return nil, err
	}
	sender, err := openSender(config.Local, config.Remote, requiredTTL)
	if err != nil {
		receiver.close()
		return nil, err
	}
	s := &Session{
		machine: newMachine(config.Interval, cmp.Or(config.Multiplier, defaultMultiplier), 1+rand.Uint32N(math.MaxUint32)),
		sender:  sender, receiver: receiver,
		failures: make(chan error, 1), stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	s.state.Store(uint32(StateDown))
	go s.runTimers()
	return s, nil
}

// GetState returns the current state.
func (s *Session) GetState() State { return State(s.state.Load()) }

// Failures returns a capacity-1 channel that receives the cause when a session that was up fails.
func (s *Session) Failures() <-chan error { return s.failures }

// Close sends AdminDown, so that the peer sees no failure, and closes the sockets.
func (s *Session) Close() {
	close(s.stop)
	<-s.stopped
	s.machine.setState(StateAdminDown, diagnosticAdminDown)
	s.sendDuePackets(time.Now())
	s.sender.close()
	s.receiver.close()
}

func (s *Session) runTimers() {
	defer close(s.stopped)
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
			timer.Reset(time.Until(s.runStep()))
		case <-s.stop:
			return
		}
	}
}

// runStep returns when it must run again. It evaluates the detection time as of before it read the
// socket, so a pause of this process cannot expire it.
func (s *Session) runStep() time.Time {
	startedAt := time.Now()
	failure := cmp.Or(s.receivePackets(), s.machine.checkDetectionTime(startedAt))
	s.sendDuePackets(time.Now())
	s.state.Store(uint32(s.machine.state))
	if failure != nil {
		select {
		case s.failures <- failure:
		default:
		}
	}
	return s.machine.getNextDeadline(startedAt.Add(s.machine.interval / pollsPerInterval))
}

func (s *Session) receivePackets() (failure error) {
	for range maxDatagramsPerPoll {
		data, ttl, ok := s.receiver.receiveDatagram()
		if !ok {
			break
		}
		if received, isValid := parsePacket(data); isValid && ttl == requiredTTL {
			failure = cmp.Or(failure, s.machine.handlePacket(received, time.Now()))
		}
	}
	return failure
}

func (s *Session) sendDuePackets(now time.Time) {
	for {
		next, isDue := s.machine.takePacket(now, rand.Float64())
		if !isDue {
			return
		}
		s.sender.sendPacket(next)
	}
}
