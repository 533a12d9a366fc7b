package hosting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

// "federation release" deletes the keys of a standby without an error.
func TestOnlyTheStandbyOfAMembersOwnCAHasNoError(t *testing.T) {
	for holder, hasError := range map[string]bool{"": true, api.HostedHolderPrefix + "other": true, "own": false} {
		text := describeLeaseError(api.LeaseStatus{State: api.LeaseStandby, Holder: holder})
		require.Equal(t, hasError, text != "", "holder %q", holder)
	}
	require.Empty(t, describeLeaseError(api.LeaseStatus{State: api.LeaseActive, Holder: api.HostedHolderPrefix + "this"}))
}
