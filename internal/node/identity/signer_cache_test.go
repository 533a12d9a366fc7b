package identity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestCachedSignerExpiresWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, _ := createAuthorities()
		replica := testutil.Must(root.IssueCredentials(RoleRepo, "0"))
		store, chain := replica.current.trustStore, replica.current.certificate.Certificate
		first := testutil.Must(store.verifySigner(chain))
		time.Sleep(time.Until(replica.Expiry()) - time.Second)
		require.Same(t, first, testutil.Must(store.verifySigner(chain)))
		time.Sleep(2 * time.Second)
		_, err := store.verifySigner(chain)
		require.ErrorContains(t, err, "expired")
	})
}
