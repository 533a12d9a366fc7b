package lab

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	// DefaultSignatureFormat is the format of labs and benchmarks.
	DefaultSignatureFormat = model.FormatPacked
	// FormatMixed gives half of the signing networks each format.
	FormatMixed model.SignatureFormat = "mixed"
)

// FormatOptions selects how routers sign the routes of their own networks.
type FormatOptions struct {
	// SignatureFormat is model.FormatPacked, model.FormatBGPsec or FormatMixed.
	SignatureFormat model.SignatureFormat `json:"signature_format"`
	// MaxSetSize is 0 for the router's default.
	MaxSetSize uint16 `json:"max_set_size,omitempty"`
	// BatchSignatures sets batch_signatures at the routers that use the packed format.
	BatchSignatures bool `json:"batch_signatures,omitempty"`
}

// Validate checks the options and applies the default format.
func (o *FormatOptions) Validate() error {
	o.SignatureFormat = cmp.Or(o.SignatureFormat, DefaultSignatureFormat)
	o.BatchSignatures = o.BatchSignatures && o.SignatureFormat != model.FormatBGPsec
	switch {
	case !slices.Contains([]model.SignatureFormat{model.FormatPacked, model.FormatBGPsec, FormatMixed}, o.SignatureFormat):
		return config.InputErrorf("--signature-format %q is invalid: expected packed, bgpsec or mixed", o.SignatureFormat)
	case o.MaxSetSize > packed.MaxSetSize:
		return config.InputErrorf("--max-set-size %d exceeds %d", o.MaxSetSize, packed.MaxSetSize)
	case o.MaxSetSize != 0 && o.SignatureFormat == model.FormatBGPsec:
		return config.InputErrorf("--max-set-size does not apply to --signature-format bgpsec")
	}
	return nil
}

// assignFormats marks the routers that use the packed format.
func (p *plan) assignFormats() {
	m := p.inventory
	var asns []uint32
	for _, node := range ListSigningRouters(m) {
		asns = append(asns, node.ASN)
	}
	asns = slices.Compact(asns)
	switch p.options.SignatureFormat {
	case model.FormatBGPsec:
		return
	case FormatMixed:
		random := rand.New(rand.NewPCG(m.Seed, 1))
		random.Shuffle(len(asns), func(first, second int) { asns[first], asns[second] = asns[second], asns[first] })
		asns = asns[:(len(asns)+1)/2]
	}
	for _, node := range m.FilterNodes(func(node *inventory.Node) bool { return node.Signing && slices.Contains(asns, node.ASN) }) {
		node.Packed = true
	}
}
