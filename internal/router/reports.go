package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// sendReports sends the router's soft state when it changes, and every 0.1 cycle as a heartbeat.
func (r *router) sendReports(ctx context.Context) error {
	name := r.daemon.Name
	if r.daemon.Credentials != nil {
		name = r.daemon.Credentials.Identity().Name
	}
	incarnation := rand.Uint64() //nolint:gosec // It tells process starts apart and is no secret.
	for sequence := uint64(1); ; sequence++ {
		var report api.RouterReport
		r.table.Read(func(*rib.ReadTx) { report = r.report })
		report.ASN, report.Router, report.Incarnation, report.Sequence = r.config.ASN, name, incarnation, sequence
		report.Fresh = r.trust.Load().getFreshTime(r.cycle) > 0
		r.viewClient.Report(report)
		select {
		case <-ctx.Done():
			return nil
		case <-r.reportSignal:
		case <-time.After(r.cycle / 10):
		}
	}
}

// maxRememberedWaves bounds the zero answers kept per key. Only the previous wave is ever asked about,
// but caches may list different waves for a while.
const maxRememberedWaves = 8

// zeroAnswer is the first answer of zero to a wave, with the key's StoreCount at that moment.
type zeroAnswer struct{ wave, storeCount uint64 }

// probedKey is what the router remembers about a key from one wave to the next.
type probedKey struct {
	lastProbedAt time.Time
	zeroAnswers  []zeroAnswer
	// flushedStoreCount is the key's StoreCount when the peers had last consumed all output.
	flushedStoreCount uint64
}

func (k *probedKey) findZeroAnswer(wave uint64) int {
	return slices.IndexFunc(k.zeroAnswers, func(answer zeroAnswer) bool { return answer.wave == wave })
}

// prober answers the probes of drain gates. One goroutine owns it.
type prober struct {
	*router
	keys map[model.KeyID]*probedKey
}

func (r *router) answerProbes(ctx context.Context) error {
	p := prober{r, map[model.KeyID]*probedKey{}}
	for {
		var timeout <-chan time.Time
		if len(p.keys) > 0 {
			timeout = time.After(min(r.cycle/10, time.Second))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.viewClient.ProbesChanged():
		case <-r.drainSignal:
		case <-timeout:
		}
		probes := r.viewClient.Probes()
		r.prioritizeEmergencies(probes)
		if len(p.updateAnswers(probes, nil)) == 0 {
			continue
		}
		// One pair of barriers serves all probes. A barrier ends at the latest with its session.
		if err := r.waitForSessions(ctx, (*link).waitInputConsumed); err != nil {
			return err
		}
		unflushed := p.updateAnswers(probes, nil)
		if err := r.waitForSessions(ctx, (*link).waitOutputConsumed); err != nil {
			return err
		}
		p.updateAnswers(probes, unflushed)
	}
}

// updateAnswers puts the answers to probes in the report. flushed maps keys to the StoreCount at which
// no route depended on them before the barriers. The result is the same for keys that still need barriers.
func (p *prober) updateAnswers(probes []api.Probe, flushed map[model.KeyID]uint64) (unflushed map[model.KeyID]uint64) {
	p.table.Update(transition.CausePolicy, func(tx *rib.Tx) { unflushed = p.computeAnswers(tx, probes, flushed) })
	return unflushed
}

func (p *prober) computeAnswers(tx *rib.Tx, probes []api.Probe, flushed map[model.KeyID]uint64) (unflushed map[model.KeyID]uint64) {
	p.trackKeys(tx, probes)
	var answers []api.ProbeAnswer
	unflushed = map[model.KeyID]uint64{}
	for _, probe := range probes {
		key, usage := p.keys[probe.Key], tx.GetKeyUsage(probe.Key)
		answer := api.ProbeAnswer{Key: probe.Key, Wave: probe.Wave, RouteCount: int(usage.RouteCount) + p.countOwnDependents(&tx.ReadTx, probe.Key)}
		if answer.RouteCount > 0 {
			answers = append(answers, answer)
			continue
		}
		if storeCount, found := flushed[probe.Key]; found && storeCount == usage.StoreCount {
			key.flushedStoreCount = storeCount
			if key.findZeroAnswer(probe.Wave) < 0 {
				key.zeroAnswers = append(key.zeroAnswers[max(len(key.zeroAnswers)-maxRememberedWaves, 0):], zeroAnswer{probe.Wave, storeCount})
			}
		}
		if key.findZeroAnswer(probe.Wave) < 0 || key.flushedStoreCount != usage.StoreCount {
			unflushed[probe.Key] = usage.StoreCount
			continue
		}
		previous := key.findZeroAnswer(probe.PreviousWave)
		answer.Quiescent = previous >= 0 && key.zeroAnswers[previous].storeCount == usage.StoreCount
		answers = append(answers, answer)
	}
	// Counts that only fall wait for the heartbeat; they do not open a gate.
	if !slices.EqualFunc(answers, p.report.Answers, hasSameVerdict) {
		p.reportSignal.notify()
	}
	p.report.Answers = answers
	return unflushed
}

func hasSameVerdict(left, right api.ProbeAnswer) bool {
	left.RouteCount, right.RouteCount = min(left.RouteCount, 1), min(right.RouteCount, 1)
	return left == right
}

// trackKeys remembers a key for a cycle after its last probe, since the list is empty after a leader change.
func (p *prober) trackKeys(tx *rib.Tx, probes []api.Probe) {
	now := time.Now()
	for _, probe := range probes {
		if p.keys[probe.Key] == nil {
			p.keys[probe.Key] = &probedKey{}
			tx.PinKey(probe.Key)
		}
		p.keys[probe.Key].lastProbedAt = now
	}
	for id, key := range p.keys {
		if now.Sub(key.lastProbedAt) > p.cycle {
			delete(p.keys, id)
			tx.UnpinKey(id)
		}
	}
}

// countOwnDependents counts the queued advertisements that the previous key signed. It returns 1
// while the router signs with the key or could fall back to it.
func (r *router) countOwnDependents(tx *rib.ReadTx, id model.KeyID) int {
	if id.ASN != r.config.ASN {
		return 0
	}
	if slices.ContainsFunc(r.signer.candidates, func(key *signingKey) bool { return key.ski == id.SKI }) {
		return 1
	}
	return r.egress.CountQueuedUnder(tx, id.SKI)
}

func (r *router) prioritizeEmergencies(probes []api.Probe) {
	var asns []uint32
	for _, probe := range probes {
		if probe.Emergency {
			asns = append(asns, probe.Key.ASN)
		}
	}
	r.egress.PrioritizeASNs(asns)
}
