//go:build interop

package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

const stationSettings = "[[bmp_station]]\naddress = '127.0.0.1:1790'\n"

// waitForStationEvent waits for an entry of pmbmpd's log whose fields, written as name=value, include expected.
func (h *host) waitForStationEvent(expected ...string) {
	h.t.Helper()
	testutil.WaitForSuccess(h.t, convergenceTimeout, func() error {
		text, _ := os.ReadFile(filepath.Join(h.directory, "bmp.json"))
		for line := range bytes.Lines(text) {
			var entry map[string]any
			matchCount := 0
			_ = json.Unmarshal(line, &entry) // The last line may be incomplete.
			for _, field := range expected {
				if name, value, _ := strings.Cut(field, "="); fmt.Sprint(entry[name]) == value {
					matchCount++
				}
			}
			if matchCount == len(expected) {
				return nil
			}
		}
		return fmt.Errorf("no entry has %q in:\n%s", expected, text)
	})
}

func TestPmbmpdReadsTheRoutesAndSessionsOfABIRDPeer(t *testing.T) {
	t.Parallel()
	router := newWorkspace(t).addHost("router")
	provider := router.connectHost(router.addHost("provider"), 1)
	router.startProcess("pmbmpd", programBMPStation, "-f", router.writeFile("pmbmpd.conf",
		"bmp_daemon_ip: 127.0.0.1\nbmp_daemon_port: 1790\nbmp_daemon_msglog_file: "+filepath.Join(router.directory, "bmp.json")+"\n"))
	const export = "import all; export filter { bgp_community.add((1, 2));" +
		"bgp_large_community.add((3, 4, 5)); bgp_path.prepend(70000); accept; };"
	provider.startBIRDWith("10.0.0.2", "protocol static v4 { ipv4; route "+remotePrefix+" blackhole; }\n"+
		"protocol static v6 { ipv6; route "+remotePrefixIPv6+" blackhole; }\n"+
		formatBIRDPeer("border", 64501, "198.19.1.1", 64500, formatBIRDChannels(export)))
	router.startRouter("10.0.0.1", stationSettings+"routes = 'both'\n"+formatPeer("provider", "198.19.1.2", 64501, `role = "provider"`))

	router.waitForStationEvent("bmp_msg_type=init", "bmp_init_info_sysname=router")
	router.waitForStationEvent("bmp_msg_type=peer_up", "peer_ip=198.19.1.2", "peer_asn=64501", "bgp_id=10.0.0.2", "local_ip=198.19.1.1")
	attributes := []string{"log_type=update", "as_path=64501 70000", "comms=1:2", "lcomms=3:4:5"}
	router.waitForStationEvent(append(attributes, "ip_prefix="+remotePrefix, "bgp_nexthop=198.19.1.2", "is_post=0")...)
	router.waitForStationEvent(append(attributes, "ip_prefix="+remotePrefixIPv6, "is_post=1", "local_pref=100")...)

	var found []api.PeerRoute
	router.runCommand(&found, "route search router ::/0 --community 3:4:5 --as-path _70000$")
	require.Len(t, found, 1)
	assert.Equal(t, []string{remotePrefixIPv6, "provider"}, []string{found[0].Prefix.String(), found[0].Peer})

	provider.queryBIRD("disable v4")
	router.waitForStationEvent("log_type=withdraw", "ip_prefix="+remotePrefix)
	provider.queryBIRD("disable border")
	router.waitForStationEvent("bmp_msg_type=peer_down", "reason_type=3")
	router.stopProcess()
	router.waitForStationEvent("bmp_msg_type=term")
}

// BenchmarkBMP times a full table's load without a station, with one and with one that does not read, a station's first
// table, and searches. Run it with -benchtime 1x.
func BenchmarkBMP(b *testing.B) {
	groups := generateVariedTable(rand.New(rand.NewPCG(rand.Uint64(), 0)), fullTableSize)
	messages := bgp.AppendEndOfRIB(encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2"), bgp.IPv4)
	peerSettings := formatPeer("provider", "198.19.1.2", 64501, `role = "provider"`)
	for _, mode := range []string{"none", "reading", "stalled"} {
		b.Run(mode, func(b *testing.B) {
			router := newWorkspace(b).addHost("router")
			providerHost := router.connectHost(router.addHost("provider"), 1)
			leave := router.enterNamespace()
			listener := testutil.Must(net.Listen("tcp", "127.0.0.1:1790"))
			leave()
			defer func() { _ = listener.Close() }()
			var counter byteCounter
			go func() {
				if socket, err := listener.Accept(); err == nil && mode != "stalled" {
					_, _ = io.Copy(&counter, socket)
				} else if err == nil {
					b.Cleanup(func() { _ = socket.Close() })
				}
			}()
			router.startRouter("10.0.0.1", map[bool]string{true: stationSettings}[mode != "none"]+peerSettings)
			startedAt := time.Now()
			providerHost.dialRouter("198.19.1.1", 64501).sendMessages(messages)
			waitForValue(router.workspace, "the route count", fullTableSize, func() int { return router.fetchPeer("provider").Received.Unsigned })
			b.ReportMetric(time.Since(startedAt).Seconds(), "load-s")
			time.Sleep(2 * time.Second)
			b.ReportMetric(router.readCPUSeconds(), "cpu-s")
			b.ReportMetric(0, "ns/op")
			if mode == "none" {
				startedAt = time.Now()
				router.reloadRouter("10.0.0.1", stationSettings+peerSettings)
				time.Sleep(5 * time.Second)
				b.ReportMetric(time.Unix(0, counter.lastWriteAt.Load()).Sub(startedAt).Seconds(), "first-table-s")
				b.ReportMetric(float64(counter.byteCount.Load())/1e6, "MB")
				for unit, flags := range map[string]string{"path-search-s": "--as-path _6450[2-9]_", "community-search-s": "--community 1:2"} {
					startedAt = time.Now()
					router.runCommand(nil, "route search router "+flags)
					b.ReportMetric(time.Since(startedAt).Seconds(), unit)
				}
			}
		})
	}
}

type byteCounter struct{ byteCount, lastWriteAt atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.byteCount.Add(int64(len(data)))
	c.lastWriteAt.Store(time.Now().UnixNano())
	return len(data), nil
}
