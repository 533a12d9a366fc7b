package audit_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestAuditSharesNoValidationCodeWithRouter(t *testing.T) {
	dependencies, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, shared := range regexp.MustCompile(`pathseal/internal/(router|bgp|crypto)\S*`).FindAllString(string(dependencies), -1) {
		if shared != "pathseal/internal/router/transition" {
			t.Errorf("the audit depends on %s", shared)
		}
	}
}

func TestAuditRefusesAFutureSince(t *testing.T) {
	_, err := audit.Run(t.Context(), nil, audit.Options{Since: time.Now().Add(time.Hour)})
	require.ErrorContains(t, err, "is in the future")
}

func TestAuditOfLabOnTwoHosts(t *testing.T) {
	subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(256))
	hosts := []string{subnet + ".201", subnet + ".202"}
	m := labtest.Start(t, "--preset", "small", "--prefixes", "200", "--cycle", "10s", "--hosts", hosts[0]+","+hosts[1])
	runAudit := func(expectedExitCode int, flags ...string) (report audit.Report) {
		t.Helper()
		result := labtest.RunCommand(t, append([]string{"lab", "audit", m.Directory, "--all-signatures", "--json"}, flags...)...)
		err := json.Unmarshal([]byte(result.Stdout), &report)
		if err != nil || result.ExitCode != expectedExitCode || report.Passed != (expectedExitCode == 0) {
			t.Fatalf("expected exit code %d and a report (%v): %+v", expectedExitCode, err, result)
		}
		return report
	}

	labtest.RunJSON(t, nil, "rollover", "start", "r1", "--wait", "--lab", m.Directory)
	report := runAudit(0)
	for _, promise := range []string{"P1", "P2", "P3", "P4", "P5"} {
		if report.Promises[promise].Checked == 0 {
			t.Errorf("%s was not checked", promise)
		}
	}
	signatures := report.Signatures
	if len(report.Rollovers) != 1 || signatures.VerifiedCount == 0 || signatures.VerifiedCount != signatures.RecordedCount {
		t.Errorf("expected one rollover and every signature verified: %+v", report)
	}
	later := runAudit(0, "--since", time.Now().Format(time.RFC3339Nano))
	require.Empty(t, later.Rollovers)
	require.Less(t, later.Promises["P2"].Checked, report.Promises["P2"].Checked)

	if err := supervisor.NewClient(m).KillNodes(t.Context(), m.FindNode("router:r24")); err != nil {
		t.Fatal(err)
	}
	report = runAudit(1)
	if !slices.ContainsFunc(report.Violations, func(v checker.Violation) bool { return v.Router == "r24" }) {
		t.Errorf("expected a violation for the stopped router r24: %+v", report)
	}
}

func TestAuditDetectsLostRevocationBesideRecordedFault(t *testing.T) {
	m := labtest.Start(t, "--preset", "small", "--prefixes", "200", "--cycle", "3s")
	labtest.RunJSON(t, nil, "lab", "record-fault", m.Directory, "start", "crash", "ca:64500", "router:r24")
	if err := supervisor.NewClient(m).KillNodes(t.Context(), m.FindNode("ca:64500"), m.FindNode("router:r24")); err != nil {
		t.Fatal(err)
	}
	log, err := os.OpenFile(m.ResolvePath(m.FindNode("ca:64500").EventLog), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	if err := json.NewEncoder(log).Encode(api.KeyEvent{
		Version: api.KeyEventVersion, Time: time.Now(), Type: api.EventRevocationAcknowledged, KeyID: model.KeyID{ASN: 64500, SKI: model.SKI{1}},
		CertificateSerial: "1",
	}); err != nil {
		t.Fatal(err)
	}
	report, err := audit.Run(t.Context(), m, audit.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if report.Passed || report.Promises["P3"].Violations != 5 || len(report.Violations) != 5 || report.SkippedTableCount != 1 {
		t.Errorf("expected one P3 violation per replica, no other, and one skipped table: %+v", report)
	}
}

func TestWithdrawalKeepsItsCauseWhenTheOriginsLogIsErased(t *testing.T) {
	m := labtest.Start(t, "--topology", "../../../scenarios/topology", "--cycle", "10s")
	origin := m.FindNode("router:r5")
	client := supervisor.NewClient(m)
	prefix := netip.MustParsePrefix("10.3.0.0/24")
	labtest.RunJSON(t, nil, "route", "withdraw", origin.Name, prefix.String(), "--lab", m.Directory)
	require.Eventually(t, func() bool {
		detail, err := m.FetchRoutes(t.Context(), m.FindNode("router:r4"), prefix)
		return err == nil && len(detail.Routes) == 0
	}, 30*time.Second, 20*time.Millisecond)

	labtest.RunJSON(t, nil, "lab", "record-fault", m.Directory, "start", "crash", origin.ID)
	require.NoError(t, client.KillNodes(t.Context(), origin))
	require.NoError(t, os.Truncate(m.ResolvePath(origin.TransitionLog), 0))
	require.NoError(t, client.StartNodes(t.Context(), origin))
	labtest.RunJSON(t, nil, "lab", "record-fault", m.Directory, "end", "crash", origin.ID)
	_, err := client.WaitForConvergence(t.Context())
	require.NoError(t, err)

	var report audit.Report
	labtest.RunJSON(t, &report, "lab", "audit", m.Directory)
	require.Empty(t, report.Warnings)
	require.Positive(t, report.RouteLossSeconds[checker.ReasonChurn])
	require.Positive(t, report.ErasedLogSeconds)
}
