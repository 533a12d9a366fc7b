package upgrade

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// The trust anchor is upgraded while every replica runs the previous release, with commands that this has left unpublished.
func TestRollingUpgradeOfTheTrustAnchorBeforeTheReplicasKeepsItsState(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t, "--roas")
	anchor, directory := f.FindNode(inventory.TrustAnchorID), f.ResolvePath("federation")
	certifyMember := func(run func(...string), asn string, flags ...string) {
		request := filepath.Join(f.workingDirectory, asn+".json")
		run("member", "request", filepath.Join(f.workingDirectory, asn), "--asn", asn, "--output", request)
		run(append([]string{"federation", "certify", directory, request, "--asn", asn, "--output", request + ".response"}, flags...)...)
	}
	runCurrent := func(arguments ...string) { labtest.RunJSON(t, nil, arguments...) }
	var rollover api.CARollover
	// checkState compares what the trust anchor has published.
	checkState := func() {
		t.Helper()
		testutil.WaitUntil(t, 2*cycle, "the members are as commanded", func() bool {
			var members []api.Member
			var origins []api.RetainedOrigins
			isCertified := func(asn uint32, isExpected func(api.Member) bool) bool {
				return slices.ContainsFunc(members, func(member api.Member) bool { return member.ASN == asn && !member.Revoked && isExpected(member) })
			}
			isAny := func(api.Member) bool { return true }
			return f.Get(t.Context(), anchor, api.PathMembers, &members) == nil && f.Get(t.Context(), anchor, api.PathOrigins, &origins) == nil &&
				isCertified(64600, func(member api.Member) bool { return len(member.ASNs) == 2 }) && isCertified(64602, isAny) &&
				isCertified(64501, func(member api.Member) bool { return member.SKI == rollover.NewSKI }) &&
				!isCertified(64601, isAny) && !isCertified(64500, isAny) && !isCertified(64502, isAny) && len(origins) == 2
		})
	}

	certifyMember(f.runPrevious, "64600")
	certifyMember(f.runPrevious, "64601")
	f.runPrevious("federation", "revoke", directory, "--asn", "64500")
	start := f.stopNode(anchor)
	certifyMember(f.runPrevious, "64600", "--replace", "--additional-asn", "64700")
	require.Error(t, exec.Command(f.previousBinary, "federation", "revoke", directory, "--asn", "64601", "--wait", "1ms").Run())
	start()

	certifyMember(runCurrent, "64602")
	labtest.RunJSON(t, &rollover, "ca", "rollover", "--wait", "--server", f.FindNode("ca:64501").APIAddress,
		"--credentials", f.GetOperatorDirectory(64501))
	runCurrent("federation", "revoke", directory, "--asn", "64502")
	checkState()
	f.stopNode(anchor)()
	checkState()

	for _, replica := range f.ListNodes(identity.RoleRepo) {
		f.stopNode(replica)()
		testutil.WaitForSuccess(t, 2*cycle, func() error { return f.Get(t.Context(), replica, daemon.ReadyPath, nil) })
	}
	testutil.WaitUntil(t, 2*cycle, "the log is seeded and the outbox empty", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(directory, ca.MembersDirectoryName, "as*")))) == 0
	})
	start = f.stopNode(anchor)
	require.NoError(t, exec.Command("find", filepath.Join(directory, ca.MembersDirectoryName), f.ResolvePath(anchor.DataDirectory),
		"-type", "f", "-delete").Run())
	start()
	checkState()
}
