package router

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/shabatch"
)

// digester collects the octets that hops sign, and hashes them together.
type digester struct {
	buffer  []byte
	offsets []int
	inputs  [][]byte
	digests [][32]byte
}

// addInputs adds the inputs of the hopCount most recent hops of path.
func (d *digester) addInputs(path bgpsec.Path, hopCount int, targetASN uint32, prefix bgp.Prefix) {
	d.buffer, d.offsets = bgpsec.AppendDigestInput(d.buffer, d.offsets[:0], path, targetASN, prefix)
	for _, offset := range d.offsets[:hopCount] {
		d.inputs = append(d.inputs, d.buffer[offset:])
	}
}

// computeDigests consumes the inputs. The result is valid until the next call.
func (d *digester) computeDigests() [][32]byte {
	d.digests = slices.Grow(d.digests[:0], len(d.inputs))[:len(d.inputs)]
	shabatch.Sum(d.inputs, d.digests)
	d.buffer, d.inputs = d.buffer[:0], d.inputs[:0]
	return d.digests
}
