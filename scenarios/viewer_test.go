package scenarios

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// queryPaths are the only paths at which a POST is not a write. Each addition needs a review of its handler.
var queryPaths = []string{
	api.PathLedgerEntries, api.PathLedgerSummary, api.PathLogRead, api.PathOrderProgress, api.PathArchiveIndex, api.PathMemberWatch,
	revocation.PathBatch,
}

var wildcardPattern = regexp.MustCompile(`\{.*\}`)

func (l *testLab) waitForWrite(node *inventory.Node, since time.Time, actor, request string, status int) (found logLine) {
	l.t.Helper()
	testutil.WaitUntil(l.t, labTimeout, fmt.Sprintf("%s logs %s by %s", node.ID, request, actor), func() bool {
		return slices.ContainsFunc(l.readLog(node, since), func(line logLine) bool {
			found = line
			return line.Msg == httpapi.WriteMessage && line.Actor == actor && line.Request == request && line.Status == status
		})
	})
	return found
}

func TestEveryWriteRouteRefusesAViewerAndLogsIt(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--hosted-cas=false", "--hosted-cas=true"} {
		t.Run(flag, func(t *testing.T) {
			if !labtest.RunOnVirtualTime(t) {
				checkWriteRoutes(t, startPairLab(t, "--standby-cas", flag))
			}
		})
	}
}

func checkWriteRoutes(t *testing.T, l *testLab) {
	startedAt, writeCount := time.Now(), 0
	for _, asn := range []uint32{identity.FederationASN, 64500} {
		viewer := loadCredentials(l.issueCredentials(asn, "viewer", "wall"))
		for _, node := range l.FilterNodes(func(node *inventory.Node) bool { return node.ASN == identity.FederationASN || node.ASN == 64500 }) {
			client := httpapi.NewClient(viewer, identity.AcceptAny)
			defer client.Close()
			if node.ASN != identity.FederationASN || node.Role == identity.RoleHostedCA {
				client.GetTransport().TLSClientConfig.ServerName = identity.FormatServerName(node.ASN)
			}
			var routes []httpapi.Route
			require.NoError(t, l.Get(t.Context(), node, daemon.RoutesPath, &routes))
			for _, route := range routes {
				method, path, hasMethod := strings.Cut(route.Pattern, " ")
				if !hasMethod {
					method, path = http.MethodPost, route.Pattern
				}
				require.Equal(t, method != http.MethodGet && !slices.Contains(queryPaths, path), route.IsWrite, "%s of %s", route.Pattern, node.ID)
				if route.IsWrite {
					writeCount++
					path = wildcardPattern.ReplaceAllString(path, "1")
					err := client.Do(t.Context(), method, node.APIAddress+path, struct{}{}, nil)
					require.ErrorContains(t, err, "is a viewer", "%s of %s", route.Pattern, node.ID)
					l.waitForWrite(node, startedAt, viewer.Identity().String(), method+" "+path, http.StatusForbidden)
				}
			}
		}
	}
	assert.Greater(t, writeCount, 200)
}

func TestViewerReadsWhatAnOperatorReads(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startPairLab(t)
	for _, asn := range []uint32{identity.FederationASN, 64500} {
		flags := []string{"--credentials", l.issueCredentials(asn, "viewer", "wall")}
		for _, node := range l.FilterNodes(func(node *inventory.Node) bool { return node.ASN == asn || node.ASN == 64500 }) {
			flags = append(flags, "--server", node.APIAddress)
		}
		for _, command := range []string{
			"health", "key list", "key report", "rollover status", "rollover history a", "route show a 10.0.0.0/24", "route summary a",
			"peer list a", "view show a", "ca status", "schedule status", "tls list",
		} {
			labtest.RunJSON(t, nil, append(strings.Fields(command), flags...)...)
		}
		for _, command := range []string{"rollover start a", "route withdraw a 10.0.0.0/24", "config reload router a", "schedule freeze"} {
			result := labtest.RunCommand(t, append(strings.Fields(command), flags...)...)
			assert.Equal(t, 1, result.ExitCode, command)
			assert.Contains(t, result.Stderr, "is a viewer and can change nothing", command)
		}
	}
}

func TestAcceptedWritesAreLoggedWithTheirActor(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := initPair(t, 10, "--cycle", "10s")
	l.editConfig("router:a", "data_directory", "log_level = 'error'\ndata_directory")
	labtest.UpLab(t, l.Inventory)
	router, startedAt := l.FindNode("router:a"), time.Now()
	const actor = "pathseal://as64500/operator/lab"
	l.runJSON(nil, "route", "withdraw", "a", "10.0.3.0/24")
	assert.Regexp(t, `10.0.3.0/24.*"withdraw":true`, l.waitForWrite(router, startedAt, actor, "POST "+api.PathOriginate, http.StatusOK).text)
	l.runJSON(nil, "config", "reload", "router", "a")
	l.waitForWrite(router, startedAt, actor, "POST "+daemon.ReloadPath, http.StatusOK)
	l.editConfig("router:a", "log_level", "misspelled")
	require.NotZero(t, l.runCommand("config", "reload", "router", "a").ExitCode)
	assert.Contains(t, l.waitForWrite(router, startedAt, actor, "POST "+daemon.ReloadPath, http.StatusBadRequest).text, "misspelled")
}
