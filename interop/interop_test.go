//go:build interop

package interop

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// TestInteroperability rolls every key of one fabric in which all the other implementations take part.
func TestInteroperability(t *testing.T) {
	f := newFabric(t)
	stopCapture := f.startCapture()
	f.startNodes(func(node *inventory.Node) bool { return node.Role != identity.RoleRouter || node.Signing })
	f.startBIRD()
	f.startFRR()
	validator := newRPKIClient(f)
	validator.compareWithCache(t)
	f.startDaemon("stayrtr", programStayRTR, "-cache", f.resolvePath(rpkiClientOutputFile), "-refresh", "1",
		"-bind", "127.0.0.1:"+stayRTRPort, "-metrics.addr", "")
	f.startRTRClient()

	// Each wait runs rpki-client, which keeps StayRTR current.
	testutil.WaitForSuccess(t, testTimeout, func() error {
		validator.compareWithCache(t)
		records, _ := f.readRTRClientRecords(t)
		return errors.Join(f.checkRolloversIdle(), f.checkRoutes(), checkRecords(records, fetchCacheRecords(t)))
	})
	countersBefore := f.fetchRouterCounters(t)
	startedAt := time.Now()
	validator.diagnostics, validator.confirmedSets = "", nil
	validator.compareWithCache(t)
	// A drain can be shorter than a run of rpki-client, so a paused router holds it until a state in its middle has been compared.
	f.signalDaemons(syscall.SIGSTOP, "router:a2", "router:b2")
	rollovers := f.rollAllKeys(t, func() {
		if validator.compareWithCache(t); len(validator.confirmedSets) > 1 {
			f.signalDaemons(syscall.SIGCONT, "router:a2", "router:b2")
		}
	})
	validator.compareWithCache(t)

	t.Run("RoutesSurviveRollover", func(t *testing.T) {
		require.NoError(t, f.checkRoutes())
		if actual := f.fetchRouterCounters(t); !maps.Equal(actual, countersBefore) {
			t.Errorf("router counters changed from %+v to %+v", countersBefore, actual)
		}
	})
	t.Run("BIRDAndFRRReceiveNoUpdate", func(t *testing.T) { f.checkNoLegacyUpdateSince(t, startedAt) })
	t.Run("RPKIClientListsSameKeys", func(t *testing.T) { validator.checkCoverage(t, rollovers) })
	t.Run("FORTAcceptsTree", f.checkFORT)
	t.Run("RouterFollowsStayRTR", f.checkViewBehindStayRTR)
	t.Run("RTRClientReadsAnnouncementsAndWithdrawals", func(t *testing.T) {
		testutil.WaitForSuccess(t, testTimeout, func() error {
			current, withdrawn := f.readRTRClientRecords(t)
			if slices.ContainsFunc(rollovers, func(rollover api.Rollover) bool { return !withdrawn.hasKey(rollover.OldSKI) }) {
				return fmt.Errorf("withdrawals %q lack an old key of %+v", withdrawn, rollovers)
			}
			return checkRecords(current, fetchCacheRecords(t))
		})
	})
	stopCapture()
	t.Run("TsharkFindsNothingMalformed", f.checkCapture)
	t.Run("ASPARejectsBIRDsInventedAdjacency", f.checkInventedAdjacency)
}

// rollAllKeys runs a scheduled rollover on every signing router at once, and calls poll until all are done.
func (f *fabric) rollAllKeys(t *testing.T, poll func()) []api.Rollover {
	networks := listSigningNetworks()
	rollovers := make([]api.Rollover, len(networks))
	results := make(chan error, len(networks))
	for index, n := range networks {
		go func() {
			output, err := f.tryProgram(programPathseal, "rollover", "start", n.getRouterName(), "--wait", "--json", "--lab", "lab")
			if err == nil {
				err = json.Unmarshal([]byte(output), &rollovers[index])
			}
			results <- err
		}()
	}
	testutil.WaitForSuccess(t, testTimeout, func() error {
		poll()
		if len(results) < len(networks) {
			return fmt.Errorf("%d of %d rollovers are done", len(results), len(networks))
		}
		return nil
	})
	for index, n := range networks {
		require.NoError(t, <-results)
		var status api.RouterStatus
		require.NoError(t, f.queryRouter(n, api.PathRouterStatus, &status))
		if rollover := rollovers[index]; status.SigningSKI != rollover.NewSKI || rollover.NewSKI == rollover.OldSKI {
			t.Errorf("%s signs with %s after the rollover %+v", status.Name, status.SigningSKI, rollover)
		}
	}
	return rollovers
}

func (f *fabric) checkRolloversIdle() error {
	for _, n := range listSigningNetworks() {
		if err := f.checkRolloverIdle(n.getASN()); err != nil {
			return err
		}
	}
	return nil
}

func (f *fabric) checkRolloverIdle(asn uint32) error {
	var statuses []api.RolloverStatus
	if err := f.lab.Get(f.t.Context(), f.lab.FindNode(fmt.Sprint("ca:", asn)), api.PathRollovers, &statuses); err != nil {
		return err
	}
	if len(statuses) != 1 || statuses[0].Current != nil || statuses[0].StandbySKI.IsZero() {
		return fmt.Errorf("rollover status is %+v, expected one idle router with a standby key", statuses)
	}
	return nil
}

// checkNoLegacyUpdateSince searches the capture for UPDATEs to or from BIRD and FRR. It first sends
// a withdrawal through both, which proves that the capture is complete and that the filter matches.
func (f *fabric) checkNoLegacyUpdateSince(t *testing.T, startedAt time.Time) {
	const origin = network(0)
	endedAt := time.Now()
	formatFilter := func(n network, since time.Time) string {
		return fmt.Sprintf("(bgp.type == 2 && ip.addr == %s && frame.time_epoch >= %d.%09d)", n.getAddress(), since.Unix(), since.Nanosecond())
	}
	f.runProgram(t, programPathseal, "route", "withdraw", origin.getRouterName(), origin.listPrefixes()[0].String(), "--lab", "lab")
	for _, n := range []network{birdNetwork, frrNetwork} {
		testutil.WaitForSuccess(t, testTimeout, func() error {
			withdrawals, withdrawalErr := f.listPackets(formatFilter(n, endedAt))
			updates, updateErr := f.listPackets(formatFilter(n, startedAt) + " && !" + formatFilter(n, endedAt))
			if updates != "" {
				t.Fatalf("%s exchanged UPDATEs during the rollovers:\n%s", n.getRouterName(), updates)
			}
			if withdrawals == "" {
				return errors.Join(fmt.Errorf("the capture has no withdrawal to %s", n.getRouterName()), withdrawalErr)
			}
			return updateErr
		})
	}
}

// checkCoverage requires that the comparisons included a state in the middle of each rollover,
// and that rpki-client followed the rollovers by deltas alone.
func (c *rpkiClient) checkCoverage(t *testing.T, rollovers []api.Rollover) {
	first := c.confirmedSets[0]
	later := c.confirmedSets[1:]
	last := c.confirmedSets[len(c.confirmedSets)-1]
	for _, rollover := range rollovers {
		hasBothKeys := func(set recordSet) bool { return set.hasKey(rollover.OldSKI) && set.hasKey(rollover.NewSKI) }
		if !first.hasKey(rollover.OldSKI) || !slices.ContainsFunc(later, hasBothKeys) || last.hasKey(rollover.OldSKI) ||
			!last.hasKey(rollover.NewSKI) {
			t.Errorf("the %d compared states do not cover the rollover %+v", len(c.confirmedSets), rollover)
		}
	}
	if !strings.Contains(c.diagnostics, " deltas") || strings.Contains(c.diagnostics, "snapshot") {
		t.Errorf("expected only delta downloads:\n%s", c.diagnostics)
	}
	t.Logf("rpki-client and the cache agreed on %d distinct states", len(c.confirmedSets))
}

func (f *fabric) checkViewBehindStayRTR(t *testing.T) {
	expectedCount := len(fetchCacheRecords(t))
	testutil.WaitForSuccess(t, testTimeout, func() error {
		var status api.ViewStatus
		require.NoError(t, f.queryRouter(stayRTRNetwork, api.PathView, &status))
		expectedCaches := []api.CacheStatus{{Address: "127.0.0.1:" + stayRTRPort, Connected: true, Selected: true}}
		if status.State != "fresh" || status.KeyCount+status.ROACount != expectedCount || !slices.Equal(status.Caches, expectedCaches) {
			return fmt.Errorf("view is %+v, expected %d fresh records from StayRTR", status, expectedCount)
		}
		return nil
	})
}
