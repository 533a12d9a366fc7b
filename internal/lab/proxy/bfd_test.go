package proxy

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
)

// subnetVariable makes TestBFDIsRelayedWhileTheProcessOfTheSetIsStopped run only the proxy of that bfdLink.
const subnetVariable = "PATHSEAL_TEST_BFD_SUBNET"

// bfdLink is the first three octets of the addresses of two routers and of the proxy between them.
type bfdLink string

func newBFDLink() bfdLink { return bfdLink(fmt.Sprintf("127.%d.%d", 1+rand.N(254), rand.N(255))) }

func (l bfdLink) getAddress(lastOctet int) string {
	return fmt.Sprintf("%s.%d:%s", l, lastOctet, inventory.BFDPort)
}

func (l bfdLink) listConnections() []inventory.Connection {
	relay := &inventory.BFDRelay{Listen: l.getAddress(2), Source: l.getAddress(3), Target: l.getAddress(4)}
	return []inventory.Connection{{Kind: inventory.KindBGP, Listen: relay.Listen, BFD: relay}}
}

func (l bfdLink) openSocket(t *testing.T, localOctet, remoteOctet int) net.Conn {
	dialer := net.Dialer{LocalAddr: testutil.Must(net.ResolveUDPAddr("udp", l.getAddress(localOctet)))}
	socket := testutil.Must(dialer.Dial("udp", l.getAddress(remoteOctet)))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func exchangeDatagrams(t *testing.T, client, server net.Conn) {
	t.Helper()
	sendData(t, client, []byte("forward"))
	expectData(t, server, []byte("forward"))
	sendData(t, server, []byte("reverse"))
	expectData(t, client, []byte("reverse"))
}

func TestBFDIsRelayedWhileTheProcessOfTheSetIsStopped(t *testing.T) {
	if link := bfdLink(os.Getenv(subnetVariable)); link != "" {
		defer testutil.Must(Listen(link.listConnections())).Close()
		fmt.Println("listening")
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	link := newBFDLink()
	child := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), subnetVariable+"="+string(link))
	testutil.Must(child.StdinPipe())
	output := bufio.NewReader(testutil.Must(child.StdoutPipe()))
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Process.Kill(); _ = child.Wait() })
	require.Equal(t, "listening\n", testutil.Must(output.ReadString('\n')))
	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, unix.Waitid(unix.P_PID, child.Process.Pid, &unix.Siginfo{}, unix.WSTOPPED, nil))
	exchangeDatagrams(t, link.openSocket(t, 1, 2), link.openSocket(t, 4, 3))

	require.NoError(t, child.Process.Kill())
	testutil.WaitUntil(t, testTimeout, "the relay has ended with its parent", func() bool {
		socket, err := net.ListenPacket("udp", link.getAddress(2))
		return err == nil && socket.Close() == nil
	})
}

func TestBFDIsDroppedUntilTheLastBlockIsRemoved(t *testing.T) {
	link := newBFDLink()
	f := &fixture{Set: testutil.Must(Listen(link.listConnections())), t: t, listen: link.getAddress(2)}
	defer f.Close()
	client, server := link.openSocket(t, 1, 2), link.openSocket(t, 4, 3)
	require.NoError(t, f.SetBlocked("relay", []string{link.listConnections()[0].GetRelay().Listen}, true))
	exchangeDatagrams(t, client, server)
	f.setBlocked("first", true)
	f.setBlocked("second", true)
	f.setBlocked("first", false)
	sendData(t, client, []byte("blocked"))
	sendData(t, server, []byte("blocked"))
	expectReadError(t, server, silencePeriod, os.ErrDeadlineExceeded)
	expectReadError(t, client, silencePeriod, os.ErrDeadlineExceeded)
	f.setBlocked("second", false)
	// A relay that read a "blocked" datagram late may still deliver it.
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		sendData(t, ends[0], []byte("resumed"))
		require.NoError(t, ends[1].SetReadDeadline(time.Now().Add(testTimeout)))
		for data := make([]byte, len("resumed")); string(data) != "resumed"; {
			testutil.Must(ends[1].Read(data))
		}
	}
}

func TestListenReportsABFDAddressInUseAndCloseReleasesIt(t *testing.T) {
	link := newBFDLink()
	conflictingSocket := link.openSocket(t, 3, 4)
	_, err := Listen(link.listConnections())
	require.ErrorContains(t, err, "address already in use")
	require.NoError(t, conflictingSocket.Close())
	for range 2 {
		testutil.Must(Listen(link.listConnections())).Close()
	}
}

func TestBFDProcessRaisesItsPriority(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), bfdWorkerNiceness); err != nil {
		t.Skip("the process may not raise a priority:", err)
	}
	require.NoError(t, syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 0))
	set := testutil.Must(Listen(newBFDLink().listConnections()))
	defer set.Close()
	priority := testutil.Must(syscall.Getpriority(syscall.PRIO_PROCESS, set.bfdProcess.command.Process.Pid))
	require.Equal(t, bfdWorkerNiceness, 20-priority)
}
