package cache

import (
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki"
)

func TestPushAppliesKeyChangeAtOnceAndKeepsROATable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		before := f.expectKeysAfter(time.Second, f.keys[:]...)
		added := f.members[0].addRouterKey()
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		after := f.expectKeysAfter(0, f.keys[0], f.keys[1], added)
		if after.ROAs != before.ROAs || after.ROAs.Len() != 2 {
			t.Errorf("ROA table was rebuilt or has %d payloads, expected the same table of 2", after.ROAs.Len())
		}
		f.expectAlarms()
	})
}

func TestWithoutPushChangeWaitsForCycleOrRequest(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.startCache(false)
		time.Sleep(time.Second)
		added := f.members[0].addRouterKey()
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.expectKeysAfter(testCycle-2*time.Second, f.keys[:]...)
		f.expectKeysAfter(time.Second, f.keys[0], f.keys[1], added)
		f.members[0].removeRouterKey(added)
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.requestRead()
		f.expectKeysAfter(0, f.keys[:]...)
	})
}

func TestRefreshRequestsAreRateLimitedAndNotLost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(false)
		for range 10_000 {
			time.Sleep(time.Millisecond)
			f.requestRead()
		}
		lastRequestAt := time.Now()
		time.Sleep(time.Minute)
		if times := f.takeSyncTimes(); len(times) > 16 || times[len(times)-1].Before(lastRequestAt) {
			t.Errorf("reads started at %v, expected at most 16 and one after the last request", times)
		}
	})
}

func TestMalformedObjectIsRejectedAlone(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.members[0].files["malformed.cer"] = []byte{0x30, 0x03, 0x02}
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.startCache(true)
		f.expectKeysAfter(0, f.keys[:]...)
		f.expectAlarms(alarmValidationProblems)
	})
}

func TestInconsistentPointDegradesOnlyItsNetwork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		before := f.expectKeysAfter(time.Second, f.keys[:]...)
		f.members[0].removeRouterKey(f.keys[0])
		f.publishPoint(f.members[0])
		f.members[1].removeRouterKey(f.keys[1])
		f.publishPoint(f.members[1].reissueManifest(testLifetime))
		after := f.expectKeysAfter(time.Second, f.keys[0])
		if !slices.Equal(after.DegradedASNs, []uint32{1}) || after.ReadAt <= before.ReadAt {
			t.Errorf("data is %+v, expected a renewed read in which only AS 1 is degraded", after)
		}
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		if degraded := f.expectKeysAfter(time.Second).DegradedASNs; len(degraded) != 0 {
			t.Errorf("degraded ASNs are %v after the repair, expected none", degraded)
		}
	})
}

func TestInconsistentFetchIsRetriedOnAnotherReplica(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.startCache(true)
		member := f.members[0]
		f.setOmittedURI(member.Certificate.RepositoryURI + member.GetCRLName())
		member.removeRouterKey(f.keys[0])
		f.publishPoint(member.reissueManifest(testLifetime))
		f.expectKeysAfter(time.Second, f.keys[1])
		f.expectAlarms()
	})
}

func TestExcessROAsDoNotHoldBackRevocation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.publisher.maxROACount = 1
		object := f.members[0].files["a.roa"]
		delete(f.members[0].files, "a.roa")
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.startCache(true)
		f.members[0].files["a.roa"] = object
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.members[1].removeRouterKey(f.keys[1])
		f.publishPoint(f.members[1].reissueManifest(testLifetime))
		if count := f.expectKeysAfter(time.Second, f.keys[0]).ROAs.Len(); count != 1 {
			t.Errorf("%d payloads are served, expected 1", count)
		}
		f.expectAlarms(alarmROALimit)
	})
}

func TestEachProblemCausesOneRefetch(t *testing.T) {
	for kind, expected := range map[rpki.ProblemKind][]int{rpki.ProblemFallback: {0}, rpki.ProblemRejected: {10}, rpki.ProblemObject: nil} {
		var policy refetchPolicy
		var actual []int
		for minute := range 100 {
			if policy.shouldRefetch([]rpki.Problem{{URI: "a.mft", Kind: kind}}, time.Unix(int64(60*minute), 0), testCycle) {
				actual = append(actual, minute)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: refetches at minutes %v, expected %v", kind, actual, expected)
		}
	}
}

func TestNoDataUntilTrustAnchorValidates(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		files := maps.Clone(f.anchor.files)
		clear(f.anchor.files)
		f.publishPoint(f.anchor)
		f.startCache(false)
		time.Sleep(time.Second)
		if state := f.publisher.getState(); state != stateNoData {
			t.Errorf("state is %s, expected %s", state, stateNoData)
		}
		f.anchor.files = files
		f.publishPoint(f.anchor)
		f.expectKeysAfter(time.Second, f.keys[:]...)
		f.expectAlarms()
	})
}

func TestTrustAnchorThatDoesNotMatchTALYieldsNoData(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.publisher.validator.SetTAL(rpki.NewTAL(f.members[0].Certificate, "https://127.0.0.1/ta.cer"))
		f.startCache(true)
		if state := f.publisher.getState(); state != stateNoData {
			t.Errorf("state is %s, expected %s", state, stateNoData)
		}
		f.expectAlarms(alarmReadFailed)
	})
}

func TestKeyLeavesAtManifestExpiryWhileReadIsBlocked(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.publishPoint(f.members[0].reissueManifest(15*time.Minute + 30*time.Second))
		f.publishPoint(f.anchor.reissueManifest(20 * time.Minute))
		f.startCache(true)
		f.setSyncFault(time.Hour, os.ErrDeadlineExceeded)
		f.expectKeysAfter(15*time.Minute+29*time.Second, f.keys[:]...)
		f.expectKeysAfter(2*time.Second, f.keys[1])
		f.expectKeysAfter(5 * time.Minute)
	})
}

func TestStaleDataStaysWholeUntilTheNextRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.publishPoint(f.members[0].reissueManifest(time.Hour))
		f.readAge = 2 * time.Hour
		f.startCache(true)
		f.setSyncFault(0, os.ErrDeadlineExceeded)
		require.Equal(t, 2, f.expectKeysAfter(2*time.Hour, f.keys[:]...).ROAs.Len())
		f.setSyncFault(0, nil)
		require.Equal(t, 1, f.expectKeysAfter(testCycle/10, f.keys[1]).ROAs.Len())
	})
}

func TestFailedReadRenewsNothingAndIsRetried(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(false)
		before := f.expectKeysAfter(time.Second, f.keys[:]...)
		f.setSyncFault(0, io.ErrUnexpectedEOF)
		f.members[0].removeRouterKey(f.keys[0])
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		if after := f.expectKeysAfter(testCycle+time.Minute, f.keys[:]...); after.ReadAt != before.ReadAt {
			t.Errorf("ReadAt moved from %s to %s without a successful read", before.ReadAt, after.ReadAt)
		}
		f.expectAlarms(alarmReadFailed)
		f.setSyncFault(0, nil)
		f.expectKeysAfter(testCycle/10, f.keys[1])
		f.expectAlarms()
	})
}

func TestSlowReadsDoNotShiftSchedule(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.setSyncFault(testCycle*8/10, nil)
		startedAt := time.Now()
		f.startCache(false)
		time.Sleep(3*testCycle + time.Second)
		expected := []time.Time{startedAt, startedAt.Add(testCycle), startedAt.Add(2 * testCycle), startedAt.Add(3 * testCycle)}
		if actual := f.takeSyncTimes(); !slices.EqualFunc(actual, expected, time.Time.Equal) {
			t.Errorf("reads started at %v, expected %v", actual, expected)
		}
	})
}

func TestEachStartHasNewSessionID(t *testing.T) {
	directory := t.TempDir()
	logger := slog.New(slog.DiscardHandler)
	used := map[uint16]bool{}
	for range 5 {
		used[testutil.Must(allocateSessionID(directory, logger))] = true
	}
	if len(used) != 5 {
		t.Errorf("5 starts used the session IDs %v", used)
	}
	if err := os.WriteFile(filepath.Join(directory, sessionFileName), []byte(`{"version": 2}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := allocateSessionID(directory, logger); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error is %v, expected a refused format version", err)
	}
}
