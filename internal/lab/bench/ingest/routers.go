package ingest

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func configurePathseal(t *testbed) ([]string, error) {
	w := t.workload
	buildPeer := func(host string, asn uint32) router.PeerConfig {
		return router.PeerConfig{SessionConfig: router.SessionConfig{
			Address: net.JoinHostPort(host, routerPort), ASN: asn, Role: router.RoleCustomer, Passive: true,
		}}
	}
	settings := router.Config{
		Common:   daemon.Common{DataDirectory: "data"},
		ASN:      routerASN,
		RouterID: netip.MustParseAddr(routerID),
		Listen:   net.JoinHostPort(t.routerHost, routerPort),
		BGPsec:   w.isSigned,
		ViewWait: config.Duration(stallTimeout),
		Peers:    []router.PeerConfig{buildPeer(t.feederHost, feederASN), buildPeer(t.sinkHost, sinkASN)},
	}
	if w.isSigned || w.options.ROAs {
		address, err := t.startCache()
		if err != nil {
			return nil, err
		}
		settings.Caches = []view.CacheConfig{{Address: address, Transport: "tcp"}}
	}
	if w.isSigned {
		settings.SigningKeyFile = config.Path(filepath.Join(t.directory, "key.pem"))
		der, err := x509.MarshalPKCS8PrivateKey(w.keys[0].standard)
		if err == nil {
			err = os.WriteFile(settings.SigningKeyFile.String(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
		}
		if err != nil {
			return nil, err
		}
	}
	configPath := filepath.Join(t.directory, "router.toml")
	return []string{supervisor.FindExecutable(), "router", "run", "--config", configPath}, config.Write(configPath, settings)
}

// startCache serves the workload's keys and ROAs over standard RTR and returns the address.
func (t *testbed) startCache() (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(t.feederHost, "0"))
	if err != nil {
		return "", err
	}
	w, data := t.workload, rtr.Data{ReadAt: clock.Now()}
	for index := range w.keys {
		data.Keys = append(data.Keys, w.keys[index].Key)
	}
	if w.options.ROAs {
		data.ROAs = roa.NewTable(func(yield func(roa.Payload) bool) {
			for index, route := range w.routes {
				if !yield(roa.Payload{Prefix: getPrefix(index).Netip(), MaxLength: 24, ASN: route.Hops[len(route.Hops)-1].ASN}) {
					return
				}
			}
		})
	}
	server := rtr.NewServer(rtr.ServerOptions{Cycle: daemon.DefaultCycle, Logger: slog.New(slog.DiscardHandler)})
	server.Publish(data)
	t.tasks.Go(func() { t.cancel(server.ServeTCP(t.ctx, listener)) })
	return listener.Addr().String(), nil
}

// birdTemplate has no kernel protocol, so BIRD installs no route. The static route resolves the
// feeder's next hop, which a session on loopback addresses needs. It has its own table,
// so that the feeder's routes trigger no next-hop updates.
const birdTemplate = `router id %s;
log stderr { warning, error, fatal };
protocol device {}
ipv4 table interior;
protocol static { ipv4 { table interior; }; route %s/32 via "lo"; }
template bgp neighbour { local %s port %s as %d; strict bind; multihop; passive; }
protocol bgp feeder from neighbour { neighbor %s as %d; ipv4 { import all; export none; igp table interior; }; }
protocol bgp sink from neighbour { neighbor %s as %d; ipv4 { import none; export all; igp table interior; next hop address %[1]s; }; }
`

func configureBIRD(t *testbed) ([]string, error) {
	configPath := filepath.Join(t.directory, "bird.conf")
	text := fmt.Appendf(nil, birdTemplate, routerID, nextHop, t.routerHost, routerPort, routerASN, t.feederHost, feederASN, t.sinkHost, sinkASN)
	return []string{t.workload.options.BIRDPath, "-f", "-c", configPath, "-s", filepath.Join(t.directory, "bird.ctl")}, os.WriteFile(configPath, text, 0o600)
}
