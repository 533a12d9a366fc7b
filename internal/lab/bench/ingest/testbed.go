package ingest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
)

const (
	routerPort = "1790"
	routerID   = "192.0.2.1"
	holdTime   = 90 * time.Second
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
}

func newTestbed(ctx context.Context, directory string, w *workload) *testbed {
	t := &testbed{
		directory: directory, workload: w, sink: &sink{workload: w, complete: make(chan struct{})},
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
	var log bytes.Buffer
	command := exec.CommandContext(t.ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return 0, nil, err
	}
	t.tasks.Go(func() {
		_ = command.Wait() // ProcessState describes the result.
		t.cancel(fmt.Errorf("%s ended with %s:\n%s", arguments[0], command.ProcessState, &log))
	})
	if _, err := t.connectPeer(t.sinkHost, sinkASN, t.sink.storeUpdate); err != nil {
		return 0, nil, err
	}
	feeder, err = t.connectPeer(t.feederHost, feederASN, func([]byte) error { return nil })
	return command.Process.Pid, feeder, err
}

func (t *testbed) connectPeer(host string, asn uint32, handleUpdate func(body []byte) error) (*bgp.Session, error) {
	speaker, err := bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: asn, RouterID: netip.AddrFrom4([4]byte{10, 0, byte(asn), 1}), Listen: net.JoinHostPort(host, "0"),
	})
	if err != nil {
		return nil, err
	}
	t.tasks.Go(func() { <-t.ctx.Done(); speaker.Close() })
	handler := &peerHandler{testbed: t, handleUpdate: handleUpdate, established: make(chan *bgp.Session)}
	settings := bgp.PeerConfig{Address: net.JoinHostPort(t.routerHost, routerPort), ASN: routerASN, HoldTime: holdTime, ConnectRetry: 50 * time.Millisecond}
	peer, err := speaker.AddPeer(settings, handler)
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
	handleUpdate func(body []byte) error
	established  chan *bgp.Session
}

func (h *peerHandler) LocalCapabilities() bgp.Capabilities {
	signedFamilies := [bgp.FamilyCount]bool{bgp.IPv4: h.workload.isSigned}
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
	for err == nil {
		var messages []bgp.Message
		messages, err = session.ReadMessages()
		for _, message := range messages {
			if message.Type == bgp.TypeUpdate && err == nil {
				err = h.handleUpdate(message.Body)
			}
		}
	}
	h.cancel(fmt.Errorf("BGP session with the router: %w", err))
	return err
}
