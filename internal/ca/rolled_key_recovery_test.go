package ca_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func TestEveryPositionHasTheROAAfterARecoveryThatLostACAKeyRollover(t *testing.T) {
	t.Parallel()
	emergency := api.RolloverRequest{ID: "after-recovery", Router: "r1", Emergency: true}
	for _, lateCA := range []string{"none", "member", "trust anchor"} {
		t.Run(lateCA, func(t *testing.T) {
			f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}} })
			require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
			f.waitForROA(testPrefix)
			backup := f.replica.copyStoppedDisk()
			f.replica.startDaemon()
			f.startCARollover(testASN, f.member)
			f.waitUntil("the rollover is done", func() bool { return queryMember[api.CARollover](f, api.PathCARollover).Phase == api.CAPhaseDone })
			f.waitUntilIdle()

			oldEpoch := testutil.Must(f.newAnchorClient().ReadCAKeys(t.Context())).Position.Epoch
			epoch := oldEpoch
			f.fabric.runLocked(func() {
				f.fabric.observeUpdate = func(update *rrdp.Update, result *rpki.Result) {
					position := update.Attestation.Position
					epoch = position.Epoch
					// A new validator has no earlier state to fall back on.
					validator := testutil.Must(rpki.NewValidator(rpki.NewTAL(f.anchor.GetCertificate()), f.anchor.GetCertificate().Raw))
					validator.ReplaceObjects(f.fabric.objects)
					assert.True(t, hasROAFor(result, testPrefix), "the running validator at %+v", position)
					assert.True(t, hasROAFor(validator.Validate(time.Now()), testPrefix), "a new validator at %+v", position)
				}
			})
			late := map[string]*testProcess{"member": f.member, "trust anchor": f.anchorProcess}[lateCA]
			if late != nil {
				late.stopDaemon()
			}
			f.replica.replaceDisk(backup)
			require.NoError(t, repo.Recover(f.replica.settings.(*repo.Config), nil))
			f.replica.startDaemon()
			f.waitUntil("the new epoch is validated", func() (isNew bool) {
				f.fabric.runLocked(func() { isNew = epoch != oldEpoch })
				return isNew
			})
			if late != nil {
				late.startDaemon()
			}
			f.waitUntil("the member publishes", func() bool { return f.postRequest(api.PathRollovers, emergency, nil) == nil })
			f.waitForPhase(emergency.ID, api.PhaseDone)
			f.waitUntilIdle()
		})
	}
}
