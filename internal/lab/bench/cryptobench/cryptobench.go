// Package cryptobench owns the workload of "pathseal bench crypto": it times
// package p256 and crypto/ecdsa alternately on one core and checks the results.
package cryptobench

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"runtime"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/crypto/shabatch"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	// roundLength is the number of signatures between two turns of crypto/ecdsa.
	roundLength = 1 << 15
	// sampleLength is the number of signatures per round that crypto/ecdsa handles.
	sampleLength = 256
	// HintedBatchLength is the number of hinted signatures per call, as in a router's batch of re-signs.
	HintedBatchLength = 4096
)

// Options selects the workload. Counts and lengths must be positive.
type Options struct {
	WarmUpCount    int // signatures in the first pass, which builds the tables
	SignatureCount int // signatures in the second pass
	BatchLength    int
	Seed           uint64
}

// Result holds mean nanoseconds per signature. Verification includes SHA-256 and
// DER decoding; signing includes nonce generation and DER encoding.
type Result struct {
	Backend        string  `json:"backend"`
	VerifyNS       float64 `json:"verify_ns"`
	SignNS         float64 `json:"sign_ns"`
	StdlibVerifyNS float64 `json:"stdlib_verify_ns"`
	StdlibSignNS   float64 `json:"stdlib_sign_ns"`
	// ColdVerifyNS is VerifyNS for the first pass, which starts without tables.
	ColdVerifyNS float64 `json:"cold_verify_ns"`
	// HintedVerifyNS is for valid signatures with hints. It includes SHA-256; they have no DER encoding.
	HintedVerifyNS float64 `json:"hinted_verify_ns"`
	TableBytes     int     `json:"table_bytes"`
}

// A timer accumulates the CPU time of operations, so that waiting for a busy core does not count.
type timer struct {
	elapsed        time.Duration
	operationCount int
}

func (t *timer) recordSince(start time.Duration, operationCount int) {
	t.elapsed += clock.ReadThreadCPUTime() - start
	t.operationCount += operationCount
}

func (t *timer) computeMean() float64 {
	return float64(t.elapsed.Nanoseconds() / int64(t.operationCount))
}

type pass struct {
	*workload
	signatureCount, batchLength                          int
	verify, hintedVerify, sign, stdlibVerify, stdlibSign timer
}

// Run makes two passes over different signatures of the same keys and reports
// the second. It returns an error if any result is wrong.
func Run(ctx context.Context, options Options, reporter *progress.Reporter) (Result, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	source, err := newWorkload(options.Seed)
	if err != nil {
		return Result{}, err
	}
	step := reporter.Start("Signing and verifying", options.WarmUpCount+options.SignatureCount)
	defer step.Abort()
	cold := &pass{workload: source, signatureCount: options.WarmUpCount, batchLength: options.BatchLength}
	warm := &pass{workload: source, signatureCount: options.SignatureCount, batchLength: options.BatchLength}
	for _, p := range []*pass{cold, warm} {
		for remaining := p.signatureCount; remaining > 0; remaining -= roundLength {
			if err := ctx.Err(); err != nil {
				return Result{}, err
			}
			r := source.generateRound(min(remaining, roundLength))
			if err := p.measureVerification(r); err != nil {
				return Result{}, err
			}
			if err := p.measureHintedVerification(r); err != nil {
				return Result{}, err
			}
			if err := p.measureSigning(r.digests); err != nil {
				return Result{}, err
			}
			step.Add(len(r.messages))
		}
	}
	step.Done()
	return Result{
		Backend:        p256.BackendName(),
		VerifyNS:       warm.verify.computeMean(),
		SignNS:         warm.sign.computeMean(),
		StdlibVerifyNS: warm.stdlibVerify.computeMean(),
		StdlibSignNS:   warm.stdlibSign.computeMean(),
		ColdVerifyNS:   cold.verify.computeMean(),
		HintedVerifyNS: warm.hintedVerify.computeMean(),
		TableBytes:     p256.TableBytes(),
	}, nil
}

func (p *pass) measureVerification(r *round) error {
	count := len(r.messages)
	batchLength := min(p.batchLength, count)
	items := make([]p256.VerifyItem, batchLength)
	digests := make([][32]byte, batchLength)
	results := make([]bool, 0, count+sampleLength)
	start := clock.ReadThreadCPUTime()
	for first := 0; first < count; first += batchLength {
		batch := items[:min(batchLength, count-first)]
		shabatch.Sum(r.messages[first:][:len(batch)], digests)
		for i := range batch {
			batch[i].Key = r.keys[first+i].public
			batch[i].Digest = digests[i]
			batch[i].Hint = p256.Hint{}
			p256.ParseDER(r.signatures[first+i], &batch[i].Signature)
		}
		p256.VerifyBatch(batch)
		for i := range batch {
			results = append(results, batch[i].Valid)
		}
	}
	p.verify.recordSince(start, count)

	start = clock.ReadThreadCPUTime()
	for i := range min(sampleLength, count) {
		digest := sha256.Sum256(r.messages[i])
		results = append(results, ecdsa.VerifyASN1(&r.keys[i].standard.PublicKey, digest[:], r.signatures[i]))
	}
	p.stdlibVerify.recordSince(start, len(results)-count)

	for verifier, actual := range map[string][]bool{p256.BackendName(): results[:count], "crypto/ecdsa": results[count:]} {
		for i, valid := range actual {
			if valid == isCorrupted(i) {
				return fmt.Errorf("%s returned %t for signature %x, expected %t", verifier, valid, r.signatures[i], !valid)
			}
		}
	}
	return nil
}

// measureHintedVerification restores the corrupted messages. The first batch runs once
// more beforehand, untimed, to check that hints do not make them valid.
func (p *pass) measureHintedVerification(r *round) error {
	items := make([]p256.VerifyItem, HintedBatchLength)
	digests := make([][32]byte, HintedBatchLength)
	verifyBatch := func(first int, isRestored bool) error {
		batch := items[:min(len(items), len(r.messages)-first)]
		shabatch.Sum(r.messages[first:][:len(batch)], digests)
		for i := range batch {
			batch[i].Key = r.keys[first+i].public
			batch[i].Digest = digests[i]
			batch[i].Signature = r.rawSignatures[first+i]
			batch[i].Hint = r.hints[first+i]
		}
		p256.VerifyBatch(batch)
		for i := range batch {
			if expected := isRestored || !isCorrupted(first+i); batch[i].Valid != expected {
				return fmt.Errorf("%s returned %t for hinted signature %x, expected %t", p256.BackendName(), !expected, batch[i].Signature, expected)
			}
		}
		return nil
	}
	err := verifyBatch(0, false)
	r.toggleCorruption()
	start := clock.ReadThreadCPUTime()
	for first := 0; first < len(r.messages) && err == nil; first += len(items) {
		err = verifyBatch(first, true)
	}
	p.hintedVerify.recordSince(start, len(r.messages))
	return err
}

func (p *pass) measureSigning(digests [][32]byte) error {
	key := p.keys[0]
	count := len(digests)
	signatures := make([]p256.Signature, min(p.batchLength, count))
	encoded := make([][]byte, count)
	buffer := p.signatureBuffer[:0]
	start := clock.ReadThreadCPUTime()
	for first := 0; first < count; first += len(signatures) {
		batch := digests[first:min(first+len(signatures), count)]
		key.private.SignBatch(batch, signatures)
		for i := range batch {
			offset := len(buffer)
			buffer = signatures[i].AppendDER(buffer)
			encoded[first+i] = buffer[offset:]
		}
	}
	p.sign.recordSince(start, count)

	sampleCount := min(sampleLength, count)
	start = clock.ReadThreadCPUTime()
	for i := range sampleCount {
		if _, err := ecdsa.SignASN1(rand.Reader, key.standard, digests[i][:]); err != nil {
			return fmt.Errorf("sign with crypto/ecdsa: %w", err)
		}
	}
	p.stdlibSign.recordSince(start, sampleCount)

	for _, i := range p.random.Perm(count)[:sampleCount] {
		if !ecdsa.VerifyASN1(&key.standard.PublicKey, digests[i][:], encoded[i]) {
			return fmt.Errorf("crypto/ecdsa rejected signature %x from %s", encoded[i], p256.BackendName())
		}
	}
	return nil
}
