package scenarios

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// smallDisk is the path of a tmpfs that holds one node's data directory.
type smallDisk string

func mountSmallDisk(t *testing.T, lab *inventory.Inventory, id string) smallDisk {
	directory := lab.ResolvePath(lab.FindNode(id).DataDirectory)
	copied := t.TempDir()
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), exec.Command("cp", "-a", directory+"/.", copied).Run()))
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=16m,mode=700"); errors.Is(err, os.ErrPermission) {
		t.Skip("mounting a tmpfs requires CAP_SYS_ADMIN")
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.NoError(t, exec.Command("cp", "-a", copied+"/.", directory).Run())
	return smallDisk(directory)
}

func (d smallDisk) fillSpace(t *testing.T) {
	if err := os.WriteFile(filepath.Join(string(d), "padding"), make([]byte, 17<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling %s returned %v, expected ENOSPC", d, err)
	}
}

func (d smallDisk) freeSpace(t *testing.T) {
	require.NoError(t, os.Remove(filepath.Join(string(d), "padding")))
}

func hasAlarm(t *testing.T, lab *inventory.Inventory, id, code string) bool {
	var health daemon.Health
	require.NoError(t, lab.Get(t.Context(), lab.FindNode(id), daemon.HealthPath, &health))
	return slices.ContainsFunc(health.Alarms, func(alarm daemon.Alarm) bool { return alarm.Code == code })
}

func getRolloverStatus(t testing.TB, lab *inventory.Inventory, router string) api.RolloverStatus {
	var statuses []api.RolloverStatus
	labtest.RunJSON(t, &statuses, "rollover", "status", router, "--lab", lab.Directory)
	return statuses[0]
}

func TestFullFileSystemOfEachRole(t *testing.T) {
	runWithAndWithoutPush(t, func(t *testing.T, push bool) {
		lab := initLab(t, push)
		replica, cache := mountSmallDisk(t, lab, "replica:0"), mountSmallDisk(t, lab, "cache:64502")
		ca, router := mountSmallDisk(t, lab, "ca:64502"), mountSmallDisk(t, lab, "router:r4")
		labtest.UpLab(t, lab)
		expectedRoutes := getRouteSummary(t, lab, "r5")

		// The replica reuses its free pages first, so it can take several publications to fail.
		replica.fillSpace(t)
		cache.fillSpace(t)
		labtest.RunJSON(t, nil, "lab", "fault", lab.Directory, "crash", "--node", "cache:64502", "--duration", "0")
		testutil.WaitUntil(t, testTimeout, "the replica raises its alarm", func() bool {
			labtest.RunJSON(t, nil, "rollover", "start", "r2", "--wait", "--lab", lab.Directory)
			return hasAlarm(t, lab, "replica:0", "repo_write_failed")
		})

		// A router that cannot store its next key goes on signing with the old one.
		router.fillSpace(t)
		oldSKI := getRolloverStatus(t, lab, "r4").ActiveSKI
		labtest.RunJSON(t, nil, "rollover", "start", "r4", "--lab", lab.Directory)
		testutil.WaitUntil(t, testTimeout, "the CA raises its alarm", func() bool { return hasAlarm(t, lab, "ca:64502", "router_unreachable") })
		if status := getRolloverStatus(t, lab, "r4"); status.ActiveSKI != oldSKI {
			t.Fatalf("the router switched to a key that it cannot store: %+v", status)
		}
		router.freeSpace(t)
		waitForNextKey := func() {
			testutil.WaitUntil(t, testTimeout, "r4 has its next key", func() bool {
				status := getRolloverStatus(t, lab, "r4")
				return status.Current == nil && status.ActiveSKI != oldSKI && !status.ActiveSKI.IsZero()
			})
		}
		waitForNextKey()

		// The CA reports that it cannot save an emergency, and still completes it.
		ca.fillSpace(t)
		oldSKI = getRolloverStatus(t, lab, "r4").ActiveSKI
		if result := labtest.RunCommand(t, "rollover", "start", "r4", "--emergency", "--lab", lab.Directory); result.ExitCode != 1 {
			t.Errorf("a request that the CA cannot save gave %+v, expected exit code 1", result)
		}
		waitForNextKey()

		for _, disk := range []smallDisk{replica, cache, ca} {
			disk.freeSpace(t)
		}
		labtest.RunJSON(t, nil, "lab", "up", lab.Directory)
		labtest.RunJSON(t, nil, "lab", "audit", lab.Directory)
		if actual := getRouteSummary(t, lab, "r5"); actual != expectedRoutes {
			t.Errorf("r5 has routes %+v, expected %+v", actual, expectedRoutes)
		}
	})
}
