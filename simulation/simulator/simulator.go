// Package simulator owns the simulator's executable: it builds it and runs each scenario in a new process. The
// executable is this package's test binary with the tag "simulator", because testing/synctest needs a test.
package simulator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"pathseal.example/pathseal/simulation/overlay"
	"pathseal.example/pathseal/simulation/scenario"
)

// The files in the directory of a run. The log has the lines of all nodes, and the simulator's own after "===".
const (
	ScenarioFileName = "scenario.json"
	ResultFileName   = "result.json"
	LogFileName      = "log"
)

// maxCrashBytes bounds the Detail of a finding about a crash.
const maxCrashBytes = 3000

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIGQUIT|--- FAIL)`)

// Executable is the path of a simulator.
type Executable string

// Build compiles the simulator into outputDirectory. replacements maps source files to the files that replace them.
func Build(outputDirectory string, replacements map[string]string) (Executable, error) {
	return BuildTests("pathseal.example/pathseal/simulation/simulator", outputDirectory, replacements)
}

// BuildTests is Build for the tests of the package at packagePath.
func BuildTests(packagePath, outputDirectory string, replacements map[string]string) (Executable, error) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	files, err := overlay.WriteFiles(strings.TrimSpace(string(goRoot)), outputDirectory)
	if err != nil {
		return "", err
	}
	maps.Copy(files, replacements)
	text, err := json.Marshal(map[string]any{"Replace": files})
	overlayPath, path := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "simulator")
	if err := errors.Join(err, os.WriteFile(overlayPath, text, 0o644)); err != nil {
		return "", err
	}
	command := exec.Command("go", "test", "-c", "-vet=off", "-tags", "simulator", "-overlay", overlayPath, "-o", path, packagePath)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulator: %w\n%s", err, output)
	}
	return Executable(path), nil
}

// NewCommand returns the command that runs the simulator's tests with arguments. When ctx ends, it prints its goroutines.
func (e Executable) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, string(e), arguments...)
	command.Env = []string{"GOMAXPROCS=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1", "TZ=UTC"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGQUIT) }, time.Minute
	return command
}

// RunScenario runs s in the empty directory. A panic, a failed start and the end of ctx are findings of the rule "crash".
func (e Executable) RunScenario(ctx context.Context, s scenario.Scenario, directory string, arguments ...string) (scenario.Result, error) {
	var result scenario.Result
	log, err := os.Create(filepath.Join(directory, LogFileName))
	if err != nil {
		return result, err
	}
	defer func() { _ = log.Close() }()
	if err := os.WriteFile(filepath.Join(directory, ScenarioFileName), []byte(s.Format()), 0o644); err != nil {
		return result, err
	}
	command := e.NewCommand(ctx, append([]string{"-test.run=^TestScenario$", "-directory=" + directory}, arguments...)...)
	command.Stdout, command.Stderr = log, log
	if runErr := command.Run(); runErr != nil {
		text, err := os.ReadFile(log.Name())
		if location := crashPattern.FindIndex(text); location != nil {
			text = text[location[0]:min(location[0]+maxCrashBytes, len(text))]
		}
		text = bytes.TrimSpace(text[max(len(text)-maxCrashBytes, 0):])
		result.Findings = []scenario.Finding{{Rule: "crash", Detail: fmt.Sprintf("%v: %s", runErr, text)}}
		return result, err
	}
	text, err := os.ReadFile(filepath.Join(directory, ResultFileName))
	if err != nil {
		return result, err
	}
	return result, json.Unmarshal(text, &result)
}

// CreateDirectory returns a new directory for a run, in memory if possible: bbolt flushes each transaction for real.
func CreateDirectory() (string, error) {
	name := fmt.Sprintf("pathseal-simulation-%016x", rand.Uint64()) // A fixed length keeps runs identical.
	if path := filepath.Join("/dev/shm", name); os.Mkdir(path, 0o700) == nil {
		return path, nil
	}
	path := filepath.Join(os.TempDir(), name)
	return path, os.Mkdir(path, 0o700)
}
