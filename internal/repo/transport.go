package repo

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/consensus"
)

const (
	pathMessages = "/v1/replicas/messages"
	// parameterBatchNumber holds messageBatch.number.
	parameterBatchNumber = "number"
	maxInflightBatches   = 4
	// A batch above maxConcurrentBatchBytes holds its successors back, because its timeout assumes the whole link.
	maxConcurrentBatchBytes = 128 << 10
	messageQueueLength      = 1024
	targetBatchBytes        = 1 << 20
	// transferTimePerByte extends the timeout of a large request, as for a link of 1 MB/s.
	transferTimePerByte = time.Microsecond
	// maxIdleConnectionCount lets every long-poll that is forwarded without a reportStream reuse its connection.
	maxIdleConnectionCount = 2048
)

// transport carries consensus messages between replicas in batches, over their API listeners.
type transport struct {
	replica  *replica
	client   *httpapi.Client
	replicas atomic.Pointer[[]ReplicaConfig]
	// peers is keyed by Raft ID.
	peers     map[uint64]*peer
	createdAt time.Time
}

// peer has two queues, whose requests never share a connection, so that no heartbeat waits behind log data.
type peer struct {
	controlQueue, dataQueue chan *consensus.Message
	// idleClients has a client with one connection for each request that may start. Heartbeats rotate
	// through them, which keeps all connections open.
	idleClients chan *httpapi.Client
	// pendingAppend is the latest append with entries, until its request has ended.
	pendingAppend atomic.Pointer[consensus.Message]
	// received orders the peer's batches to this replica.
	received batchOrder
	// failure is nil if the last request succeeded.
	failure atomic.Pointer[peerFailure]
}

// peerFailure has the latest error of consecutive failed requests, and the time of the first.
type peerFailure struct {
	err   error
	since time.Time
}

func newTransport(owner *replica, replicas []ReplicaConfig) *transport {
	newClient := func() *httpapi.Client {
		client := httpapi.NewClient(owner.process.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
		client.RequestPriority()
		return client
	}
	client := newClient()
	client.GetTransport().MaxIdleConnsPerHost = maxIdleConnectionCount
	t := &transport{replica: owner, client: client, peers: map[uint64]*peer{}, createdAt: time.Now()}
	t.replicas.Store(&replicas)
	for index := range uint64(len(replicas)) {
		if id := index + 1; id != owner.id {
			t.peers[id] = &peer{
				controlQueue: make(chan *consensus.Message, messageQueueLength),
				dataQueue:    make(chan *consensus.Message, messageQueueLength),
				idleClients:  make(chan *httpapi.Client, 2*maxInflightBatches),
			}
			for range 2 * maxInflightBatches {
				t.peers[id].idleClients <- newClient()
			}
		}
	}
	return t
}

// getReplica returns the configuration of the replica with a Raft ID, or the zero value.
func (t *transport) getReplica(id uint64) ReplicaConfig {
	if replicas := *t.replicas.Load(); id-1 < uint64(len(replicas)) {
		return replicas[id-1]
	}
	return ReplicaConfig{}
}

// setReplicas changes the names and addresses of the peers.
func (t *transport) setReplicas(replicas []ReplicaConfig) error {
	id := t.replica.id
	if name := t.getReplica(id).Name; len(replicas) != len(t.peers)+1 || replicas[id-1].Name != name {
		return fmt.Errorf("expected %d [[replica]] tables, with %q as number %d", len(t.peers)+1, name, id)
	}
	t.replicas.Store(&replicas)
	return nil
}

func isSnapshot(message *consensus.Message) bool { return message.Raft.Type == raftpb.MsgSnap }

func hasEntries(message *consensus.Message) bool {
	return message.Raft.Type == raftpb.MsgApp && len(message.Raft.Entries) > 0
}

// repeatsPendingAppend reports whether message starts where pendingAppend does. Until a lagging peer has answered, Raft repeats
// its append at every heartbeat response, and so at every confirmed read. The copies would delay the following entries.
func (p *peer) repeatsPendingAppend(message *consensus.Message) bool {
	pending := p.pendingAppend.Load()
	return pending != nil && pending.ToIncarnation == message.ToIncarnation &&
		pending.Raft.Term == message.Raft.Term && pending.Raft.Index == message.Raft.Index
}

// queueMessage never blocks. It returns false if it has dropped message.
func (t *transport) queueMessage(message *consensus.Message) bool {
	destination := t.peers[message.To]
	if destination == nil {
		return false
	}
	queue := destination.controlQueue
	if message.Raft.Type == raftpb.MsgApp || message.Raft.Type == raftpb.MsgProp || isSnapshot(message) {
		queue = destination.dataQueue
	}
	if hasEntries(message) {
		if destination.repeatsPendingAppend(message) {
			return false
		}
		destination.pendingAppend.Store(message)
	}
	select {
	case queue <- message:
		return true
	default:
		destination.pendingAppend.CompareAndSwap(message, nil)
		return false
	}
}

func (t *transport) runSenders(ctx context.Context) error {
	defer t.client.Close()
	var senders sync.WaitGroup
	for id, peer := range t.peers {
		senders.Go(func() { t.sendBatches(ctx, id, peer.controlQueue) })
		senders.Go(func() { t.sendBatches(ctx, id, peer.dataQueue) })
	}
	senders.Wait()
	for _, peer := range t.peers {
		for range cap(peer.idleClients) {
			(<-peer.idleClients).Close()
		}
	}
	return nil
}

// messageBatch is the body of one request.
type messageBatch struct {
	data        []byte
	hasSnapshot bool
	// lastAppend is the last append with entries, or nil.
	lastAppend *consensus.Message
	// number counts the batches of the data queue from 1, and is 0 for the control queue, whose order does not matter.
	number uint64
}

// loadSnapshot replaces the name of the snapshot's file in message, if it has that, with the content.
func (t *transport) loadSnapshot(message *consensus.Message) (err error) {
	snapshot := *message.Raft.Snapshot
	if snapshot.Data, err = t.replica.storage.ResolveSnapshot(snapshot.Data); err != nil {
		t.replica.isSnapshotUnreadable.Store(true)
	}
	message.Raft.Snapshot = &snapshot
	return err
}

// collectBatch encodes message and its queued successors.
func collectBatch(
	message *consensus.Message, queue chan *consensus.Message, loadSnapshot func(*consensus.Message) error,
) (batch messageBatch, err error) {
	for {
		if batch.hasSnapshot = isSnapshot(message); batch.hasSnapshot {
			if err := loadSnapshot(message); err != nil {
				return batch, err
			}
		}
		batch.data, err = consensus.AppendMessage(batch.data, message)
		if hasEntries(message) {
			batch.lastAppend = message
		}
		if err != nil || batch.hasSnapshot || len(batch.data) >= targetBatchBytes || len(queue) == 0 {
			return batch, err
		}
		message = <-queue
	}
}

// sendBatches keeps up to maxInflightBatches requests in flight, so that a message waits for no earlier round trip.
func (t *transport) sendBatches(ctx context.Context, peerID uint64, queue chan *consensus.Message) {
	var requests sync.WaitGroup
	defer requests.Wait()
	window := semaphore.NewWeighted(maxInflightBatches)
	for number := uint64(1); window.Acquire(ctx, 1) == nil; number++ {
		var message *consensus.Message
		select {
		case <-ctx.Done():
			return
		case message = <-queue:
		}
		batch, err := collectBatch(message, queue, t.loadSnapshot)
		if queue == t.peers[peerID].dataQueue {
			batch.number = number
		}
		requests.Go(func() {
			defer window.Release(1)
			if err == nil {
				err = t.postBatch(ctx, peerID, batch)
			}
			t.peers[peerID].pendingAppend.CompareAndSwap(batch.lastAppend, nil)
			t.recordResult(ctx, peerID, err)
			if batch.hasSnapshot {
				_ = t.replica.submitEvent(ctx, func() { t.replica.node.ReportSnapshotSent(peerID) }) // It fails only at shutdown.
			}
		})
		if len(batch.data) > maxConcurrentBatchBytes {
			requests.Wait()
		}
	}
}

func (t *transport) recordResult(ctx context.Context, peerID uint64, err error) {
	failure := &t.peers[peerID].failure
	if err == nil {
		failure.Store(nil)
	} else if previous := failure.Load(); previous != nil {
		failure.CompareAndSwap(previous, &peerFailure{err, previous.since})
	} else if failure.CompareAndSwap(nil, &peerFailure{err, time.Now()}) && ctx.Err() == nil {
		t.replica.process.Logger.Warn("replica unreachable", "replica", t.getReplica(peerID).Name, "error", err)
	}
}

func (t *transport) computeTimeout(byteCount int) time.Duration {
	return 2*t.replica.electionTimeout + time.Duration(byteCount)*transferTimePerByte
}

func (t *transport) postBatch(ctx context.Context, peerID uint64, batch messageBatch) error {
	idleClients := t.peers[peerID].idleClients
	client := <-idleClients
	defer func() { idleClients <- client }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := t.computeTimeout(len(batch.data))
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the request has made no progress for %s", timeout)) })
	defer timer.Stop()
	ctx = httpapi.WithUploadObserver(ctx, func() { timer.Reset(timeout) })
	url := fmt.Sprintf("%s%s?%s=%d", t.getReplica(peerID).Address, pathMessages, parameterBatchNumber, batch.number)
	return client.Post(ctx, url, bytes.NewReader(batch.data), nil)
}

// receiveBatch accepts the messages of a replica that the configuration lists under the same Raft ID.
func (t *transport) receiveBatch(writer http.ResponseWriter, request *http.Request) error {
	batch, err := readBody(writer, request, consensus.MaxBatchBytes)
	if err != nil {
		return err
	}
	messages, err := consensus.DecodeMessages(batch)
	if err != nil {
		return httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	sender := httpapi.GetCaller(request).Name
	owner := t.replica
	for index := range messages {
		if header := &messages[index].Header; t.getReplica(header.From).Name != sender || header.To != owner.id {
			return httpapi.Errorf(http.StatusConflict, "the [[replica]] tables of %s and %s differ", sender, owner.process.Name)
		}
	}
	if owner.view.Load().state.isRetired(sender) {
		return httpapi.Errorf(http.StatusForbidden, "replica %s has been replaced", sender)
	}
	if owner.isDiskFailing.Load() {
		return owner.explainUnavailability()
	}
	number, _ := strconv.ParseUint(request.URL.Query().Get(parameterBatchNumber), 10, 64)
	if number != 0 && len(messages) > 0 && t.peers[messages[0].From] != nil {
		order := &t.peers[messages[0].From].received
		order.waitForBatch(number - 1)
		defer order.recordDelivery(number)
	}
	return owner.submitEvent(request.Context(), func() {
		if owner.state.isRetired(sender) {
			return
		}
		for _, message := range messages {
			// A new name gets its barrier only after the log has retired its predecessor.
			message.NeedsBarrier = message.NeedsBarrier && uint64(slices.Index(owner.state.ReplicaNames, sender)+1) == message.From
			owner.node.ReceiveMessage(message)
		}
	})
}
