package scenarios

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestHostedTokenIsSingleUseAcrossATakeoverAndALostRepository(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab, directory := startHostedLab(t), t.TempDir()
	createToken := func(name string) string {
		var token api.JoinToken
		servers := fmt.Sprintf("AS64500@%s,AS64500@%s", lab.standby.APIAddress, lab.active.APIAddress)
		labtest.RunJSON(t, &token, lab.buildOperatorCommand(0, servers, "token", "create", "operator", name)...)
		return token.Token
	}
	buildJoinCommand := func(token, name string) []string {
		return []string{"join", token, "--directory", filepath.Join(directory, name)}
	}
	used, beforeTakeover, beforeRecovery := createToken("anna"), createToken("bo"), createToken("cia")
	labtest.RunJSON(t, nil, buildJoinCommand(used, "anna")...)

	labtest.RunJSON(t, nil, lab.buildOperatorCommand(0, lab.listServers(), "ca", "takeover")...)
	lab.requireRefusal(1, "already used", buildJoinCommand(used, "refused"))
	labtest.RunJSON(t, nil, buildJoinCommand(beforeTakeover, "bo")...)
	lab.waitForState(lab.standby, 64500, api.LeaseActive)

	labtest.RunJSON(t, nil, "lab", "run", lab.Directory, "--events", "majority-lost.json")
	lab.requireRefusal(1, "already used", buildJoinCommand(used, "refused"))
	lab.requireRefusal(1, "already used", buildJoinCommand(beforeTakeover, "refused"))
	labtest.RunJSON(t, nil, buildJoinCommand(beforeRecovery, "cia")...)
	require.NoDirExists(t, filepath.Join(directory, "refused"))

	var tokens []api.JoinToken
	labtest.RunJSON(t, &tokens, "token", "list", "--credentials", filepath.Join(directory, "cia"))
	require.Len(t, tokens, 3)
	var inherited api.JoinToken
	labtest.RunJSON(t, &inherited, "token", "create", "operator", "heir", "--credentials", filepath.Join(directory, "bo"))
	labtest.RunJSON(t, nil, "tls", "revoke", "operator", "bo", "--credentials", filepath.Join(directory, "cia"))
	lab.requireRefusal(1, "revoked with the credentials of its creator", buildJoinCommand(inherited.Token, "refused"))
	lab.requireRefusal(2, "a hosted CA takes no router's address",
		[]string{"ca", "enrol-router", "r9", "127.0.0.1:1", "--credentials", filepath.Join(directory, "cia")})
}

func TestHostedCANamesTheHoldersThatARootsRetirementWouldCutOff(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab, directory := startHostedLab(t), t.TempDir()
	joinAs := func(name string) {
		var token api.JoinToken
		labtest.RunJSON(t, &token, lab.buildOperatorCommand(64500, lab.listServers(), "token", "create", "viewer", name)...)
		labtest.RunJSON(t, nil, "join", token.Token, "--directory", filepath.Join(directory, name))
	}
	joinAs("again")
	joinAs("absent")
	time.Sleep(2 * time.Second) // Issue times are in whole seconds.
	federation := lab.ResolvePath(inventory.GetNetworkDirectory(0))
	labtest.RunJSON(t, nil, "federation", "replace-tls-root", federation)
	network := lab.Networks[slices.IndexFunc(lab.Networks, func(network inventory.Network) bool { return network.ASN == 64500 })]
	labtest.RunJSON(t, nil, "federation", "host", federation, "--asn", "64500", "--prefix-file", lab.ResolvePath(network.PrefixFile),
		"--replace", "--server", lab.listServers())
	joinAs("again")

	alarm := lab.waitForAlarm(lab.FindNode("ca:64500"), "tls_previous_root_in_use")
	require.Contains(t, alarm.Text, `viewer "absent"`)
	require.NotContains(t, alarm.Text, `viewer "again"`)
	require.Contains(t, labtest.RunCommand(t, "federation", "hosted", federation, "--server", lab.listServers()).Stdout, alarm.Code)
}

func TestHostedCAPublishesATLSRevocationAfterAnOutage(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab, directory := startHostedLab(t), filepath.Join(t.TempDir(), "bob")
	var token api.JoinToken
	labtest.RunJSON(t, &token, lab.buildOperatorCommand(64500, lab.listServers(), "token", "create", "operator", "bob")...)
	labtest.RunJSON(t, nil, "join", token.Token, "--directory", directory)
	replicas := lab.ListNodes(identity.RoleRepo)[:3]
	for _, replica := range replicas {
		lab.killNode(replica)
	}
	lab.requireRefusal(1, "recorded but not confirmed",
		lab.buildOperatorCommand(64500, lab.active.APIAddress, "tls", "revoke", "operator", "bob"))
	lab.waitForAlarm(lab.FindNode("ca:64500"), "tls_revocation_pending")
	for _, replica := range replicas {
		lab.startNode(replica)
	}
	testutil.WaitUntil(t, labTimeout, "bob is refused", func() bool {
		return strings.Contains(labtest.RunCommand(t, "tls", "list", "--credentials", directory).Stderr, "remote error: tls")
	})
}
