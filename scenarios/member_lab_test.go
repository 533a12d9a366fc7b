package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// memberLab is a lab for tests of the CA of AS64502 and its one router, r4.
type memberLab struct {
	*testLab
	ca, router *inventory.Node
}

func startMemberLab(t *testing.T, cycle time.Duration, initArguments ...string) *memberLab {
	t.Helper()
	t.Parallel()
	skipIfShort(t)
	lab := labtest.Start(t, append(initArguments, "--topology", "topology", "--cycle", cycle.String())...)
	return &memberLab{newTestLab(t, lab), lab.FindNode("ca:64502"), lab.FindNode("router:r4")}
}

func (l *memberLab) wipeCA() {
	l.killNode(l.ca)
	require.NoError(l.t, l.supervisor.WipeData(l.t.Context(), l.ca))
	l.startNode(l.ca)
}

// waitForMember polls path at the CA until condition holds for the result, which it returns.
func waitForMember[T any](l *memberLab, path, description string, condition func(T) bool) (result T) {
	l.t.Helper()
	defer func() {
		if l.t.Failed() {
			l.t.Logf("%s: %+v", path, result)
		}
	}()
	testutil.WaitUntil(l.t, labTimeout, description, func() bool {
		result = *new(T)
		return l.Get(l.t.Context(), l.ca, path, &result) == nil && condition(result)
	})
	return result
}

func (l *memberLab) waitForStatus(description string, condition func(api.RolloverStatus) bool) api.RolloverStatus {
	l.t.Helper()
	return waitForMember(l, api.PathRollovers, description, func(statuses []api.RolloverStatus) bool {
		return len(statuses) == 1 && condition(statuses[0])
	})[0]
}

func (l *memberLab) waitUntilIdle() api.RolloverStatus {
	l.t.Helper()
	return l.waitForStatus("r4 has a key and no rollover", func(status api.RolloverStatus) bool {
		return status.Current == nil && !status.ActiveSKI.IsZero()
	})
}

func (l *memberLab) waitForCause(cause string) *api.Rollover {
	l.t.Helper()
	return l.waitForStatus("the rollover waits for "+cause, func(status api.RolloverStatus) bool {
		return status.Current != nil && status.Current.WaitCause == cause
	}).Current
}

func (l *memberLab) waitForRevocation(ski model.SKI) {
	l.t.Helper()
	waitForMember(l, api.PathKeys, "the key is revoked", func(keys []api.Key) bool {
		return slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == ski && key.State == api.KeyRevoked })
	})
}

func (l *memberLab) fetchSigningStatus() (status api.SigningKeyStatus) {
	require.NoError(l.t, l.Get(l.t.Context(), l.router, api.PathSigningKey, &status))
	return status
}
