//go:build blackbox

package blackbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// commandTimeout bounds every command, and the wait for convergence after an episode.
const commandTimeout = 2 * time.Minute

// node is an entry of lab.json.
type node struct {
	ID, Role, Name  string
	APIAddress      string     `json:"api_address"`
	ProtocolAddress string     `json:"protocol_address"`
	RouterID        netip.Addr `json:"router_id"`
	ConfigFile      string     `json:"config_file"`
}

// lab is a running lab with the checker's peers and clients attached.
type lab struct {
	recorder
	test                    testing.TB
	binary, directory, host string
	nodes                   []node
	httpClient              *http.Client
	clients                 sync.WaitGroup
	linkCount               int
	delaysLinks             atomic.Bool
	// The recorder's mutex guards the remaining fields.
	injectedRoutes []injectedRoute
	crashCounts    map[string]int
}

// requireSuccess fails the round and ends the calling goroutine if err is not nil.
func (l *lab) requireSuccess(err error) {
	if l.test.Helper(); err != nil {
		l.test.Error(err)
		runtime.Goexit()
	}
}

func (l *lab) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(l.directory, "lab", name))
	l.requireSuccess(err)
	return content
}

// runCommand runs pathseal with the space-separated arguments and decodes its output into result, unless that is nil.
func (l *lab) runCommand(result any, format string, values ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	arguments := fmt.Sprintf(format, values...)
	command := exec.CommandContext(ctx, l.binary, strings.Fields(arguments+" --json")...)
	var diagnostics bytes.Buffer
	command.Dir, command.Env, command.Stderr = l.directory, append(os.Environ(), "PATHSEAL_LAB=lab", "GOMAXPROCS=2"), &diagnostics
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("pathseal %s: %w: %s", arguments, err, &diagnostics)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

// startLab creates a lab in l.directory, adds the checker to its configuration files and starts it.
func (l *lab) startLab(ctx context.Context, push bool) {
	for name, content := range l.Topology.files {
		l.requireSuccess(os.WriteFile(filepath.Join(l.directory, name), []byte(content), 0o600))
	}
	l.requireSuccess(l.runCommand(nil, "lab init lab --topology . --cycle %s --push=%t", l.Cycle, push))
	l.requireSuccess(json.Unmarshal(l.readFile("lab.json"), &struct{ Nodes *[]node }{&l.nodes}))
	l.host, _, _ = net.SplitHostPort(l.nodes[0].APIAddress)
	credentials, err := tls.X509KeyPair(l.readFile("federation/operator/cert.pem"), l.readFile("federation/operator/key.pem"))
	l.requireSuccess(err)
	l.crashCounts = map[string]int{}
	l.httpClient = &http.Client{Timeout: 5 * l.Cycle, Transport: &http.Transport{
		// The servers are this lab's own processes on loopback.
		TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{credentials}, InsecureSkipVerify: true},
	}}
	for index, n := range l.nodes {
		settings := string(l.readFile(n.ConfigFile))
		switch {
		case n.Role == "repo":
			l.startRRDPClient(ctx, n)
		case n.Role == "cache":
			address := net.JoinHostPort(l.host, fmt.Sprint(17000+index)) // Above the lab's port range.
			settings = fmt.Sprintf("tcp_listen = %q\n%s", address, settings)
			l.startDialer(ctx, address, func(_ context.Context, connection net.Conn) { l.runRTRSession(connection, n.ID) })
		case n.Role == "router" && n.Name != originRouter && n.Name != senderRouter:
			settings = l.delayLinks(ctx, settings) + l.attachPeers(ctx, n)
			l.startSampler(ctx, n)
		}
		l.requireSuccess(os.WriteFile(filepath.Join(l.directory, "lab", n.ConfigFile), []byte(settings), 0o600))
	}
	if l.linkCount == 0 {
		l.test.Fatal("peerAddressPattern matches no router configuration")
	}
	l.requireSuccess(l.runCommand(nil, "lab up lab"))
}

// attachPeers starts the checker's sessions with a router, and returns their [[peer]] tables.
func (l *lab) attachPeers(ctx context.Context, n node) (settings string) {
	r, asns := l.Topology.findRouter(n.Name), []uint32{signedObserverASN}
	if r.ID = n.RouterID; r.Signing {
		asns = append(asns, legacyObserverASN, senderASN)
	}
	for _, asn := range asns {
		settings += fmt.Sprintf("\n[[peer]]\nname = 'as%d'\naddress = '%s:%[1]d'\nasn = %[1]d\nrole = 'customer'\npassive = true\n", asn, l.host)
		l.startDialer(ctx, n.ProtocolAddress, func(ctx context.Context, connection net.Conn) {
			l.runBGPSession(ctx, connection, observer{n.Name, asn})
		})
	}
	return settings
}

// recordCheckpoint waits until the lab claims convergence, and for its last UPDATEs to arrive.
func (l *lab) recordCheckpoint() bool {
	var status struct{ Converged bool }
	var output json.RawMessage
	var result checkpoint
	for start := time.Now(); !status.Converged && result.Error == ""; time.Sleep(pollInterval) {
		err := l.runCommand(&output, "lab status lab")
		if err != nil || json.Unmarshal(output, &status) != nil || time.Since(start) > commandTimeout {
			result.Error = fmt.Sprintf("error %v, status %s", err, output)
		}
	}
	time.Sleep(deliveryAllowance)
	result.Time = time.Now()
	appendEntry(&l.recorder, &l.Checkpoints, result)
	return result.Error == ""
}

// rollKey runs one rollover and reports whether it finished. A pre-emption or a CA fault makes it fail.
func (l *lab) rollKey(routerName, flags string) bool {
	result := rollover{span: span{Start: time.Now()}, Router: routerName}
	err := l.runCommand(&result, "rollover start %s --wait %s", routerName, flags)
	result.End, result.TimedOut = time.Now(), time.Since(result.Start) >= commandTimeout
	appendEntry(&l.recorder, &l.Rollovers, result)
	return err == nil
}

// applyFault runs "lab fault" with arguments, and returns when the fault is undone.
func (l *lab) applyFault(arguments string) {
	if fields := strings.Fields(arguments); fields[0] == "crash" {
		countCrash := func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.crashCounts[fields[slices.Index(fields, "--node")+1]]++
		}
		countCrash()
		defer countCrash()
	}
	l.requireSuccess(l.runCommand(nil, "lab fault lab %s", arguments))
}
