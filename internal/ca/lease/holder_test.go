package lease

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestProcessWithTheHoldersNameAndWildcardAddressOnAnotherHostIsAStandby(t *testing.T) {
	const childVariable = "PATHSEAL_TEST_PRINT_HOLDER"
	holder := DescribeHolder("ca", "0.0.0.0:8443")
	if os.Getenv(childVariable) != "" {
		fmt.Println(holder)
		return
	}
	runChild := func(cloneFlags uintptr) string {
		command := exec.Command(os.Args[0], "-test.run", t.Name())
		command.Env = append(os.Environ(), childVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: cloneFlags}
		output, err := command.Output()
		if command.ProcessState == nil {
			t.Skipf("requires network namespaces: %v", err)
		}
		firstLine, _, _ := strings.Cut(string(output), "\n")
		return firstLine
	}
	require.Equal(t, holder, runChild(0), "a restart on the same host")

	k := createRenewer(State{})
	k.request.Holder = runChild(syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET)
	require.Contains(t, k.request.Holder, "0.0.0.0:8443")
	k.applyResult(createResponse(holder, 7), nil, time.Now())
	require.Equal(t, api.LeaseStandby, k.GetStatus().State)
	require.Zero(t, k.buildRequest().ReplacedVersion)
}
