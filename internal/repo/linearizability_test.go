package repo

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

var (
	faultCount = flag.Int("faults", 12, "number of faults in the linearizability test")
	faultSeed  = flag.Uint64("fault-seed", 1, "seed of those faults")
)

// registerOperation reads, or compares and swaps, the manifest hash of one publication point.
type registerOperation struct {
	outcome            operationOutcome
	oldValue, newValue string
	position           model.Position
}

type operationOutcome string

const (
	outcomeRead         operationOutcome = "read"
	outcomeAcknowledged operationOutcome = "acknowledged"
	outcomeRefused      operationOutcome = "refused"
	outcomeUnknown      operationOutcome = "unknown"
)

var registerModel = porcupine.Model{
	Init: func() any { return publication.HashObject(nil) },
	Step: func(value, input, _ any) (bool, any) {
		switch operation := input.(registerOperation); operation.outcome {
		case outcomeRead:
			return value == operation.newValue, value
		case outcomeRefused:
			return value != operation.oldValue, value
		default:
			return value == operation.oldValue, operation.newValue
		}
	},
}

// clientHistory records the operations of concurrent clients on the publication point of member.
type clientHistory struct {
	member     testCA
	mutex      sync.Mutex
	operations []porcupine.Operation
}

func (h *clientHistory) hashManifest(objects objectMap) string {
	return publication.HashObject(objects[h.member.Certificate.ManifestURI])
}

func (h *clientHistory) recordOperation(startedAt time.Duration, operation registerOperation) {
	returnedAt := clock.Now()
	if operation.outcome == outcomeUnknown {
		returnedAt = math.MaxInt64
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Input: operation, Call: int64(startedAt), Return: int64(returnedAt)})
}

func (h *clientHistory) countOutcomes() map[operationOutcome]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counts := map[operationOutcome]int{}
	for _, operation := range h.operations {
		counts[operation.Input.(registerOperation).outcome]++
	}
	return counts
}

func (h *clientHistory) runWriter(ctx context.Context, client *publication.Client) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(30 * time.Millisecond)) {
		startedAt := clock.Now()
		objects, position, err := client.ReadBack(ctx)
		if err != nil {
			continue
		}
		h.recordOperation(startedAt, registerOperation{outcome: outcomeRead, newValue: h.hashManifest(objects), position: position})
		next := h.member.issueSuccessor(objects)
		operation := registerOperation{outcome: outcomeUnknown, oldValue: h.hashManifest(objects), newValue: h.hashManifest(next)}
		startedAt = clock.Now()
		operation.position, err = client.Publish(ctx, publication.DiffObjects(objects, next))
		if err == nil {
			operation.outcome = outcomeAcknowledged
		} else if errors.As(err, new(*publication.RefusalError)) {
			operation.outcome = outcomeRefused
		}
		h.recordOperation(startedAt, operation)
	}
}

func (h *clientHistory) runReader(ctx context.Context, mirror *rrdp.Client) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(30 * time.Millisecond)) {
		if update, err := mirror.Sync(ctx); err == nil {
			h.recordOperation(update.ReadAt, registerOperation{outcome: outcomeRead, newValue: h.hashManifest(mirror.GetObjects()),
				position: update.Attestation.Position})
		}
	}
}

func (h *clientHistory) waitForWrites(t *testing.T, count int) {
	expected := h.countOutcomes()[outcomeAcknowledged] + count
	testutil.WaitForSuccess(t, testTimeout, func() error {
		if actual := h.countOutcomes()[outcomeAcknowledged]; actual < expected {
			return fmt.Errorf("%d writes are acknowledged, expected %d", actual, expected)
		}
		return nil
	})
}

func (h *clientHistory) checkLinearizability(t *testing.T) {
	// Values are unique and every write follows a read of its old value. So a write of unknown
	// outcome was applied if its value was read, and can otherwise be left out.
	wasRead := map[string]bool{}
	valueByPosition := map[model.Position]string{}
	for _, recorded := range h.operations {
		if operation := recorded.Input.(registerOperation); operation.outcome == outcomeRead {
			if value, exists := valueByPosition[operation.position]; exists && value != operation.newValue {
				t.Errorf("position %+v has two contents", operation.position)
			}
			wasRead[operation.newValue] = true
			valueByPosition[operation.position] = operation.newValue
		}
	}
	operations := slices.DeleteFunc(slices.Clone(h.operations), func(recorded porcupine.Operation) bool {
		operation := recorded.Input.(registerOperation)
		return operation.outcome == outcomeUnknown && !wasRead[operation.newValue]
	})
	if result := porcupine.CheckOperationsTimeout(registerModel, operations, testTimeout); result != porcupine.Ok {
		t.Errorf("result of the linearizability check is %s", result)
	}
	t.Logf("operations: %v", h.countOutcomes())
}

func TestClientHistoryIsLinearizableUnderFaults(t *testing.T) {
	c, members := startCluster(t, firstASN)
	c.killReplicas(allReplicas...)
	backups := mapIndexes(allReplicas, c.backUpDisk)
	c.startReplicas(allReplicas...)

	history := &clientHistory{member: members[0].testCA}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for _, index := range allReplicas {
		writer := c.newPublicationClient(firstASN, append([]int{index}, listOtherReplicas(index)...)...)
		reader := c.newMirror(index)
		clients.Go(func() { history.runReader(ctx, reader) })
		if index%2 == 0 {
			clients.Go(func() { history.runWriter(ctx, writer) })
		}
	}
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for faultIndex := range *faultCount {
		targets := random.Perm(len(allReplicas))[:2]
		if leader := c.waitForLeader(allReplicas...); leader != targets[1] && random.IntN(4) > 0 {
			targets[0] = leader
		}
		history.waitForWrites(t, 3)
		switch faultIndex % 6 {
		case 0:
			c.isolateReplicas(targets...)
		case 1:
			c.signalReplicas(syscall.SIGSTOP, targets...)
		case 2:
			c.killReplicas(targets...)
			backups[targets[0]] = c.backUpDisk(targets[0])
		case 3:
			c.wipeDisks(targets...)
		case 4:
			c.restoreDisk(targets[0], backups[targets[0]])
			c.isolateReplicas(targets[1])
			c.startReplicas(targets[0])
		default:
			c.killReplicas(allReplicas...)
			c.wipeDisks(targets[0])
			c.restoreDisk(targets[1], backups[targets[1]])
			c.startReplicas(allReplicas...)
		}
		history.waitForWrites(t, 3)
		c.isolateReplicas()
		c.signalReplicas(syscall.SIGCONT, targets...)
		c.startReplicas(slices.DeleteFunc(targets, func(index int) bool { return c.replicas[index].command != nil })...)
	}
	c.waitForLeader(allReplicas...)
	history.waitForWrites(t, 3)
	stopClients()
	clients.Wait()
	history.checkLinearizability(t)
}
