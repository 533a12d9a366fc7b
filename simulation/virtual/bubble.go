package virtual

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"testing"
	"testing/cryptotest"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/router/background"
)

// RunTests installs a new world, runs the tests of m in it, and exits. seed determines the keys and the order of goroutines.
// prepare runs first, and returns the machine of the tests' own code.
func RunTests(m *testing.M, seed uint64, prepare func(*World) *Machine) {
	cryptotest.SetGlobalRandom(new(testing.T), seed) // A test that called it could not be parallel.
	// The goroutine that delivers signals must start outside the bubble.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	runtime.GC()
	runInBubble(func() {
		time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)))
		world := NewWorld(seed)
		host.Install(world)
		background.Install(Executor{})
		// The goroutines of killed processes remain, so the bubble cannot end.
		<-prepare(world).Start(func(context.Context) { os.Exit(m.Run()) }).Exited
	})
}
