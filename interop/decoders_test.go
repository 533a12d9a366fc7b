//go:build interop

package interop

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

var (
	rtrClientKeyPattern    = regexp.MustCompile(`(?m)^([+-]) HOST:.*\nASN: +(\d+)\n +SKI: +(\S+)\n +SPKI: +([0-9a-f:\s]+)`)
	rtrClientPrefixPattern = regexp.MustCompile(`(?m)^([+-]) ([0-9a-f.:]+) +(\d+) - +(\d+) +(\d+)$`)
	separatorPattern       = regexp.MustCompile(`[:\s]`)
)

// startRTRClient runs rtrclient under stdbuf, because it does not flush its output.
func (w *workspace) startRTRClient() {
	stdbufPath, err := exec.LookPath("stdbuf")
	require.NoError(w.t, err)
	ctx, cancel := context.WithCancel(w.t.Context())
	command := w.createCommand(ctx, programRTRClient, "-k", "-p", "tcp", "127.0.0.1", cachePort)
	command.Path = stdbufPath
	command.Args = append([]string{"stdbuf", "--output=L"}, command.Args...)
	w.superviseCommand(ctx, cancel, "rtrclient", command)
}

// readRTRClientRecords replays the announcements and withdrawals that rtrclient has printed.
func (w *workspace) readRTRClientRecords(t *testing.T) (current, withdrawn recordSet) {
	output := readFile(t, w.resolvePath("rtrclient.log"))
	applyChange := func(sign, record string) {
		if sign == "+" {
			current = append(current, record)
		} else {
			current = slices.DeleteFunc(current, func(other string) bool { return other == record })
			withdrawn = append(withdrawn, record)
		}
	}
	parseNumber := func(digits string) uint32 {
		number, _ := strconv.ParseUint(digits, 10, 32) // The patterns admit only digits.
		return uint32(number)
	}
	for _, match := range rtrClientKeyPattern.FindAllStringSubmatch(output, -1) {
		keyInfo, _ := hex.DecodeString(separatorPattern.ReplaceAllString(match[4], "")) // The last entry may be incomplete.
		applyChange(match[1], formatKey(parseNumber(match[2]), match[3], keyInfo[max(len(keyInfo)-pointLength, 0):]))
	}
	for _, match := range rtrClientPrefixPattern.FindAllStringSubmatch(output, -1) {
		applyChange(match[1], formatPayload(parseNumber(match[5]), netip.MustParsePrefix(match[2]+"/"+match[3]), uint8(parseNumber(match[4]))))
	}
	return current, withdrawn
}

// startCapture records the fabric's BGP traffic and the reference cache's plain RTR traffic.
func (w *workspace) startCapture() (stop func()) {
	stop = w.startDaemon("dumpcap", programDumpcap, "-q", "-i", "lo", "-B", "64", "-w", "capture.pcapng",
		"-f", fmt.Sprintf("tcp port %s or tcp port %s", bgpPort, cachePort))
	testutil.WaitForSuccess(w.t, testTimeout, func() error {
		if output := readFile(w.t, w.resolvePath("dumpcap.log")); !strings.Contains(output, "File: ") {
			return errors.New("dumpcap is not capturing: " + output)
		}
		return nil
	})
	return stop
}

// listPackets returns one line per captured packet that matches the display filter.
func (w *workspace) listPackets(filter string) (string, error) {
	return w.tryProgram(programTshark, "-n", "-r", "capture.pcapng", "-Y", filter,
		"-d", "tcp.port=="+bgpPort+",bgp", "-d", "tcp.port=="+cachePort+",rpkirtr")
}

func (w *workspace) checkCapture(t *testing.T) {
	// tshark reads the body of Pathseal's extension message as ORF entries, and refuses one above 4,096 bytes (RFC 8654).
	const isExtension = "(bgp.route_refresh.safi == 243 || (bgp.type == 5 && bgp.length > 4096))"
	// It also predates the ASPA PDU. rtrclient gets the rest of each such response in version 1.
	const hasASPA = "(rpki-rtr.version == 2 && rpki-rtr.pdu_type == 11)"
	for _, filter := range []string{
		"(_ws.malformed || _ws.expert.severity == error || _ws.expert.group == malformed) && !" + isExtension + " && !" + hasASPA,
		fmt.Sprintf("(%s || bgp.route_refresh.safi >= 241) && ip.addr in {%s, %s}",
			isExtension, birdNetwork.getAddress(), frrNetwork.getAddress()),
	} {
		if packets, err := w.listPackets(filter); packets != "" || err != nil {
			t.Errorf("expected no packet to match %q; error %v, packets:\n%s", filter, err, packets)
		}
	}
	for _, filter := range []string{
		isExtension,
		"bgp.cap.type == 7",
		"bgp.update.path_attribute.bgpsec.ss.sig && bgp.update.path_attribute.mp_reach_nlri.afi == 1",
		"bgp.update.path_attribute.bgpsec.ss.sig && bgp.update.path_attribute.mp_reach_nlri.afi == 2",
		hasASPA,
		"rpki-rtr.pdu_type == 0",
		"rpki-rtr.pdu_type == 9 && rpki-rtr.length == 123",
	} {
		if packets, err := w.listPackets(filter); packets == "" {
			t.Errorf("no packet matches %q; error %v", filter, err)
		}
	}
}
