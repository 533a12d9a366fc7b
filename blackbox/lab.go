//go:build blackbox

package blackbox

import (
	"bytes"
	"cmp"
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
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// commandTimeout bounds every command, and the wait for convergence after a fault interval.
const commandTimeout = 2 * time.Minute

// node is an entry of lab.json.
type node struct {
	ID, Role, Name  string
	ASN             uint32
	APIAddress      string     `json:"api_address"`
	ProtocolAddress string     `json:"protocol_address"`
	RouterID        netip.Addr `json:"router_id"`
	ConfigFile      string     `json:"config_file"`
	HostedBy        string     `json:"hosted_by"`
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
	// stalledLinks is a set of results of formatLink.
	stalledLinks sync.Map
	// relayedConnections maps each open connection of a relay to its link.
	relayedConnections sync.Map
	// requestCount counts the messages in which packed observers asked for routes again.
	requestCount atomic.Int64
	// The recorder's mutex guards the remaining fields.
	injectedRoutes []injectedRoute
	crashCounts    map[string]int
}

// requireSuccess fails the round and ends the calling goroutine if err is not nil.
func (l *lab) requireSuccess(err error) {
	l.test.Helper()
	if err != nil {
		l.test.Fatal(err)
	}
}

// startTask runs task in group. A panic fails the test instead of ending the process, which would leave every lab running.
func (l *lab) startTask(group *sync.WaitGroup, task func()) {
	group.Go(func() {
		defer func() {
			if value := recover(); value != nil {
				l.test.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		task()
	})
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
	command := l.buildCommand(ctx, arguments)
	output, err := command.Output()
	if result != nil { // A command that exits with 1 can still print a result.
		err = cmp.Or(err, json.Unmarshal(output, result))
	}
	if err != nil {
		return fmt.Errorf("pathseal %s: %w: %s", arguments, err, command.Stderr)
	}
	return nil
}

func (l *lab) buildCommand(ctx context.Context, arguments string) *exec.Cmd {
	command := exec.CommandContext(ctx, l.binary, strings.Fields(arguments+" --json")...)
	command.Dir, command.Env, command.Stderr = l.directory, append(os.Environ(), "PATHSEAL_LAB=lab", "GOMAXPROCS=2"), &bytes.Buffer{}
	return command
}

func (l *lab) writeFile(name, content string) {
	l.requireSuccess(os.WriteFile(filepath.Join(l.directory, "lab", name), []byte(content), 0o600))
}

// createLab runs "lab init" with initFlags in a new directory, and adds the checker to the configuration files.
func (l *lab) createLab(ctx context.Context, binary, initFlags string) {
	var err error
	l.binary, err = filepath.Abs(binary)
	l.requireSuccess(err)
	l.directory, err = os.MkdirTemp("", "pathseal-blackbox-")
	l.requireSuccess(err)
	for name, content := range l.Topology.files {
		l.requireSuccess(os.WriteFile(filepath.Join(l.directory, name), []byte(content), 0o600))
	}
	l.requireSuccess(l.runCommand(nil, "lab init lab --topology . --ports 2000-15999 --cycle %s %s", l.Cycle, initFlags))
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
			address := l.getStandardRTRAddress(index)
			settings = fmt.Sprintf("tcp_listen = %q\n%s", address, settings)
			l.startDialer(ctx, address, func(_ context.Context, connection net.Conn) { l.runRTRSession(connection, n.ID) })
		case n.Role == "router" && n.Name != originRouter && n.Name != senderRouter:
			if r := l.Topology.findRouter(n.Name); r.Signing {
				settings = l.Topology.replaceFormat(settings, r.StartsPacked)
			}
			settings = l.delayLinks(ctx, n.Name, settings) + l.attachPeers(ctx, n)
			l.startSampler(ctx, n)
		}
		l.writeFile(n.ConfigFile, settings)
	}
	if l.linkCount == 0 {
		l.test.Fatal("peerAddressPattern matches no router configuration")
	}
}

func (l *lab) findNodeIndex(nodeID string) int {
	return slices.IndexFunc(l.nodes, func(n node) bool { return n.ID == nodeID })
}

func (l *lab) getStandardRTRAddress(nodeIndex int) string {
	return net.JoinHostPort(l.host, fmt.Sprint(16000+nodeIndex)) // Above the lab's ports, and below the ephemeral ones.
}

// stopLab ends the checker's clients with cancel, and the lab's processes.
func (l *lab) stopLab(cancel context.CancelFunc) {
	cancel()
	l.requireSuccess(l.runCommand(nil, "lab down lab"))
	l.clients.Wait()
}

// removeLab deletes a stopped lab, or keeps it with its record if the test has failed.
func (l *lab) removeLab() {
	if !l.test.Failed() {
		l.requireSuccess(os.RemoveAll(l.directory))
		return
	}
	encoded, err := json.Marshal(l.copyRecord())
	l.requireSuccess(err)
	l.writeFile("record.json", string(encoded))
	l.test.Logf("the lab and record.json are in %s/lab", l.directory)
}

// attachPeers starts the checker's sessions with a router, and returns their [[peer]] tables.
func (l *lab) attachPeers(ctx context.Context, n node) (settings string) {
	r := l.Topology.findRouter(n.Name)
	asns := []uint32{signedObserverASN}
	r.ID = n.RouterID
	if r.Signing && !l.Topology.HasOnlyLegacyObservers {
		asns = append(asns, legacyObserverASN, packedObserverASN, senderASN)
	}
	for _, asn := range asns {
		settings += fmt.Sprintf("\n[[peer]]\nname = 'as%d'\naddress = '%s:%[1]d'\nasn = %[1]d\nrole = 'customer'\npassive = true\n", asn,
			l.host)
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
	result := rollover{span: span{Start: time.Now()}, Router: routerName, Emergency: strings.Contains(flags, "--emergency")}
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
