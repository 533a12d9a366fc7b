package enrolment

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestRequestUsesTheAuthorityThatAConcurrentCommandCreates(t *testing.T) {
	t.Chdir(t.TempDir())
	const authorityPath = "member/" + identity.AuthorityFileName
	lock := testutil.Must(durable.LockDirectory("member"))
	result := make(chan error, 1)
	go func() { result <- WriteRequest("member", "request.json", 64500, "") }()
	time.Sleep(200 * time.Millisecond)
	require.NoFileExists(t, authorityPath)
	require.NoError(t, testutil.Must(identity.NewMember(64500)).Save("member"))
	expected := testutil.Must(os.ReadFile(authorityPath))
	require.NoError(t, lock.Close())
	require.NoError(t, <-result)
	require.Equal(t, expected, testutil.Must(os.ReadFile(authorityPath)))
}
