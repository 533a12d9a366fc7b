package router

import (
	"encoding/json"
	"net/netip"
	"strconv"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
)

// peerRouteRow is an api.PeerRoute whose attributes are in wire form.
type peerRouteRow struct {
	bgp.Attributes
	prefix              netip.Prefix
	state, reason, peer string
	isBest              bool
	nextHop             netip.Addr
	asns                []uint32
}

// peerRouteEncoder writes rows as lines of JSON. Unlike encoding/json, it allocates nothing for a row.
type peerRouteEncoder struct {
	buffer []byte
	row    peerRouteRow
	// quotedTexts holds the JSON string of each reason and peer so far.
	quotedTexts map[string][]byte
}

// prepareRow returns e.row with the given prefix and attributes, and nothing else.
func (e *peerRouteEncoder) prepareRow(prefix bgp.Prefix, attributes *policy.Attributes) *peerRouteRow {
	e.row = peerRouteRow{
		prefix: prefix.Netip(), nextHop: attributes.NextHop.GetAddress(), asns: attributes.AppendASNs(e.row.asns[:0]),
		Attributes: bgp.Attributes{
			HasMED: attributes.Flags&policy.FlagMED != 0, MED: attributes.MED,
			HasLocalPref: attributes.Flags&policy.FlagLocalPref != 0, LocalPref: attributes.LocalPref,
			OnlyToCustomer: attributes.OnlyToCustomer, Transitive: attributes.Transitive,
		},
	}
	return &e.row
}

func (e *peerRouteEncoder) appendRow(row *peerRouteRow) {
	line := row.prefix.AppendTo(append(e.buffer, `{"prefix":"`...))
	line = append(append(line, `","state":"`...), row.state...)
	line = append(line, '"')
	if row.reason != "" {
		line = append(append(line, `,"reason":`...), e.quoteText(row.reason)...)
	}
	if row.peer != "" {
		line = append(append(line, `,"peer":`...), e.quoteText(row.peer)...)
	}
	line = strconv.AppendBool(append(line, `,"best":`...), row.isBest)
	line = row.nextHop.WithZone("").AppendTo(append(line, `,"next_hop":"`...))
	line = append(line, `","as_path":[`...)
	for index, asn := range row.asns {
		if index > 0 {
			line = append(line, ',')
		}
		line = strconv.AppendUint(line, uint64(asn), 10)
	}
	line = append(line, ']')
	line = appendOptionalNumber(line, `,"med":`, row.MED, row.HasMED)
	line = appendOptionalNumber(line, `,"local_pref":`, row.LocalPref, row.HasLocalPref)
	line = appendOptionalNumber(line, `,"only_to_customer":`, row.OnlyToCustomer, row.OnlyToCustomer != 0)
	const communitiesKey = `,"communities":["`
	extended := bgp.AppendCommunities(append(line, communitiesKey...), row.Transitive, `","`)
	if len(extended) > len(line)+len(communitiesKey) {
		line = append(extended, `"]`...)
	}
	e.buffer = append(line, "}\n"...)
}

func appendOptionalNumber(line []byte, key string, value uint32, isPresent bool) []byte {
	if !isPresent {
		return line
	}
	return strconv.AppendUint(append(line, key...), uint64(value), 10)
}

func (e *peerRouteEncoder) quoteText(text string) []byte {
	if e.quotedTexts == nil {
		e.quotedTexts = map[string][]byte{}
	}
	if e.quotedTexts[text] == nil {
		e.quotedTexts[text], _ = json.Marshal(text) // Every string can be encoded.
	}
	return e.quotedTexts[text]
}
