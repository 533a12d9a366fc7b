//go:build interop

package interop

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHoldTimerAndNotBFDDetectsAPausedRouter(t *testing.T) {
	t.Parallel()
	subject := newWorkspace(t).addHost("router")
	bird := subject.connectHost(subject.addHost("bird"), 1)
	// The detection time is a third of the hold time.
	bird.startBIRDWith("10.0.0.2", fmt.Sprintf(birdBFDProtocol, 1000)+
		formatBIRDPeer("pathseal", 64501, "198.19.1.1", 64500, "hold time 9; "+birdBFDPeer))
	subject.issueCredentials(subject.binary)
	process := subject.createCommand(context.Background(), subject.binary, "router", "run", "--config",
		subject.writeRouterConfig("10.0.0.1",
			"originate = ['198.18.0.0/24']\n"+formatPeer("bird", "198.19.1.2", 64501, "role = 'peer'\nbfd = true")))
	leave := subject.enterNamespace()
	require.NoError(t, process.Start())
	leave()
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	hasRoute := func() bool { return len(bird.listBIRDPrefixes("pathseal")) > 0 }
	waitForValue(bird.workspace, "the presence of the route", true, hasRoute)
	bird.waitForBIRD("show bfd sessions", " Up ")

	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	waitForValue(bird.workspace, "the presence of the route", false, hasRoute)
	log := readFile(t, bird.resolvePath("bird.log"))
	require.Contains(t, log, "Hold timer expired")
	require.NotContains(t, log, "from Up")

	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	waitForValue(bird.workspace, "the presence of the route", true, hasRoute)
	bird.waitForBIRD("show bfd sessions", " Up ")
}
