package bfd

import (
	"encoding/json"
	"io"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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

// The check is here, not in main, so that every executable that can start a worker can also be one.
func init() {
	if len(os.Args) == 1 && os.Args[0] == workerName {
		// A signal to the process group is meant for the parent, whose exit closes the pipes.
		signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
		raisePriority()
		// Under memory pressure, a page of code would otherwise have to be read from the disk again. This needs CAP_IPC_LOCK.
		_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_ONFAULT)
		serveRequests(os.Stdin, os.Stdout)
		os.Exit(0)
	}
}

// raisePriority gives every thread workerNiceness, unless it has a lower one or the process lacks CAP_SYS_NICE. New threads inherit it.
func raisePriority() {
	const priorityOfNicenessZero = 20 // The system call getpriority returns this minus the niceness.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, threadID); err == nil && priorityOfNicenessZero-priority > workerNiceness {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, workerNiceness)
		}
	}
}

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
