// Package keystoretest runs SoftHSM2 behind p11-kit, and swtpm, on Unix sockets.
package keystoretest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

const softHSMModule = "/usr/lib/softhsm/libsofthsm2.so"

// Server is a key store that the test can stop, pause and start again.
type Server struct {
	URI, PINFile string

	t                     testing.TB
	directory, socketPath string
	arguments             []string
	process               *exec.Cmd
}

// Starters has a function for each kind of store.
var Starters = map[string]func(testing.TB) *Server{"pkcs11": StartToken, "tpm": StartTPM}

func newServer(t testing.TB) *Server {
	directory := testutil.Must(os.MkdirTemp("", "store")) // The path of t.TempDir is too long for a socket.
	server := &Server{t: t, directory: directory, socketPath: filepath.Join(directory, "socket")}
	t.Cleanup(func() {
		server.Stop()
		require.NoError(t, os.RemoveAll(directory))
	})
	return server
}

// StartToken starts an empty PKCS #11 token.
func StartToken(t testing.TB) *Server {
	testutil.RequirePrograms(t, "softhsm2-util", "p11-kit")
	s := newServer(t)
	s.PINFile = filepath.Join(s.directory, "pin")
	s.URI = "pkcs11:token=test%20token?socket=" + s.socketPath + "&pin-source=" + s.PINFile
	require.NoError(t, os.WriteFile(s.PINFile, []byte("123456\n"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(s.directory, "tokens"), 0o700))
	settings := "directories.tokendir = " + s.directory + "/tokens\n"
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "softhsm2.conf"), []byte(settings), 0o600))
	output, err := s.buildCommand("softhsm2-util", "--init-token", "--free", "--label", "test token", "--pin", "123456", "--so-pin", "654321").
		CombinedOutput()
	require.NoError(t, err, "%s", output)
	s.arguments = []string{"p11-kit", "server", "--foreground", "--provider", softHSMModule, "--name", s.socketPath, "pkcs11:"}
	s.Start()
	return s
}

// StartTPM starts a new TPM 2.0.
func StartTPM(t testing.TB) *Server {
	testutil.RequirePrograms(t, "swtpm")
	s := newServer(t)
	s.URI = "tpm:" + s.socketPath
	s.arguments = []string{
		"swtpm", "socket", "--tpm2", "--tpmstate", "dir=" + s.directory, "--server", "type=unixio,path=" + s.socketPath,
		"--flags", "not-need-init,startup-clear",
	}
	s.Start()
	return s
}

func (s *Server) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...) //nolint:noctx // Stop ends it.
	command.Env = append(os.Environ(), "SOFTHSM2_CONF="+filepath.Join(s.directory, "softhsm2.conf"))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command
}

// Start returns once the socket accepts connections.
func (s *Server) Start() {
	s.process = s.buildCommand(s.arguments...)
	require.NoError(s.t, s.process.Start())
	require.Eventually(s.t, func() bool {
		connection, err := net.Dial("unix", s.socketPath) //nolint:forbidigo,noctx // The server is a real process.
		return err == nil && connection.Close() == nil
	}, time.Minute, 10*time.Millisecond)
}

// SendSignal reaches the server and the processes that it has started for its connections.
func (s *Server) SendSignal(signal syscall.Signal) {
	require.NoError(s.t, syscall.Kill(-s.process.Process.Pid, signal))
}

// Stop kills the server. Its keys persist.
func (s *Server) Stop() {
	if s.process != nil {
		s.SendSignal(syscall.SIGKILL)
		_ = s.process.Wait() // It reports the signal.
		s.process = nil
		require.NoError(s.t, os.RemoveAll(s.socketPath))
	}
}

// Erase replaces a stopped TPM by a new one, and deletes the keys of a stopped token.
func (s *Server) Erase() {
	objects := testutil.Must(filepath.Glob(filepath.Join(s.directory, "tokens", "*", "*-*.object")))
	for _, path := range append(objects, filepath.Join(s.directory, "tpm2-00.permall")) {
		require.NoError(s.t, os.RemoveAll(path))
	}
}
