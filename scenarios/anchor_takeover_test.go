package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

// secondAnchor is another host of the trust anchor, with its own copy of the federation's directory.
type secondAnchor struct {
	publishingMember
	directory string
}

// copyAnchor returns a host whose commands cannot reach the repository, so that they queue.
func (m publishingMember) copyAnchor() secondAnchor {
	directory := filepath.Join(m.t.TempDir(), "federation")
	require.NoError(m.t, exec.Command("cp", "-a", m.ResolvePath("federation"), directory).Run())
	require.NoError(m.t, os.Remove(filepath.Join(directory, ca.MembersDirectoryName, "replicas.json")))
	return secondAnchor{m, directory}
}

func (a secondAnchor) waitForEmptyOutbox() {
	testutil.WaitUntil(a.t, labTimeout, "the requests are decided", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(a.directory, ca.MembersDirectoryName, "*"+ca.RequestExtension)))) == 0
	})
}

// certifyMember has the trust anchor in federation certify the key in memberDirectory for AS64502.
func (m publishingMember) certifyMember(federation, memberDirectory string) {
	request, response := filepath.Join(m.t.TempDir(), "request"), filepath.Join(m.t.TempDir(), "response")
	labtest.RunJSON(m.t, nil, "member", "request", memberDirectory, "--asn", "64502", "--output", request)
	labtest.RunJSON(m.t, nil, "federation", "certify", federation, request,
		"--asn", "64502", "--output", response, "--replace", "--prefix-file", m.getPath("prefixes.txt"))
}

// renewMember gives this host a certificate for the member's key that the first host never sees.
func (a secondAnchor) renewMember() { a.certifyMember(a.directory, a.getPath("")) }

// takeOver stops the lab's trust anchor, starts this one, and returns the certified CA keys of AS64502 once it has published.
func (a secondAnchor) takeOver() (certified []model.SKI) {
	node := *a.FindNode(inventory.TrustAnchorID)
	a.killNode(&node)
	node.APIAddress = a.allocateAddress()
	var settings ca.Config
	require.NoError(a.t, config.Load(a.ResolvePath(node.ConfigFile), &settings))
	settings.APIListen = node.APIAddress
	settings.DataDirectory = "standby-data"
	settings.EventLogFile = ""
	settings.KeyFile = ca.KeyFileName
	settings.CertificateFile = ca.CertificateFileName
	settings.MembersDirectory = ca.MembersDirectoryName
	configPath := filepath.Join(a.directory, "standby.toml")
	require.NoError(a.t, config.Write(configPath, &settings))
	labtest.StartCommand(a.t, "ca", "run", "--config", configPath)

	var members []api.Member
	testutil.WaitUntil(a.t, labTimeout, "the second trust anchor has published", func() bool {
		return a.Get(a.t.Context(), &node, api.PathMembers, &members) == nil && len(members) > 0 &&
			a.Get(a.t.Context(), &node, daemon.ReadyPath, nil) == nil
	})
	return selectCertified(members)
}

func selectCertified(members []api.Member) (skis []model.SKI) {
	for _, member := range slices.DeleteFunc(members, func(member api.Member) bool { return member.ASN != 64502 || member.Revoked }) {
		skis = append(skis, member.SKI)
	}
	return skis
}

func (m publishingMember) waitForCertification() (certified []model.SKI) {
	testutil.WaitUntil(m.t, labTimeout, "AS64502 is certified", func() bool {
		var members []api.Member
		require.NoError(m.t, m.Get(m.t.Context(), m.FindNode(inventory.TrustAnchorID), api.PathMembers, &members))
		certified = selectCertified(members)
		return len(certified) > 0
	})
	return certified
}

func TestRevokedMemberStaysRevokedAfterAnAnchorTakeover(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	standby := m.copyAnchor()
	standby.renewMember()
	labtest.RunJSON(t, nil, "federation", "revoke", m.ResolvePath("federation"), "--asn", "64502")
	require.Empty(t, standby.takeOver())
	standby.waitForEmptyOutbox()
}

func TestReplacedCAKeyStaysReplacedAfterAnAnchorTakeover(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	standby := m.copyAnchor()
	standby.renewMember()
	var rollover api.CARollover
	labtest.RunJSON(t, &rollover, "ca", "rollover", "--wait", "--server", m.node.APIAddress, "--credentials", m.GetOperatorDirectory(64502))
	require.Equal(t, []model.SKI{rollover.NewSKI}, standby.takeOver())
	m.revokeRouterKey(api.RolloverRequest{})
}

func TestRevocationLeftOnTheStandbyAnchorSparesALaterEnrolment(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	standby := m.copyAnchor()
	require.Equal(t, 1, labtest.RunCommand(t, "federation", "revoke", standby.directory, "--asn", "64502", "--wait", "1ms").ExitCode)
	labtest.RunJSON(t, nil, "federation", "revoke", m.ResolvePath("federation"), "--asn", "64502")
	m.certifyMember(m.ResolvePath("federation"), filepath.Join(t.TempDir(), "member"))
	require.Equal(t, m.waitForCertification(), standby.takeOver())
	standby.waitForEmptyOutbox()
}
