package member

import (
	"encoding/json"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// maxAppendWait is how long an emergency waits for the operating system to take its events. Without that wait,
// a crash could leave a published key that no event log names.
const maxAppendWait = 20 * time.Millisecond

// eventAppend is one call of eventLog.appendEvents. done closes once err is set.
type eventAppend struct {
	done chan struct{}
	err  error
}

// save is one write of the state, and a flush of the events that have led to it.
type save struct {
	state json.RawMessage
	// done closes once err, the result for the state, is set.
	done chan struct{}
	err  error
}

// saver writes the CA's files in the background. States that arrive during a write coalesce into the next one.
type saver struct {
	file   *ca.StateFile[json.RawMessage]
	events *eventLog
	alarms *daemon.Alarms

	mutex sync.Mutex
	// last is the latest save, and isQueued means that it has not started.
	last       *save
	isQueued   bool
	lastAppend *eventAppend
}

// startSave returns the save that has state and events.
func (s *saver) startSave(state json.RawMessage, events []api.KeyEvent) *save {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isQueued {
		previous := s.last
		s.last, s.isQueued = &save{done: make(chan struct{})}, true
		go s.runSave(previous, s.last)
	}
	s.last.state = state
	previous, current := s.lastAppend, &eventAppend{done: make(chan struct{})}
	s.lastAppend = current
	go func() {
		defer close(current.done)
		if previous != nil {
			<-previous.done
		}
		current.err = s.events.appendEvents(events)
	}()
	return s.last
}

// waitForAppend returns once the events of every save are in the file, or after maxAppendWait.
func (s *saver) waitForAppend() {
	s.mutex.Lock()
	last := s.lastAppend
	s.mutex.Unlock()
	if last != nil {
		select {
		case <-last.done:
		case <-time.After(maxAppendWait):
		}
	}
}

func (s *saver) runSave(previous, current *save) {
	defer close(current.done)
	if previous != nil {
		<-previous.done
	}
	s.mutex.Lock()
	s.isQueued = false
	state, appended := current.state, s.lastAppend
	current.state = nil // s.last outlives the write.
	s.mutex.Unlock()
	var logging sync.WaitGroup
	defer logging.Wait()
	logging.Go(func() {
		<-appended.done
		err := appended.err
		if err == nil {
			err = s.events.flushFile()
		}
		ca.SetErrorAlarm(s.alarms, alarmEventLogFailed, daemon.SeverityWarning, err)
	})
	current.err = s.file.SaveState(state)
}

// waitForSaves returns once every save has ended, which durable.WriteTimeout bounds.
func (s *saver) waitForSaves() {
	s.mutex.Lock()
	last := s.last
	s.mutex.Unlock()
	if last != nil {
		<-last.done
	}
}
