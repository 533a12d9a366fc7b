package enrolment

import (
	"context"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestInterruptedCommandChangesNoFile(t *testing.T) {
	federation := enrolMember(t)
	expected := readTree(t, ".")
	lock, err := durable.LockDirectory("federation")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = lock.Close() })
	for index, err := range []error{
		federation.RevokeMember(ctx, 64500, api.Justification{}), getError(federation.ReplaceTLSRoot(ctx)), federation.RetireTLSRoot(ctx),
		getError(RevokeCredentials(ctx, "member", identity.RoleCA, "ca")), DecommissionRouter(ctx, "member/ca.toml", "r1"),
	} {
		assert.Equal(t, tlsauthority.ErrInterrupted, err, index)
	}
	require.Equal(t, expected, readTree(t, "."))
}

func TestFailedInitCanBeRepeated(t *testing.T) {
	directory, addresses := t.TempDir(), []string{"rpki.example.net"}
	require.NoError(t, os.Mkdir(tlsauthority.GetTrustFile(directory), 0o700)) // It fails the last write.
	require.Error(t, CreateFederation(directory, addresses, ""))
	require.NoError(t, os.Remove(tlsauthority.GetTrustFile(directory)))
	require.NoError(t, CreateFederation(directory, addresses, ""))
}

func TestFailedIssueCanBeRepeated(t *testing.T) {
	enrolMember(t)
	require.NoError(t, os.MkdirAll("r1/cert.pem", 0o700))
	require.Error(t, getError(issueCredentials("member", "r1", identity.RoleRouter, "r1", nil)))
	require.NoError(t, os.Remove("r1/cert.pem"))
	require.NoError(t, getError(issueCredentials("member", "r1", identity.RoleRouter, "r1", nil)))
}

func TestCertificationIsRepeatedOnlyForTheSameKeysAndResources(t *testing.T) {
	federation := enrolMember(t)
	require.NoError(t, WriteRequest("other", "other.json", 64500, ""))
	request := testutil.Must(readDocument("request.json", requestType, 64500))
	other := testutil.Must(readDocument("other.json", requestType, 64500))
	request.TLS, other.TLS = other.TLS, request.TLS
	require.NoError(t, writeDocument("other-tls-key.json", request))
	require.NoError(t, writeDocument("other-rpki-key.json", other))
	repeatCertification := func(requestPath string, prefixes []netip.Prefix, additionalASNs []uint32) error {
		change := ResourceChange{Prefixes: &prefixes, AdditionalASNs: &additionalASNs}
		return federation.CertifyMember(t.Context(), Exchange{ASN: 64500, RequestPath: requestPath, ResponsePath: "new.json"}, change)
	}
	for index, err := range []error{
		repeatCertification("other.json", nil, nil),
		repeatCertification("other-tls-key.json", nil, nil),
		repeatCertification("other-rpki-key.json", nil, nil),
		repeatCertification("request.json", nil, []uint32{64501}),
		repeatCertification("request.json", []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, nil),
	} {
		require.ErrorContains(t, err, "already a member", index)
	}
	require.NoError(t, repeatCertification("request.json", nil, nil))
	require.NoError(t, InstallResponse("member", "new.json"))
}
