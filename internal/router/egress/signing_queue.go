package egress

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// signingQueue collects the signatures that one or more batches need, and makes signedBatchSize of them in one call.
type signingQueue struct {
	bgpsec.Digester
	pipeline *Pipeline
	key      *SigningKey
	cache    *signatureCache
	// targets has one element for each input of the Digester.
	targets    []signatureTarget
	signatures []p256.Signature
	hints      []p256.Hint
}

// signatureTarget is where a batch stores a new signature. hint may be nil.
type signatureTarget struct {
	signature *p256.Signature
	hint      *p256.Hint
}

// setSigner precedes the first input. cache may be nil.
func (q *signingQueue) setSigner(pipeline *Pipeline, key *SigningKey, cache *signatureCache) {
	q.pipeline = pipeline
	q.key = key
	q.cache = cache
}

// addTarget follows each input to the Digester. The target is written by finishSigning at the latest.
func (q *signingQueue) addTarget(target signatureTarget) {
	q.targets = append(q.targets, target)
	if len(q.targets) == signedBatchSize {
		q.signInputs()
	}
}

// finishSigning writes the remaining targets, and drops the reference to the key.
func (q *signingQueue) finishSigning() {
	if len(q.targets) > 0 {
		q.signInputs()
	}
	q.setSigner(nil, nil, nil)
}

func (q *signingQueue) signInputs() {
	digests := q.ComputeDigests()
	q.signatures = slices.Grow(q.signatures[:0], len(digests))[:len(digests)]
	q.hints = slices.Grow(q.hints[:0], len(digests))[:len(digests)]
	q.pipeline.signatureCount.Add(uint64(q.cache.signDigests(q.key, digests, q.signatures, q.hints)))
	for index, target := range q.targets {
		*target.signature = q.signatures[index]
		if target.hint != nil {
			*target.hint = q.hints[index]
		}
	}
	clear(q.targets)
	q.targets = q.targets[:0]
}

// queueSignatures adds the router's own signatures and attestations to queue.
func (b *batch) queueSignatures(queue *signingQueue) {
	if !b.sender.isSigning() {
		return
	}
	for index := range b.signedRoutes {
		route := &b.signedRoutes[index]
		target := signatureTarget{signature: &b.signatures[route.signatureOffset]}
		if b.sender.sendsHints && route.changedCount > 0 {
			target.hint = &b.hints[route.hintOffset]
		}
		queue.AddInputs(b.getSignedPath(route), 1, b.sender.peerASN, route.prefix)
		queue.addTarget(target)
	}
	b.queueAttestations(queue)
}
