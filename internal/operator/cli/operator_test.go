package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/dashboard"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// operatorLab is a running chain of three networks: r1 and r2 sign, and r3 is legacy.
type operatorLab struct{ directory string }

func startOperatorLab(t *testing.T) operatorLab {
	inputDirectory := t.TempDir()
	for name, text := range map[string]string{
		"as-rel.txt":  "64501|64502|-1\n64502|64503|-1\n",
		"pfx2as.txt":  "192.0.2.0\t24\t64501\n198.51.100.0\t24\t64502\n203.0.113.0\t24\t64503\n",
		"routers.csv": "name,asn,signing\nr1,64501,true\nr2,64502,true\nr3,64503,false\n",
		"links.csv":   "router_a,router_b\nr1,r2\nr2,r3\n",
	} {
		if err := os.WriteFile(filepath.Join(inputDirectory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return operatorLab{labtest.Start(t, "--topology", inputDirectory, "--cycle", "10s").Directory}
}

func (l operatorLab) expectOutput(t *testing.T, commandLine string, expectedCode int, expectedPattern string) string {
	t.Helper()
	return expectCommand(t, append(strings.Fields(commandLine), "--lab", l.directory), expectedCode, expectedPattern)
}

func (l operatorLab) waitForOutput(t *testing.T, commandLine, expectedPattern string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		stdout, _, _ := executeCommand(t, append(strings.Fields(commandLine), "--lab", l.directory))
		if regexp.MustCompile(expectedPattern).MatchString(stdout) {
			return
		}
	}
	l.expectOutput(t, commandLine, exitSuccess, expectedPattern)
}

func TestOperatorCommandsOnRunningLab(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a lab")
	}
	t.Parallel()
	lab := startOperatorLab(t)
	daemons, err := openLabFleet(lab.directory, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer daemons.Close()

	t.Run("routes", func(t *testing.T) {
		lab.expectOutput(t, "route show r1 198.51.100.7", exitSuccess, `\* valid, from r2.*\n +AS64502 +key [0-9a-f]{40} +verified`)
		lab.expectOutput(t, "route summary r1 --json", exitSuccess,
			`"best": {\s+"valid": 1,\s+"stale": 0,\s+"retired": 0,\s+"unsigned": 1,\s+"local": 1`)
		lab.expectOutput(t, "peer list r2", exitSuccess, `r3 +64503 +customer +established`)
		lab.expectOutput(t, "view show r1 --json", exitSuccess, `"state": "fresh"`)
		lab.expectOutput(t, "route announce r2 2001:db8::/32 --prepend 2", exitSuccess, "Announced")
		lab.waitForOutput(t, "route show r1 2001:db8::/32", "AS64502 x3")
		lab.expectOutput(t, "route withdraw r2 2001:db8::/32", exitSuccess, "Withdrew")
		lab.waitForOutput(t, "route show r1 2001:db8::/32", "No route")
	})
	t.Run("bad input", func(t *testing.T) {
		lab.expectOutput(t, "route show r1 192.0.2.1/24", exitBadInput, "192.0.2.1/24")
		lab.expectOutput(t, "peer list r9", exitBadInput, `no router named "r9"`)
		lab.expectOutput(t, "rollover start r3", exitBadInput, "does not sign")
		lab.expectOutput(t, "rollover start r1 --all-keys", exitBadInput, "require --emergency")
		lab.expectOutput(t, "key revoke "+strings.Repeat("ab", 20), exitBadInput, "has a key with SKI")
	})
	t.Run("key revocation", func(t *testing.T) {
		var rollover api.Rollover
		output := lab.expectOutput(t, "rollover start r1 --wait --json", exitSuccess, `"phase": "done"`)
		if err := json.Unmarshal([]byte(output), &rollover); err != nil {
			t.Fatal(err)
		}
		ski := rollover.NewSKI.String()
		lab.expectOutput(t, "route show r2 192.0.2.0/24", exitSuccess, ski+" +verified")
		lab.expectOutput(t, "key revoke "+strings.ToUpper(ski), exitSuccess, "Revoked key "+ski)
		lab.expectOutput(t, "key list r1", exitSuccess, ski+" +64501 +r1 +revoked")
		lab.expectOutput(t, "rollover history r1", exitSuccess, "revocation_acknowledged +"+ski[:12]+" +yes +pathseal://as64501/operator/")
	})
	t.Run("emergency runbook", func(t *testing.T) {
		runbook := readManualPage(t, "emergency.md")
		for _, match := range regexp.MustCompile("`pathseal ([^`]*ROUTER[^`]*)`").FindAllStringSubmatch(runbook, -1) {
			lab.expectOutput(t, strings.ReplaceAll(match[1], "ROUTER", "r2"), exitSuccess,
				"rollover done|revoked|quarantined|signing_switched")
		}
		lab.waitForOutput(t, "route show r1 198.51.100.0/24", `\* valid`)
	})
	t.Run("alert rules name exported metrics", func(t *testing.T) {
		exposition, err := fleet.Query(t.Context(), daemons, identity.AcceptAny, func(endpoint *fleet.Endpoint) ([]byte, error) {
			stream, err := endpoint.OpenStream(t.Context(), daemon.MetricsPath)
			if err != nil {
				return nil, err
			}
			defer func() { _ = stream.Close() }()
			return io.ReadAll(stream)
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range listDocumentedMetrics(readManualPage(t, "alerts.yml") + readManualPage(t, "monitoring.md")) {
			// A healthy fabric has no sample of pathseal_alarm; the daemon package tests it.
			if name != "pathseal_alarm" && !strings.Contains(string(exposition), "# TYPE "+name+" ") {
				t.Errorf("no daemon exports %s", name)
			}
		}
	})
	t.Run("dashboard source", func(t *testing.T) {
		var peerCount, keyCount int
		for _, node := range dashboard.NewFleetSource(daemons).CollectNodes(t.Context()) {
			peerCount, keyCount = peerCount+len(node.Peers), keyCount+len(node.Keys)
		}
		if peerCount != 4 || keyCount != 2 {
			t.Errorf("%d peers and %d key states, expected 4 and 2", peerCount, keyCount)
		}
	})
}
