package ca_test

import (
	"net/http"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// gatedPhases are the phases in which a rollover can wait while the repository is reachable.
var gatedPhases = []string{api.PhaseStage, api.PhaseSwitch, api.PhaseDrain, api.PhasePurge}

func (f *fixture) readMemberPoint() *rpki.PublicationPoint {
	files := map[string][]byte{}
	f.fabric.runLocked(func() {
		for uri, content := range f.fabric.objects {
			if strings.Contains(uri, "/as64500/") {
				files[path.Base(uri)] = content
			}
		}
	})
	return testutil.Must(rpki.CheckPublicationPoint(files))
}

// checkPointSucceeds checks that the member's numbers are not below those of earlier, and that no revocation is missing.
func (f *fixture) checkPointSucceeds(earlier *rpki.PublicationPoint) {
	f.t.Helper()
	point := f.readMemberPoint()
	if point.ManifestNumber.Cmp(earlier.ManifestNumber) < 0 || point.CRLNumber.Cmp(earlier.CRLNumber) < 0 {
		f.t.Errorf("manifest number fell from %s to %s", earlier.ManifestNumber, point.ManifestNumber)
	}
	for _, serial := range earlier.RevokedSerials {
		if !point.CRL.IsRevoked(serial) {
			f.t.Errorf("the revocation of serial %x was dropped", serial)
		}
	}
}

func TestCertificateCRLAndManifestChangeTogether(t *testing.T) {
	f := startFixture(t, 3, nil)
	updateCount := 0
	f.fabric.runLocked(func() {
		f.fabric.observeUpdate = func(update *rrdp.Update, _ *rpki.Result) {
			updateCount++
			extensions := map[string]bool{}
			for _, change := range update.Changes {
				extensions[path.Ext(change.URI)] = true
			}
			// A new validator has no earlier state to fall back on.
			validator := testutil.Must(rpki.NewValidator(rpki.NewTAL(f.anchor.GetCertificate()), f.anchor.GetCertificate().Raw))
			validator.ReplaceObjects(f.fabric.objects)
			if result := validator.Validate(time.Now()); len(extensions) != 3 || len(result.Problems) > 0 || len(result.RouterKeys) < 6 {
				t.Errorf("a change of %v gives %d keys and the problems %+v", extensions, len(result.RouterKeys), result.Problems)
			}
		}
	})
	// A corrupt member file must not disturb the trust anchor's other members.
	require.NoError(t, os.WriteFile(filepath.Join(f.anchorSettings.MembersDirectory.String(), "as64501.pem"), []byte("corrupt"), 0o600))
	for range 5 {
		for _, router := range f.memberSettings.Routers {
			require.NoError(t, f.postRequest(api.PathRollovers, api.RolloverRequest{Router: router.Name}, nil))
		}
	}
	f.waitUntilIdle()
	f.fabric.runLocked(func() {
		if keyCount := len(f.fabric.routers["r3"].History); updateCount < 5 || keyCount != 6 {
			t.Errorf("%d updates were checked and r3 received %d keys, expected at least 5 and exactly 6", updateCount, keyCount)
		}
	})
}

func TestNothingExpiresWhileARolloverWaits(t *testing.T) {
	t.Parallel()
	// The stage and purge gates open after two cycles, which is before the alarm.
	t.Run("in every phase", func(t *testing.T) { holdPhasesOverManifestLifetimes(t, 30*time.Second, gatedPhases) })
	t.Run("until the alarms", func(t *testing.T) {
		f := holdPhasesOverManifestLifetimes(t, testCycle, []string{api.PhaseSwitch, api.PhaseDrain})
		f.waitForAlarm("gate_held")
		f.replica.stopDaemon()
		raisedAt := f.waitForAlarm("manifest_expiring").Since
		if expiresAt := f.readMemberPoint().Manifest.Validity.NotAfter; !raisedAt.Before(expiresAt) {
			t.Errorf("the alarm was raised at %s, after the expiry at %s", raisedAt, expiresAt)
		}
		f.waitUntil("the keys have expired", func() bool { return len(f.fabric.validateMirror().RouterKeys) == 0 })
	})
}

func holdPhasesOverManifestLifetimes(t *testing.T, cycle time.Duration, phases []string) *fixture {
	const lifetime = 7 * time.Second
	f := startFixture(t, len(phases), func(settings *ca.Config) {
		settings.Cycle = config.Duration(cycle)
		settings.ManifestLifetime = config.Duration(lifetime)
	})
	// Later phases are blocked first, so that each router reaches its own.
	phasesByID := map[string]string{}
	for index, phase := range slices.Backward(phases) {
		f.fabric.blockPhases(phases[index:]...)
		request := api.RolloverRequest{Router: f.memberSettings.Routers[index].Name, AllKeys: phase == api.PhaseStage}
		phasesByID[f.runRollover(request, phase).ID] = phase
	}
	signingSKI := f.fabric.getStatus("r1").SigningSKI
	for end := time.Now().Add(3 * lifetime); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if !f.fabric.hasKey(signingSKI) {
			t.Fatalf("the signing key left the view: %+v", f.fabric.validateMirror().Problems)
		}
	}
	for id, phase := range phasesByID {
		f.waitForPhase(id, phase)
	}
	return f
}

func TestRecoveryFromEachDiskInEachPhase(t *testing.T) {
	f := startFixture(t, 2, nil)
	f.member.stopDaemon()
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(f.member.getDataDirectory())))
	f.member.startDaemon()
	f.waitUntilIdle()
	f.fabric.requireSigningKeysValid()
	for _, phase := range gatedPhases {
		for _, disk := range []string{"intact", "", backupDirectory} {
			started := f.holdInPhase(phase)
			before := f.readMemberPoint()
			f.member.stopDaemon()
			if disk != "intact" {
				f.member.replaceDisk(disk)
			}
			f.member.startDaemon()
			f.fabric.blockPhases()
			f.waitUntilIdle()
			f.checkPointSucceeds(before)
			if disk == "intact" && f.fabric.hasKey(f.waitForPhase(started.ID, api.PhaseDone).OldSKI) {
				t.Errorf("the old key is still published after a restart in phase %s", phase)
			}
		}
	}
	if count := len(f.fabric.getStatus("r2").History); count != 1 {
		t.Errorf("the uninvolved router received %d keys, expected 1", count)
	}
}

func TestNewEpochIsRepublished(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}} })
	started := f.holdInPhase(api.PhasePurge)
	before := f.readMemberPoint()
	f.startEpoch(2)
	f.waitUntil("the mirror has epoch 2", func() (reached bool) {
		f.fabric.runLocked(func() { reached = f.fabric.position.Epoch == 2 })
		return reached
	})
	f.fabric.blockPhases()
	f.waitUntilIdle()
	f.checkPointSucceeds(before)
	require.False(t, f.fabric.hasKey(started.OldSKI), "the new epoch holds the revoked key")
	require.Len(t, f.fabric.validateMirror().ROAs, 1)
}

func TestCompressedMonthLeavesNoKeyOverdue(t *testing.T) {
	f := startFixture(t, 8, func(settings *ca.Config) { settings.KeyLifetime = config.Duration(30 * time.Second) })
	f.fabric.requireSigningKeysValid()
	for _, first := range queryMember[[]api.RolloverStatus](f, api.PathRollovers) {
		f.waitUntil("the first key is revoked", func() bool { return !f.fabric.hasKey(first.ActiveSKI) })
		started := slices.ContainsFunc(queryMember[[]api.KeyEvent](f, api.PathHistory), func(event api.KeyEvent) bool {
			return event.Type == api.EventRolloverStarted && event.SKI == first.ActiveSKI && event.Actor == "schedule" &&
				event.Time.Sub(first.ActivatedAt) >= 21*time.Second && event.Time.Before(first.OverdueAt)
		})
		if !started {
			t.Errorf("the schedule did not roll %s between day 21 and day 30", first.Router)
		}
	}
}

func TestFreezeHoldsTheScheduleAcrossRestarts(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{Frozen: true}, nil))
	f.member.stopDaemon()
	f.memberSettings.KeyLifetime = config.Duration(time.Second)
	f.member.startDaemon()
	f.waitForAlarm("key_overdue")
	if count := len(f.fabric.getStatus("r1").History); count != 1 {
		t.Fatalf("the router received %d keys under a freeze, expected 1", count)
	}
	require.NoError(t, f.postRequest(api.PathFreeze, api.Freeze{}, nil))
	f.waitUntil("the key has rolled", func() bool { return len(f.fabric.getStatus("r1").History) > 1 })
}

func TestLostOrRevokedKeyIsReplaced(t *testing.T) {
	f := startFixture(t, 1, nil)
	lostSKI := f.fabric.getStatus("r1").SigningSKI
	f.fabric.wipeRouter("r1")
	f.waitUntilIdle()
	revokedSKI := f.fabric.getStatus("r1").SigningSKI
	require.NoError(t, f.postRequest(api.PathKeyRevoke, model.KeyID{SKI: revokedSKI}, nil))
	f.waitUntilIdle()
	if f.fabric.hasKey(lostSKI) || f.fabric.hasKey(revokedSKI) {
		t.Error("a replaced key is still published")
	}
	if !slices.ContainsFunc(queryMember[[]api.KeyEvent](f, api.PathHistory), func(event api.KeyEvent) bool {
		return event.Type == api.EventRevocationAcknowledged && event.SKI == revokedSKI && event.Actor == "pathseal://as64500/operator/test"
	}) {
		t.Error("the history does not say who revoked the key")
	}
}

func TestEmergencyProceedsWhenStateCannotBeSaved(t *testing.T) {
	f := startFixture(t, 1, nil)
	statePath := filepath.Join(f.member.getDataDirectory(), "routers.json")
	compromisedSKI := f.fabric.getStatus("r1").SigningSKI
	if mode := testutil.Must(os.Stat(statePath)).Mode().Perm(); mode != 0o600 {
		t.Errorf("%s has mode %o, expected 600", statePath, mode)
	}
	require.NoError(t, os.Remove(statePath))
	require.NoError(t, os.Mkdir(statePath, 0o700))
	err := f.postRequest(api.PathRollovers, api.RolloverRequest{Router: "r1", Emergency: true}, nil)
	if httpapi.GetStatus(err) != http.StatusInsufficientStorage {
		t.Errorf("error is %v, expected status 507", err)
	}
	f.waitForAlarm("router_state_not_saved")
	f.waitUntil("the key is revoked", func() bool { return !f.fabric.hasKey(compromisedSKI) })
}

func TestReloadIsAllOrNothing(t *testing.T) {
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = []ca.ROAConfig{{Prefix: testPrefix}} })
	f.memberSettings.Routers = []ca.RouterConfig{f.fabric.startRouter()}
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: netip.MustParsePrefix("203.0.113.0/24")}}
	if err := f.reloadMember(); err == nil || len(queryMember[[]api.RolloverStatus](f, api.PathRollovers)) != 1 {
		t.Fatalf("a reload with another network's prefix returned %v or changed the routers", err)
	}
	f.memberSettings.ROAs = []ca.ROAConfig{{Prefix: testPrefix, MaxLength: 24}}
	require.NoError(t, f.reloadMember())
	f.fabric.wipeRouter("r1")
	f.waitUntilIdle()
	if roas := f.fabric.validateMirror().ROAs; len(roas) != 1 || roas[0].MaxLength != 24 {
		t.Errorf("ROAs are %+v, expected one with a maximum length of 24", roas)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := startFixture(t, 1, nil)
	ski := f.fabric.getStatus("r1").SigningSKI
	valid := api.RolloverRequest{Router: "r1"}
	for _, test := range []struct {
		client         *httpapi.Client
		path           string
		input          any
		expectedStatus int
	}{
		{f.newClient(64501, identity.RoleOperator), api.PathRollovers, valid, http.StatusForbidden},
		{f.newClient(0, identity.RoleOperator), api.PathKeyRevoke, model.KeyID{SKI: ski}, http.StatusForbidden},
		{f.newClient(testASN, identity.RoleRouter), api.PathRollovers, valid, http.StatusForbidden},
		{f.operator, api.PathRollovers, api.RolloverRequest{Router: "r9"}, http.StatusNotFound},
		{f.operator, api.PathRollovers, api.RolloverRequest{Router: "r1", Quarantine: true}, http.StatusBadRequest},
		{f.operator, api.PathKeyRevoke, model.KeyID{SKI: model.SKI{1}}, http.StatusNotFound},
		{f.operator, api.PathKeyRevoke, model.KeyID{ASN: 64501, SKI: ski}, http.StatusForbidden},
	} {
		err := test.client.Post(t.Context(), f.member.formatURL(test.path), test.input, nil)
		if httpapi.GetStatus(err) != test.expectedStatus {
			t.Errorf("POST %s %+v returned %v, expected status %d", test.path, test.input, err, test.expectedStatus)
		}
	}
	f.waitUntilIdle()
	if f.fabric.getStatus("r1").SigningSKI != ski {
		t.Error("a refused request changed the key")
	}
}
