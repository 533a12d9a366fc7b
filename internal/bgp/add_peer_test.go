package bgp

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
)

func TestPeerIsInitializedBeforeAConnectionCanFindIt(t *testing.T) {
	speaker, err := NewSpeaker(SpeakerConfig{ASN: 1, RouterID: netip.MustParseAddr("10.0.0.1"), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer speaker.Close()
	var observer sync.WaitGroup
	var isFinished atomic.Bool
	defer observer.Wait()
	defer isFinished.Store(true)
	observer.Go(func() {
		for !isFinished.Load() && !t.Failed() {
			speaker.mutex.Lock()
			for _, origin := range speaker.sources {
				if origin.peers[len(origin.peers)-1].ctx == nil {
					t.Error("an incoming connection can find a peer that has no context")
				}
			}
			speaker.mutex.Unlock()
		}
	})
	for asn := range uint32(1000) {
		if _, err := speaker.AddPeer(PeerConfig{Address: "127.0.0.1:179", ASN: 2 + asn, Passive: true}, nil); err != nil {
			t.Fatal(err)
		}
	}
}
