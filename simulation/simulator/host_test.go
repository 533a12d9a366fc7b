//go:build simulator

package simulator

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/simulation/virtual"
)

func TestHostFreezesGoroutinesAndTimers(t *testing.T) {
	runInWorld(t, 1, func(t *testing.T, world *virtual.World) {
		tickCount, timerCount := 0, 0
		process := world.NewMachine("a", "", "").Start(func(context.Context) {
			time.AfterFunc(5*time.Second, func() { timerCount++ })
			for range time.Tick(time.Second) {
				tickCount++
			}
		})
		time.Sleep(2500 * time.Millisecond)
		process.Pause()
		time.Sleep(time.Minute)
		assert.Equal(t, []int{2, 0}, []int{tickCount, timerCount})
		process.Resume()
		time.Sleep(time.Second)
		assert.Equal(t, []int{5, 1}, []int{tickCount, timerCount}, "one received tick, one buffered tick and one new tick")
		process.Kill()
		process.Resume()
		time.Sleep(time.Minute)
		assert.Equal(t, 5, tickCount)
	})
}

// The unmodified scheduler resumes the caller within 61 switches, and counts those to goroutines that run on real time too.
func TestHostResumesGoschedAfterAllRunnableGoroutines(t *testing.T) {
	runInWorld(t, 1, func(t *testing.T, _ *virtual.World) {
		const goroutineCount = 200
		finishedCount := 0
		for range goroutineCount {
			go func() { finishedCount++ }()
		}
		runtime.Gosched()
		assert.Equal(t, goroutineCount, finishedCount)
	})
}

// A garbage collection empties pools and weak caches, whose refills create maps.
func TestHostKeepsItsRandomValuesWhenMapsAreCreated(t *testing.T) {
	drawValues := func(mapCount int) (values []int) {
		runInWorld(t, 1, func(*testing.T, *virtual.World) {
			createMap := func() map[int]bool {
				return map[int]bool{1: true, 2: true, 3: true, 4: true, 5: true, 6: true, 7: true}
			}
			for range mapCount {
				_ = slices.Collect(maps.Keys(createMap()))
			}
			time.Sleep(time.Second)
			values = append(slices.Collect(maps.Keys(createMap())), time.Now().Nanosecond(), rand.Int(), rand.Int())
		})
		return values
	}
	drawValues(0) // The time at which a world starts depends on the previous one.
	values := drawValues(0)
	assert.Equal(t, values, drawValues(3))
	assert.NotEqual(t, values[len(values)-2], values[len(values)-1])
}

func TestHostShiftsOnlyTheWallClock(t *testing.T) {
	runInWorld(t, 1, func(t *testing.T, world *virtual.World) {
		machine := world.NewMachine("a", "", "")
		<-machine.Start(func(context.Context) {
			before := time.Now()
			machine.WallClockOffset = -time.Hour
			assert.Equal(t, -time.Hour, time.Since(before.Round(0)))
			assert.Zero(t, time.Since(before))
		}).Exited
	})
}

func TestHostLetsTimePassDuringAMutexWait(t *testing.T) {
	runInWorld(t, 1, func(t *testing.T, _ *virtual.World) {
		var mutex sync.Mutex
		startedAt := time.Now()
		mutex.Lock()
		time.AfterFunc(time.Hour, mutex.Unlock)
		mutex.Lock()
		defer mutex.Unlock()
		assert.GreaterOrEqual(t, time.Since(startedAt), time.Hour)
	})
}

func TestHostLosesUnflushedWritesWithItsPower(t *testing.T) {
	directory := t.TempDir()
	runInWorld(t, 1, func(t *testing.T, world *virtual.World) {
		machine := world.NewMachine("a", directory, "")
		assert.NoError(t, machine.FlushDisk())
		flushed, unflushed := filepath.Join(directory, "flushed"), filepath.Join(directory, "unflushed")
		machine.Start(func(ctx context.Context) {
			lock := testutil.Must(durable.LockDirectory(directory))
			defer func() { _ = lock.Close() }()
			assert.NoError(t, durable.WriteFile(flushed, []byte("first"), 0o600))
			assert.NoError(t, os.WriteFile(flushed, []byte("second"), 0o600))
			assert.NoError(t, os.WriteFile(unflushed, nil, 0o600))
			<-ctx.Done()
		})
		time.Sleep(time.Second)
		assert.NoError(t, machine.PowerOff())
		assert.Equal(t, "first", string(testutil.Must(os.ReadFile(flushed))))
		assert.NoFileExists(t, unflushed)
		assert.NoError(t, testutil.Must(durable.LockDirectory(directory)).Close())
	})
}

// runWithEchoServer calls run in a process that has a connection to an echo server on another machine.
func runWithEchoServer(t *testing.T, run func(*testing.T, *virtual.World, *virtual.Machine, host.Conn)) {
	const address = "192.0.2.1:7"
	runInWorld(t, 1, func(t *testing.T, world *virtual.World) {
		server := world.NewMachine("server", "", "")
		world.Routes[address] = virtual.Route{Machine: server, Address: address}
		server.Start(func(ctx context.Context) {
			connection := testutil.Must(testutil.Must(host.Listen(ctx, address)).Accept())
			_, _ = io.Copy(connection, connection)
		})
		<-world.NewMachine("client", "", "").Start(func(ctx context.Context) {
			run(t, world, server, testutil.Must(host.Dial(ctx, new(net.Dialer), address)))
		}).Exited
	})
}

func readByte(connection net.Conn) error {
	_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestHostRetransmitsAfterAOneWayPartition(t *testing.T) {
	runWithEchoServer(t, func(t *testing.T, world *virtual.World, server *virtual.Machine, connection host.Conn) {
		heal := world.AddImpairment(&virtual.Impairment{MatchesFlow: func(flow virtual.Flow) bool { return flow.Sender == server }})
		testutil.Must(connection.Write([]byte{1}))
		assert.ErrorIs(t, readByte(connection), os.ErrDeadlineExceeded)
		heal()
		assert.NoError(t, readByte(connection))
	})
}

func TestHostBlocksAWriterUnderBackpressure(t *testing.T) {
	runWithEchoServer(t, func(t *testing.T, world *virtual.World, _ *virtual.Machine, connection host.Conn) {
		world.AddImpairment(&virtual.Impairment{MatchesFlow: func(virtual.Flow) bool { return true }, BytesPerSecond: 100})
		startedAt := time.Now()
		testutil.Must(connection.Write(make([]byte, 6000)))
		assert.InDelta(t, 60, time.Since(startedAt).Seconds(), 2)
	})
}

func TestHostResetsConnectionsOnlyAfterItsBoot(t *testing.T) {
	runWithEchoServer(t, func(t *testing.T, _ *virtual.World, server *virtual.Machine, connection host.Conn) {
		assert.NoError(t, server.PowerOff())
		assert.ErrorIs(t, readByte(connection), os.ErrDeadlineExceeded)
		server.PowerOn()
		assert.ErrorIs(t, readByte(connection), syscall.ECONNRESET)
	})
}
