package router

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/host"
)

const bootIDFileName = "boot-id.v1"

// ForgetPreviousStart makes the next start of the stopped router with dataDirectory a first one, as after a reboot.
func ForgetPreviousStart(dataDirectory string) error {
	return os.RemoveAll(filepath.Join(dataDirectory, bootIDFileName))
}

// detectRestart reports whether a router has used dataDirectory since the machine booted, in which
// case its forwarding state has survived. Without that knowledge the start counts as a first one.
// hasRunBefore also covers a use before the boot.
func detectRestart(dataDirectory string) (isRestart, hasRunBefore bool) {
	bootID, err := host.ReadBootID()
	if err != nil {
		return false, false
	}
	path := filepath.Join(dataDirectory, bootIDFileName)
	previous, err := os.ReadFile(path)
	if err == nil && bytes.Equal(previous, bootID) {
		return true, true
	}
	_ = os.WriteFile(path, bootID, 0o600) // A full disk must not keep the router from routing.
	return false, err == nil
}

// computeViewWait returns how long the router waits for a view before it starts BGP. After a restart
// its sessions must be back well before its peers stop retaining its routes.
func (r *router) computeViewWait() time.Duration {
	if r.restarted {
		return min(r.config.ViewWait, r.config.RestartTime/3).Duration()
	}
	return r.config.ViewWait.Duration()
}

// endOfRIBGates has a channel for each session, which is closed when the session may carry End-of-RIB.
type endOfRIBGates struct {
	mutex      sync.Mutex
	byLink     map[*link]chan struct{}
	areAllOpen bool
}

func (g *endOfRIBGates) getGate(current *link) chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if gate := g.byLink[current]; gate != nil {
		return gate
	}
	gate := make(chan struct{})
	if g.areAllOpen {
		close(gate)
	} else {
		g.byLink[current] = gate
	}
	return gate
}

func (g *endOfRIBGates) isOpenForAll() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.areAllOpen
}

// openAllGates also applies to later sessions.
func (g *endOfRIBGates) openAllGates() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, gate := range g.byLink {
		if !isClosed(gate) {
			close(gate)
		}
	}
	g.byLink, g.areAllOpen = nil, true
}
