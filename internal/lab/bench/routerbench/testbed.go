package routerbench

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const (
	routerPort  = "1790"
	metricsPort = "1791"
	routerID    = "192.0.2.1"
	holdTime    = 90 * time.Second
	// BIRD with a thousand clients leaves some unread for more than the usual eight minutes.
	sendHoldTime = 2 * time.Hour
)

// configureFunc writes a router's configuration into the testbed and returns its command line.
type configureFunc func(*testbed) ([]string, error)

// testbed is a router process between a feeder and a sink, each on its own loopback address.
type testbed struct {
	// ctx ends with the first failure of a task, or at stop.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	directory                        string
	routerHost, feederHost, sinkHost string
	workload                         *workload
	sink                             *sink
	cache                            *rtr.Server
}

func newTestbed(ctx context.Context, directory string, w *workload) *testbed {
	t := &testbed{
		directory: directory, workload: w, sink: newSink(len(w.routes), true),
		routerHost: lab.DrawLoopbackHost(), feederHost: lab.DrawLoopbackHost(), sinkHost: lab.DrawLoopbackHost(),
	}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	return t
}

func (t *testbed) stop() {
	t.cancel(nil)
	t.tasks.Wait()
}

// start returns the router's process ID and the feeder's session once both sessions are established.
func (t *testbed) start(configure configureFunc) (pid int, feeder *bgp.Session, err error) {
	arguments, err := configure(t)
	if err != nil {
		return 0, nil, err
	}
	pid, err = t.startProcess(arguments)
	if err != nil {
		return 0, nil, err
	}
	if _, err := t.connectPeer(t.sinkHost, sinkASN, t.sink.receiveMessage); err != nil {
		return 0, nil, err
	}
	feeder, err = t.connectPeer(t.feederHost, feederASN, discardMessage)
	return pid, feeder, err
}

func (t *testbed) startProcess(arguments []string) (pid int, err error) {
	var log bytes.Buffer
	command := exec.CommandContext(t.ctx, arguments[0], arguments[1:]...)
	command.Stderr = &log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return 0, err
	}
	t.tasks.Go(func() {
		_ = command.Wait() // ProcessState describes the result.
		t.cancel(fmt.Errorf("%s ended with %s:\n%s", arguments[0], command.ProcessState, &log))
	})
	return command.Process.Pid, nil
}

// startSpeaker makes a speaker on host dial the router until the testbed stops.
func (t *testbed) startSpeaker(host string, asn uint32, handler bgp.Handler) (*bgp.Peer, error) {
	id := netip.MustParseAddr(host).As4()
	id[0] = 10
	speaker, err := bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: asn, RouterID: netip.AddrFrom4(id), Listen: net.JoinHostPort(host, "0"), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	t.tasks.Go(func() { <-t.ctx.Done(); speaker.Close() })
	settings := bgp.PeerConfig{
		Address: net.JoinHostPort(t.routerHost, routerPort), ASN: routerASN, HoldTime: holdTime, ConnectRetry: 50 * time.Millisecond,
		SendHoldTime: sendHoldTime,
	}
	return speaker.AddPeer(settings, handler)
}

func (t *testbed) connectPeer(host string, asn uint32, handleMessage func(bgp.Message) error) (*bgp.Session, error) {
	handler := &peerHandler{testbed: t, handleMessage: handleMessage, established: make(chan *bgp.Session)}
	peer, err := t.startSpeaker(host, asn, handler)
	if err != nil {
		return nil, err
	}
	select {
	case session := <-handler.established:
		return session, nil
	case <-t.ctx.Done():
		return nil, context.Cause(t.ctx)
	case <-time.After(stallTimeout):
		return nil, fmt.Errorf("no BGP session with the router after %s: %s", stallTimeout, peer.Status().LastError)
	}
}

// peerHandler is the bgp.Handler of the feeder or the sink.
type peerHandler struct {
	*testbed
	handleMessage func(bgp.Message) error
	established   chan *bgp.Session
}

func (h *peerHandler) LocalCapabilities() bgp.Capabilities {
	return h.workload.getCapabilities()
}

func buildCapabilities(isSigned bool) bgp.Capabilities {
	signedFamilies := [bgp.FamilyCount]bool{bgp.IPv4: isSigned}
	return bgp.Capabilities{Families: [bgp.FamilyCount]bool{bgp.IPv4: true}, BGPsecSend: signedFamilies, BGPsecReceive: signedFamilies}
}

func (h *peerHandler) Serve(session *bgp.Session) (err error) {
	// The table follows End-of-RIB, so that a router which has just started does not defer its output.
	err = session.Write(bgp.AppendEndOfRIB(nil, bgp.IPv4))
	select {
	case h.established <- session:
	case <-h.ctx.Done():
		return nil
	}
	if err == nil {
		err = readMessages(session, h.handleMessage)
	}
	h.cancel(fmt.Errorf("BGP session with the router: %w", err))
	return err
}

// readMessages passes each UPDATE and extension message to handleMessage until either fails.
func readMessages(session *bgp.Session, handleMessage func(bgp.Message) error) (err error) {
	for err == nil {
		var messages []bgp.Message
		messages, err = session.ReadMessages()
		for _, message := range messages {
			if (message.Type == bgp.TypeUpdate || message.Type == bgp.TypeExtension) && err == nil {
				err = handleMessage(message)
			}
		}
	}
	return err
}

func discardMessage(bgp.Message) error { return nil }

func writeChunks(session *bgp.Session, chunks [][]byte) {
	for _, chunk := range chunks {
		if session.Write(chunk) != nil {
			return // The session's reader gets the error too.
		}
	}
}
