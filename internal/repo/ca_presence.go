package repo

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// computePresenceTimeout returns how long a running CA can be without an open long-poll at the replicas that answer:
// while it or its replica is slow, or until it has given up its long-poll at one that has failed.
func computePresenceTimeout(cycle model.Cycle) time.Duration {
	return min(max(time.Duration(cycle), 3*time.Second), 30*time.Second)
}

// caPresence records which members' CAs follow the ledger at this replica. A CA always has a long-poll open,
// so its end shows at once that the CA has stopped. It is safe for concurrent use.
type caPresence struct {
	mutex sync.Mutex
	byASN map[uint32]ledgerReads
}

type ledgerReads struct {
	openCount  int
	answeredAt time.Time
}

// trackRead counts a request of a CA of network asn, with the context ctx, as open until the call of endRead.
func (p *caPresence) trackRead(ctx context.Context, asn uint32) (endRead func()) {
	updateReads := func(change int, isAnswered bool) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.byASN == nil {
			p.byASN = map[uint32]ledgerReads{}
		}
		reads := ledgerReads{openCount: p.byASN[asn].openCount + change}
		if isAnswered {
			reads.answeredAt = time.Now()
		}
		p.byASN[asn] = reads
	}
	updateReads(1, false)
	return func() { updateReads(-1, ctx.Err() == nil) }
}

func (p *caPresence) listASNs(timeout time.Duration) (asns []uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for asn, reads := range p.byASN {
		if reads.openCount > 0 || time.Since(reads.answeredAt) < timeout {
			asns = append(asns, asn)
		}
	}
	return asns
}

func (r *replica) describePresence(*http.Request) (api.CAPresence, error) {
	timeout := computePresenceTimeout(r.cycle)
	presence := api.CAPresence{ExternalRouters: r.reports.ListExternalRouters(), ASNs: r.presence.listASNs(timeout)}
	if time.Since(r.transport.createdAt) >= timeout { // A CA may still wait for the previous process.
		presence.CoveredReplicas = []string{r.transport.getReplica(r.id).Name}
	}
	for id, peer := range r.transport.peers {
		// Only the leader sends to every peer, and a replica that it cannot reach serves no CA.
		if failure := peer.failure.Load(); failure != nil && r.view.Load().leaderID == r.id && time.Since(failure.since) >= timeout {
			presence.CoveredReplicas = append(presence.CoveredReplicas, r.transport.getReplica(id).Name)
		}
	}
	return presence, nil
}

// federationPresence is the union of the replicas' api.CAPresence.
type federationPresence struct {
	isRunning       map[uint32]bool
	externalRouters map[uint32][]string
	// isComplete means that a member which isRunning lacks has no running CA.
	isComplete bool
}

func (r *replica) collectPresence(ctx context.Context) federationPresence {
	ctx, cancel := context.WithTimeout(ctx, publication.PresenceTimeout)
	defer cancel()
	peers := r.listPeers()
	answers := make([]api.CAPresence, len(peers)+1)
	var requests sync.WaitGroup
	for index, peer := range peers {
		requests.Go(func() { _ = r.transport.client.Get(ctx, peer.Address+api.PathCAPresence, &answers[index]) })
	}
	answers[len(peers)], _ = r.describePresence(nil)
	requests.Wait()
	return mergePresence(answers)
}

// mergePresence takes one element for each replica, which is the zero value if it has not answered.
func mergePresence(answers []api.CAPresence) federationPresence {
	union := federationPresence{isRunning: map[uint32]bool{}, externalRouters: map[uint32][]string{}}
	isCovered := map[string]bool{}
	for _, answer := range answers {
		for _, asn := range answer.ASNs {
			union.isRunning[asn] = true
		}
		maps.Copy(union.externalRouters, answer.ExternalRouters)
		for _, name := range answer.CoveredReplicas {
			isCovered[name] = true
		}
	}
	union.isComplete = len(isCovered) >= len(answers)
	return union
}
