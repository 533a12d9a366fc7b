//go:build interop

// Package interop tests Pathseal against other implementations of its protocols. `make interop` runs it.
package interop

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// namespaceVariable is set in the process that runs inside the suite's network namespace.
const namespaceVariable = "PATHSEAL_INTEROP_NAMESPACE"

// TestMain runs the tests in a new network namespace that has only a loopback interface,
// so no program can reach another host, whatever its defaults.
func TestMain(m *testing.M) {
	if os.Getenv(namespaceVariable) != "" {
		os.Exit(m.Run())
	}
	runtime.LockOSThread() // Pdeathsig refers to the thread that started the child.
	child := exec.CommandContext(context.Background(), "/proc/self/exe", os.Args[1:]...)
	child.Env = append(os.Environ(), namespaceVariable+"=1")
	child.Stdout = os.Stdout
	child.Stderr = os.Stderr
	attributes := &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL}
	if userID, groupID := os.Geteuid(), os.Getegid(); userID != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: userID, HostID: userID, Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: groupID, HostID: groupID, Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN, unix.CAP_NET_RAW}
	}
	child.SysProcAttr = attributes
	if err := child.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "tests in a new network namespace:", err)
		os.Exit(1)
	}
}
