package repo

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// presenceGracePeriod covers the pause between two long-polls of a running CA.
const presenceGracePeriod = 3 * time.Second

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

func (p *caPresence) listASNs() (asns []uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for asn, reads := range p.byASN {
		if reads.openCount > 0 || time.Since(reads.answeredAt) < presenceGracePeriod {
			asns = append(asns, asn)
		}
	}
	return asns
}

func (r *replica) describePresence(*http.Request) (api.CAPresence, error) {
	return api.CAPresence{ASNs: r.presence.listASNs(), ExternalRouters: r.reports.ListExternalRouters()}, nil
}

// federationPresence is the union of the replicas' api.CAPresence.
type federationPresence struct {
	isRunning       map[uint32]bool
	externalRouters map[uint32][]string
}

// collectPresence leaves out a replica that does not answer. Its CAs move to another.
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
	union := federationPresence{map[uint32]bool{}, map[uint32][]string{}}
	for _, answer := range answers {
		for _, asn := range answer.ASNs {
			union.isRunning[asn] = true
		}
		maps.Copy(union.externalRouters, answer.ExternalRouters)
	}
	return union
}
