package labtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const shellTimeout = 5 * time.Minute

// Shell is one bash session in a temporary directory, which stops at the first failing command.
// It runs the examples of the manual with "127.0." replaced by AddressPrefix.
type Shell struct {
	Directory string
	// AddressPrefix is "127.N.", which no other Shell on this machine uses.
	AddressPrefix string

	t        testing.TB
	commands io.Writer
	results  io.Reader
}

// ExtractScript returns the sh blocks of a page of the manual that precede endHeading, or all for "".
func ExtractScript(t testing.TB, pagePath, endHeading string) (script string) {
	content, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	text, _, found := strings.Cut(string(content), "\n## "+endHeading+"\n")
	require.Equal(t, endHeading != "", found, "heading %q in %s", endHeading, pagePath)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		script += block[1]
	}
	return script
}

func reserveAddressPrefix(t testing.TB) string {
	for index := 100; index < 250; index++ {
		if listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.0.1:8442", index)); err == nil {
			t.Cleanup(func() { _ = listener.Close() })
			return fmt.Sprintf("127.%d.", index)
		}
	}
	t.Fatal("every loopback prefix is in use")
	return ""
}

// StartShell starts a Shell in which "pathseal" is binary. Its processes end with the test.
func StartShell(t testing.TB, binary string) *Shell {
	if testing.Short() {
		t.Skip("starts a federation")
	}
	s := &Shell{t: t, Directory: t.TempDir(), AddressPrefix: reserveAddressPrefix(t)}
	ctx, cancel := context.WithTimeout(t.Context(), shellTimeout)
	bash := exec.CommandContext(ctx, "bash", "-eux")
	bash.Dir = s.Directory
	bash.Env = []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
	bash.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	bash.Cancel = func() error { return syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) }
	// The process group also ends if the test process is killed, which closes this pipe.
	parentWatch, parentEnd, err := os.Pipe()
	require.NoError(t, err)
	bash.ExtraFiles = []*os.File{parentWatch}
	s.commands, err = bash.StdinPipe()
	require.NoError(t, err)
	s.results, err = bash.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, bash.Start())
	t.Cleanup(func() {
		cancel()
		_ = bash.Cancel() // The daemons outlive a shell that has failed.
		_ = errors.Join(bash.Wait(), parentWatch.Close(), parentEnd.Close())
		s.logDaemonOutput()
	})
	_, err = fmt.Fprintln(s.commands, "{ cat <&3; kill -KILL 0; } >/dev/null & disown; exec 9>&1; trap 'printf 1 >&9' EXIT")
	require.NoError(t, err)
	return s
}

func (s *Shell) logDaemonOutput() {
	logPaths, _ := filepath.Glob(filepath.Join(s.Directory, "*", "*.log"))
	for _, path := range logPaths {
		if text, _ := os.ReadFile(path); s.t.Failed() {
			s.t.Logf("%s:\n%s", path, text[max(0, len(text)-1500):])
		}
	}
}

// Run runs script, requires it to succeed, and returns its output with a trace of its commands.
func (s *Shell) Run(script string) string {
	s.t.Helper()
	scriptPath, outputPath := filepath.Join(s.Directory, ".script"), filepath.Join(s.Directory, ".output")
	require.NoError(s.t, os.WriteFile(scriptPath, []byte(strings.ReplaceAll(script, "127.0.", s.AddressPrefix)), 0o600))
	_, err := fmt.Fprintf(s.commands, "source %q </dev/null >%q 2>&1; printf 0 >&9\n", scriptPath, outputPath)
	require.NoError(s.t, err)
	var result [1]byte
	_, err = io.ReadFull(s.results, result[:])
	output, _ := os.ReadFile(outputPath)
	if result[0] != '0' {
		s.t.Fatalf("the script failed or timed out (%v):\n%s", err, output[max(0, len(output)-6000):])
	}
	return string(output)
}
