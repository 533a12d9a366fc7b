package routerbench

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const signingKeyFileName = "key.pem"

func configurePathseal(t *testbed) ([]string, error) {
	w := t.workload
	var data *rtr.Data
	if w.options.ROAs {
		data = w.buildCacheData(w.listROAs(1))
	} else if w.isSigned() || w.options.ASPAs {
		data = w.buildCacheData(nil)
	}
	if w.options.ASPAs {
		data.ASPAs = w.buildASPAs()
	}
	return t.writeRouterConfig(data, buildPeerConfig(t.feederHost, feederASN, router.RoleCustomer),
		buildPeerConfig(t.sinkHost, sinkASN, router.RoleCustomer))
}

func buildPeerConfig(host string, asn uint32, role string) router.PeerConfig {
	return router.PeerConfig{
		SessionConfig: router.SessionConfig{Address: net.JoinHostPort(host, routerPort), ASN: asn, Role: role, Passive: true},
	}
}

// writeRouterConfig returns the command line of a Pathseal router. Unless cacheData is nil, it also starts its cache.
func (t *testbed) writeRouterConfig(cacheData *rtr.Data, peers ...router.PeerConfig) ([]string, error) {
	w := t.workload
	settings := router.Config{
		Common:   daemon.Common{DataDirectory: "data", MetricsListen: net.JoinHostPort(t.routerHost, metricsPort)},
		ASN:      routerASN,
		RouterID: netip.MustParseAddr(routerID),
		Listen:   net.JoinHostPort(t.routerHost, routerPort),
		BGPsec:   w.isSigned(),
		ViewWait: config.Duration(stallTimeout),
		Peers:    peers,
	}
	if cacheData != nil {
		address, err := t.startCache(cacheData)
		if err != nil {
			return nil, err
		}
		settings.Caches = []view.CacheConfig{{Address: address, Transport: "tcp"}}
	}
	if w.isSigned() {
		settings.SigningKeyFile = signingKeyFileName
		if err := t.writeSigningKey(); err != nil {
			return nil, err
		}
	}
	if w.kind == kindAgedPacked {
		settings.SignatureFormat, settings.MaxSetSize = model.FormatPacked, w.options.MaxSetSize
		settings.BatchSignatures = w.options.BatchSignatures
	}
	configPath := filepath.Join(t.directory, "router.toml")
	return []string{supervisor.FindNodeExecutable(), "router", "run", "--config", configPath}, config.Write(configPath, settings)
}

func (t *testbed) writeSigningKey() error {
	der, err := x509.MarshalPKCS8PrivateKey(t.workload.keys[0].standard)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	return os.WriteFile(filepath.Join(t.directory, signingKeyFileName), text, 0o600)
}

// startCache serves data over standard RTR and returns the address.
func (t *testbed) startCache(data *rtr.Data) (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(t.feederHost, "0"))
	if err != nil {
		return "", err
	}
	t.cache = rtr.NewServer(rtr.ServerOptions{Cycle: daemon.DefaultCycle, Logger: slog.New(slog.DiscardHandler)})
	t.cache.Publish(*data)
	t.tasks.Go(func() { t.cancel(t.cache.ServeTCP(t.ctx, listener)) })
	return listener.Addr().String(), nil
}

// buildCacheData returns the workload's keys with payloads.
func (w *workload) buildCacheData(payloads []roa.Payload) *rtr.Data {
	data := &rtr.Data{ReadAt: clock.Now()}
	data.ROAs = roa.NewTable(slices.Values(payloads))
	for index := range w.keys {
		data.Keys = append(data.Keys, w.keys[index].Key)
	}
	return data
}

// listROAs authorizes the origin of one route in stride.
func (w *workload) listROAs(stride int) (payloads []roa.Payload) {
	for index := 0; index < len(w.routes); index += stride {
		payloads = append(payloads, roa.Payload{Prefix: getPrefix(index).Netip(), MaxLength: 24, ASN: w.getOrigin(index).ASN})
	}
	return payloads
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
	text := fmt.Appendf(nil, birdTemplate, routerID, nextHop, t.routerHost, routerPort, routerASN, t.feederHost,
		feederASN, t.sinkHost, sinkASN)
	command := []string{t.workload.options.BIRDPath, "-f", "-c", configPath, "-s", filepath.Join(t.directory, "bird.ctl")}
	return command, os.WriteFile(configPath, text, 0o600)
}
