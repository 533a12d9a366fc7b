package member

import (
	"encoding/json"
	"sync"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// save is one write of the state and of the events that have led to it.
type save struct {
	state  json.RawMessage
	events []api.KeyEvent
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
	last     *save
	isQueued bool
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
	s.last.state, s.last.events = state, append(s.last.events, events...)
	return s.last
}

func (s *saver) runSave(previous, current *save) {
	defer close(current.done)
	if previous != nil {
		<-previous.done
	}
	s.mutex.Lock()
	s.isQueued = false
	s.mutex.Unlock()
	state, events := current.state, current.events
	current.state, current.events = nil, nil // s.last outlives the write.
	var logging sync.WaitGroup
	defer logging.Wait()
	logging.Go(func() {
		ca.SetErrorAlarm(s.alarms, alarmEventLogFailed, daemon.SeverityWarning, s.events.appendEvents(events))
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
