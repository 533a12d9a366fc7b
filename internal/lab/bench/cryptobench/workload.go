package cryptobench

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/crypto/shabatch"
)

const (
	// KeyCount is the number of keys in the workload.
	KeyCount     = 600
	zipfExponent = 1.1

	// Messages have the lengths of the BGPsec digest inputs of a five-hop path.
	hopCount           = 5
	originMessageBytes = 18
	bytesPerHop        = 99
)

type keyPair struct {
	standard *ecdsa.PrivateKey
	private  *p256.PrivateKey
	public   *p256.PublicKey
}

// A workload generates rounds. Each round overwrites the previous one's buffers.
type workload struct {
	stream                         *rand.ChaCha8
	random                         *rand.Rand
	keys                           []*keyPair
	messageBuffer, signatureBuffer []byte
}

// A round is a set of signed messages, as parallel slices.
type round struct {
	keys          []*keyPair
	messages      [][]byte
	digests       [][32]byte
	signatures    [][]byte // DER
	rawSignatures []p256.Signature
	hints         []p256.Hint
}

// isCorrupted reports whether the message at index is altered after signing.
func isCorrupted(index int) bool { return index%61 == 60 }

func newWorkload(seed uint64) (*workload, error) {
	var streamKey [32]byte
	binary.BigEndian.PutUint64(streamKey[:], seed)
	stream := rand.NewChaCha8(streamKey)
	w := &workload{
		stream:          stream,
		random:          rand.New(stream),
		messageBuffer:   make([]byte, roundLength*(originMessageBytes+(hopCount-1)*bytesPerHop)),
		signatureBuffer: make([]byte, roundLength*p256.MaxDERLength),
	}
	for range KeyCount {
		key, err := newKeyPair(w.fillRandom(make([]byte, 32)))
		if err != nil {
			return nil, fmt.Errorf("derive a key from seed %d: %w", seed, err)
		}
		w.keys = append(w.keys, key)
	}
	return w, nil
}

func (w *workload) fillRandom(buffer []byte) []byte {
	_, _ = w.stream.Read(buffer) // It never returns an error.
	return buffer
}

func newKeyPair(scalar []byte) (*keyPair, error) {
	standard, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return nil, err
	}
	point, err := standard.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	public, err := p256.NewPublicKey(point)
	if err != nil {
		return nil, err
	}
	private, err := p256.NewPrivateKey(standard)
	return &keyPair{standard, private, public}, err
}

func (w *workload) generateRound(count int) *round {
	r := &round{
		make([]*keyPair, count), make([][]byte, count), make([][32]byte, count), make([][]byte, count),
		make([]p256.Signature, count), make([]p256.Hint, count),
	}
	zipf := rand.NewZipf(w.random, zipfExponent, 1, KeyCount-1)
	unused := w.messageBuffer
	indexesByKey := map[*keyPair][]int{}
	for i := range count {
		length := originMessageBytes + w.random.IntN(hopCount)*bytesPerHop
		r.keys[i] = w.keys[zipf.Uint64()]
		r.messages[i] = w.fillRandom(unused[:length])
		unused = unused[length:]
		indexesByKey[r.keys[i]] = append(indexesByKey[r.keys[i]], i)
	}
	shabatch.Sum(r.messages, r.digests)
	digests := make([][32]byte, count)
	signatures := make([]p256.Signature, count)
	hints := make([]p256.Hint, count)
	for key, indexes := range indexesByKey {
		for j, i := range indexes {
			digests[j] = r.digests[i]
		}
		key.private.SignBatchWithHints(digests[:len(indexes)], signatures, hints)
		for j, i := range indexes {
			r.signatures[i] = signatures[j].AppendDER(w.signatureBuffer[i*p256.MaxDERLength:][:0])
			r.rawSignatures[i] = signatures[j]
			r.hints[i] = hints[j]
		}
	}
	r.toggleCorruption()
	return r
}

// toggleCorruption corrupts the messages that isCorrupted selects, or restores them.
func (r *round) toggleCorruption() {
	for i, message := range r.messages {
		if isCorrupted(i) {
			message[0] ^= 1
		}
	}
}
