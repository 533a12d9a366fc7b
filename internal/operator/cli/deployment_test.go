package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/lab/labtest"
)

func readManualPage(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// TestDeploymentGuide runs the sh blocks of the guide in one shell that stops at the first failure.
func TestDeploymentGuide(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 12 processes")
	}
	t.Parallel()
	script := "set -eux\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readManualPage(t, "deployment.md"), -1) {
		script += block[1]
	}
	// Concurrent test runs use different loopback addresses.
	script = strings.ReplaceAll(script, "127.0.", "127."+strconv.Itoa(100+os.Getpid()%150)+".")

	searchPath := filepath.Dir(labtest.GetBinary(t)) + ":" + os.Getenv("PATH")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	shell.Dir, shell.Env = t.TempDir(), []string{"PATH=" + searchPath}
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	if err != nil && shell.Process != nil {
		_ = shell.Cancel()
		logPaths, _ := filepath.Glob(filepath.Join(shell.Dir, "*", "*.log"))
		for _, path := range logPaths {
			text, _ := os.ReadFile(path)
			t.Logf("%s:\n%s", path, text[max(0, len(text)-1500):])
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(output), "umea: scheduled rollover done"); count != 2 {
		t.Errorf("%d rollovers finished, expected 2", count)
	}
	for _, name := range []string{"as64500-request.json", "as64500-response.json", "as64500/ca.log", "as64500/umea.log"} {
		if text, err := os.ReadFile(filepath.Join(shell.Dir, name)); err != nil || strings.Contains(string(text), "PRIVATE KEY") {
			t.Errorf("%s is unreadable (%v) or holds a private key", name, err)
		}
	}
}
