package repo

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/consensus"
)

const (
	pathMessages       = "/v1/replicas/messages"
	messageQueueLength = 1024
	targetBatchBytes   = 1 << 20
	// transferTimePerByte extends the timeout of a large request, as for a link of 1 MB/s.
	transferTimePerByte = time.Microsecond
	// maxIdleConnectionCount lets every forwarded long-poll reuse its connection to the leader.
	maxIdleConnectionCount = 2048
)

// transport carries consensus messages between replicas in batches, over their API listeners.
type transport struct {
	replica  *replica
	client   *httpapi.Client
	replicas atomic.Pointer[[]ReplicaConfig]
	// peers is keyed by Raft ID.
	peers map[uint64]*peer
}

// peer has two queues with a connection each, so that no heartbeat waits behind log data.
type peer struct {
	controlQueue, dataQueue chan *consensus.Message
	// lastError is nil if the last request succeeded.
	lastError atomic.Pointer[error]
}

func newTransport(owner *replica, replicas []ReplicaConfig) *transport {
	client := httpapi.NewClient(owner.process.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	client.GetTransport().MaxIdleConnsPerHost = maxIdleConnectionCount
	t := &transport{replica: owner, client: client, peers: map[uint64]*peer{}}
	t.replicas.Store(&replicas)
	for index := range uint64(len(replicas)) {
		if id := index + 1; id != owner.id {
			t.peers[id] = &peer{
				controlQueue: make(chan *consensus.Message, messageQueueLength),
				dataQueue:    make(chan *consensus.Message, messageQueueLength),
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
	select {
	case queue <- message:
		return true
	default:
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
	return nil
}

func (t *transport) sendBatches(ctx context.Context, peerID uint64, queue chan *consensus.Message) {
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			batch, err := consensus.AppendMessage(nil, message)
			for err == nil && !isSnapshot(message) && len(batch) < targetBatchBytes && len(queue) > 0 {
				message = <-queue
				batch, err = consensus.AppendMessage(batch, message)
			}
			if err == nil {
				err = t.postBatch(ctx, peerID, batch)
			}
			t.recordResult(ctx, peerID, err)
			if isSnapshot(message) {
				_ = t.replica.submitEvent(ctx, func() { t.replica.node.ReportSnapshotSent(peerID) }) // It fails only at shutdown.
			}
		}
	}
}

func (t *transport) recordResult(ctx context.Context, peerID uint64, err error) {
	if err == nil {
		t.peers[peerID].lastError.Store(nil)
	} else if t.peers[peerID].lastError.Swap(&err) == nil && ctx.Err() == nil {
		t.replica.process.Logger.Warn("replica unreachable", "replica", t.getReplica(peerID).Name, "error", err)
	}
}

func (t *transport) computeTimeout(byteCount int) time.Duration {
	return 2*t.replica.electionTimeout + time.Duration(byteCount)*transferTimePerByte
}

func (t *transport) postBatch(ctx context.Context, peerID uint64, batch []byte) error {
	ctx, cancel := context.WithTimeout(ctx, t.computeTimeout(len(batch)))
	defer cancel()
	return t.client.Post(ctx, t.getReplica(peerID).Address+pathMessages, bytes.NewReader(batch), nil)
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
