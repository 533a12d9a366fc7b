// Package overlay owns the changes to Go's standard library with which the simulator is built. testing/synctest has one
// clock and no processes. These changes add processes that can be frozen and have wall clocks, let time pass while a
// goroutine waits for a mutex, and make the schedule a function of a seed. See journal/virtual-time.md.
package overlay

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

//go:embed runtime.go.txt
var runtimeAddition string

//go:embed rsa.go.txt
var rsaAddition string

//go:embed context.go.txt
var contextAddition string

//go:embed http.go.txt
var httpAddition string

// insertion puts text after anchor, which must occur once in the file at path below GOROOT/src.
type insertion struct{ path, anchor, text string }

var insertions = []insertion{
	// Goroutines and timers belong to the process that created them.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble\n", "process *simulatedProcess\n"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble\n", "newg.process = callergp.process\n"},
	{"runtime/time.go", "\ntype timer struct {\n", "process *simulatedProcess\n"},
	{"runtime/time.go", "\tt := new(timeTimer)\n", "t.process = getg().process\n"},
	{"runtime/time.go", "bubble.changegstatus(gp, _Gdead, _Grunning)\n", "gp.process = t.process\n"},
	{"runtime/time.go", "bubble.changegstatus(gp, _Grunning, _Gdead)\n", "gp.process = nil\n"},
	// A frozen process does not run.
	{"runtime/proc.go", "func ready(gp *g, traceskip int, next bool) {\n", "if deferWakeup(gp) { return }\n"},
	{"runtime/proc.go", "func newproc(fn *funcval) {\n", "if deferStart(fn, sys.GetCallerPC()) { return }\n"},
	{"runtime/time.go", "func (t *timer) unlockAndRun(now int64, bubble *synctestBubble) {\n", "stopTickerOfKilledProcess(t)\n"},
	// Clocks.
	{"runtime/time.go", "func time_runtimeNow() (sec int64, nsec int32, mono int64) {\n", "if getg().bubble != nil { return readClocks() }\n"},
	{"runtime/time.go", "delay int64), arg any, seq uintptr) bool {\n", "if t.isFake { when = addTimerLatency(when) }\n"},
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,\n"},
	// A write to a real program that has exited raises SIGPIPE outside the bubble, which must not use a daemon's channel.
	{"os/signal/signal.go", "func process(sig os.Signal) {\n", "if sig.String() == \"broken pipe\" { return }\n"},
	// Determinism.
	{"runtime/proc.go", "func retake(now int64) uint32 {\n", "if true { return 0 }\n"},
	// The global run queue, which holds the callers of runtime.Gosched, is read only when the local one is empty.
	// schedtick also counts the runtime's own goroutines, such as the scavenger, which run on real time.
	{"runtime/proc.go", "if pp.schedtick%61 == 0", " && false"},
	{"runtime/malloc.go", "func mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {\n", "countAllocation(size)\n"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n", "if bubble := getg().bubble; bubble != nil { return bubble.now }\n"},
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "globalRand.state.Init([32]byte{})\n"},
	// Hash tables draw from no sequence, because a garbage collection changes how many are created. Other callers have one.
	{"runtime/rand.go", "func rand() uint64 {\n", "if bubble := getg().bubble; bubble != nil { return deriveHashSeed(bubble.now) }\n"},
	{"math/rand/rand.go", "//go:linkname runtime_rand runtime.rand", "FromSequence"},
	{"math/rand/v2/rand.go", "//go:linkname runtime_rand runtime.rand", "FromSequence"},
	{"os/tempfile.go", "//go:linkname runtime_rand runtime.rand", "FromSequence"},
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))\n", "if gp.bubble != nil { j = uint32(drawSeeded() % uint64(norder+1)) }\n"},
	// A timer's rank among those of one instant is drawn when it is set. How often it enters the heap depends on garbage collections.
	{"runtime/time.go", "\ntype timer struct {\n", "rank uint32\n"},
	{"runtime/time.go", "delay int64), arg any, seq uintptr) bool {\n", "if t.isFake { t.rank = uint32(drawSeeded()); t.rand = t.rank }\n"},
	{"runtime/time.go", "t.rand = cheaprand()\n", "t.rand = t.rank\n"},
	// The order of a map with pointer keys depends on addresses, which differ between two runs.
	{"context/context.go", "\ntype cancelCtx struct {\n", "serial uint64\n"},
	{"context/context.go", "propagateCancel(parent Context, child canceler) {\n", "c.serial = lastSerial.Add(1)\n"},
	{"context/context.go", "for child := range c.children", ")"},
	{"context/context.go", "for child := range ", "sortChildren("},
	{"net/http/server.go", "\ts.mu.Lock()\n\n\tfor c := range s.activeConn", ")"},
	{"net/http/server.go", "\ts.mu.Lock()\n\n\tfor c := range ", "sortConnections("},
	{"net/http/server.go", "\tquiescent := true\n\tfor c := range s.activeConn", ")"},
	{"net/http/server.go", "\tquiescent := true\n\tfor c := range ", "sortConnections("},
	// Speed.
	{"crypto/internal/fips140/rsa/keygen.go", "func GenerateKey(rand io.Reader, bits int) (*PrivateKey, error) {\n",
		"rand = prependKnownPrimes(rand, bits)\n"},
	{"runtime/mem.go", "\tsysMapOS(v, n, vmaName)\n", "sysHugePageOS(v, n)\n"},
	{"runtime/stack.go", "\tstartingStackSize = uint32(round2(int32(avg)))\n", "startingStackSize = max(startingStackSize, 8<<10)\n"},
}

// WriteFiles writes the changed files of the library in goRoot to outputDirectory. It returns the "Replace" map for 'go build -overlay'.
func WriteFiles(goRoot, outputDirectory string) (map[string]string, error) {
	sources := map[string]string{
		"runtime/simulation.go": runtimeAddition, "crypto/internal/fips140/rsa/simulation.go": rsaAddition,
		"context/simulation.go": contextAddition, "net/http/simulation.go": httpAddition,
	}
	for _, change := range insertions {
		if sources[change.path] == "" {
			source, err := os.ReadFile(filepath.Join(goRoot, "src", change.path))
			if err != nil {
				return nil, err
			}
			sources[change.path] = string(source)
		}
		if count := strings.Count(sources[change.path], change.anchor); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times, expected once: adapt package overlay to this Go release", change.path, change.anchor, count)
		}
		sources[change.path] = strings.Replace(sources[change.path], change.anchor, change.anchor+change.text, 1)
	}
	replacements := map[string]string{}
	for path, source := range sources {
		outputPath := filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "_"))
		if err := os.WriteFile(outputPath, []byte(source), 0o644); err != nil {
			return nil, err
		}
		replacements[filepath.Join(goRoot, "src", path)] = outputPath
	}
	return replacements, nil
}
