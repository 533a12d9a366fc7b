package bfd

import (
	"encoding/json"
	"io"
	"sync"
	"time"
)

// workerName is the argument 0 that makes this executable run as the worker process.
const workerName = "pathseal-bfd"

// workerNiceness replaces the router's. With that of a lab's routers, a busy host kept workers waiting beyond a detection time.
const workerNiceness = -5

// ShutdownDelay is how long sessions outlast their Service or its process, so that a peer sees its BGP connection close
// before AdminDown. In the other order FRR 8.4 retains no route. It is below the 0.5 s within which a
// Pathseal peer attributes the end of BFD to a restart.
const ShutdownDelay = 400 * time.Millisecond

// request starts the session ID or, without Config, stops it.
type request struct {
	ID     uint64
	Config *Config
}

// event is a change of the session ID. StartError and Failure are empty if there is none.
type event struct {
	ID                  uint64
	State               State
	StartError, Failure string
	// These fields accompany Failure, as in Change.
	LastUpAt                  time.Duration
	IsControlPlaneIndependent bool
}

func init() { RunIfWorker(workerName, workerNiceness, serveRequests) }

// serveRequests runs the requested sessions until ShutdownDelay after input ends.
func serveRequests(input io.Reader, output io.Writer) {
	sendEvent := func(change event) {
		// An event is one atomic write to a pipe, which fails only when the parent has exited.
		_ = json.NewEncoder(output).Encode(change)
	}
	var goroutines sync.WaitGroup
	endpoints := map[uint64]*endpoint{}
	decoder := json.NewDecoder(input)
	for next := (request{}); decoder.Decode(&next) == nil; next = (request{}) {
		id := next.ID
		if running := endpoints[id]; running != nil {
			running.receiver.close()
			delete(endpoints, id)
		}
		if next.Config == nil {
			continue
		}
		opened, err := openEndpoint(*next.Config)
		if err != nil {
			sendEvent(event{ID: id, StartError: err.Error()})
			continue
		}
		endpoints[id] = opened
		goroutines.Go(func() {
			opened.exchangePackets(func(change event) {
				change.ID = id
				sendEvent(change)
			})
		})
	}
	if len(endpoints) > 0 {
		time.Sleep(ShutdownDelay)
	}
	for _, running := range endpoints {
		running.receiver.close()
	}
	goroutines.Wait()
}
