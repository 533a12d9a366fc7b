package router

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// recoverPanic calls handler as net/http does.
func recoverPanic(handler func()) (value any) {
	defer func() { value = recover() }()
	handler()
	return nil
}

func TestPanicWhileReadingTablesReleasesMutex(t *testing.T) {
	r := &router{table: rib.NewTable(nil, false)}
	defer r.table.Close()
	r.table.AddPrefix(makePrefix(0), 0)
	value := recoverPanic(func() { r.findIndexes(func(rib.Index) bool { panic("read failed") }) })
	if value == nil || !r.mutex.TryLock() {
		t.Errorf("panic value = %v, expected a panic and an unlocked mutex", value)
	}
}

func TestPanicWhileChangingTablesEndsProcess(t *testing.T) {
	const childVariable = "PATHSEAL_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		recoverPanic(func() {
			r := &router{}
			r.lock(transition.CauseLocal)
			defer r.unlock()
			panic("change failed")
		})
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); child.ProcessState.ExitCode() != 1 || !strings.HasPrefix(string(output), "panic: change failed") {
		t.Errorf("child process: error = %v, output = %s", err, output)
	}
}
