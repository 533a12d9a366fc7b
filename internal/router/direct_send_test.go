package router

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

// announceOneByOne sends each prefix with a path of pathLength and a large attribute, once the router has processed the previous one.
func (p *testPeer) announceOneByOne(prefixCount, pathLength int) {
	const (
		optionalTransitiveExtended = 0xd0
		unassignedType             = 250
		valueLength                = 3500
	)
	attribute := binary.BigEndian.AppendUint16([]byte{optionalTransitiveExtended, unassignedType}, valueLength)
	attributes := bgp.Attributes{
		ASPath: bgp.AppendPrepended(nil, nil, p.asn, pathLength), Transitive: append(attribute, make([]byte, valueLength)...),
	}
	for number := range prefixCount {
		p.send(p.encodeAnnouncements(nil, attributes, makePrefix(number)))
		require.NoError(p.t, readField(p, &p.session).WaitOutputConsumed(p.t.Context()))
	}
}

// The reader of one session writes single updates to the other sessions, whose sockets may be full.
func TestSingleUpdatesPassPeerThatDoesNotRead(t *testing.T) {
	const (
		prefixCount    = 1000
		lastPathLength = 3
	)
	for name, closesSession := range map[string]bool{"the peer resumes": false, "the session restarts": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Minute)
			upstream, slow, legacy := h.startFabric()
			resume := slow.pauseReading()
			for pathLength := 1; pathLength <= lastPathLength; pathLength++ {
				upstream.announceOneByOne(prefixCount, pathLength)
			}
			waitForLastPaths := func(peer *testPeer) {
				for number := range prefixCount {
					waitForValue(t, "path length", lastPathLength+1, func() int { return len(peer.getRoute(number).asPath) })
				}
			}
			waitForLastPaths(legacy)
			require.Positive(t, h.getStatus().QueuedCount)
			require.Less(t, int(getJSON[[]api.Peer](h, api.PathPeers)[1].PrefixesSent), lastPathLength*prefixCount)
			if closesSession {
				readField(slow, &slow.session).Close(nil)
			}
			resume()
			waitForLastPaths(slow)
			waitForValue(t, "queued output", 0, func() int { return h.getStatus().QueuedCount })
		})
	}
}
