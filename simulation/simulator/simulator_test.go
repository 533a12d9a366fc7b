//go:build simulator

package simulator

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/simulation/federation"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/virtual"
)

var directory = flag.String("directory", "", "directory with "+ScenarioFileName+", in which the lab and "+ResultFileName+" are created")

// TestScenario is the simulator's main function.
func TestScenario(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(*directory, ScenarioFileName))
	require.NoError(t, err)
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	runInWorld(t, s.Seed, func(t *testing.T, world *virtual.World) {
		result, err := federation.Run(world, s, *directory, os.Stderr)
		require.NoError(t, err)
		text, err := json.Marshal(result)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(*directory, ResultFileName), text, 0o644))
	})
}

// runInWorld installs a new world in a bubble, and calls run in it.
func runInWorld(t *testing.T, seed uint64, run func(*testing.T, *virtual.World)) {
	cryptotest.SetGlobalRandom(t, seed)
	// The goroutine that delivers signals must start outside the bubble.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	runtime.GC()
	defer func() {
		// The goroutines of killed processes remain, so the bubble always ends in this panic.
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)))
		world := virtual.NewWorld(seed)
		host.Install(world)
		background.Install(virtual.Executor{})
		run(t, world)
	})
}
