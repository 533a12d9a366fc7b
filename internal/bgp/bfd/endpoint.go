package bfd

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

const (
	defaultMultiplier = 3
	// maxDatagramsPerStep keeps a flood from delaying transmission.
	maxDatagramsPerStep = 512
	// RFC 5880 section 6.8.16 asks for AdminDown during a detection time, so that a lost packet causes no failure. The packets
	// are closer together here, because they must end before the next process starts its session.
	adminDownCount    = 4
	adminDownInterval = 30 * time.Millisecond
)

// endpoint connects a machine to its sockets and the clock, in the worker process.
type endpoint struct {
	machine          *machine
	sender, receiver *socket
	// stepDueAt is when the next step would start if the process had run without a pause since the last one started.
	stepDueAt time.Time
}

func openEndpoint(config Config) (*endpoint, error) {
	receiver, err := openReceiver(config.Local, config.Remote)
	if err != nil {
		return nil, err
	}
	sender, err := openSender(config.Local, config.Remote, requiredTTL)
	if err != nil {
		receiver.close()
		return nil, err
	}
	discriminator := 1 + rand.Uint32N(math.MaxUint32)
	machine := newMachine(config.Interval, cmp.Or(config.Multiplier, defaultMultiplier), discriminator)
	return &endpoint{machine: machine, sender: sender, receiver: receiver}, nil
}

// exchangePackets calls reportChange for each new state and failure, until the receiver is closed.
// It then sends AdminDown, so that the peer sees no failure.
func (e *endpoint) exchangePackets(reportChange func(event)) {
	for isOpen := true; isOpen; isOpen = e.waitForStep() {
		previous := e.machine.state
		failure := e.runStep()
		if failure != nil {
			reportChange(event{
				State: e.machine.state, Failure: failure.Error(),
				LastUpAt: clock.Now() - time.Since(e.machine.lastUpAt), IsControlPlaneIndependent: e.machine.isRemoteIndependent,
			})
		} else if e.machine.state != previous {
			reportChange(event{State: e.machine.state})
		}
	}
	for index := range adminDownCount {
		if index > 0 {
			time.Sleep(adminDownInterval)
		}
		e.machine.setState(StateAdminDown, diagnosticAdminDown)
		e.sendDuePackets()
	}
	e.sender.close()
}

// waitForStep returns false once the receiver is closed.
func (e *endpoint) waitForStep() bool {
	now := time.Now()
	deadline := e.machine.getNextDeadline(now.Add(MaxInterval))
	e.stepDueAt = e.stepDueAt.Add(max(deadline.Sub(now), 0))
	return e.receiver.waitUntilReadable(deadline)
}

// runStep evaluates the detection time as of before it read the socket, and without the pauses of the process.
func (e *endpoint) runStep() (failure error) {
	startedAt := time.Now()
	if !e.stepDueAt.IsZero() {
		e.machine.excludePause(startedAt.Sub(e.stepDueAt), startedAt)
	}
	e.stepDueAt = startedAt
	for range maxDatagramsPerStep {
		data, ttl, ok := e.receiver.receiveDatagram()
		if !ok {
			break
		}
		if received, isValid := parsePacket(data); isValid && ttl == requiredTTL {
			failure = cmp.Or(failure, e.machine.handlePacket(received, time.Now()))
		}
	}
	failure = cmp.Or(failure, e.machine.checkDetectionTime(startedAt))
	e.sendDuePackets()
	return failure
}

func (e *endpoint) sendDuePackets() {
	for now := time.Now(); ; {
		next, isDue := e.machine.takePacket(now, rand.Float64())
		if !isDue {
			return
		}
		e.sender.sendPacket(next)
	}
}
