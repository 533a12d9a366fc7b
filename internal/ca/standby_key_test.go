package ca_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

func TestStandbyKeySurvivesARestartWithItsRouterUnlessTheDiskIsACopy(t *testing.T) {
	f := startFixture(t, 1, nil)
	restartWithRouter := func(stopMember func()) api.RolloverStatus {
		stopMember()
		f.fabric.runLocked(func() { f.fabric.routers["r1"].StartedAt = time.Now() })
		f.member.startDaemon()
		f.waitUntil("the CA has called the router", func() bool {
			return f.postRequest(api.PathRolloverDryRun, api.RolloverRequest{Router: "r1"}, nil) == nil
		})
		f.waitUntilIdle()
		return queryMember[[]api.RolloverStatus](f, api.PathRollovers)[0]
	}
	before := queryMember[[]api.RolloverStatus](f, api.PathRollovers)[0]
	for range 3 {
		restartWithRouter(f.member.stopDaemon)
	}
	require.Equal(t, before.StandbySKI, f.runRollover(api.RolloverRequest{}, api.PhaseDone).NewSKI)
	f.waitUntilIdle()

	before = queryMember[[]api.RolloverStatus](f, api.PathRollovers)[0]
	restartWithRouter(func() { f.member.replaceDisk(f.member.copyStoppedDisk()) })
	require.NotEqual(t, before.StandbySKI, f.runRollover(api.RolloverRequest{}, api.PhaseDone).NewSKI)
}

func TestSupersededCAErasesItsPrivateKeys(t *testing.T) {
	f := startFixture(t, 1, nil)
	hasPrivateKey := func() bool {
		return bytes.Contains(testutil.Must(os.ReadFile(filepath.Join(f.member.getDataDirectory(), "routers.json"))), []byte("private_key"))
	}
	require.True(t, hasPrivateKey())
	standby, _ := f.startStandby()
	require.NoError(t, f.operator.Post(t.Context(), standby.formatURL(api.PathLease), nil, nil))
	f.waitUntil("the former holder has no private key", func() bool { return !hasPrivateKey() })
}
