package scenarios

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/compliance"
)

var orderArguments = []string{"rollover", "start", "--all", "--emergency", "--as-federation"}

func (l *testLab) startOrder(flags ...string) (progress api.OrderProgress) {
	l.t.Helper()
	l.runJSON(&progress, slices.Concat(orderArguments, flags)...)
	return progress
}

// waitForOrder returns the progress of the latest order once no member outside exceptedASNs has a key left.
func (l *testLab) waitForOrder(exceptedASNs ...uint32) (progress api.OrderProgress) {
	l.t.Helper()
	testutil.WaitUntil(l.t, 2*labTimeout, "the order's keys are revoked", func() bool {
		result := l.runCommand("rollover", "status", "--all", "--json")
		progress = api.OrderProgress{}
		return result.ExitCode == 0 && json.Unmarshal([]byte(result.Stdout), &progress) == nil &&
			!slices.ContainsFunc(progress.Progress, func(member api.MemberProgress) bool {
				return member.RemainingKeyCount > 0 && !slices.Contains(exceptedASNs, member.ASN)
			})
	})
	return progress
}

func listManualCauses(progress api.OrderProgress) map[uint32]string {
	causes := map[uint32]string{}
	for _, member := range progress.ListManualMembers() {
		causes[member.ASN] = member.ManualCause
	}
	return causes
}

// listUnrevokedKeys returns the keys of every running CA.
func (l *testLab) listUnrevokedKeys() (keys []api.Key) {
	l.runJSON(&keys, "key", "list")
	return slices.DeleteFunc(keys, func(key api.Key) bool { return key.State == api.KeyRevoked })
}

func (l *testLab) waitForStandbys() (statuses []api.RolloverStatus) {
	testutil.WaitUntil(l.t, labTimeout, "every router has an active key and a standby", func() bool {
		statuses = nil
		l.runJSON(&statuses, "rollover", "status")
		return !slices.ContainsFunc(statuses, func(status api.RolloverStatus) bool {
			return status.ActiveSKI.IsZero() || !status.StandbyStaged
		})
	})
	return statuses
}

// readKeyReport ignores the exit code, which is 1 while an emergency is in progress.
func (l *testLab) readKeyReport() (report compliance.Report) {
	require.NoError(l.t, json.Unmarshal([]byte(l.runCommand("key", "report", "--json").Stdout), &report))
	return report
}

func (r *externalRouter) switchByHand() {
	r.waitForCause(api.WaitKeyRequest)
	var key api.EnrolledKey
	r.runJSON(&key, "rollover", "enrol", "r4", r.createRequest())
	r.waitForCause(api.WaitConfirmation)
	command := exec.Command("sh", r.settings.SwitchCommand.String())
	command.Env = append(os.Environ(), "PATHSEAL_ROUTER=r4")
	require.NoError(r.t, command.Run())
	r.runJSON(nil, "rollover", "confirm", "r4", key.SKI.String())
}

const ipv6PrefixCount = 7 // The observers have only IPv4.

// addOrderObservers returns legacy customers of r1 and r5 once each has all prefixCount routes.
func (s *starLab) addOrderObservers() (observers []*standardSpeaker, prefixCount int) {
	observers = []*standardSpeaker{s.addStandardCustomer("r1", 64510), s.addStandardCustomer("r5", 64511)}
	prefixCount = getRouteSummary(s.t, s.Inventory, "r5").Best.Sum() - ipv6PrefixCount
	for _, observer := range observers {
		testutil.WaitUntil(s.t, labTimeout, "the observer has every route", func() bool { return observer.countReceived() == prefixCount })
	}
	return observers, prefixCount
}

func checkNoWithdrawal(t *testing.T, observers []*standardSpeaker, prefixCount int) {
	t.Helper()
	for _, observer := range observers {
		assert.Zero(t, observer.withdrawalCount.Load())
		assert.Equal(t, prefixCount, observer.countReceived())
		assert.EqualValues(t, 1, observer.sessionCount.Load())
	}
}

// The CA of AS64501 and the router r2 of AS64500 are stopped, r4 of AS64502 is external, and the leader changes.
// Every prefix keeps a path without r2, so the observers must see no withdrawal at all.
// r2's only peer is r4, so nothing shows that it has stopped. Unless it is exempt, it holds its island until the deadline.
func TestFederationEmergencyWithdrawsNoRouteOnTheWire(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	for _, name := range []string{"bgpsec", "packed", "held"} {
		t.Run(name, func(t *testing.T) {
			format, isHeld := name, name == "held"
			if isHeld {
				format = "bgpsec"
			}
			r := startExternalRouter(t, "--signature-format", format)
			r.waitForStandbys()
			r.reloadCA(ca.RouterConfig{Name: "r4", External: true})
			lab := &starLab{r.testLab}
			observers, prefixCount := lab.addOrderObservers()
			var oldKeys []api.Key
			testutil.WaitUntil(t, labTimeout, "the keys from before r4 became external are revoked", func() bool {
				oldKeys = r.listUnrevokedKeys()
				return !slices.ContainsFunc(oldKeys, func(key api.Key) bool { return key.State != api.KeyActive && key.State != api.KeyStandby })
			})
			restartCA, restartRouter := lab.crashNode("ca:64501"), lab.crashNode("router:r2")

			order := r.startOrder("--deadline", "40s", "--reason", "flaw")
			lab.restartLeader()
			assert.Equal(t, map[uint32]string{64501: api.ManualStoppedCA, 64502: api.ManualExternalRouter}, listManualCauses(order))
			assert.Equal(t, len(oldKeys), order.KeyCount)
			repeated := r.startOrder("--deadline", "40s", "--reason", "flaw")
			assert.True(t, repeated.IsRepeated)
			assert.Equal(t, order.ID, repeated.ID)
			if !isHeld {
				r.runJSON(nil, "rollover", "exempt", "r2", "--for", "1h")
			} else {
				testutil.WaitUntil(t, labTimeout, "the rollover of r1 names r2 as its holdout", func() bool {
					current := getRolloverStatus(t, r.Inventory, "r1").Current
					return current != nil && current.Order == order.ID && mapCauses(current.BlockingRouters)["r2"] == api.CauseSilent
				})
			}
			r.switchByHand()
			if !isHeld {
				progress := r.waitForOrder(64501)
				assert.Equal(t, api.KeyCounts{KeyCount: len(oldKeys), RemainingKeyCount: 2}, progress.KeyCounts, "before the deadline")
				pendingRows := slices.DeleteFunc(r.readKeyReport().Emergencies, func(row compliance.Entry) bool { return row.Member != 64501 })
				assert.Len(t, pendingRows, 2, "the key report has the keys that are left")
			}

			testutil.WaitUntil(t, labTimeout, "r3 stops signing", func() bool {
				status, err := lab.fetchStatus("r3")
				return err == nil && status.SigningSKI.IsZero()
			})
			if progress := r.waitForOrder(); !isHeld {
				assert.Equal(t, 2, progress.OverdueKeyCount)
			}
			for _, key := range oldKeys {
				var detail api.Key
				r.runJSON(&detail, "key", "show", key.SKI.String())
				assert.Equal(t, api.KeyRevoked, detail.State, key.Router)
			}
			restartCA()
			testutil.WaitUntil(t, labTimeout, "r3 signs again", func() bool {
				status, err := lab.fetchStatus("r3")
				return err == nil && !status.SigningSKI.IsZero()
			})
			checkNoWithdrawal(t, observers, prefixCount)
			restartRouter()
			testutil.WaitUntil(t, labTimeout, "r2 signs again", func() bool {
				status, err := lab.fetchStatus("r2")
				return err == nil && !status.SigningSKI.IsZero() && status.Routes.Best.Sum() == prefixCount+ipv6PrefixCount
			})
			var audit struct {
				Excused map[string]struct {
					LostPrefixCount int `json:"lost_prefix_count"`
				} `json:"excused"`
			}
			labtest.RunJSON(t, &audit, "lab", "audit", r.Directory)
			assert.Zero(t, audit.Excused["emergency"].LostPrefixCount)
		})
	}
}

// The peer of the stopped r2 is a Pathseal router here, so the order needs no exemption.
func TestStoppedRouterAndCAHoldOnlyTheKeysOfThatCAInAnOrder(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	for _, format := range []string{"bgpsec", "packed"} {
		t.Run(format, func(t *testing.T) {
			l := startMemberLab(t, 3*time.Second, "--signature-format", format)
			l.waitForStandbys()
			lab := &starLab{l.testLab}
			observers, prefixCount := lab.addOrderObservers()
			lab.crashNode("ca:64501")
			lab.crashNode("router:r2")
			order := l.startOrder("--deadline", "40s")
			lab.restartLeader()
			assert.Equal(t, api.KeyCounts{KeyCount: order.KeyCount, RemainingKeyCount: 2}, l.waitForOrder(64501).KeyCounts, "before the deadline")
			assert.Equal(t, 2, l.waitForOrder().OverdueKeyCount)
			checkNoWithdrawal(t, observers, prefixCount)
		})
	}
}

func TestOrderIsCarriedOutOnceByACAThatStartsLaterWithAnEmptyDisk(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startMemberLab(t, 3*time.Second)
	before := l.waitForStandbys()
	lab := &starLab{l.testLab}
	restartCA := lab.crashNode(l.ca.ID)
	assert.Equal(t, 2, l.runCommand(append(orderArguments, "--member", "64999")...).ExitCode)
	assert.Equal(t, 2, l.runCommand(append(orderArguments, "--deadline", "1s")...).ExitCode)
	testutil.WaitUntil(t, labTimeout, "the dry run names the stopped CA", func() bool {
		return l.runCommand(append(orderArguments, "--dry-run")...).ExitCode == 1
	})
	assert.Contains(t, l.runCommand("rollover", "status", "--all").Stdout, "no emergency")

	suspectedAt := time.Now().Add(-10 * time.Minute).UTC().Truncate(time.Second)
	order := l.startOrder("--member", "64502,AS64503", "--deadline", "10m", "--suspected-at", suspectedAt.Format(time.RFC3339))
	assert.Equal(t, map[uint32]string{64502: api.ManualStoppedCA}, listManualCauses(order))
	l.waitForOrder(64502)
	require.NoError(t, l.supervisor.WipeData(t.Context(), l.ca))
	restartCA()
	assert.Equal(t, api.KeyCounts{KeyCount: 4}, l.waitForOrder().KeyCounts)
	activeSKI := l.waitUntilIdle().ActiveSKI
	l.wipeCA()
	assert.Equal(t, activeSKI, l.waitUntilIdle().ActiveSKI, "a replaced key is not replaced again")
	for index, status := range l.waitForStandbys() {
		assert.Equal(t, status.ASN == 64502 || status.ASN == 64503, status.ActiveSKI != before[index].ActiveSKI, status.Router)
	}
	report := l.readKeyReport()
	assert.Len(t, report.Emergencies, 2)
	for _, row := range report.Emergencies {
		assert.Equal(t, ledger.CauseEmergency, row.Cause)
		assert.Equal(t, suspectedAt, row.StartedAt.UTC())
	}
}

func TestEmergencyOfAllOwnRoutersReplacesTheStandbysAndKeepsAQuarantine(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startMemberLab(t, 3*time.Second)
	l.waitForStandbys()
	l.runJSON(nil, "rollover", "start", "r2", "--emergency", "--quarantine", "--wait")
	var oldSKIs []model.SKI
	for _, key := range l.listUnrevokedKeys() {
		oldSKIs = append(oldSKIs, key.SKI)
	}
	assert.Equal(t, 2, l.runCommand("rollover", "start", "--all").ExitCode)
	assert.Equal(t, 2, l.runCommand("rollover", "start", "r1", "--all", "--emergency").ExitCode)
	var rollovers []api.Rollover
	l.runJSON(&rollovers, "rollover", "start", "--all", "--emergency", "--wait")
	assert.Len(t, rollovers, len(oldSKIs)/2)
	for _, key := range l.listUnrevokedKeys() {
		assert.NotContains(t, oldSKIs, key.SKI, key.Router)
	}
	assert.True(t, getRolloverStatus(t, l.Inventory, "r2").Quarantined)
}

func TestRepeatedOrderFollowsThePurgeAndAnEarlierOrder(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startMemberLab(t, time.Minute)
	l.waitForStandbys()
	(&starLab{l.testLab}).crashNode("router:r2") // It holds every purge for two cycles.
	first := l.startOrder("--member", "64503", "--reason", "first")
	l.waitForOrder()
	assert.Equal(t, first.ID, l.startOrder("--member", "64503", "--reason", "first").ID)
	assert.NotEqual(t, first.ID, l.startOrder("--member", "64502", "--reason", "second").ID)
	assert.Equal(t, first.ID, l.startOrder("--member", "64503", "--reason", "first").ID)
}
