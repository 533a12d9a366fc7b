package scenarios

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// publishingMember operates the CA of one network in a running lab.
type publishingMember struct {
	*testLab
	node *inventory.Node
}

func newPublishingMember(t testing.TB, lab *inventory.Inventory, asn uint32) publishingMember {
	return publishingMember{newTestLab(t, lab), testutil.Must(lab.GetCA(asn))}
}

// startPublishingMember starts a lab and returns AS64502, whose router is r4.
func startPublishingMember(t *testing.T, initArguments ...string) publishingMember {
	t.Parallel()
	return newPublishingMember(t, startLab(t, true, initArguments...), 64502)
}

func (m publishingMember) getPath(name string) string {
	return m.ResolvePath(filepath.Join(inventory.GetNetworkDirectory(m.node.ASN), name))
}

// certifyPrefixes runs "federation certify --replace" with prefixArguments and returns the response file.
func (m publishingMember) certifyPrefixes(prefixArguments ...string) string {
	asn := fmt.Sprint(m.node.ASN)
	request := filepath.Join(m.t.TempDir(), "request")
	response := filepath.Join(m.t.TempDir(), "response")
	labtest.RunJSON(m.t, nil, "member", "request", m.getPath(""), "--asn", asn, "--output", request)
	labtest.RunJSON(m.t, nil, append([]string{"federation", "certify", m.ResolvePath("federation"), request,
		"--asn", asn, "--output", response, "--replace"}, prefixArguments...)...)
	return response
}

// addPrefix has one more prefix certified, and installs the certificate.
func (m publishingMember) addPrefix(prefix string) {
	labtest.RunJSON(m.t, nil, "member", "install", m.getPath(""),
		m.certifyPrefixes("--prefix-file", m.getPath("prefixes.txt"), "--prefix", prefix))
}

// writeROAFile lists the member's own prefixes, and then lineCount results of formatLine.
func (m publishingMember) writeROAFile(lineCount int, formatLine func(index int) string) {
	content := bytes.NewBuffer(testutil.Must(os.ReadFile(m.getPath("prefixes.txt"))))
	for index := range lineCount {
		content.WriteString(formatLine(index) + "\n")
	}
	require.NoError(m.t, os.WriteFile(m.getPath("roas.txt"), content.Bytes(), 0o600))
}

// formatHostPrefix returns one of the non-adjacent /32 prefixes within firstOctet.0.0.0/8.
func formatHostPrefix(firstOctet, index int) string {
	return fmt.Sprintf("%d.%d.%d.%d/32", firstOctet, byte(index>>15), byte(index>>7), byte(index<<1))
}

func (m publishingMember) extendConfig(settings, tables string) {
	path := m.ResolvePath(m.node.ConfigFile)
	require.NoError(m.t, os.WriteFile(path, fmt.Appendf(nil, "%s\n%s\n%s\n", settings, testutil.Must(os.ReadFile(path)), tables), 0o600))
}

func (m publishingMember) reloadConfig() error {
	return m.Post(m.t.Context(), m.node, daemon.ReloadPath, nil, nil)
}

func (m publishingMember) restartCA() {
	m.killNode(m.node)
	m.startNode(m.node)
	testutil.WaitForSuccess(m.t, labTimeout, func() error { return m.Get(m.t.Context(), m.node, daemon.ReadyPath, nil) })
}

func (m publishingMember) getCacheStatus() (status api.ValidationStatus) {
	require.NoError(m.t, m.Get(m.t.Context(), m.FindNode("cache:64500"), api.PathCacheStatus, &status))
	return status
}

func (m publishingMember) waitForROACount(expected int) {
	m.t.Helper()
	testutil.WaitForSuccess(m.t, labTimeout, func() error {
		if status := m.getCacheStatus(); status.ROACount != expected || len(status.Problems) > 0 {
			return fmt.Errorf("the cache has %d payloads and the problems %v, expected %d and none", status.ROACount, status.Problems, expected)
		}
		return nil
	})
}

// revokeRouterKey starts an emergency and waits until the repository has acknowledged its revocation.
func (m publishingMember) revokeRouterKey(request api.RolloverRequest) (rollover api.Rollover) {
	m.t.Helper()
	request.Router, request.Emergency = "r4", true
	require.NoError(m.t, m.Post(m.t.Context(), m.node, api.PathRollovers, request, &rollover))
	testutil.WaitUntil(m.t, labTimeout, "the revocation is acknowledged", func() bool {
		require.NoError(m.t, m.Get(m.t.Context(), m.node, api.PathRollovers+"/"+rollover.ID, &rollover))
		return !rollover.RevocationAcknowledgedAt.IsZero()
	})
	return rollover
}

func (m publishingMember) loadCACredentials() *identity.Credentials {
	return testutil.Must(identity.Load(identity.NewFiles(filepath.Join(filepath.Dir(m.ResolvePath(m.node.ConfigFile)), "tls"))))
}

// newPublicationClient returns a client with the CA's TLS credentials, but without its lease.
func (m publishingMember) newPublicationClient() *publication.Client {
	client := publication.NewClient(m.loadCACredentials(), []string{m.FindNode("replica:0").APIAddress}, labTimeout)
	m.t.Cleanup(client.Close)
	return client
}
