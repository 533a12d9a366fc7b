package bgpsec

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/shabatch"
)

// Digester collects the octets that hops sign, and hashes them together.
type Digester struct {
	buffer  []byte
	offsets []int
	inputs  [][]byte
	digests [][32]byte
}

// AddInputs adds the inputs of the hopCount most recent hops of path.
func (d *Digester) AddInputs(path Path, hopCount int, targetASN uint32, prefix bgp.Prefix) {
	d.buffer, d.offsets = AppendDigestInput(d.buffer, d.offsets[:0], path, targetASN, prefix)
	for _, offset := range d.offsets[:hopCount] {
		d.inputs = append(d.inputs, d.buffer[offset:])
	}
}

// ComputeDigests consumes the inputs. The result is valid until the next call.
func (d *Digester) ComputeDigests() [][32]byte {
	d.digests = slices.Grow(d.digests[:0], len(d.inputs))[:len(d.inputs)]
	shabatch.Sum(d.inputs, d.digests)
	d.buffer = d.buffer[:0]
	d.inputs = d.inputs[:0]
	return d.digests
}

// AddInput adds the one input that appendInput appends.
func (d *Digester) AddInput(appendInput func(dst []byte) []byte) {
	start := len(d.buffer)
	d.buffer = appendInput(d.buffer)
	d.inputs = append(d.inputs, d.buffer[start:])
}
