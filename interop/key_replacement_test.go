//go:build interop

package interop

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
)

const guideRepositoryHost = "rpki.example.net"

// startRepositoryProxy stands in for the DNS name and the load balancer of the deployment guide. It is
// an HTTP proxy that connects only guideRepositoryHost on the default port, to replicaAddress.
func startRepositoryProxy(t *testing.T, replicaAddress string) (proxyURL string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != guideRepositoryHost+":443" {
			t.Errorf("a validator sent %s %s", request.Method, request.Host)
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		replica := testutil.Must(net.Dial("tcp", replicaAddress))
		client, _, _ := http.NewResponseController(writer).Hijack()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		joinConnections(client, replica)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// joinConnections copies data in both directions until one of the connections ends.
func joinConnections(first, second net.Conn) {
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go copyStream(second, first)
	copyStream(first, second)
}

// checkAuthorities applies Routinator's default rule to every URI in the files under directory:
// no port, no IP address and no localhost.
func checkAuthorities(t *testing.T, directory string) {
	uriCount := 0
	pattern := regexp.MustCompile(`(?:https|rsync)://([^/\s]+)/`)
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, err error) error {
		if slices.Contains([]string{".tal", ".cer", ".mft", ".roa"}, filepath.Ext(path)) {
			for _, match := range pattern.FindAllStringSubmatch(readFile(t, path), -1) {
				_, addressErr := netip.ParseAddr(match[1])
				require.False(t, addressErr == nil || match[1] == "localhost" || strings.Contains(match[1], ":"), "%s has %s", path, match[0])
				uriCount++
			}
		}
		return err
	}))
	require.Positive(t, uriCount)
}

// guideFederation is the running federation of the deployment guide.
type guideFederation struct {
	*workspace
	*labtest.Shell
	source validatorSource
	// records is what first has validated at the start.
	first   *standardValidators
	records recordSet
}

const endorseAnchorScript = `as_federation ca rollover trust-anchor --staging 1h
wait_for_output 'Phase stage' as_federation ca rollover trust-anchor --status`

func startGuideFederation(t *testing.T) *guideFederation {
	g := &guideFederation{workspace: newWorkspace(t)}
	g.runProgram(t, programIP, "link", "set", "lo", "up")
	g.Shell = labtest.StartShell(t, cmp.Or(os.Getenv("PATHSEAL_TEST_BINARY"), filepath.Join(g.toolsDirectory, programPathseal)))
	g.Run(labtest.ExtractScript(t, "../docs/deployment.md", "Freeze the schedule") + `
as_federation() { pathseal "$@" --server 127.0.1.10:8443 --credentials federation/tls/operator; }
signal_anchor() { kill "-$1" "$(cat federation/ca.pid)"; }
wait_for_output standby pathseal key list
`)
	g.source = validatorSource{
		talPath: filepath.Join(g.Directory, "federation/pathseal.tal"), rootPath: filepath.Join(g.Directory, "federation/ca.pem"),
		proxyURL: startRepositoryProxy(t, g.AddressPrefix+"1.1:8443"),
	}
	g.first = newStandardValidators(g.workspace, "first", g.source)
	g.records = slices.Sorted(slices.Values(g.first.validateRepository(t)))
	require.Len(t, g.records, 6, "two routers with two keys each, and two ROAs")
	return g
}

// checkValidators requires that rpki-client and FORT report no problem and yield the expected records.
func (g *guideFederation) checkValidators(t *testing.T, v *standardValidators, expected recordSet) {
	v.diagnostics = ""
	require.NoError(t, checkRecords(v.validateRepository(t), expected), "%s: %s", v.name, v.diagnostics)
	require.NotRegexp(t, `[1-9]\d* (invalid|failed|stale)|RFC|no valid mft`, v.diagnostics, v.name)
	require.NoError(t, checkRecords(v.runFORT(t), slices.DeleteFunc(slices.Clone(expected), isKeyRecord)), v.name)
	checkAuthorities(t, g.resolvePath(v.name))
}

// TestValidatorsAcceptEveryStepOfKeyReplacement holds the federation of the deployment guide in each
// state that a CA key rollover, a trust anchor rollover and a new TLS root leave in the repository.
func TestValidatorsAcceptEveryStepOfKeyReplacement(t *testing.T) {
	g := startGuideFederation(t)
	validators := []*standardValidators{g.first}
	runStep := func(name, script string) {
		g.Run(script)
		t.Run(name, func(t *testing.T) {
			// The last one starts with an empty cache and the federation's current files.
			for _, v := range append(slices.Clip(validators), newStandardValidators(g.workspace, name, g.source)) {
				g.checkValidators(t, v, g.records)
			}
		})
	}
	runStep("MemberPrepared",
		"signal_anchor STOP; pathseal ca rollover --staging 1h; wait_for_output 'Phase certify' pathseal ca rollover --status")
	runStep("MemberCertified", "signal_anchor CONT; wait_for_output 'Phase stage' pathseal ca rollover --status")
	runStep("MemberSwitched",
		"signal_anchor STOP; pathseal ca rollover --staging 0s; wait_for_output 'Phase revoke' pathseal ca rollover --status")
	runStep("MemberKeyRevoked",
		`kill -STOP "$(cat as64500/ca.pid)"; signal_anchor CONT; wait_for_output yes pathseal federation members federation`)
	runStep("MemberDone", `kill -CONT "$(cat as64500/ca.pid)"; pathseal ca rollover --status --wait`)
	runStep("AnchorEndorsed", endorseAnchorScript)
	runStep("AnchorSwitched", "as_federation ca rollover trust-anchor --staging 0s --wait")
	validators = append(validators, newStandardValidators(g.workspace, "second", g.source))
	runStep("MemberDoneUnderBothLocators", "pathseal ca rollover --wait")
	validators = validators[1:]
	runStep("AnchorDone", "as_federation ca rollover trust-anchor --finish --wait")
	runStep("TLSRootReplaced", `pathseal federation replace-tls-root federation
pathseal tls issue federation repo repo1 --host rpki.example.net --output federation/tls/repo1
wait_for_output tls_root_replaced pathseal health --server 127.0.1.2:8443 --credentials federation/tls/operator
pathseal health --wait 1m --server 127.0.1.1:8443 --credentials federation/tls/operator`)
}
