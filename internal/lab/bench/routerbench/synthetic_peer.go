package routerbench

import (
	"sync"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/router"
)

// syntheticPeer is a bgp.Handler that sends fixed UPDATEs at the start of each session.
type syntheticPeer struct {
	host string
	// settings is the peer's entry in the router's configuration.
	settings     router.PeerConfig
	capabilities bgp.Capabilities
	// reportError, unless it is nil, gets the reason for the end of a session.
	reportError   func(error)
	sendUpdates   func(*bgp.Session)
	handleMessage func(bgp.Message) error
	connector     *bgp.Peer
}

func newSyntheticPeer(asn uint32, role string, chunks ...[]byte) *syntheticPeer {
	host := lab.DrawLoopbackHost()
	return &syntheticPeer{
		host: host, settings: buildPeerConfig(host, asn, role), capabilities: buildCapabilities(false), handleMessage: discardMessage,
		sendUpdates: func(session *bgp.Session) { writeChunks(session, chunks) },
	}
}

func (p *syntheticPeer) LocalCapabilities() bgp.Capabilities { return p.capabilities }

func (p *syntheticPeer) Serve(session *bgp.Session) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		if session.Write(bgp.AppendEndOfRIB(nil, bgp.IPv4)) == nil {
			p.sendUpdates(session)
		}
	})
	err := readMessages(session, p.handleMessage)
	session.Close(err)
	if p.reportError != nil {
		p.reportError(err)
	}
	return err
}

func (t *testbed) connectPeers(peers ...*syntheticPeer) (err error) {
	for _, peer := range peers {
		peer.connector, err = t.startSpeaker(peer.host, peer.settings.ASN, peer)
		if err != nil {
			return err
		}
	}
	return nil
}

// disconnectPeers closes all sessions at once.
func disconnectPeers(peers ...*syntheticPeer) {
	var group sync.WaitGroup
	for _, peer := range peers {
		group.Go(peer.connector.Close)
	}
	group.Wait()
}
