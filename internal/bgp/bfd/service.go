package bfd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"time"
)

// Limits of Config.Interval.
const (
	MinInterval = 10 * time.Millisecond
	MaxInterval = time.Minute
)

// workerTimeout bounds the wait for a worker that is stopped or hung. It is then killed.
const workerTimeout = 5 * time.Second

// Config describes one session.
type Config struct {
	// Local and Remote are on one link. A link-local address has its interface index as its zone.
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

// Change reports a session's new state.
type Change struct {
	State State
	// Failure is the cause if the session was up and the path has failed.
	Failure error
	// With a Failure, LastUpAt is the clock.Now of the last packet that kept the session up, and
	// IsControlPlaneIndependent is that packet's C bit, or true if the peer has reported an expired detection time.
	LastUpAt                  time.Duration
	IsControlPlaneIndependent bool
	// LocalError is set if the session could not start or has stopped running. It says nothing
	// about the path.
	LocalError error
}

// Service runs sessions in a worker process, which it starts on demand. The Go scheduler has no
// priorities, so in a busy router a goroutine can wait for longer than a detection time; the kernel
// runs a mostly idle process at once (journal/bfd.md). The zero value is ready for use.
type Service struct {
	mutex  sync.Mutex
	worker *workerProcess
	lastID uint64
}

type workerProcess struct {
	command  *exec.Cmd
	requests *os.File
	// sessions maps IDs to *session values. It needs no Service.mutex, so events are read even
	// while a request is blocked.
	sessions sync.Map
	exited   chan struct{}
}

type session struct {
	config       Config
	handleChange func(Change)
}

// StartSession starts a session in StateDown. handleChange must not block. stop tells the peer that
// the session is administratively down; a change that was in progress may still follow it.
func (s *Service) StartSession(config Config, handleChange func(Change)) (stop func(), err error) {
	if err := CheckInterval(config.Interval); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.worker == nil || s.worker.hasExited() {
		s.worker, err = startWorker()
		if err != nil {
			return nil, fmt.Errorf("start %s: %w", workerName, err)
		}
	}
	s.lastID++
	worker, id := s.worker, s.lastID
	for _, value := range worker.sessions.Range {
		if other := value.(*session).config; other.Local == config.Local && other.Remote == config.Remote {
			return nil, fmt.Errorf("another BFD session runs between %v and %v", config.Local, config.Remote)
		}
	}
	worker.sessions.Store(id, &session{config, handleChange})
	err = worker.sendRequest(request{id, &config})
	if err != nil {
		worker.sessions.Delete(id)
		return nil, err
	}
	return func() {
		_ = worker.sendRequest(request{ID: id}) // After an error, no session is running.
		worker.sessions.Delete(id)
	}, nil
}

// Close stops every session after ShutdownDelay and waits for the worker to exit.
func (s *Service) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.worker != nil {
		s.worker.sessions.Clear()
		_ = s.worker.requests.Close()
		defer time.AfterFunc(workerTimeout, s.worker.killProcess).Stop()
		<-s.worker.exited
	}
}

func startWorker() (*workerProcess, error) {
	input, requests, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }()
	command := NewWorkerCommand(workerName)
	command.Stdin = input
	events, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, errors.Join(err, requests.Close())
	}
	worker := &workerProcess{command: command, requests: requests, exited: make(chan struct{})}
	go worker.dispatchEvents(events)
	return worker, nil
}

func (w *workerProcess) hasExited() bool {
	select {
	case <-w.exited:
		return true
	default:
		return false
	}
}

func (w *workerProcess) killProcess() { _ = w.command.Process.Kill() }

func (w *workerProcess) sendRequest(next request) error {
	defer time.AfterFunc(workerTimeout, w.killProcess).Stop()
	return json.NewEncoder(w.requests).Encode(next)
}

func (w *workerProcess) dispatchEvents(events io.Reader) {
	var next event
	for decoder := json.NewDecoder(events); decoder.Decode(&next) == nil; {
		if value, isRunning := w.sessions.Load(next.ID); isRunning {
			value.(*session).handleChange(Change{
				State: next.State, Failure: parseError(next.Failure), LocalError: parseError(next.StartError),
				LastUpAt: next.LastUpAt, IsControlPlaneIndependent: next.IsControlPlaneIndependent,
			})
		}
	}
	_ = w.requests.Close()
	_ = w.command.Wait()
	close(w.exited)
	for _, value := range w.sessions.Range {
		value.(*session).handleChange(Change{LocalError: fmt.Errorf("%s ended: %v", workerName, w.command.ProcessState)})
	}
}

func parseError(text string) error {
	if text == "" {
		return nil
	}
	return errors.New(text)
}
