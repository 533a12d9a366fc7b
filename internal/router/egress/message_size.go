package egress

import (
	"math"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/router/policy"
)

// This file decides at the dequeue whether a route fits in a message. One that does not is refused like a route that the export policy
// rejects, so the peer gets a withdrawal (RFC 4271 section 9.2) or, as a route server's client, an alternative.

const (
	// maxFixedLength exceeds the length of an UPDATE with one prefix, without its AS path, cluster list and transitive attributes.
	maxFixedLength = 256
	// maxASNLength exceeds the bytes per ASN of a sequence that is sent as AS_PATH and AS4_PATH.
	maxASNLength = 8
)

// sizeProbe holds the buffers for measuring a message. Only a route near the size limit uses them.
type sizeProbe struct {
	pathBuilder pathBuilder
	message     []byte
}

// measureUnsigned returns the longest prefix length with which an unsigned UPDATE of route fits, or -1 if there is none.
func (p *sizeProbe) measureUnsigned(s *Sender, route *policy.Attributes, outgoing *policy.Outgoing, family bgp.Family) (maxBits int) {
	if outgoing.IsOversized {
		return -1
	}
	asnCount := int(route.PathLength) + int(outgoing.PCount) + int(outgoing.NeighborPrependCount)
	// PathLength counts an AS_SET as one ASN.
	maxLength := maxFixedLength + maxASNLength*asnCount + 2*len(route.ASPath) + len(outgoing.ClusterList) + len(outgoing.Transitive)
	if maxLength <= s.session.Encoding.GetMaxMessageLength() {
		return math.MaxUint8
	}
	attributes := outgoing.Attributes
	attributes.ASPath = p.pathBuilder.buildASPath(route, outgoing, s.pipeline.options.ASN)
	p.message, maxBits = bgp.MeasurePrefixSpace(p.message, s.session.Encoding, &attributes, outgoing.NextHop, family)
	return maxBits
}

// measureSigned is measureUnsigned for a BGPsec UPDATE with hopCount signatures of the maximum length.
func (p *sizeProbe) measureSigned(s *Sender, hopCount int, outgoing *policy.Outgoing, family bgp.Family) (maxBits int) {
	attributes := outgoing.Attributes
	attributes.BGPsecPath = make([]byte, bgpsec.ComputeMaxPathLength(hopCount))
	p.message, maxBits = bgp.MeasurePrefixSpace(p.message, s.session.Encoding, &attributes, outgoing.NextHop, family)
	return maxBits
}
